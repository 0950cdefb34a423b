package io.tenure.core.standby;

import java.util.ArrayDeque;

/**
 * Measures, on the standby's clock, the time since a partition had every record that the active
 * site had reported as committed. It does not include the one-way delay of the link.
 */
final class CopyLag {
  /** Keeps the queue short during a long backlog, for which it overstates the lag. */
  private static final int MAX_MARKS = 64;

  /** The source had committed nothing after {@code commitIndex} by {@code arrivalNanos}. */
  private record Mark(long commitIndex, long arrivalNanos) {}

  private final ArrayDeque<Mark> marks = new ArrayDeque<>(0);
  private long sourceCommitIndex;
  private long caughtUpNanos;

  CopyLag(long startNanos) {
    caughtUpNanos = startNanos;
  }

  long getSourceCommitIndex() {
    return sourceCommitIndex;
  }

  void recordSourceCommit(long commitIndex) {
    sourceCommitIndex = Math.max(sourceCommitIndex, commitIndex);
  }

  void recordArrival(long commitIndex, long nowNanos) {
    if (marks.size() == MAX_MARKS) {
      marks.removeLast();
    }
    marks.add(new Mark(commitIndex, nowNanos));
  }

  /**
   * @param lastFrameNanos when the source last sent anything, which would have included new records
   */
  void recordCommit(long index, long lastFrameNanos) {
    while (!marks.isEmpty() && marks.element().commitIndex <= index) {
      caughtUpNanos = marks.remove().arrivalNanos;
    }
    if (marks.isEmpty()) {
      caughtUpNanos = Math.max(caughtUpNanos, lastFrameNanos);
    }
  }

  long getLagNanos(long nowNanos) {
    return Math.max(0, nowNanos - caughtUpNanos);
  }
}
