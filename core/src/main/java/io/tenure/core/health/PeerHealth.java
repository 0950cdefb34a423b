package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.peer.PeerLink;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's judgement of one incarnation of a peer. It has no backoff: the manager counts the
 * incidents, and suppresses a node that has many. Times are readings of the {@link RunningClock}.
 */
final class PeerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHealth.class);

  /** How long a replica that has delayed a commit is presumed to be stuck. */
  static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * How long a peer must be an outlier before it is slow. A gap shorter than the probation counts
   * too.
   */
  private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long NEVER = Long.MAX_VALUE;

  private final PeerLink link;
  private final RunningClock clock;
  private final LocalHealth localHealth;

  private final long probationNanos;

  private long overdueUntilNanos;
  private long probationEndNanos;
  private long outlierSinceNanos = NEVER;
  private boolean lagging;
  private boolean slow;

  PeerHealth(PeerLink link, RunningClock clock, LocalHealth localHealth, long probationNanos) {
    this.link = link;
    this.clock = clock;
    this.localHealth = localHealth;
    this.probationNanos = probationNanos;
    probationEndNanos = clock.getNanos() + probationNanos;
  }

  PeerLink getLink() {
    return link;
  }

  /** Returns whether a commit that waits for the peer can be expected to complete. */
  boolean isResponsive() {
    return !link.isSuspected() && clock.getNanos() >= overdueUntilNanos;
  }

  /** Returns whether the peer stays in sync although another could replace it. */
  boolean canStayInSync() {
    return isResponsive() && !lagging && !link.getNodeInfo().suppressed();
  }

  /**
   * A restarted peer first compiles its code and catches up, as a learner that delays no commit.
   */
  boolean hasPassedProbation() {
    return canStayInSync() && outlierSinceNanos == NEVER && clock.getNanos() >= probationEndNanos;
  }

  /** Returns whether the peer was overdue or slow, and has not been prompt since. */
  boolean isLagging() {
    return lagging;
  }

  boolean isSlow() {
    return slow;
  }

  /** Reports that the peer alone has delayed a commit or a read beyond the timeout. */
  void markOverdue(String reason) {
    if (clock.getNanos() >= overdueUntilNanos) {
      localHealth.requestReview();
    }
    overdueUntilNanos = clock.getNanos() + OVERDUE_NANOS;
    markLagging(reason);
  }

  /** Reports, on every tick, whether the peer's delay far exceeds that of the others. */
  void recordComparison(boolean outlier) {
    long runningNanos = clock.getNanos();
    if (link.isSuspected()) {
      outlierSinceNanos = NEVER;
      probationEndNanos = runningNanos + probationNanos;
    } else if (outlier) {
      outlierSinceNanos = Math.min(outlierSinceNanos, runningNanos);
      probationEndNanos = runningNanos + probationNanos;
      if (!slow && runningNanos - outlierSinceNanos >= SLOW_PERIOD_NANOS) {
        slow = true;
        markLagging(
            "its acknowledgements take %d ms"
                .formatted(link.getDelay().getAverageNanos() / 1_000_000));
      }
    } else if (runningNanos >= probationEndNanos) {
      outlierSinceNanos = NEVER;
      if (lagging && runningNanos >= overdueUntilNanos) {
        lagging = false;
        slow = false;
        localHealth.requestReview();
      }
    }
  }

  private void markLagging(String reason) {
    if (!lagging) {
      lagging = true;
      LOGGER.warn("Peer {} is lagging: {}", link.getNodeInfo().name(), reason);
      localHealth.requestReview();
    }
  }
}
