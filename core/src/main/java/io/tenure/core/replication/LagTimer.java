package io.tenure.core.replication;

/** Measures how long one replica has lacked a record that the others have. */
public final class LagTimer {
  private long targetIndex;
  private long startNanos;

  /**
   * Returns how long the replica at {@code ownIndex} has been behind an index that the others had
   * reached.
   */
  public long measureLagNanos(long ownIndex, long othersIndex, long runningNanos) {
    if (ownIndex >= Math.min(targetIndex, othersIndex)) {
      targetIndex = othersIndex;
      startNanos = runningNanos;
    }
    return runningNanos - startNanos;
  }
}
