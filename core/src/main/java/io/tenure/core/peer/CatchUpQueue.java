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
    startReads();
  }

  /** Frees the stream's share of the window. */
  void removeStream(FollowerStream stream) {
    waitingStreams.remove(stream);
    activeStreams.remove(stream);
  }

  void startReads() {
    while (!waitingStreams.isEmpty() && canStartRead(waitingStreams.getFirst())) {
      int streamCount = Math.min(MAX_ACTIVE_STREAMS, activeStreams.size() + waitingStreams.size());
      FollowerStream stream = waitingStreams.removeFirst();
      activeStreams.add(stream);
      stream.readStoredRecords(WINDOW_BYTES / streamCount);
    }
  }

  /** Urgent streams have their own slots, because a suspended learner never frees its slot. */
  private boolean canStartRead(FollowerStream stream) {
    if (stream.isUrgent()) {
      return activeStreams.stream().filter(FollowerStream::isUrgent).count() < MAX_ACTIVE_STREAMS;
    }
    return activeStreams.size() < MAX_ACTIVE_STREAMS
        && rebuildLimiter.getDelayNanos(loop.getNanos()) == 0;
  }
}
