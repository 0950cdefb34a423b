package io.tenure.client.internal.link;

import java.util.concurrent.TimeUnit;

/**
 * Limits one client's handshakes, reconnects, watches and probes over all its links. Without it, a
 * failure of many nodes makes every client reconnect to every node at once, and a congested network
 * stays congested by the search for new primaries. See journal/scale.md.
 */
public final class RecoveryBudget {
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int RECONNECT_BURST = 10;

  /** A faster answer shows that the client's own network is not congested. */
  private static final long MAX_FAST_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

  private static final int CREDITS_PER_FAST_RESPONSE = 2;
  private static final int CREDITS_PER_NEW_ROUTE = 4;

  public final Credits watches = new Credits();
  final Credits probes = new Credits();
  final Permits handshakes = new Permits(4, TimeUnit.MILLISECONDS.toNanos(100));

  private long lastTurnNanos = Long.MIN_VALUE;

  /** Limits concurrent operations. While none of them ends, one more may start in each interval. */
  static final class Permits {
    private final int maxCount;
    private final long intervalNanos;
    private int freeCount;
    private long lastAcquireNanos;

    private Permits(int maxCount, long intervalNanos) {
      this.maxCount = maxCount;
      this.intervalNanos = intervalNanos;
      this.freeCount = maxCount;
    }

    public boolean isAvailable() {
      return freeCount > 0;
    }

    public boolean tryAcquire(long nowNanos) {
      if (!isAvailable() && nowNanos - lastAcquireNanos < intervalNanos) {
        return false;
      }
      freeCount = Math.max(0, freeCount - 1);
      lastAcquireNanos = nowNanos;
      return true;
    }

    void release() {
      freeCount = Math.min(maxCount, freeCount + 1);
    }
  }

  /** Limits operations to those that answers have earned, plus one per second. */
  public static final class Credits {
    private static final int BURST_COUNT = 16;
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private int count = BURST_COUNT;
    private long lastAcquireNanos;

    public boolean isAvailable() {
      return count > 0;
    }

    public boolean tryAcquire(long nowNanos) {
      if (!isAvailable() && nowNanos - lastAcquireNanos < INTERVAL_NANOS) {
        return false;
      }
      count = Math.max(0, count - 1);
      lastAcquireNanos = nowNanos;
      return true;
    }

    private void refillBurst() {
      count = Math.max(count, BURST_COUNT);
    }

    private void addCredits(int earnedCount, int callCount) {
      count = Math.min(count + earnedCount, BURST_COUNT + callCount);
    }
  }

  /** Reports a response, while {@code callCount} calls are incomplete. */
  public void recordResponse(long responseNanos, int callCount) {
    if (responseNanos <= MAX_FAST_RESPONSE_NANOS) {
      watches.addCredits(CREDITS_PER_FAST_RESPONSE, callCount);
      probes.addCredits(CREDITS_PER_FAST_RESPONSE, callCount);
    }
  }

  /** Reports a handshake or an answered probe. */
  void recordRoundTrip(long roundTripNanos) {
    if (roundTripNanos <= MAX_FAST_RESPONSE_NANOS) {
      watches.refillBurst();
      probes.refillBurst();
    }
  }

  /** Reports that a watch has found a new primary, so that further watches probably will. */
  public void recordNewRoute(int callCount) {
    watches.addCredits(CREDITS_PER_NEW_ROUTE, callCount);
  }

  /** Returns whether a failed link may connect. While probes are exhausted, that counts as one. */
  boolean tryReconnect(long nowNanos) {
    return probes.isAvailable() || probes.tryAcquire(nowNanos);
  }

  /** Returns the earliest time at which a link that has failed repeatedly may connect again. */
  long reserveReconnectTurn(long nowNanos) {
    lastTurnNanos =
        Math.max(
            lastTurnNanos + RECONNECT_INTERVAL_NANOS,
            nowNanos - RECONNECT_BURST * RECONNECT_INTERVAL_NANOS);
    return lastTurnNanos;
  }

  void clearReconnectTurns() {
    lastTurnNanos = Long.MIN_VALUE;
  }
}
