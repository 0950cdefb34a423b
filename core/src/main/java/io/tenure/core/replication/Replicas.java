package io.tenure.core.replication;

import io.tenure.core.NodeContext;
import io.tenure.core.feed.CommittedLogs;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The replicas of a registered node: the entry point of the replication package. */
public final class Replicas implements CommittedLogs {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Receives commits and changes of role. */
  public interface Listener extends CommittedLogs.Listener {
    /**
     * Reports that {@code partition} started or stopped serving. {@code unansweredCalls} were
     * evaluated and may still take effect.
     */
    void onServingChanged(int partition, List<ClientCall> unansweredCalls);
  }

  private final ReplicationContext context;
  private final Listener listener;
  private final Peers peers;
  private final @Nullable Replica[] replicasByPartition;
  private final List<Replica> replicas = new ArrayList<>();
  private boolean diskWasFull;
  private long nextReviewNanos;

  public Replicas(
      NodeContext node,
      Member self,
      ClusterMap map,
      ManagerLink manager,
      ReplicaLogs logs,
      Listener listener) {
    this.context = new ReplicationContext(node, self, map, manager, logs);
    this.listener = listener;
    this.diskWasFull = !logs.getStore().hasCapacityForHistory();
    this.replicasByPartition = new Replica[map.getPartitionCount()];
    this.peers = new Peers(context, this::getReplica);
  }

  /** Acts on the map, and then starts to accept peers (R4). */
  public void start(Acceptor acceptor) {
    context.logs.listLogs().forEach(log -> getReplica(log.getPartition()));
    handleMapUpdate(context.map.createUpdate(0));
    acceptor.addService(
        Role.REPLICATION,
        (connection, hello) -> new PeerSession(context, peers, connection, hello.sender()));
    acceptor.addService(
        Role.TRANSFER,
        (connection, hello) -> new UploadSession(context, this::getReplica, connection));
  }

  public void handleMapUpdate(MapUpdate update) {
    BitSet updatedPartitions = new BitSet();
    for (PartitionConfig config : update.configs()) {
      if (replicasByPartition[config.partition()] != null
          || config.assigned().contains(context.self.nodeId())) {
        getReplica(config.partition()).applyConfig();
        updatedPartitions.set(config.partition());
      }
    }
    if (!update.nodes().isEmpty()) {
      // A peer's new incarnation needs new streams, even where the configuration is unchanged.
      for (Replica replica : List.copyOf(replicas)) {
        if (!updatedPartitions.get(replica.getLog().getPartition())) {
          replica.applyConfig();
        }
      }
    }
    if (!updatedPartitions.isEmpty() || !update.nodes().isEmpty()) {
      BitSet peerIds = new BitSet();
      for (PartitionConfig config : listAssignedConfigs()) {
        config.assigned().forEach(peerIds::set);
      }
      peerIds.clear(context.self.nodeId());
      peers.retainLinks(peerIds);
    }
  }

  public void handleTick(long nowNanos) {
    context.health.handleTick(nowNanos);
    context.backlog.handleTick(nowNanos);
    peers.handleTick(nowNanos);
    restoreHistoryAfterFullDisk();
    for (int partition : context.logs.getStore().takeDamagedPartitions()) {
      getReplica(partition).getRebuild().restoreHistory();
    }
    drainList(context.activePrimaries, Primary::handleTick);
    if (!context.health.isDiskBehind()) {
      drainList(context.throttledSecondaries, Secondary::requestResend);
    }
    if (!peers.isFailoverExpected()
        && (context.health.takeReviewRequest() || nowNanos >= nextReviewNanos)) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      peers.detectSlowDisks(nowNanos);
      for (Replica replica : replicas) {
        Primary primary = replica.getPrimary();
        if (primary != null) {
          primary.runMaintenance(nowNanos);
        }
      }
    }
  }

  private void restoreHistoryAfterFullDisk() {
    if (context.logs.getStore().isNearlyFull()) {
      diskWasFull = true;
    } else if (diskWasFull && context.logs.getStore().hasCapacityForHistory()) {
      diskWasFull = false;
      for (Replica replica : replicas) {
        replica.getRebuild().restoreHistory();
      }
    }
  }

  /** Makes every primary hand over. */
  public void beginShutdown() {
    context.health.markStopping();
  }

  /** Returns whether this node has no primary left that a running secondary could take over. */
  public boolean canStop() {
    return listAssignedConfigs().stream()
        .filter(config -> config.primary().equals(context.self))
        .noneMatch(config -> config.inSync().stream().anyMatch(this::isRunningPeer));
  }

  /**
   * Returns the state that evaluates requests for {@code primaryEpoch}, if this node serves that
   * epoch now.
   */
  public @Nullable PartitionState findServingState(int partition, long primaryEpoch) {
    Primary primary = findServingPrimary(partition);
    return primary != null && primary.getMembership().getConfig().primaryEpoch() == primaryEpoch
        ? getReplica(partition).getLog().getState()
        : null;
  }

  /**
   * Returns whether the partition's serving primary has long been waiting for a replica that it
   * cannot evict.
   */
  public boolean isStalled(int partition) {
    Primary primary = findServingPrimary(partition);
    return primary != null && primary.isStalled();
  }

  /**
   * Returns the position that the replica reports under R7, or null while its data is being
   * replaced.
   */
  public @Nullable LogPosition getLastPosition(int partition) {
    Replica replica = getReplica(partition);
    return replica.getRebuild().isReplacing() ? null : replica.getLog().getLastPosition();
  }

  public boolean isStateDamaged(int partition) {
    return getReplica(partition).isDivergent();
  }

  @Override
  public int getNodeId() {
    return context.self.nodeId();
  }

  @Override
  public ClusterMap getMap() {
    return context.map;
  }

  @Override
  public long getAppliedIndex(int partition) {
    Replica replica = replicasByPartition[partition];
    return replica == null ? 0 : replica.getLog().getAppliedIndex();
  }

  @Override
  public long getAppliedEpoch(int partition) {
    return getReplica(partition).getLog().getState().getAppliedPosition().primaryEpoch();
  }

  @Override
  public long getTimeMicros(int partition) {
    return getReplica(partition).getLog().getClock().getTimeMicros(context.loop.getNanos());
  }

  @Override
  public boolean isCurrent(int partition) {
    Replica replica = replicasByPartition[partition];
    if (replica == null || replica.getRebuild().isReplacing()) {
      return false;
    }
    Primary primary = replica.getPrimary();
    if (primary != null) {
      // A primary that hears from no secondary cannot know whether it was deposed.
      return !primary.getMembership().needsReplacement();
    }
    Secondary secondary = replica.getSecondary();
    return secondary != null
        && secondary.getSession().isAlive()
        && replica.isInSync()
        && !replica.getRebuild().hasLostState();
  }

  @Override
  public void confirmCommitIndex(int partition, LongConsumer callback) {
    readCommitIndex(partition, ClockRange.NONE, callback);
  }

  /** Gives {@code callback} the commit index under R8 and R21, or -1 if this node cannot serve. */
  public void readCommitIndex(int partition, ClockRange clockRange, LongConsumer callback) {
    Primary primary = findServingPrimary(partition);
    if (primary == null || primary.isStalled()) {
      callback.accept(-1);
    } else {
      primary.readCommitIndex(clockRange, callback);
    }
  }

  /** Empties {@code elements}, to which {@code action} may add new ones. */
  private static <T> void drainList(List<T> elements, Consumer<T> action) {
    List<T> drained = List.copyOf(elements);
    elements.clear();
    drained.forEach(action);
  }

  private boolean isRunningPeer(Member member) {
    return !member.equals(context.self) && context.map.isRunning(member);
  }

  private List<PartitionConfig> listAssignedConfigs() {
    List<PartitionConfig> configs = new ArrayList<>();
    for (Replica replica : replicas) {
      PartitionConfig config = context.map.findConfig(replica.getLog().getPartition());
      if (config != null && config.assigned().contains(context.self.nodeId())) {
        configs.add(config);
      }
    }
    return configs;
  }

  private @Nullable Primary findServingPrimary(int partition) {
    Replica replica = replicasByPartition[partition];
    Primary primary = replica == null ? null : replica.getPrimary();
    return primary != null && primary.isServing() ? primary : null;
  }

  /**
   * Returns the partition's replica. A new one starts with the epochs in the map, and none is ever
   * dropped, so that fences survive a deletion.
   */
  private Replica getReplica(int partition) {
    if (partition >= replicasByPartition.length) {
      throw new MalformedDataException(
          "partition is %d; the cluster has %d partitions"
              .formatted(partition, replicasByPartition.length));
    }
    Replica replica = replicasByPartition[partition];
    if (replica == null) {
      ReplicaLog log = context.logs.getLog(partition);
      replica = new Replica(context, peers, listener, log);
      log.setListener(replica);
      replicasByPartition[partition] = replica;
      replicas.add(replica);
      replica.applyConfig();
    }
    return replica;
  }
}
