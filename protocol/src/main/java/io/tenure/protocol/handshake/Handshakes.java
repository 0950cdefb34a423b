package io.tenure.protocol.handshake;

/** The pace at which servers repeat a handshake with each other. */
public final class Handshakes {
  /** A node that is about to register rejects a few, and must not wait for the next one. */
  private static final int UNDELAYED_REJECTION_COUNT = 2;

  private static final int MAX_DOUBLINGS = 3;

  private Handshakes() {}

  /**
   * Returns the delay after {@code rejectionCount} consecutive rejections. Each has cost a starting
   * node a TLS handshake in cold code, and all its peers and gateways try at the same time.
   */
  public static long computeRetryDelayNanos(long initialDelayNanos, int rejectionCount) {
    int doublingCount = Math.max(0, rejectionCount - UNDELAYED_REJECTION_COUNT);
    return initialDelayNanos << Math.min(doublingCount, MAX_DOUBLINGS);
  }
}
