package io.tenure.runtime;

/**
 * A timeout that doubles with each consecutive expiry, up to eight times its initial value. With a
 * fixed timeout, a server that is slower than it would answer only abandoned connections.
 */
public final class GrowingTimeout {
  private static final int MAX_DOUBLINGS = 3;

  private int doublingCount;

  /**
   * Returns whether {@code elapsed} has reached the timeout, and if so doubles the next one. Both
   * arguments have the same unit.
   */
  public boolean checkExpiry(long elapsed, long initialTimeout) {
    if (elapsed < initialTimeout << doublingCount) {
      return false;
    }
    doublingCount = Math.min(doublingCount + 1, MAX_DOUBLINGS);
    return true;
  }

  /** Restores the initial timeout, after the server has answered. */
  public void reset() {
    doublingCount = 0;
  }
}
