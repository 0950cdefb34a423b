package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteSummary;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import org.jspecify.annotations.Nullable;

/** Queries of a {@link SiteRecord}, which either site's managers may have written. */
public final class SiteRecords {
  /** The phases of a closure round (S2). A standby can be promoted in the last. */
  private static final int CLOSURE_PHASE_COUNT = 4;

  private SiteRecords() {}

  public static SiteRole getRole(SiteRecord record) {
    return SiteRole.valueOf(record.getRole().name().substring("SITE_".length()));
  }

  public static boolean isStandby(SiteRecord record) {
    return record.getRole() == SiteRoleCode.SITE_STANDBY
        || record.getRole() == SiteRoleCode.SITE_PROMOTING;
  }

  public static boolean isAttached(SiteRecord record) {
    return record.getAttachment() == SiteRecord.Attachment.ATTACHED;
  }

  /** Returns the highest term in which the site knows that some site has served. */
  public static long getServedTerm(SiteRecord record) {
    return isStandby(record) ? record.getTerm() - 1 : record.getTerm();
  }

  /** Returns whether {@code peer} is the other site of the last attachment of {@code record}. */
  public static boolean isPartner(SiteRecord record, SiteRecord peer) {
    return peer.getSiteId() == record.getPeerSiteId()
        && peer.getAttachmentNumber() == record.getAttachmentNumber();
  }

  public static boolean isClosed(SiteRecord record) {
    return record.getClosureRound() % CLOSURE_PHASE_COUNT == CLOSURE_PHASE_COUNT - 1;
  }

  public static boolean allowsSnapshots(SiteRecord record) {
    return record.getClosureRound() % CLOSURE_PHASE_COUNT == 0;
  }

  /** Returns the next closure round that allows snapshots. */
  public static long getReopenedRound(SiteRecord record) {
    return (record.getClosureRound() / CLOSURE_PHASE_COUNT + 1) * CLOSURE_PHASE_COUNT;
  }

  /** Returns why the standby of {@code summary} cannot be promoted now, or null. */
  public static @Nullable String findPromotionRefusal(SiteSummary summary) {
    SiteRecord record = summary.getRecord();
    if (!isStandby(record)) {
      return "the site is no standby";
    }
    if (!isAttached(record)) {
      return record.getAttachment() == SiteRecord.Attachment.ATTACHING
          ? "the active site has not accepted the standby yet"
          : "the standby was detached; run `tenure site attach` against it";
    }
    if (!isClosed(record)) {
      return "the standby has not completed its copy";
    }
    int unreportedCount = summary.getPartitions().getUnreportedCount();
    return unreportedCount > 0
        ? "%d partitions of the standby have no primary that reports".formatted(unreportedCount)
        : null;
  }

  static SiteState toSiteState(SiteRecord record) {
    if (record.getVersion() == 0) {
      return SiteState.SINGLE;
    }
    return new SiteState(
        getRole(record),
        record.getTerm(),
        record.getSealId(),
        record.getCeilingIndex(),
        record.getMaxLeasePeriodMillis(),
        record.getPromotionIndex(),
        record.getForced(),
        record.getGrantsWithheld(),
        record.getHoldoffMillis(),
        record.getPeerEndpointsList().stream().map(Address::parse).toList(),
        record.getClosureRound());
  }
}
