package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.CommitNotice;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.MalformedDataException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition on one node. It fences by epochs and switches between the roles.
 *
 * <p>It becomes the {@link Primary} when the map names this incarnation at the highest primary
 * epoch seen, and a {@link Secondary} on an append at that epoch. A higher primary epoch in any
 * message ends either role (R4).
 */
public final class Replica implements ReplicaLog.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final Primaries primaries;
  private final ProgressListener listener;
  private final ReplicaLog log;
  private final AppendSample appendSample = new AppendSample();
  private final ReplicaTransfer transfer;
  private final ReserveGuard reserveGuard;
  private final int partition;
  private long highestEpoch;
  private long highestPrimaryEpoch;

  /** The last epoch in which the partition was not assigned to this node. */
  private long unassignedEpoch;

  /** When the last read lease that this replica granted to an earlier primary ends. */
  private long grantedLeaseEndNanos;

  /** When a primary last sent records, or else when this incarnation started (R11). */
  private long lastRecordNanos;

  /** The scrub record of the last digest, or 0 if the state was replaced since. */
  private long digestIndex;

  private @Nullable Divergence divergence;
  private boolean hadRole;
  private @Nullable Primary primary;
  private @Nullable Secondary secondary;

  /**
   * Creates the replica without a role.
   *
   * @param startNanos when this incarnation started, after the last read lease grant of an earlier
   *     one
   */
  public Replica(
      NodeContext node,
      Member self,
      ClusterMap map,
      ReplicaLog log,
      Primaries primaries,
      ProgressListener listener,
      Function<Replica, ReplicaTransfer> transferFactory,
      long startNanos) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.primaries = primaries;
    this.listener = listener;
    this.log = log;
    this.partition = log.getPartition();
    this.transfer = transferFactory.apply(this);
    this.reserveGuard =
        new ReserveGuard(node.loop(), node.admission().memory().getRetained(), this);
    this.lastRecordNanos = startNanos;
    log.setListener(this);
    log.getState().setDamageListener(this::handleStateDamage);
    if (self.incarnation() > 1) {
      grantedLeaseEndNanos = startNanos + NodeSettings.MAX_READ_LEASE.toNanos();
    }
  }

  public ReplicaLog getLog() {
    return log;
  }

  public ReplicaTransfer getTransfer() {
    return transfer;
  }

  public @Nullable Primary getPrimary() {
    return primary;
  }

  public @Nullable Secondary getSecondary() {
    return secondary;
  }

  public long getHighestEpoch() {
    return highestEpoch;
  }

  public long getHighestPrimaryEpoch() {
    return highestPrimaryEpoch;
  }

  public boolean isDivergent() {
    return divergence != null;
  }

  long getLastRecordNanos() {
    return lastRecordNanos;
  }

  void setLastRecordNanos(long nowNanos) {
    lastRecordNanos = nowNanos;
  }

  void markOutvoted() {
    divergence = Divergence.OUTVOTED;
  }

  /** The replica hands over, and is deleted only when its primary orders that (R16). */
  private void handleStateDamage(DataDamagedException damage) {
    if (divergence == null) {
      node.counters().increment(Counters.Event.STATE_CORRUPTIONS);
      LOGGER.error(
          "The state of partition {} is damaged; this replica is rebuilt once two others are in"
              + " sync: {}",
          partition,
          damage.getMessage());
      divergence = Divergence.DAMAGED;
    }
    reportDivergence();
    listener.onDivergenceFound();
  }

  void reportDivergence() {
    if (divergence != null) {
      sendDivergence(divergence);
    }
  }

  /**
   * Asks the primary to order the deletion of this replica, under the rule for a damaged one. The
   * primary forgets a request that it cannot grant at once.
   */
  public void requestDiscard() {
    if (secondary != null) {
      secondary
          .getLink()
          .send(
              new DigestReport(
                  partition, DigestReport.DIVERGENT_INDEX, DigestReport.DISCARD_DIGEST));
    }
  }

  private void sendDivergence(Divergence reported) {
    if (secondary != null) {
      secondary
          .getLink()
          .send(
              new DigestReport(
                  partition,
                  DigestReport.DIVERGENT_INDEX,
                  reported == Divergence.OUTVOTED ? DigestReport.OUTVOTED_DIGEST : 0));
    }
  }

  /** Acts on the partition's configuration in the map. */
  public void applyConfig() {
    node.heartbeats().recordProgress();
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      return;
    }
    observeEpochs(config.epoch(), config.primaryEpoch());
    boolean assigned = config.assigned().contains(self.nodeId());
    if (!assigned) {
      unassignedEpoch = config.epoch();
    }
    boolean promoted =
        config.primary().equals(self) && config.primaryEpoch() == highestPrimaryEpoch;
    if (!promoted || getSite().isStandby()) {
      transfer.saveLostRecords(config.window().recoveries());
    }
    if (primary != null) {
      primary.updateConfig(config);
    } else if (map.getMode().hasLevel3() && !assigned) {
      // The deletion needs the primary's confirmation (R23). An older map must not cancel the
      // snapshot that a later epoch has ordered, because the primary waits for it.
      if (config.epoch() >= highestEpoch) {
        transfer.cancelSnapshotDownload();
      }
    } else if (!assigned) {
      deleteData(config.epoch());
    } else if (promoted && !transfer.isReplacing()) {
      becomePrimary(config);
    }
  }

  /**
   * Deletes the replica unless the order is older than an epoch already seen (R2). Returns whether
   * the deletion started.
   */
  public boolean deleteData(long orderEpoch) {
    if (orderEpoch < highestEpoch || transfer.isReplacing()) {
      return false;
    }
    divergence = null;
    return transfer.deleteData();
  }

  /**
   * Carries out an {@code order} to discard. Returns whether a deletion started. The order of a
   * blocked partition has no confirmation (R23), so the log stays.
   */
  boolean discardData(Append order) {
    if (!order.awaitsJoin() || !map.getMode().hasLevel3()) {
      return deleteData(order.epoch());
    }
    if (order.epoch() >= highestEpoch && log.getLastIndex() > 0) {
      divergence = null;
      transfer.invalidateState();
    }
    return false;
  }

  public void handleAppend(PrimaryLink link, Append append) {
    if (secondary == null || !secondary.getLink().equals(link)) {
      checkSender(link.getMember(), append);
    }
    observeEpochs(append.epoch(), append.primaryEpoch());
    if (append.primaryEpoch() < highestPrimaryEpoch) {
      revokeLease(link);
      return;
    }
    if (append.epoch() <= unassignedEpoch || primary != null) {
      return;
    }
    if (secondary != null && !secondary.getLink().equals(link)) {
      // Only one connection can be told of a revocation, so the older one must grant no more.
      if (append.round() < secondary.getRound()) {
        link.close();
        return;
      }
      secondary.getLink().close();
      endSecondaryRole();
    }
    if (secondary == null) {
      secondary = new Secondary(node, this, log, link);
      reportDivergence();
      hadRole = true;
    }
    secondary.handleAppend(append);
  }

  public void handleCommitNotice(PrimaryLink link, CommitNotice.Entry notice) {
    if (secondary != null && secondary.getLink().equals(link)) {
      secondary.handleCommitNotice(notice);
    }
  }

  private void checkSender(Member sender, Append append) {
    PartitionConfig config = map.findConfig(partition);
    if (sender.incarnation() < 1
        || (config != null
            && config.primaryEpoch() == append.primaryEpoch()
            && !config.primary().equals(sender))) {
      throw new MalformedDataException(
          "%s is not the primary of partition %d at primaryEpoch %d"
              .formatted(sender, partition, append.primaryEpoch()));
    }
  }

  public void handleAcknowledgement(Member sender, Acknowledgement acknowledgement) {
    observeEpochs(acknowledgement.epoch(), acknowledgement.primaryEpoch());
    if (primary != null && acknowledgement.primaryEpoch() == highestPrimaryEpoch) {
      primary.handleAcknowledgement(sender, acknowledgement);
    }
  }

  /** Passes a digest to the primary, on this node or another. */
  public void handleDigest(Member sender, DigestReport report) {
    if (primary != null) {
      primary.getScrub().addDigest(sender, report);
    } else if (secondary != null && sender.equals(self)) {
      secondary.getLink().send(report);
    }
  }

  /**
   * Notes that all digests equalled {@code report}, so this state no longer depends on its source.
   */
  public void confirmDigest(DigestReport report) {
    if (report.index() == digestIndex && !transfer.isReplacing()) {
      log.getState().setSourceNodeId(PartitionConfig.NO_NODE);
    }
  }

  Acknowledgement createAcknowledgement(
      long round,
      Acknowledgement.Status status,
      long index,
      long replacementCount,
      long appendTimeMicros) {
    long nowNanos = node.loop().getNanos();
    return new Acknowledgement(
        partition,
        highestEpoch,
        highestPrimaryEpoch,
        round,
        status,
        index,
        log.getClock().getTimeMicros(nowNanos),
        nowNanos,
        replacementCount,
        appendTimeMicros,
        log.getAges().isStarted()
            ? null
            : appendSample.createProof(log.getClock().getTimeMicros(nowNanos), nowNanos),
        secondary == null || secondary.isListed()
            ? null
            : new Acknowledgement.StoredTime(
                log.getSyncedCounterSequence(), log.getMaxRestorableTimeMicros(nowNanos)),
        log.getAges().listSamples());
  }

  AppendSample getAppendSample() {
    return appendSample;
  }

  ProgressListener getListener() {
    return listener;
  }

  /** Returns whether a primary must append the record that starts the ages (R11). */
  boolean isAgesStartDue() {
    return node.settings().recordAges && !log.getAges().isStarted() && map.getMode().hasLevel3();
  }

  boolean hasLevel3() {
    return map.getMode().hasLevel3();
  }

  SiteState getSite() {
    return map.getMode().site();
  }

  /** Returns whether a standby's log cannot continue with the active site's records (S10). */
  public boolean isCopyDiverged(PartitionConfig config) {
    LogPosition last = log.getLastPosition();
    return transfer.hasLostState()
        || last.index() < config.generationIndex()
        || RecoveryPoint.mayHaveLost(
            config.window().recoveries(), last.primaryEpoch(), last.index());
  }

  int getPartitionCount() {
    return map.getPartitionCount();
  }

  public void reportLogReset() {
    digestIndex = 0;
    listener.onLogReset(partition);
    if (primary != null) {
      primary.handleLogReset();
    }
  }

  @Override
  public void onSynced() {
    if (primary != null) {
      primary.handleSync();
    } else if (secondary != null) {
      secondary.acknowledgeRecords();
    }
  }

  @Override
  public void onApplied(LogRecord record) {
    if (primary != null) {
      primary.handleApplied(record);
    }
    listener.onCommitted(partition, record);
    if (record.getKind() == LogRecord.Kind.SCRUB
        && (isInSync() || (secondary != null && secondary.isListed()))) {
      int sourceNodeId = log.getState().getSourceNodeId();
      digestIndex = record.getIndex();
      log.getState()
          .computeDigest(
              digest ->
                  handleDigest(
                      self, new DigestReport(partition, record.getIndex(), digest, sourceNodeId)));
    }
  }

  public boolean isInSync() {
    PartitionConfig config = map.findConfig(partition);
    return config != null && config.inSync().contains(self);
  }

  ReserveGuard getReserveGuard() {
    return reserveGuard;
  }

  /** Returns whether the in-sync set lacks this node, and has two members that run. */
  boolean isSpareLearner() {
    PartitionConfig config = map.findConfig(partition);
    return config != null
        && config.findInSync(self.nodeId()) == null
        && config.inSync().stream().filter(map::isRunning).count() >= PartitionConfig.MIN_IN_SYNC;
  }

  private void observeEpochs(long epoch, long primaryEpoch) {
    highestEpoch = Math.max(highestEpoch, epoch);
    if (primaryEpoch <= highestPrimaryEpoch) {
      return;
    }
    highestPrimaryEpoch = primaryEpoch;
    if (secondary != null) {
      revokeLease(secondary.getLink());
      endSecondaryRole();
    }
    Primary deposed = primary;
    primary = null;
    if (deposed != null) {
      deposed.close();
    }
    transfer.cancelSnapshotDownload();
  }

  /**
   * Tells the link's primary of the higher primary epoch, ahead of any later lease on that
   * connection (R8).
   */
  private void revokeLease(PrimaryLink link) {
    link.send(createAcknowledgement(0, Acknowledgement.Status.RESEND, 0, 0, 0));
  }

  private void endSecondaryRole() {
    if (secondary != null) {
      grantedLeaseEndNanos = Math.max(grantedLeaseEndNanos, secondary.getLink().getLeaseEndNanos());
      secondary.close();
      secondary = null;
    }
  }

  private void becomePrimary(PartitionConfig config) {
    log.raiseTimeToLastRecord(node.loop().getNanos());
    if (!getSite().isStandby()) {
      transfer.handlePromotion(config.primaryEpoch());
    } else if (isCopyDiverged(config)) {
      // No follower may copy this log. The role begins after the active site's snapshot.
      return;
    }
    if (log.getLastIndex() < config.generationIndex()) {
      divergence = null;
      transfer.startGeneration(config);
      return;
    }
    node.counters().increment(Counters.Event.PROMOTIONS);
    if (config.primaryEpoch() > SiteState.getFirstNumber(getSite().term()) + 1
        && !config.handedOver()) {
      node.counters().increment(Counters.Event.FAILOVERS);
    }
    if (!hadRole && self.incarnation() > 1) {
      node.counters().increment(Counters.Event.RESTART_PROMOTIONS);
    }
    hadRole = true;
    Primary promoted = primaries.createPrimary(this, config);
    primary = promoted;
    promoted.start(config.handedOver() ? 0 : grantedLeaseEndNanos);
  }
}
