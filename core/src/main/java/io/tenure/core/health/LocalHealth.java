package io.tenure.core.health;

import io.tenure.core.RunningClock;

/** The conditions under which a node should be no primary. */
public final class LocalHealth {
  private final StallTimer journalTimer;
  private boolean failed;
  private boolean stopping;
  private boolean suppressed;
  private boolean diskNearlyFull;
  private boolean reviewRequested;

  LocalHealth(RunningClock clock) {
    journalTimer = new StallTimer(clock);
  }

  void updateConditions(boolean newSuppressed, boolean newDiskNearlyFull) {
    reviewRequested |= newSuppressed != suppressed || newDiskNearlyFull != diskNearlyFull;
    suppressed = newSuppressed;
    diskNearlyFull = newDiskNearlyFull;
  }

  /** Returns the timer of the commits that this node's journal alone holds up. */
  StallTimer getJournalTimer() {
    return journalTimer;
  }

  /** Sets whether the manager leader takes that stall for a failure. */
  void setFailed(boolean newFailed) {
    reviewRequested |= newFailed != failed;
    failed = newFailed;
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
    return failed && journalTimer.hasRecentStall();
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
