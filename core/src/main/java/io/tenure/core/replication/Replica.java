package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeSettings;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.core.state.ClientCall;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.MalformedDataException;
import java.util.List;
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
final class Replica implements ReplicaLog.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ReplicationContext context;
  private final Peers peers;
  private final Replicas.Listener listener;
  private final ReplicaLog log;
  private final ReplicaRebuild rebuild;
  private final int partition;
  private long highestEpoch;
  private long highestPrimaryEpoch;

  /** The last epoch in which the partition was not assigned to this node. */
  private long unassignedEpoch;

  /** When the last read lease that this replica granted to an earlier primary ends. */
  private long grantedLeaseEndNanos;

  private boolean divergent;
  private boolean hadRole;
  private @Nullable Primary primary;
  private @Nullable Secondary secondary;

  Replica(ReplicationContext context, Peers peers, Replicas.Listener listener, ReplicaLog log) {
    this.context = context;
    this.peers = peers;
    this.listener = listener;
    this.log = log;
    this.partition = log.getPartition();
    this.rebuild = new ReplicaRebuild(context, this, log);
    log.getState().setDamageListener(this::handleStateDamage);
    if (context.self.incarnation() > 1) {
      grantedLeaseEndNanos = context.health.getStartNanos() + NodeSettings.MAX_READ_LEASE.toNanos();
    }
  }

  ReplicaLog getLog() {
    return log;
  }

  ReplicaRebuild getRebuild() {
    return rebuild;
  }

  @Nullable Primary getPrimary() {
    return primary;
  }

  @Nullable Secondary getSecondary() {
    return secondary;
  }

  boolean isDivergent() {
    return divergent;
  }

  void markDivergent() {
    divergent = true;
  }

  /** The replica hands over, and is deleted only after it has left the in-sync set (R16). */
  private void handleStateDamage(DataDamagedException damage) {
    if (!divergent) {
      context.counters.increment(Counters.Event.STATE_CORRUPTIONS);
      LOGGER.error(
          "The state of partition {} is damaged; this replica is rebuilt once two others are in"
              + " sync: {}",
          partition,
          damage.getMessage());
      divergent = true;
    }
    reportDivergence();
    context.health.requestReview();
  }

  void reportDivergence() {
    if (divergent && secondary != null) {
      secondary.getSession().send(new DigestReport(partition, DigestReport.DIVERGENT_INDEX, 0));
    }
  }

  /** Acts on the partition's configuration in the map. */
  void applyConfig() {
    PartitionConfig config = context.map.findConfig(partition);
    if (config == null) {
      return;
    }
    observeEpochs(config.epoch(), config.primaryEpoch());
    boolean assigned = config.assigned().contains(context.self.nodeId());
    if (!assigned) {
      unassignedEpoch = config.epoch();
    }
    boolean promoted =
        config.primary().equals(context.self) && config.primaryEpoch() == highestPrimaryEpoch;
    if (!promoted) {
      rebuild.saveLostRecords(config.window().recoveries());
    }
    if (primary != null) {
      primary.updateConfig(config);
    } else if (!assigned
        || (divergent && config.findInSync(context.self.nodeId()) == null && secondary == null)) {
      deleteData(config.epoch());
    } else if (promoted && !rebuild.isReplacing()) {
      becomePrimary(config);
    }
  }

  /**
   * Deletes the replica unless the order is older than an epoch already seen (R2). Returns whether
   * the deletion started.
   */
  boolean deleteData(long orderEpoch) {
    if (orderEpoch < highestEpoch || rebuild.isReplacing()) {
      return false;
    }
    divergent = false;
    return rebuild.deleteData();
  }

  void handleAppend(PeerSession session, Append append) {
    if (secondary == null || secondary.getSession() != session) {
      checkSender(session.getMember(), append);
    }
    observeEpochs(append.epoch(), append.primaryEpoch());
    if (append.primaryEpoch() < highestPrimaryEpoch) {
      revokeLease(session);
      return;
    }
    if (append.epoch() <= unassignedEpoch || primary != null) {
      return;
    }
    if (secondary != null && secondary.getSession() != session) {
      // Only one connection can be told of a revocation, so the older one must grant no more.
      if (append.round() < secondary.getRound()) {
        session.close();
        return;
      }
      secondary.getSession().close();
      endSecondaryRole();
    }
    if (secondary == null) {
      secondary = new Secondary(context, this, log, session);
      reportDivergence();
      rebuild.resumeHistoryDownload(session.getMember().nodeId());
      hadRole = true;
    }
    secondary.handleAppend(append);
  }

  private void checkSender(Member sender, Append append) {
    PartitionConfig config = context.map.findConfig(partition);
    if (sender.incarnation() < 1
        || (config != null
            && config.primaryEpoch() == append.primaryEpoch()
            && !config.primary().equals(sender))) {
      throw new MalformedDataException(
          "%s is not the primary of partition %d at primaryEpoch %d"
              .formatted(sender, partition, append.primaryEpoch()));
    }
  }

  void handleAcknowledgement(Member sender, Acknowledgement acknowledgement) {
    observeEpochs(acknowledgement.epoch(), acknowledgement.primaryEpoch());
    if (primary != null && acknowledgement.primaryEpoch() == highestPrimaryEpoch) {
      primary.handleAcknowledgement(sender, acknowledgement);
    }
  }

  /** Passes a digest to the primary, on this node or another. */
  void handleDigest(Member sender, DigestReport report) {
    if (primary != null) {
      primary.getScrub().addDigest(sender, report);
    } else if (secondary != null && sender.equals(context.self)) {
      secondary.getSession().send(report);
    }
  }

  Acknowledgement createAcknowledgement(
      long round, Acknowledgement.Status status, long index, long replacementCount) {
    long nowNanos = context.loop.getNanos();
    return new Acknowledgement(
        partition,
        highestEpoch,
        highestPrimaryEpoch,
        round,
        status,
        index,
        log.getClock().getTimeMicros(nowNanos),
        nowNanos,
        replacementCount);
  }

  void reportServingChange(List<ClientCall> unansweredCalls) {
    listener.onServingChanged(partition, unansweredCalls);
  }

  void reportLogReset() {
    listener.onLogReset(partition);
  }

  @Override
  public void onSynced() {
    if (primary != null) {
      primary.advanceCommitIndex();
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
    if (record.getKind() == LogRecord.Kind.SCRUB && isInSync()) {
      log.getState()
          .computeDigest(
              digest ->
                  handleDigest(
                      context.self, new DigestReport(partition, record.getIndex(), digest)));
    }
  }

  boolean isInSync() {
    PartitionConfig config = context.map.findConfig(partition);
    return config != null && config.inSync().contains(context.self);
  }

  private void observeEpochs(long epoch, long primaryEpoch) {
    highestEpoch = Math.max(highestEpoch, epoch);
    if (primaryEpoch <= highestPrimaryEpoch) {
      return;
    }
    highestPrimaryEpoch = primaryEpoch;
    if (secondary != null) {
      revokeLease(secondary.getSession());
      endSecondaryRole();
    }
    Primary deposed = primary;
    primary = null;
    if (deposed != null) {
      deposed.close();
    }
    rebuild.cancelSnapshotDownload();
  }

  /**
   * Tells the session's primary of the higher primary epoch, ahead of any later lease on that
   * connection (R8).
   */
  private void revokeLease(PeerSession session) {
    session.send(createAcknowledgement(0, Acknowledgement.Status.RESEND, 0, 0));
  }

  private void endSecondaryRole() {
    if (secondary != null) {
      grantedLeaseEndNanos =
          Math.max(grantedLeaseEndNanos, secondary.getSession().getLeaseEndNanos());
      secondary.close();
      secondary = null;
    }
  }

  private void becomePrimary(PartitionConfig config) {
    log.raiseTimeToLastRecord(context.loop.getNanos());
    rebuild.handlePromotion(config.primaryEpoch());
    if (log.getLastIndex() < config.generationIndex()) {
      divergent = false;
      rebuild.startGeneration(config);
      return;
    }
    context.counters.increment(Counters.Event.PROMOTIONS);
    if (config.primaryEpoch() > 1 && !config.handedOver()) {
      context.counters.increment(Counters.Event.FAILOVERS);
    }
    if (!hadRole && context.self.incarnation() > 1) {
      context.counters.increment(Counters.Event.RESTART_PROMOTIONS);
    }
    hadRole = true;
    if (log.takeHistoryUnverified()) {
      rebuild.restoreHistory();
    }
    Primary promoted = new Primary(context, peers, this, log, config);
    primary = promoted;
    promoted.start(config.handedOver() ? 0 : grantedLeaseEndNanos);
  }
}
