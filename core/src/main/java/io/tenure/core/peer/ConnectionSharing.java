package io.tenure.core.peer;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a link moves to the connection that its peer has opened.
 *
 * <p>Sharing saves a write in each iteration that writes to both connections. But TCP acknowledges
 * every second segment that it receives in a row, which a shared connection has whenever the
 * direction of the requests changes. So only a busy link moves. See journal/peer-traffic.md.
 */
final class ConnectionSharing {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long minWritesPerSecond;
  private @Nullable PeerConnection offered;
  private long windowStartNanos;
  private int savedWriteCount;

  ConnectionSharing(long minWritesPerSecond) {
    this.minWritesPerSecond = minWritesPerSecond;
  }

  void offerConnection(PeerConnection accepted) {
    if (accepted.supersedes(offered)) {
      offered = accepted;
    }
  }

  /** Runs before a frame is sent on {@code current}. */
  void countSavedWrite(PeerConnection current) {
    if (offered != null && !current.hasQueuedFrames() && offered.hasQueuedFrames()) {
      savedWriteCount++;
    }
  }

  /**
   * Returns the connection to move to now, or null. A link that shares a connection follows its
   * peer to a newer one at once, because the peer has given the older one up.
   */
  @Nullable PeerConnection takeConnection(@Nullable PeerConnection current, long nowNanos) {
    boolean due = current != null && current.isAccepted();
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      due |= savedWriteCount * 1e9 / elapsedNanos >= minWritesPerSecond;
      windowStartNanos = nowNanos;
      savedWriteCount = 0;
    }
    if (!due) {
      return null;
    }
    PeerConnection target = offered;
    offered = null;
    return target != null && target.isOpen() && target.supersedes(current) ? target : null;
  }
}
