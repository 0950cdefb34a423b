package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.peer.PeerLink;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a peer is fit to be in sync: it is evicted quickly and readmitted with backoff. Times are
 * readings of the {@link RunningClock}.
 */
final class PeerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHealth.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final long BACKOFF_RESET_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** How long a busy peer may be overdue in total before it is evicted. */
  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(1250);

  /** Used grace returns at this fraction of the time in which the peer is not overdue. */
  private static final int GRACE_REFILL_DIVISOR = 10;

  private final PeerLink link;
  private final RunningClock clock;
  private final LocalHealth localHealth;
  private final long maxGraceNanos;
  private long usedGraceNanos;
  private long lastOverdueNanos;

  private long backoffNanos;
  private long laggingUntilNanos;

  PeerHealth(PeerLink link, RunningClock clock, LocalHealth localHealth, boolean adaptive) {
    this.maxGraceNanos = adaptive ? MAX_GRACE_NANOS : 0;
    this.link = link;
    this.clock = clock;
    this.localHealth = localHealth;
    endGrace(link.getCreationRunningNanos());
  }

  PeerLink getLink() {
    return link;
  }

  boolean isHealthy() {
    return !link.isSuspected() && !isLagging();
  }

  /**
   * Reports that the peer has delayed a commit or a read for {@code timeoutNanos}. A peer that is
   * working through a backlog gets a limited grace, and a silent or stuck one gets none.
   */
  void reportOverdue(long timeoutNanos, String reason) {
    long runningNanos = clock.getNanos();
    boolean busy =
        link.getSilenceNanos() < timeoutNanos
            && link.getProgressAgeNanos() < Math.max(timeoutNanos, link.getSyncAllowanceNanos());
    long elapsedNanos = runningNanos - lastOverdueNanos;
    long overdueNanos = Math.min(elapsedNanos, clock.getLastStepNanos());
    long refillNanos = (elapsedNanos - overdueNanos) / GRACE_REFILL_DIVISOR;
    usedGraceNanos =
        Math.min(Math.max(0, usedGraceNanos - refillNanos) + overdueNanos, maxGraceNanos);
    lastOverdueNanos = runningNanos;
    if (!busy || usedGraceNanos == maxGraceNanos) {
      markLagging(reason);
    }
  }

  void markLagging(String reason) {
    long runningNanos = clock.getNanos();
    if (!isLagging()) {
      backoffNanos =
          runningNanos - laggingUntilNanos > BACKOFF_RESET_NANOS
              ? MIN_BACKOFF_NANOS
              : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      LOGGER.warn(
          "Peer {} is lagging: {}; readmission backoff is {} ms",
          link.getNodeInfo().name(),
          reason,
          TimeUnit.NANOSECONDS.toMillis(backoffNanos));
      localHealth.requestReview();
    }
    laggingUntilNanos = runningNanos + backoffNanos;
    endGrace(runningNanos);
  }

  /** A peer that has just started or failed is more likely unfit than busy. */
  private void endGrace(long runningNanos) {
    usedGraceNanos = maxGraceNanos;
    lastOverdueNanos = runningNanos;
  }

  private boolean isLagging() {
    return clock.getNanos() < laggingUntilNanos;
  }
}
