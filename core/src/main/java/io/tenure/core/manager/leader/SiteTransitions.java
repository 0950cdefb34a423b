package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.SiteChange;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteSummary;
import io.tenure.core.manager.proto.SourceState;
import io.tenure.protocol.map.SiteState;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next site record that needs no operator. The other site's summary may be arbitrarily
 * old, so each transition rests on a fact that stays true during one attachment.
 *
 * <pre>
 * ACTIVE -> SEALING -> ACTIVE or RETIRED      switchover (S4, S5)
 * ACTIVE or SEALING -> RETIRED                the other site was promoted (S7)
 * RETIRED -> STANDBY                          failback (S10)
 * RETIRED -> ACTIVE                           detach (S8)
 * STANDBY -> ACTIVE                           switchover (S5)
 * STANDBY -> PROMOTING -> STANDBY or ACTIVE   forced promotion (S6)
 * </pre>
 */
final class SiteTransitions {
  /** The distance from the highest index limit to a new ceiling (S3). */
  static final long CEILING_DISTANCE = 1L << 38;

  /** The ceiling rises once the limit has used this much of that distance. */
  private static final long CEILING_STEP = CEILING_DISTANCE / 16;

  /**
   * What the leader knows.
   *
   * @param peer the default instance if the other site has not been heard
   * @param source the last one that the other site sent, or the default instance
   * @param sourceHash of this site's own source state
   * @param expired whether the seal or the forced promotion has reached its timeout
   */
  record Facts(
      SiteRecord site,
      SiteSummary local,
      List<PartitionSiteReport> reports,
      SiteSummary peer,
      boolean peerReachable,
      SourceState source,
      long sourceHash,
      boolean expired,
      long wallMillis) {}

  private final Facts facts;
  private final SiteRecord site;
  private final SiteRecord peer;
  private final SiteChange.Builder change = SiteChange.newBuilder();
  private final SiteRecord.Builder next;

  private SiteTransitions(Facts facts) {
    this.facts = facts;
    this.site = facts.site();
    this.peer = facts.peer().getRecord();
    this.next = site.toBuilder();
  }

  /** Returns the change that is due, whose record still has the present version, or null. */
  static SiteChange.@Nullable Builder findChange(Facts facts, LongSupplier siteIdSupplier) {
    SiteTransitions transitions = new SiteTransitions(facts);
    switch (SiteRecords.getRole(facts.site())) {
      case ACTIVE, SEALING -> transitions.advanceActive(siteIdSupplier);
      case RETIRED -> transitions.advanceRetired();
      case STANDBY -> transitions.advanceStandby();
      case PROMOTING -> transitions.advancePromoting();
    }
    transitions.copyPeerEndpoints();
    SiteRecord next = transitions.next.build();
    return next.equals(facts.site()) ? null : transitions.change.setRecord(next);
  }

  private void advanceActive(LongSupplier siteIdSupplier) {
    if (site.getVersion() > 0 && SiteRecords.getServedTerm(peer) > site.getTerm()) {
      next.setSealId(site.getSealId() + (site.getRole() == SiteRoleCode.SITE_ACTIVE ? 1 : 0))
          .setRole(SiteRoleCode.SITE_RETIRED)
          .setPeerPromoted(true)
          .setPeerSiteId(peer.getSiteId())
          .clearCancellation();
      return;
    }
    if (site.getRole() == SiteRoleCode.SITE_SEALING) {
      advanceSealing();
    } else if (site.getGrantsWithheld()) {
      next.setGrantsWithheld(
          !(SiteRecords.isPartner(site, peer) && isRetiredAndSealed(facts.peer())));
    } else if (!SiteRecords.isAttached(site) && isAcceptableStandby()) {
      next.setAttachment(SiteRecord.Attachment.ATTACHED)
          .setAttachmentNumber(peer.getAttachmentNumber())
          .setSiteId(site.getVersion() == 0 ? siteIdSupplier.getAsLong() : site.getSiteId())
          .setPeerSiteId(peer.getSiteId())
          .setClusterId(peer.getClusterId())
          .setMaxLeasePeriodMillis(peer.getMaxLeasePeriodMillis());
    }
    long requestedMillis = facts.local().getRequestedLeasePeriodMillis();
    if (!SiteRecords.isAttached(next.build())) {
      if (site.getVersion() > 0) {
        next.setMaxLeasePeriodMillis(requestedMillis);
      }
      return;
    }
    long agreedMillis = next.getMaxLeasePeriodMillis();
    if (SiteRecords.isPartner(next.build(), peer) && SiteRecords.isStandby(peer)) {
      next.setCeilingIndex(Math.max(site.getCeilingIndex(), peer.getCeilingIndex()));
      agreedMillis = Math.max(agreedMillis, peer.getMaxLeasePeriodMillis());
    }
    next.setMaxLeasePeriodMillis(Math.min(requestedMillis, agreedMillis));
  }

  private boolean isAcceptableStandby() {
    return peer.getRole() == SiteRoleCode.SITE_STANDBY
        && peer.getAttachment() == SiteRecord.Attachment.ATTACHING
        && peer.getAttachmentNumber() == site.getAttachmentNumber() + 1
        && peer.getTerm() == site.getTerm() + 1
        && peer.getCeilingIndex() > facts.local().getHighestLimitIndex()
        && canPair();
  }

  private boolean canPair() {
    return facts.local().getPairingRefusal().isEmpty()
        && facts.peer().getPairingRefusal().isEmpty()
        && facts.local().getPartitionCount() == facts.peer().getPartitionCount();
  }

  private void advanceSealing() {
    if (SiteRecords.isPartner(site, peer)
        && peer.getRole() == SiteRoleCode.SITE_STANDBY
        && facts.peer().getPartitions().getSealId() == site.getSealId()
        && peer.getSourceHash() == facts.sourceHash()) {
      next.setRole(SiteRoleCode.SITE_RETIRED).setSwitchover(true).setFailsBack(true);
    } else if (facts.expired()) {
      next.setRole(SiteRoleCode.SITE_ACTIVE)
          .setCancellation(
              facts.local().getPartitions().getSealId() == site.getSealId()
                  ? "the standby did not report every seal record in time"
                  : "not every partition of the active site was sealed in time");
    }
  }

  private static boolean isRetiredAndSealed(SiteSummary summary) {
    SiteRecord record = summary.getRecord();
    return record.getRole() == SiteRoleCode.SITE_RETIRED
        && (record.getSwitchover() || summary.getPartitions().getSealId() == record.getSealId());
  }

  private void advanceRetired() {
    if (SiteRecords.getServedTerm(peer) <= site.getTerm()) {
      return;
    }
    next.setPeerPromoted(true);
    if (site.getFailsBack()
        && isRetiredAndSealed(facts.local())
        && canOfferAttachment()
        && SiteState.getTermOf(facts.source().getMapVersion()) == peer.getTerm()) {
      next.clear()
          .setVersion(site.getVersion())
          .setRole(SiteRoleCode.SITE_STANDBY)
          .setAttachment(SiteRecord.Attachment.ATTACHING)
          .setClusterId(site.getClusterId())
          .setSiteId(site.getSiteId())
          .addAllPeerEndpoints(site.getPeerEndpointsList())
          .setClosureRound(SiteRecords.getReopenedRound(site));
      offerAttachment();
      copySource();
    }
  }

  private boolean canOfferAttachment() {
    return facts.peer().hasRecord()
        && peer.getRole() == SiteRoleCode.SITE_ACTIVE
        && !SiteRecords.isAttached(peer)
        && canPair();
  }

  /** Commits the term, the ceiling and the lease period under which the active site may accept. */
  private void offerAttachment() {
    long term = peer.getTerm() + 1;
    next.setTerm(term)
        .setSealId(Math.max(next.getSealId(), SiteState.getFirstNumber(term)))
        .setPeerSiteId(peer.getSiteId());
    if (next.getAttachmentNumber() != peer.getAttachmentNumber() + 1) {
      next.setAttachmentNumber(peer.getAttachmentNumber() + 1).clearMaxLeasePeriodMillis();
    }
    raiseBounds();
  }

  private void raiseBounds() {
    long ceilingIndex = facts.peer().getHighestLimitIndex() + CEILING_DISTANCE;
    if (ceilingIndex - next.getCeilingIndex() >= CEILING_STEP) {
      next.setCeilingIndex(ceilingIndex);
    }
    next.setMaxLeasePeriodMillis(
        Math.max(next.getMaxLeasePeriodMillis(), facts.peer().getRequestedLeasePeriodMillis()));
  }

  private void advanceStandby() {
    if (site.getAttachment() == SiteRecord.Attachment.ATTACHING) {
      advanceAttaching();
    } else if (SiteRecords.isAttached(site)) {
      advanceAttached();
    }
  }

  private void advanceAttaching() {
    if (SiteRecords.isAttached(peer)
        && SiteRecords.isPartner(peer, site)
        && peer.getTerm() + 1 == site.getTerm()) {
      next.setAttachment(SiteRecord.Attachment.ATTACHED).setPeerSiteId(peer.getSiteId());
    } else if (canOfferAttachment()
        && peer.getTerm() + 1 >= site.getTerm()
        && peer.getAttachmentNumber() + 1 >= site.getAttachmentNumber()) {
      offerAttachment();
    }
  }

  private void advanceAttached() {
    boolean partner = SiteRecords.isPartner(site, peer);
    if (peer.getAttachmentNumber() > site.getAttachmentNumber()
        || SiteRecords.getServedTerm(peer) >= site.getTerm()) {
      next.setAttachment(SiteRecord.Attachment.DETACHED);
    } else if (partner
        && peer.getSwitchover()
        && facts.local().getPartitions().getSealId() == peer.getSealId()) {
      promoteSite(/* forced= */ false);
    } else {
      if (partner) {
        raiseBounds();
        copySource();
      }
      advanceClosure();
    }
  }

  private void copySource() {
    SourceState source = facts.source();
    if (source.getPartitionsCount() == facts.local().getPartitionCount()
        && SiteState.getTermOf(source.getMapVersion()) + 1 == next.getTerm()
        && source.getMapVersion() >= next.getSourceMapVersion()
        && source.getHash() != next.getSourceHash()) {
      change.setSource(source);
      next.setSourceHash(source.getHash())
          .setSourceMapVersion(source.getMapVersion())
          .setForcedPromotionIndex(source.getForcedPromotionIndex());
    }
  }

  /** A closed copy is given up for a snapshot only while the active site can send one. */
  private void advanceClosure() {
    if (!SiteRecords.allowsSnapshots(site)
        && facts.reports().stream().anyMatch(PartitionSiteReport::getNeedsSnapshot)) {
      if (facts.peerReachable()) {
        next.setClosureRound(SiteRecords.getReopenedRound(site));
      }
    } else if (!SiteRecords.isClosed(site)
        && site.getSourceHash() != 0
        && facts.local().getPartitions().getUnreportedCount() == 0
        && facts.reports().stream()
            .allMatch(report -> report.getClosureRound() == site.getClosureRound())) {
      next.setClosureRound(site.getClosureRound() + 1);
    }
  }

  private void advancePromoting() {
    if (!SiteRecords.isClosed(site)) {
      next.setRole(SiteRoleCode.SITE_STANDBY)
          .setCancellation("a partition of the standby has lost records");
    } else if (facts.local().getPartitions().getSealId() == site.getSealId()) {
      promoteSite(/* forced= */ true);
    } else if (facts.expired()) {
      next.setRole(SiteRoleCode.SITE_STANDBY)
          .setCancellation(
              "not every partition of the standby reported its last record in time; see `tenure"
                  + " status`");
    }
  }

  private void promoteSite(boolean forced) {
    change.addAllPositions(facts.reports());
    next.setRole(SiteRoleCode.SITE_ACTIVE)
        .setAttachment(SiteRecord.Attachment.DETACHED)
        .setPromotionIndex(site.getCeilingIndex())
        .setPromotionTimeMillis(facts.wallMillis())
        .setForced(forced)
        .setGrantsWithheld(forced)
        .setHoldoffMillis(forced ? site.getMaxLeasePeriodMillis() : 0)
        .setForcedPromotionIndex(forced ? site.getCeilingIndex() : site.getForcedPromotionIndex())
        .clearCeilingIndex()
        .clearCancellation()
        .clearSourceHash()
        .clearSourceMapVersion();
  }

  private void copyPeerEndpoints() {
    if (next.getPeerSiteId() != 0
        && next.getPeerSiteId() == peer.getSiteId()
        && facts.peer().getEndpointsCount() > 0) {
      next.clearPeerEndpoints().addAllPeerEndpoints(facts.peer().getEndpointsList());
    }
  }
}
