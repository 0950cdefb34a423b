package io.tenure.core.manager.classifier;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.LinkMeasurement;
import java.util.concurrent.TimeUnit;

/** Judges a report that one member holds up commits or reads. */
final class StallRules {
  /** Without any progress for this long, besides the tolerated delays, a member has failed. */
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
  private final long maxStallNanos;

  StallRules(NodeDelays delays, long toleratedNanos) {
    this.delays = delays;
    this.toleratedNanos = toleratedNanos;
    this.maxStallNanos = MAX_STALL_NANOS + 2 * toleratedNanos;
  }

  Judgement judgeJournal(NodeObservation node) {
    long stallNanos = node.measurements().getJournalStallNanos();
    boolean busy = node.hasFact(Fact.BUSY);
    if (stallNanos < 2 * toleratedNanos || isExcused(busy, stallNanos)) {
      return Judgement.WAIT;
    }
    return !busy && stallNanos >= maxStallNanos ? Judgement.EVICT : Judgement.EVICT_WITHIN_BUDGET;
  }

  Judgement judgeLink(NodeObservation reporter, LinkMeasurement link, NodeObservation peer) {
    long stallNanos = link.getStallNanos();
    boolean busy = link.getBusy() || peer.hasFact(Fact.BUSY);
    if (stallNanos < toleratedNanos || isExcused(busy, stallNanos)) {
      return Judgement.WAIT;
    }
    if (stallNanos >= maxStallNanos) {
      // A busy node that its peer hears is not stuck, unless it reports itself as impaired.
      return link.getBusy() ? Judgement.EVICT_WITHIN_BUDGET : Judgement.EVICT;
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
