package io.tenure.core.replication;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a peer is fit to be in sync: it is evicted quickly and readmitted with backoff. Times are
 * readings of {@link LocalHealth#getRunningNanos}.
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

  private final String name;
  private final LocalHealth localHealth;
  private final long maxGraceNanos;
  private long usedGraceNanos;
  private long lastOverdueNanos;
  private long lastProgressNanos;
  private long syncAllowanceNanos;
  private long backoffNanos;
  private long laggingUntilNanos;
  private long lastHeardNanos;
  private boolean refused;

  PeerHealth(String name, LocalHealth localHealth, boolean adaptive) {
    this.maxGraceNanos = adaptive ? MAX_GRACE_NANOS : 0;
    this.name = name;
    this.localHealth = localHealth;
    this.lastHeardNanos = localHealth.getRunningNanos();
    endGrace();
  }

  void recordActivity() {
    lastHeardNanos = localHealth.getRunningNanos();
  }

  /** Reports that the peer has synced further records of any partition. */
  void recordProgress() {
    lastProgressNanos = localHealth.getRunningNanos();
  }

  void setSyncAllowanceNanos(long syncAllowanceNanos) {
    this.syncAllowanceNanos = syncAllowanceNanos;
  }

  void setRefused(boolean refused) {
    this.refused = refused;
  }

  long getSilenceNanos() {
    return localHealth.getRunningNanos() - lastHeardNanos;
  }

  boolean isSuspected(long failureTimeoutNanos) {
    return refused || getSilenceNanos() >= failureTimeoutNanos;
  }

  /**
   * Reports that the peer has delayed a commit or a read for {@code timeoutNanos}. A peer that is
   * working through a backlog gets a limited grace, and a silent or stuck one gets none.
   */
  void reportOverdue(long timeoutNanos, String reason) {
    long runningNanos = localHealth.getRunningNanos();
    boolean busy =
        getSilenceNanos() < timeoutNanos
            && runningNanos - lastProgressNanos < Math.max(timeoutNanos, syncAllowanceNanos);
    long elapsedNanos = runningNanos - lastOverdueNanos;
    long overdueNanos = Math.min(elapsedNanos, localHealth.getLastTickRunningNanos());
    long refillNanos = (elapsedNanos - overdueNanos) / GRACE_REFILL_DIVISOR;
    usedGraceNanos =
        Math.min(Math.max(0, usedGraceNanos - refillNanos) + overdueNanos, maxGraceNanos);
    lastOverdueNanos = runningNanos;
    if (!busy || usedGraceNanos == maxGraceNanos) {
      markLagging(reason);
    }
  }

  void markLagging(String reason) {
    long runningNanos = localHealth.getRunningNanos();
    if (!isLagging()) {
      backoffNanos =
          runningNanos - laggingUntilNanos > BACKOFF_RESET_NANOS
              ? MIN_BACKOFF_NANOS
              : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      LOGGER.warn(
          "Peer {} is lagging: {}; readmission backoff is {} ms",
          name,
          reason,
          TimeUnit.NANOSECONDS.toMillis(backoffNanos));
      localHealth.requestReview();
    }
    laggingUntilNanos = runningNanos + backoffNanos;
    endGrace();
  }

  /** A peer that has just started or failed is more likely unfit than busy. */
  private void endGrace() {
    usedGraceNanos = maxGraceNanos;
    lastOverdueNanos = localHealth.getRunningNanos();
  }

  boolean isLagging() {
    return localHealth.getRunningNanos() < laggingUntilNanos;
  }
}
