package io.tenure.core.peer;

import io.tenure.core.admission.DiskBucket;
import io.tenure.core.replication.FollowerStream;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Limits the log that is read from disk and in flight to one peer, so that catching up does not
 * delay live appends on the same connection.
 */
final class CatchUpQueue {
  private static final int MAX_ACTIVE_STREAMS = 32;
  private static final int WINDOW_BYTES = 1 << 20;

  private final EventLoop loop;
  private final DiskBucket rebuildLimiter;
  private final Set<FollowerStream> activeStreams = new LinkedHashSet<>();
  private final LinkedHashSet<FollowerStream> waitingStreams = new LinkedHashSet<>();

  /** The waiting streams that precede all but the urgent ones. */
  private final LinkedHashSet<FollowerStream> overdueStreams = new LinkedHashSet<>();

  CatchUpQueue(EventLoop loop, DiskBucket rebuildLimiter) {
    this.loop = loop;
    this.rebuildLimiter = rebuildLimiter;
  }

  void addStream(FollowerStream stream) {
    if (stream.isUrgent()) {
      waitingStreams.addFirst(stream);
    } else {
      waitingStreams.addLast(stream);
    }
    if (stream.isReadOverdue()) {
      overdueStreams.add(stream);
    }
    startReads();
  }

  /** Starts no read, because the caller is appending a record. */
  void prioritizeStream(FollowerStream stream) {
    if (waitingStreams.contains(stream)) {
      overdueStreams.add(stream);
    }
  }

  /** Frees the stream's share of the window. */
  void removeStream(FollowerStream stream) {
    waitingStreams.remove(stream);
    overdueStreams.remove(stream);
    activeStreams.remove(stream);
  }

  void startReads() {
    while (!waitingStreams.isEmpty() && canStartRead(getNextStream())) {
      int streamCount = Math.min(MAX_ACTIVE_STREAMS, activeStreams.size() + waitingStreams.size());
      FollowerStream stream = getNextStream();
      removeStream(stream);
      activeStreams.add(stream);
      stream.readStoredRecords(WINDOW_BYTES / streamCount);
    }
  }

  private FollowerStream getNextStream() {
    return overdueStreams.isEmpty() || waitingStreams.getFirst().isUrgent()
        ? waitingStreams.getFirst()
        : overdueStreams.getFirst();
  }

  /** Urgent streams have their own slots, because a suspended learner never frees its slot. */
  private boolean canStartRead(FollowerStream stream) {
    if (stream.isUrgent()) {
      return activeStreams.stream().filter(FollowerStream::isUrgent).count() < MAX_ACTIVE_STREAMS;
    }
    return activeStreams.size() < MAX_ACTIVE_STREAMS
        && (stream.isReadOverdue() || rebuildLimiter.getDelayNanos(loop.getNanos()) == 0);
  }
}
