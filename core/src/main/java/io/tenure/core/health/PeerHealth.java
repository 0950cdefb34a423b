package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.peer.PeerLink;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's symptoms of one incarnation of a peer, with the manager leader's verdict on them.
 * Times are readings of the {@link RunningClock}.
 */
final class PeerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerHealth.class);

  /**
   * A peer that is neither prompt nor slow enough to be evicted joins after this many probations.
   */
  private static final int MAX_PROBATION_COUNT = 10;

  private final PeerLink link;
  private final RunningClock clock;
  private final long probationNanos;
  private final StallTimer stallTimer;
  private long promptSinceNanos;
  private long acceptableSinceNanos;
  private boolean failed;
  private boolean slow;

  PeerHealth(PeerLink link, RunningClock clock, long probationNanos) {
    this.link = link;
    this.clock = clock;
    this.probationNanos = probationNanos;
    stallTimer = new StallTimer(clock);
    promptSinceNanos = clock.getNanos();
    acceptableSinceNanos = promptSinceNanos;
  }

  PeerLink getLink() {
    return link;
  }

  StallTimer getStallTimer() {
    return stallTimer;
  }

  /** Returns for how long an up peer has held up a primary or has been suspected, or 0. */
  long getStallNanos(long replicaTimeoutNanos) {
    long suspectedNanos =
        link.isSuspected() ? Math.max(link.getSilenceNanos(), link.getSuspectedNanos()) : 0;
    return link.isUp()
        ? Math.max(
            stallTimer.getStallNanos(), suspectedNanos >= replicaTimeoutNanos ? suspectedNanos : 0)
        : 0;
  }

  /** Returns whether this node itself has no reason to doubt the peer. */
  boolean isAnswering() {
    return !link.isSuspected() && !stallTimer.hasRecentStall();
  }

  /** Returns whether a commit that waits for the peer can be expected to complete. */
  boolean isResponsive() {
    return isAnswering() || (link.isUp() && !failed);
  }

  /** Returns whether the peer stays in sync although another could replace it. */
  boolean canStayInSync() {
    return isResponsive() && !slow;
  }

  /**
   * A restarted peer first compiles its code and catches up, as a learner that delays no commit.
   */
  boolean hasPassedProbation() {
    return isAnswering()
        && !slow
        && (clock.getNanos() - promptSinceNanos >= probationNanos
            || clock.getNanos() - acceptableSinceNanos >= MAX_PROBATION_COUNT * probationNanos);
  }

  /** Returns whether the verdict has changed. */
  boolean applyVerdict(boolean newFailed, boolean newSlow) {
    if ((newFailed && !failed) || (newSlow && !slow)) {
      LOGGER.warn(
          "Peer {} is lagging: {}; its mean delay is {} ms",
          link.getNodeInfo().name(),
          newFailed ? "it holds up commits or is silent" : "it is slow or unstable",
          link.getDelay().getAverageNanos() / 1_000_000);
    }
    boolean changed = newFailed != failed || newSlow != slow;
    failed = newFailed;
    slow = newSlow;
    return changed;
  }

  /** Restarts the probation on a symptom. Runs on every tick. */
  void updateProbation(long ordinaryDelayNanos) {
    boolean unacceptable = link.isSuspected() || stallTimer.getStallNanos() > 0;
    if (unacceptable || slow) {
      acceptableSinceNanos = clock.getNanos();
    }
    if (unacceptable || link.getDelay().getAverageNanos() > ordinaryDelayNanos) {
      promptSinceNanos = clock.getNanos();
    }
  }
}
