package io.tenure.cli.data;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.system.Backups;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Ends {@code feed --until-caught-up} when an unavailable partition keeps it from its target.
 * Changes beyond the target are no progress, because other partitions send them without end.
 */
final class CatchUpMonitor {
  private final List<Integer> partitions;
  private final long[] targetIndexes;
  private final StallDetector stalls;
  private final FeedCursor target;
  private final Predicate<FeedCursor> isBlocked;

  /** The end of the last poll, if that made no progress. */
  private long lastPollEndNanos;

  private boolean progressed = true;

  /** {@code isBlocked} tells whether a partition that is needed for the target is unavailable. */
  CatchUpMonitor(FeedCursor target, Duration timeout, Predicate<FeedCursor> isBlocked) {
    this.target = target;
    this.partitions = target.partitions();
    this.targetIndexes = Backups.listIndexes(target);
    this.stalls = new StallDetector(timeout);
    this.isBlocked = isBlocked;
  }

  /** The time for delivering changes counts only if they were no progress. */
  void recordPoll(List<Change> changes, long pollStartNanos) {
    long startNanos = progressed ? pollStartNanos : lastPollEndNanos;
    progressed = changes.stream().anyMatch(this::isBeforeTarget);
    // Without progress, the changes may also be filtered, or belong to another instance.
    if (stalls.recordPoll(progressed, startNanos) && isBlocked.test(target)) {
      throw stalls.createException();
    }
    lastPollEndNanos = System.nanoTime();
  }

  private boolean isBeforeTarget(Change change) {
    int index = Collections.binarySearch(partitions, change.partition());
    return change.isSnapshot() || index < 0 || change.index() <= targetIndexes[index];
  }
}
