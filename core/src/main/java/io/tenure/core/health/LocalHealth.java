package io.tenure.core.health;

import io.tenure.core.RunningClock;
import java.util.concurrent.TimeUnit;

/** A node's judgement of whether it should be a primary. */
public final class LocalHealth {
  private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunningClock clock;
  private long slowUntilNanos;
  private boolean stopping;
  private boolean reviewRequested;

  public LocalHealth(RunningClock clock) {
    this.clock = clock;
  }

  void markSlow() {
    reviewRequested |= !isSlow();
    slowUntilNanos = clock.getNanos() + SLOW_PERIOD_NANOS;
  }

  public void markStopping() {
    stopping = true;
    requestReview();
  }

  boolean isStopping() {
    return stopping;
  }

  boolean shouldHandOver() {
    return stopping || isSlow();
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

  private boolean isSlow() {
    return clock.getNanos() < slowUntilNanos;
  }
}
