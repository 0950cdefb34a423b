package io.tenure.core.manager.health;

import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.core.manager.proto.SiteSummary;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What either site's manager leader knows of the standby, and the problems that follow. */
public record SiteHealth(SiteStatus status) {
  private static final long MAX_SILENCE_MILLIS = 3_000;
  private static final long MAX_LAG_MILLIS = 10_000;

  public SiteRecord getRecord() {
    return status.getLocal().getRecord();
  }

  public boolean isPeerReachable() {
    return status.hasPeer() && status.getPeerSilenceMillis() < MAX_SILENCE_MILLIS;
  }

  /** Returns the last summary of the standby, which may be this site, or null. */
  public @Nullable SiteSummary findStandby() {
    if (SiteRecords.isStandby(getRecord())) {
      return status.getLocal();
    }
    return SiteRecords.isAttached(getRecord())
            && SiteRecords.isStandby(status.getPeer().getRecord())
        ? status.getPeer()
        : null;
  }

  /** Returns the lag of the standby's slowest partition, or null if no standby is known. */
  public @Nullable Long findLagMillis() {
    SiteSummary standby = findStandby();
    if (standby == null) {
      return null;
    }
    boolean current = SiteRecords.isStandby(getRecord()) || isPeerReachable();
    return standby.getPartitions().getMaxLagMillis()
        + (current ? 0 : status.getPeerSilenceMillis());
  }

  /** Returns why the standby cannot be promoted now, or null. */
  public @Nullable String findPromotionRefusal() {
    if (SiteRecords.isStandby(getRecord())) {
      return SiteRecords.findPromotionRefusal(status.getLocal());
    }
    if (getRecord().getPeerPromoted()) {
      return "this site is retired; `tenure site attach` makes it the standby";
    }
    if (!SiteRecords.isAttached(getRecord())) {
      return "the site has no standby";
    }
    return isPeerReachable()
        ? SiteRecords.findPromotionRefusal(status.getPeer())
        : describeSilence("standby");
  }

  /** Returns by how much the active site's index limits can still rise (S3), or null. */
  public @Nullable Long findCeilingDistance() {
    if (!SiteRecords.isAttached(getRecord())) {
      return null;
    }
    SiteSummary active = SiteRecords.isStandby(getRecord()) ? status.getPeer() : status.getLocal();
    return active.hasRecord() && !SiteRecords.isStandby(active.getRecord())
        ? getRecord().getCeilingIndex() - active.getHighestLimitIndex()
        : null;
  }

  /** Returns whether this site is active, and every partition has completed its promotion. */
  public boolean isServing() {
    return isServing(status.getLocal());
  }

  public static boolean isServing(SiteSummary summary) {
    return summary.hasRecord()
        && summary.getRecord().getRole() == SiteRoleCode.SITE_ACTIVE
        && summary.getPartitions().getServingCount() == summary.getPartitionCount();
  }

  List<Problem> listProblems() {
    SiteRecord record = getRecord();
    if (record.getGrantsWithheld()) {
      return createProblem(
          Problem.Kind.GRANTS_WITHHELD,
          "no lock is granted, because the old site may still grant locks after the forced"
              + " promotion",
          "restore the link to the old site; or stop all its nodes, and run `tenure site"
              + " confirm-stopped`");
    }
    if (record.getRole() == SiteRoleCode.SITE_RETIRED) {
      return createProblem(
          Problem.Kind.NO_STANDBY,
          "this site is retired, and is not the other one's standby yet",
          record.getFailsBack()
              ? "wait; if it lasts, check the link to the other site, and that every partition here"
                  + " has a primary"
              : "run `tenure site attach` against this site");
    }
    if (!SiteRecords.isStandby(record) && !SiteRecords.isAttached(record)) {
      return record.getPeerSiteId() == 0
          ? List.of()
          : createProblem(
              Problem.Kind.NO_STANDBY,
              "the old site is not this one's standby",
              "run `tenure site attach` against the old site, or `tenure site detach` here if it"
                  + " will not return");
    }
    return listPairProblems();
  }

  private List<Problem> listPairProblems() {
    boolean standby = SiteRecords.isStandby(getRecord());
    boolean detached = standby && getRecord().getAttachment() == SiteRecord.Attachment.DETACHED;
    if (!isPeerReachable() && !detached && status.getPeerSilenceMillis() >= MAX_SILENCE_MILLIS) {
      return createProblem(
          Problem.Kind.SITE_UNREACHABLE,
          describeSilence(standby ? "active site" : "standby")
              + (status.getAwaitsStandbyAnswer()
                  ? ", and restarted partitions wait for its answer"
                  : ""),
          standby
              ? "repair the link; if the active site is lost, run `tenure site promote`"
              : "repair the link or the standby; if it is stopped and was not promoted, `tenure"
                  + " site detach` ends the pair");
    }
    String refusal = standby || isPeerReachable() ? findPromotionRefusal() : null;
    if (refusal != null) {
      return createProblem(
          Problem.Kind.NO_STANDBY,
          "the standby cannot be promoted: " + refusal + describePairingRefusal(),
          "wait for the copy to complete, or see `tenure status` at the standby");
    }
    Long lagMillis = findLagMillis();
    return lagMillis != null && lagMillis > MAX_LAG_MILLIS
        ? createProblem(
            Problem.Kind.STANDBY_LAGGING,
            "the standby is %d s behind".formatted(TimeUnit.MILLISECONDS.toSeconds(lagMillis)),
            "check the link's bandwidth, and `tenure status` at both sites")
        : List.of();
  }

  /**
   * Returns what keeps a standby from attaching, with a separator before it, or the empty string.
   */
  public String describePairingRefusal() {
    if (getRecord().getAttachment() != SiteRecord.Attachment.ATTACHING) {
      return "";
    }
    SiteRecord peer = status.getPeer().getRecord();
    return Stream.of(
            status.getLinkError(),
            status.getLocal().getPairingRefusal(),
            status.getPeer().getPairingRefusal(),
            SiteRecords.isAttached(peer) && peer.getPeerSiteId() != getRecord().getSiteId()
                ? "it has another standby"
                : "")
        .filter(refusal -> !refusal.isEmpty())
        .findFirst()
        .map(refusal -> "; " + refusal)
        .orElse("");
  }

  private String describeSilence(String peerName) {
    return "the %s has not answered for %d s%s"
        .formatted(
            peerName,
            TimeUnit.MILLISECONDS.toSeconds(status.getPeerSilenceMillis()),
            status.getLinkError().isEmpty() ? "" : " (%s)".formatted(status.getLinkError()));
  }

  private static List<Problem> createProblem(Problem.Kind kind, String reason, String action) {
    return List.of(new Problem(kind, reason, action, List.of(), List.of()));
  }
}
