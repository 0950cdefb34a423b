package io.tenure.core.health;

import io.tenure.core.RunningClock;

/** A node's judgement of whether it should be a primary. */
public final class LocalHealth {
  private final RunningClock clock;
  private long overdueUntilNanos;
  private boolean stopping;
  private boolean suppressed;
  private boolean diskNearlyFull;
  private boolean reviewRequested;

  LocalHealth(RunningClock clock) {
    this.clock = clock;
  }

  void updateConditions(boolean newSuppressed, boolean newDiskNearlyFull) {
    reviewRequested |= newSuppressed != suppressed || newDiskNearlyFull != diskNearlyFull;
    suppressed = newSuppressed;
    diskNearlyFull = newDiskNearlyFull;
  }

  /** Reports that this node's journal alone delays a commit. */
  void markOverdue() {
    reviewRequested |= !isOverdue();
    overdueUntilNanos = clock.getNanos() + PeerHealth.OVERDUE_NANOS;
  }

  public void markStopping() {
    stopping = true;
    requestReview();
  }

  boolean isStopping() {
    return stopping;
  }

  boolean isSuppressed() {
    return suppressed;
  }

  boolean isDiskNearlyFull() {
    return diskNearlyFull;
  }

  boolean isOverdue() {
    return clock.getNanos() < overdueUntilNanos;
  }

  /**
   * Asks that every primary reconsider its membership, because the health of this node or of a peer
   * changed.
   */
  public void requestReview() {
    reviewRequested = true;
  }

  boolean takeReviewRequest() {
    boolean requested = reviewRequested;
    reviewRequested = false;
    return requested;
  }
}
