package io.tenure.core.manager.classifier;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.LinkMeasurement;
import java.util.concurrent.TimeUnit;

/** Judges a report that one member holds up commits or reads. */
final class StallRules {
  /** Without any progress for this long, a member has failed, whatever the cause. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A link is prompt if its round trip is shorter than a stall by this factor. */
  private static final int PROMPT_RATIO = 3;

  /** The response to a stall. */
  enum Judgement {
    /** The member is expected to catch up, or the reporter is at fault. */
    WAIT,
    /** The member runs, so its eviction needs a share of the budget. */
    EVICT_WITHIN_BUDGET,
    /** The member is silent or makes no progress, so keeping it gains nothing. */
    EVICT
  }

  private final NodeDelays delays;
  private final long toleratedNanos;

  StallRules(NodeDelays delays, long toleratedNanos) {
    this.delays = delays;
    this.toleratedNanos = toleratedNanos;
  }

  Judgement judgeJournal(NodeObservation node) {
    long stallNanos = node.measurements().getJournalStallNanos();
    if (stallNanos < 2 * toleratedNanos || isExcused(node.hasFact(Fact.BUSY), stallNanos)) {
      return Judgement.WAIT;
    }
    return stallNanos >= MAX_STALL_NANOS ? Judgement.EVICT : Judgement.EVICT_WITHIN_BUDGET;
  }

  Judgement judgeLink(NodeObservation reporter, LinkMeasurement link, NodeObservation peer) {
    long stallNanos = link.getStallNanos();
    if (stallNanos < toleratedNanos
        || isExcused(link.getBusy() || peer.hasFact(Fact.BUSY), stallNanos)) {
      return Judgement.WAIT;
    }
    if (stallNanos >= MAX_STALL_NANOS) {
      return Judgement.EVICT;
    }
    if (!isPeerAtFault(reporter, link, peer)) {
      return Judgement.WAIT;
    }
    return link.getSilent() ? Judgement.EVICT : Judgement.EVICT_WITHIN_BUDGET;
  }

  /**
   * Returns whether the reporter's own delay cannot explain the stall: the leader misses the peer
   * too, the peer answers pings promptly, or at least half of the reporter's other peers do.
   */
  boolean isPeerAtFault(NodeObservation reporter, LinkMeasurement link, NodeObservation peer) {
    long promptNanos = link.getStallNanos() / PROMPT_RATIO;
    if (peer.hasFact(Fact.SILENT)
        || (!link.getSilent() && link.getRoundTripNanos() < promptNanos)) {
      return true;
    }
    int promptSurplus = 0;
    for (LinkMeasurement other : reporter.measurements().getLinksList()) {
      NodeObservation otherPeer = delays.findPeer(other);
      if (otherPeer != null
          && otherPeer.hasFact(Fact.UP)
          && !otherPeer.member().equals(peer.member())) {
        promptSurplus += !other.getSilent() && other.getRoundTripNanos() < promptNanos ? 1 : -1;
      }
    }
    return promptSurplus >= 0;
  }

  private static boolean isExcused(boolean busy, long stallNanos) {
    return busy && stallNanos < NodeClassifier.BUSY_TOLERANCE_NANOS;
  }
}
