package io.tenure.core.manager.cluster;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.AttachRequest;
import io.tenure.core.manager.proto.LifecycleChange;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.LivenessChange;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.NodeRecord;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.manager.proto.ReusingRegistration;
import io.tenure.core.manager.proto.StoreRecord;
import io.tenure.core.manager.proto.SuppressionChange;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for registering nodes and for changing their liveness and lifecycle. */
public final class NodeRules {
  private final ClusterState state;

  public NodeRules(ClusterState state) {
    this.state = state;
  }

  /** Returns the incarnation that a registration under {@code name} must supersede. */
  public long getBaseIncarnation(String name) {
    int nodeId = state.findNodeId(name);
    return nodeId == PartitionConfig.NO_NODE ? 0 : state.getNode(nodeId).getIncarnation();
  }

  /**
   * Returns the id of a removed node that a new node of {@code name} can take, or {@link
   * PartitionConfig#NO_NODE}.
   */
  public int findReusableNodeId(String name) {
    return IntStream.range(0, selectNodeId(name) == state.getNodeCount() ? state.getNodeCount() : 0)
        .filter(this::isReusable)
        .findFirst()
        .orElse(PartitionConfig.NO_NODE);
  }

  private boolean isReusable(int nodeId) {
    return state.getMap().getMode().hasLevel3()
        && state.getNode(nodeId).getLifecycle() == NodeLifecycle.REMOVED
        && state.getConfigsOfNode(nodeId).isEmpty();
  }

  /** Returns whether the store belonged to a removed node whose id another node has taken. */
  public boolean isRemovedStore(String storeId) {
    Long hash = hashStoreId(storeId);
    return IntStream.range(0, state.getNodeCount())
        .anyMatch(nodeId -> state.getNode(nodeId).getRemovedStoreHashesList().contains(hash));
  }

  private static long hashStoreId(String storeId) {
    return UUID.nameUUIDFromBytes(storeId.getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }

  public static String formatRemoval(String name) {
    return "node '%s' was removed from the cluster; to join again, start it with an empty data directory"
        .formatted(name);
  }

  /** Returns why {@code process} can never register, or null if it can. */
  @Nullable String findRegistrationError(NodeProcess process) {
    if (isRemovedStore(process.getStoreId())) {
      return formatRemoval(process.getName());
    }
    if (process.getMaxFeatureLevel() < state.getFeatureLevel()) {
      return "the cluster's feature level is %d; node '%s' supports up to %d, so upgrade it"
          .formatted(state.getFeatureLevel(), process.getName(), process.getMaxFeatureLevel());
    }
    if (state.getSite().getVersion() > 0 && !process.getSupportsSites()) {
      return "the cluster has had a standby; node '%s' runs a build without standby support, so upgrade it"
          .formatted(process.getName());
    }
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeRecord owner = state.getNode(nodeId);
      if (!owner.getProcess().getStoreId().equals(process.getStoreId())) {
        continue;
      }
      if (owner.getLifecycle() == NodeLifecycle.REMOVED) {
        return formatRemoval(state.getNodeName(nodeId));
      }
      if (!state.getNodeName(nodeId).equals(process.getName())) {
        // Under a new id the node would be assigned none of its replicas, and would delete them.
        return "the node's name is '%s', but its data directory belongs to node '%s'"
            .formatted(process.getName(), state.getNodeName(nodeId));
      }
    }
    return null;
  }

  /**
   * Returns why the leader must not submit a registration for {@code request}, or null. A node
   * deletes the replicas that are not assigned to its id, so a store never changes its node id.
   *
   * @param reusesId whether a new node gets the id of a removed one
   */
  public @Nullable String findRegistrationRefusal(AttachRequest request, boolean reusesId) {
    NodeProcess process = request.getProcess();
    String error = findRegistrationError(process);
    if (error != null) {
      return error;
    }
    int selectedId = selectNodeId(process.getName());
    if (selectedId == ClusterSettings.MAX_NODES && !reusesId) {
      return ("node '%s' exceeds the limit of %d nodes; the id of a removed node is reused at"
              + " feature level 3, while every manager runs")
          .formatted(process.getName(), ClusterSettings.MAX_NODES);
    }
    boolean hasRegistered =
        request.getCounter().getIncarnation() > 0 || request.getHighestMapVersion() > 0;
    boolean hasOtherOwner =
        (selectedId == state.getNodeCount() && hasRegistered)
            || IntStream.range(0, state.getNodeCount())
                .filter(nodeId -> nodeId != selectedId)
                .anyMatch(nodeId -> hasStore(state.getNode(nodeId), process.getStoreId()));
    return hasOtherOwner
        ? "the data directory of node '%s' belongs to a node that was removed from the cluster or has another name; to join, start it with an empty data directory"
            .formatted(process.getName())
        : null;
  }

  private static boolean hasStore(NodeRecord node, String storeId) {
    return node.getStoreIdsByIncarnationMap().containsValue(storeId)
        || node.getStoresList().stream().anyMatch(store -> store.getStoreId().equals(storeId));
  }

  /**
   * Returns why the leader must not submit a change to {@code lifecycle}, or null. R7 does not wait
   * for a removed node, so each of its listed members must have been declared lost.
   */
  public @Nullable String findLifecycleRefusal(int nodeId, NodeLifecycle lifecycle) {
    String error = findLifecycleError(nodeId, lifecycle);
    if (error != null || lifecycle != NodeLifecycle.REMOVED) {
      return error;
    }
    long awaitedCount =
        state.getConfigsOfNode(nodeId).stream()
            .map(config -> config.findInSync(nodeId))
            .filter(
                member ->
                    member != null && !member.isPlaceholder() && !state.isDeclaredLost(member))
            .count();
    return awaitedCount == 0
        ? null
        : "node '%1$s' is in the in-sync set of %2$d partitions, which may need its earlier data directory; start it on that directory or, if that is gone, run `tenure node declare-lost %1$s` first"
            .formatted(state.getNodeName(nodeId), awaitedCount);
  }

  /** Returns why the node cannot enter {@code lifecycle} now, or null if it can. */
  public @Nullable String findLifecycleError(int nodeId, NodeLifecycle lifecycle) {
    NodeRecord node = state.getNode(nodeId);
    String name = state.getNodeName(nodeId);
    if (node.getLifecycle() == lifecycle) {
      return null;
    }
    if (node.getLifecycle() == NodeLifecycle.REMOVED) {
      return "node '%s' was removed".formatted(name);
    }
    if (lifecycle == NodeLifecycle.ACTIVE || !state.isPlaced()) {
      return null;
    }
    long replicaCount = state.getConfigsOfNode(nodeId).size();
    long hostCount =
        IntStream.range(0, state.getNodeCount())
            .filter(otherId -> otherId != nodeId)
            .mapToObj(state::getNode)
            .filter(other -> other.getLifecycle() == NodeLifecycle.ACTIVE)
            .map(other -> other.getProcess().getHost())
            .distinct()
            .count();
    if (replicaCount > 0 && hostCount < ClusterSettings.REPLICA_COUNT) {
      return "without node '%s' the cluster has active nodes on %d hosts; the minimum is %d, so add a node first"
          .formatted(name, hostCount, ClusterSettings.REPLICA_COUNT);
    }
    if (lifecycle == NodeLifecycle.DRAINING) {
      return null;
    }
    if (replicaCount > 0 && state.isUp(nodeId)) {
      return "node '%s' is up and holds %d replicas; drain it first".formatted(name, replicaCount);
    }
    long inSyncCount =
        state.getConfigsOfNode(nodeId).stream()
            .filter(config -> state.isIntact(config, nodeId))
            .count();
    return inSyncCount == 0
        ? null
        : "node '%s' is in the in-sync set of %d partitions, which may need its data; restart it, or wait until they have replaced it (see `tenure status`)"
            .formatted(name, inSyncCount);
  }

  void applyRegistration(Registration registration) {
    int nodeId = selectNodeId(registration.getProcess().getName());
    if (nodeId < ClusterSettings.MAX_NODES) {
      registerProcess(
          registration,
          nodeId,
          nodeId < state.getNodeCount() ? state.getNode(nodeId) : NodeRecord.getDefaultInstance());
    }
  }

  /**
   * The new node continues the id's incarnations, so no message or configuration of the removed one
   * can stand for it. Of that one's record, only the stores remain, which must never return.
   */
  void applyReusingRegistration(ReusingRegistration change) {
    int nodeId = change.getNodeId();
    if (selectNodeId(change.getRegistration().getProcess().getName()) != state.getNodeCount()
        || !isReusable(nodeId)) {
      return;
    }
    NodeRecord removed = state.getNode(nodeId);
    NodeRecord.Builder remainder =
        NodeRecord.newBuilder()
            .setIncarnation(removed.getIncarnation())
            .addAllRemovedStoreHashes(removed.getRemovedStoreHashesList());
    Stream.concat(
            removed.getStoresList().stream().map(StoreRecord::getStoreId),
            removed.getStoreIdsByIncarnationMap().values().stream())
        .mapToLong(NodeRules::hashStoreId)
        .sorted()
        .distinct()
        .forEach(remainder::addRemovedStoreHashes);
    registerProcess(change.getRegistration(), nodeId, remainder.build());
  }

  private void registerProcess(Registration registration, int nodeId, NodeRecord previous) {
    NodeProcess process = registration.getProcess();
    if (registration.getBaseIncarnation() != getBaseIncarnation(process.getName())
        || findRegistrationError(process) != null) {
      return;
    }
    if (previous.getProcess().getProcessId().equals(process.getProcessId())) {
      return;
    }
    NodeRecord.Builder node =
        previous.toBuilder()
            .setProcess(process)
            .setIncarnation(
                Math.max(registration.getBaseIncarnation(), previous.getIncarnation()) + 1)
            .setLiveness(Liveness.UP)
            .setDeclaredLost(false)
            .setSuppressed(false);
    new StoreRules(state).registerStore(nodeId, node, registration);
    state.putNode(nodeId, node.build());
  }

  /**
   * The node is also marked down, so that its return as the same incarnation ends the declaration.
   */
  void applyLossDeclaration(Member member) {
    if (state.isCurrent(member)) {
      NodeRecord node = state.getNode(member.nodeId());
      boolean canResume = node.getLiveness() == Liveness.UP || node.getLiveness() == Liveness.DOWN;
      state.putNode(
          member.nodeId(),
          node.toBuilder()
              .setDeclaredLost(true)
              .setLiveness(canResume ? Liveness.DOWN : Liveness.STOPPED)
              .build());
    }
  }

  void applyLiveness(LivenessChange change) {
    Member member = ManagerMessages.toMember(change.getMember());
    if (!state.isCurrent(member)) {
      return;
    }
    NodeRecord node = state.getNode(member.nodeId());
    Liveness next = change.getLiveness();
    boolean allowed =
        switch (node.getLiveness()) {
          case UP -> next != Liveness.UP;
          case DOWN -> next == Liveness.UP || next == Liveness.STOPPED;
          case STOPPING -> next == Liveness.STOPPED;
          case STOPPED, UNRECOGNIZED -> false;
        };
    if (allowed) {
      state.putNode(
          member.nodeId(),
          node.toBuilder()
              .setLiveness(next)
              .setDeclaredLost(node.getDeclaredLost() && next != Liveness.UP)
              .build());
    }
  }

  void applySuppression(SuppressionChange change) {
    Member member = ManagerMessages.toMember(change.getMember());
    if (state.isCurrent(member) && state.isSuppressed(member.nodeId()) != change.getSuppressed()) {
      state.putNode(
          member.nodeId(),
          state.getNode(member.nodeId()).toBuilder().setSuppressed(change.getSuppressed()).build());
    }
  }

  void applyLifecycle(LifecycleChange change) {
    NodeRecord node = state.getNode(change.getNodeId());
    NodeLifecycle lifecycle = change.getLifecycle();
    if (node.getLifecycle() != lifecycle
        && findLifecycleError(change.getNodeId(), lifecycle) == null) {
      state.putNode(
          change.getNodeId(),
          node.toBuilder()
              .setLifecycle(lifecycle)
              .setLiveness(
                  lifecycle == NodeLifecycle.REMOVED ? Liveness.STOPPED : node.getLiveness())
              .build());
    }
  }

  /** Returns the id that {@code name} has, or the next unused id if it has none or was removed. */
  private int selectNodeId(String name) {
    int nodeId = state.findNodeId(name);
    return nodeId == PartitionConfig.NO_NODE
            || state.getNode(nodeId).getLifecycle() == NodeLifecycle.REMOVED
        ? state.getNodeCount()
        : nodeId;
  }
}
