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

  /** The {@link #outlierNanos} at which a peer is slow, so that the manager moves its primaries. */
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The {@link #outlierNanos} at which it is evicted. An eviction removes no load, because a
   * learner gets every record. So it is only for a peer that stays slow without its primaries.
   */
  private static final long EVICTION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A peer that is suppressed for this long has not been cured by losing its primaries. */
  private static final long MAX_SUPPRESSED_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final PeerLink link;
  private final RunningClock clock;
  private final LocalHealth localHealth;

  private final long probationNanos;

  private long overdueUntilNanos;
  private long probationEndNanos;
  private long comparisonNanos;
  private long suppressedNanos;

  /** Rises with the time for which the peer is an outlier, and falls with the other time. */
  private long outlierNanos;

  private boolean lagging;
  private boolean slow;

  PeerHealth(PeerLink link, RunningClock clock, LocalHealth localHealth, long probationNanos) {
    this.link = link;
    this.clock = clock;
    this.localHealth = localHealth;
    this.probationNanos = probationNanos;
    comparisonNanos = clock.getNanos();
    probationEndNanos = comparisonNanos + probationNanos;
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
    return isResponsive() && !lagging && suppressedNanos < MAX_SUPPRESSED_NANOS;
  }

  /**
   * A restarted peer first compiles its code and catches up, as a learner that delays no commit.
   */
  boolean hasPassedProbation() {
    return canStayInSync()
        && !link.getNodeInfo().suppressed()
        && clock.getNanos() >= probationEndNanos;
  }

  /** Returns whether the peer was overdue or stayed slow, and has not been prompt since. */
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
    long elapsedNanos = runningNanos - comparisonNanos;
    comparisonNanos = runningNanos;
    suppressedNanos = link.getNodeInfo().suppressed() ? suppressedNanos + elapsedNanos : 0;
    outlierNanos = Math.max(0, outlierNanos + (outlier ? elapsedNanos : -elapsedNanos));
    if (link.isSuspected()) {
      outlierNanos = 0;
      probationEndNanos = runningNanos + probationNanos;
    } else if (outlier) {
      probationEndNanos = runningNanos + probationNanos;
      slow |= outlierNanos >= SLOW_NANOS;
      if (!lagging && outlierNanos >= EVICTION_NANOS) {
        markLagging(
            "its acknowledgements take %d ms"
                .formatted(link.getDelay().getAverageNanos() / 1_000_000));
      }
    } else if (runningNanos >= probationEndNanos) {
      outlierNanos = 0;
      slow = false;
      if (lagging && runningNanos >= overdueUntilNanos) {
        lagging = false;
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
