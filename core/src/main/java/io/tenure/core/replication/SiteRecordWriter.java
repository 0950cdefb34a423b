package io.tenure.core.replication;

import io.tenure.core.log.ReplicaLog;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.map.SiteState;
import org.jspecify.annotations.Nullable;

/** Appends the records by which a primary carries out its site's state (S4, S6, S7). */
final class SiteRecordWriter {
  private final Primary primary;
  private final ReplicaLog log;

  /** This primary's last holdoff record. The next one is decided by the applied state. */
  private long holdoffIndex;

  SiteRecordWriter(Primary primary) {
    this.primary = primary;
    this.log = primary.getLog();
  }

  /** Returns whether the log ends with a seal that the managers have not cancelled. */
  boolean isSealInForce(SiteState site) {
    long sealId = log.findSealId();
    return sealId != 0
        && SiteState.getTermOf(sealId) == site.term()
        && !site.isSealCancelled(sealId);
  }

  /** Appends what {@code site} orders. The primary has appended its epoch-start record. */
  void appendDueRecords(SiteState site) {
    if (isSealInForce(site)) {
      return;
    }
    SiteHoldoff holdoff = log.getAppliedIndex() < holdoffIndex ? null : findDueHoldoff(site);
    if (holdoff != null) {
      holdoffIndex = log.getLastIndex() + 1;
      primary.appendRecord(
          LogRecord.createSiteHoldoff(getNextPosition(), primary.getTimeMicros(), holdoff));
    }
    if (site.isSealOrdered()) {
      primary.stopServing();
      appendSeal(site.sealId());
    } else if (log.findSealId() != 0) {
      appendSeal(/* sealId= */ 0);
    }
  }

  private @Nullable SiteHoldoff findDueHoldoff(SiteState site) {
    SiteHoldoff applied = log.getState().getSiteHoldoff();
    long promotionIndex = site.forced() ? site.promotionIndex() : applied.promotionIndex();
    boolean recorded = applied.promotionIndex() == promotionIndex;
    long maxPeriodMillis =
        recorded ? applied.maxPeriodMillis() : log.getState().findMaxLeasePeriodMillis();
    if (site.grantsWithheld()) {
      return recorded
          ? null
          : new SiteHoldoff(promotionIndex, maxPeriodMillis, SiteHoldoff.WITHHELD);
    }
    // After a switchover, holdoffMillis does not concern the other site's promotion.
    long holdoffMillis =
        site.forced()
            ? site.holdoffMillis()
            : Math.max(site.holdoffMillis(), site.maxLeasePeriodMillis());
    long timeMicros = primary.getTimeMicros();
    if (holdoffMillis == 0) {
      return recorded && applied.endMicros() <= timeMicros
          ? null
          : new SiteHoldoff(promotionIndex, maxPeriodMillis, 0);
    }
    return recorded && !applied.isWithheld()
        ? null
        : new SiteHoldoff(
            promotionIndex,
            maxPeriodMillis,
            timeMicros + 1000 * Math.max(holdoffMillis, maxPeriodMillis));
  }

  private void appendSeal(long sealId) {
    primary.appendRecord(LogRecord.createSeal(getNextPosition(), primary.getTimeMicros(), sealId));
  }

  private LogPosition getNextPosition() {
    return new LogPosition(
        primary.getMembership().getConfig().primaryEpoch(), log.getLastIndex() + 1);
  }
}
