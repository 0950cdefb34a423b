package io.tenure.core.standby;

import io.tenure.core.log.RecordAges;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.ReplicaTransfer;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Copies one partition from the active site, for one primary epoch of the standby (S1, S2). */
final class PartitionCopier {
  private static final long RESUBSCRIBE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long REQUEST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An entry's records from {@code offset} on, which are not appended yet. */
  private static final class Received {
    final CopyBatch.Entry entry;
    final long arrivalNanos;
    int offset;

    Received(CopyBatch.Entry entry, long arrivalNanos) {
      this.entry = entry;
      this.arrivalNanos = arrivalNanos;
    }
  }

  final int partition;
  final long primaryEpoch;
  private final SiteContext context;
  private final StandbyCopiers copiers;
  private final Replica replica;
  private final ReplicaLog log;
  private final CopyLag lag;
  private final ArrayDeque<Received> received = new ArrayDeque<>(0);
  private final Runnable appendAction = this::appendRecords;

  /** The link of the subscription, or null without one. */
  private @Nullable SiteLink link;

  private long subscriptionId;
  private long sourcePrimaryEpoch;
  private long receivedIndex;
  private long subscribeNanos = Long.MIN_VALUE;
  private long requestNanos = Long.MIN_VALUE;

  /** Whether the source has sent an entry of records for the present subscription. */
  private boolean accepted;

  private boolean needsSnapshot;

  /** The closure round in which {@link #endIndex} was read as the end position, or 0. */
  private long endRound;

  private long endIndex;

  PartitionCopier(SiteContext context, StandbyCopiers copiers, Replica replica, long primaryEpoch) {
    this.context = context;
    this.copiers = copiers;
    this.replica = replica;
    this.log = replica.getLog();
    this.partition = log.getPartition();
    this.primaryEpoch = primaryEpoch;
    // When this replica last had every record is unknown, but it was no earlier than the last one.
    long nowNanos = context.getNanos();
    long ageMicros = log.getClock().getTimeMicros(nowNanos) - log.getState().getAppliedTimeMicros();
    this.lag = new CopyLag(nowNanos - 1000 * Math.max(0, ageMicros));
  }

  /** Runs several times per second. Returns whether a newer map of the active site might help. */
  boolean reviewSubscription(long nowNanos) {
    PartitionConfig source = copiers.getActiveSite().findMirroredConfig(partition);
    if (!isCopying() || replica.getTransfer().isReplacing()) {
      endSubscription();
      return false;
    }
    if (link != null
        && (!link.isOpen() || source == null || source.primaryEpoch() != sourcePrimaryEpoch)) {
      endSubscription();
    }
    if (link == null && source != null && nowNanos >= subscribeNanos) {
      subscribeToSource(source);
    }
    if (link != null) {
      link.markUsed(nowNanos);
      sendDueRequest(nowNanos);
      updateLag();
    }
    appendRecords();
    return !accepted || link == null || nowNanos - link.getLastFrameNanos() > REQUEST_RETRY_NANOS;
  }

  private boolean isCopying() {
    return context.getSite().role() == SiteRole.STANDBY
        && replica.getHighestPrimaryEpoch() == primaryEpoch;
  }

  private void subscribeToSource(PartitionConfig source) {
    ActiveSite activeSite = copiers.getActiveSite();
    link = activeSite.getLinks().findLink(activeSite.getPrimaryAddress(source));
    if (link == null) {
      return;
    }
    // A replica that has diverged does not take the primary's role.
    needsSnapshot |= replica.getPrimary() == null;
    subscriptionId = copiers.createSubscriptionId();
    sourcePrimaryEpoch = source.primaryEpoch();
    receivedIndex = log.getLastIndex();
    requestNanos = Long.MIN_VALUE;
    link.addSubscription(
        new CopyRequest.Subscription(
            partition,
            subscriptionId,
            sourcePrimaryEpoch,
            log.getLastPosition(),
            replica.getPrimary() == null || replica.getTransfer().hasLostState()));
  }

  private void sendDueRequest(long nowNanos) {
    Primary primary = replica.getPrimary();
    if (!accepted || primary == null || nowNanos < requestNanos) {
      return;
    }
    SiteState site = context.getSite();
    if (ClosurePhase.getPhase(site) == ClosurePhase.READING_ENDS
        && endRound != site.closureRound()) {
      requestNanos = nowNanos + REQUEST_RETRY_NANOS;
      sendAcknowledgement(CopyRequest.Action.READ_END);
    } else if (primary.isScrubRequested()) {
      requestNanos = nowNanos + REQUEST_RETRY_NANOS;
      sendAcknowledgement(CopyRequest.Action.SCRUB);
    }
  }

  void handleEntry(CopyBatch.Entry entry) {
    if (link == null || entry.id() != subscriptionId || !isCopying()) {
      return;
    }
    lag.recordSourceCommit(entry.commitIndex());
    if (entry.status() != CopyBatch.Status.RECORDS) {
      link = null;
      endSubscription();
      subscribeNanos = context.getNanos() + RESUBSCRIBE_NANOS;
      if (entry.status() != CopyBatch.Status.REFUSED) {
        requestSnapshot(entry.status() == CopyBatch.Status.DIVERGED);
      }
      return;
    }
    for (LogRecord record : entry.records()) {
      if (record.getPreviousIndex() != receivedIndex) {
        throw new MalformedDataException(
            "partition %d: copied %s does not follow index %d"
                .formatted(partition, record, receivedIndex));
      }
      receivedIndex = record.getIndex();
    }
    if (needsSnapshot) {
      // Another primary of the active site has the records that its predecessor lacked.
      replica.getTransfer().cancelSnapshotDownload();
      needsSnapshot = false;
    }
    accepted = true;
    if (entry.endRound() > endRound) {
      endRound = entry.endRound();
      endIndex = entry.commitIndex();
    }
    received.add(new Received(entry, context.getNanos()));
    lag.recordArrival(entry.commitIndex(), context.getNanos());
    appendRecords();
    updateLag();
  }

  private void requestSnapshot(boolean diverged) {
    needsSnapshot = true;
    if (diverged) {
      replica.getTransfer().invalidateHistory();
    }
    if (ClosurePhase.getPhase(context.getSite()) == ClosurePhase.SNAPSHOTS_ALLOWED
        && !replica.getTransfer().isReplacing()) {
      replica
          .getTransfer()
          .downloadSnapshot(
              ReplicaTransfer.ACTIVE_SITE_NODE_ID, sourcePrimaryEpoch, /* urgent= */ false);
    }
  }

  void handleLogReset() {
    endSubscription();
    needsSnapshot = false;
    subscribeNanos = Long.MIN_VALUE;
  }

  /** Continues after the standby has committed more records. */
  void handleReplication() {
    sendAcknowledgement(CopyRequest.Action.NONE);
    updateLag();
    appendRecords();
  }

  private void updateLag() {
    if (link != null && accepted) {
      lag.recordCommit(getReplicatedIndex(), link.getLastFrameNanos());
    }
  }

  /** Waits for the followers to install a snapshot first, so that no commit stalls meanwhile. */
  private void appendRecords() {
    Primary primary = replica.getPrimary();
    if (received.isEmpty()
        || primary == null
        || !isCopying()
        || !primary.isEstablished()
        || primary.lacksDiskSpace()
        || replica.getTransfer().isReplacing()) {
      return;
    }
    while (!received.isEmpty()) {
      Received next = received.element();
      List<LogRecord> records = next.entry.records();
      int endOffset = next.offset;
      while (endOffset < records.size()
          && copiers.getDependencies().checkDependencies(records.get(endOffset), appendAction)) {
        endOffset++;
      }
      if (endOffset > next.offset || records.isEmpty()) {
        appendWithAges(primary, next, records.subList(next.offset, endOffset));
      }
      next.offset = endOffset;
      if (endOffset < records.size()) {
        return;
      }
      received.remove();
    }
  }

  /** Takes the source's ages as a follower would (R11). The delay of the link only lowers them. */
  private void appendWithAges(Primary primary, Received source, List<LogRecord> records) {
    long nowNanos = context.getNanos();
    long timeMicros = source.entry.timeMicros() + (nowNanos - source.arrivalNanos) / 1000;
    List<AgeSample> samples = source.entry.ageSamples();
    RecordAges ages = log.getAges();
    if (ages.isStarted() && !records.isEmpty()) {
      ages.prepareAppend(
          timeMicros + AgeSample.findLeadMicros(samples, records.getLast().getIndex()), nowNanos);
    }
    records.forEach(primary::appendCopiedRecord);
    // The active site admitted these records without regard to this node's memory.
    log.markLearned();
    if (ages.isStarted()) {
      ages.acceptAges(log.getLastIndex(), timeMicros, samples, 0, nowNanos);
    } else {
      log.raiseTimeToLastRecord(nowNanos);
    }
  }

  private void sendAcknowledgement(CopyRequest.Action action) {
    if (link != null) {
      link.addAcknowledgement(
          new CopyRequest.Acknowledgement(
              partition,
              subscriptionId,
              Math.max(0, getReplicatedIndex()),
              action,
              action == CopyRequest.Action.READ_END ? context.getSite().closureRound() : 0));
    }
  }

  void endSubscription() {
    sendAcknowledgement(CopyRequest.Action.CANCEL);
    link = null;
    accepted = false;
    received.clear();
  }

  private long getReplicatedIndex() {
    Primary primary = replica.getPrimary();
    return primary == null ? -1 : primary.getReplicatedIndex();
  }

  PartitionSiteReport createReport(long nowNanos) {
    SiteState site = context.getSite();
    Primary primary = replica.getPrimary();
    boolean established =
        primary != null && primary.isEstablished() && !replica.getTransfer().isReplacing();
    boolean passedRound =
        established
            && !needsSnapshot
            && getReplicatedIndex() > 0
            && switch (ClosurePhase.getPhase(site)) {
              case SNAPSHOTS_ALLOWED -> accepted;
              case SNAPSHOTS_ENDED, CLOSED -> true;
              case READING_ENDS ->
                  endRound == site.closureRound() && getReplicatedIndex() >= endIndex;
            };
    LogPosition last = log.getCommitPosition();
    PartitionSiteReport.Builder report =
        PartitionSiteReport.newBuilder()
            .setPartition(partition)
            .setPrimaryEpoch(primaryEpoch)
            .setLastIndex(last.index())
            .setLastPrimaryEpoch(last.primaryEpoch())
            .setSourceCommitIndex(Math.max(last.index(), lag.getSourceCommitIndex()))
            .setLagMillis(TimeUnit.NANOSECONDS.toMillis(lag.getLagNanos(nowNanos)))
            .setClosureRound(passedRound ? site.closureRound() : -1)
            .setNeedsSnapshot(
                needsSnapshot || (primary == null && !replica.getTransfer().isReplacing()))
            .setLacksHistory(replica.getTransfer().isRepairingHistory());
    if (established
        && !replica.getTransfer().hasLostState()
        && getReplicatedIndex() == log.getLastIndex()) {
      report.setSealId(site.role() == SiteRole.PROMOTING ? site.sealId() : log.findSealId());
    }
    return report.build();
  }
}
