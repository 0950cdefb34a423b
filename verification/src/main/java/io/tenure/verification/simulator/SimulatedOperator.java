package io.tenure.verification.simulator;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.server.raft.GroupClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of the administrative commands. */
public final class SimulatedOperator extends SimulatedHost {
  private final Set<SimulatedNode> declaredNodes = new HashSet<>();
  private final Set<SimulatedNode> nodesWithDeclaredStores = new HashSet<>();

  private final Set<Integer> partitionsWithDeclaredHistory = new HashSet<>();

  SimulatedOperator(SimulatedCluster cluster) {
    super(cluster, cluster.getNamePrefix() + "operator");
    startProcess();
  }

  public GroupClient createGroupClient() {
    return new GroupClient(getProcess().getEventLoop(), getProcess().getNetwork());
  }

  /** Drains, reactivates or removes {@code node}. */
  public CompletableFuture<AdminReply> setLifecycle(SimulatedNode node, NodeLifecycle lifecycle) {
    cluster.addTraceLine("the operator sets %s to %s", node, lifecycle);
    return sendRequest(
        AdminRequest.newBuilder()
            .setLifecycle(
                LifecycleRequest.newBuilder().setNodeName(node.getName()).setLifecycle(lifecycle))
            .build());
  }

  /** Raises the feature level to this release's. */
  public CompletableFuture<AdminReply> finalizeUpgrade() {
    cluster.addTraceLine("the operator finalizes the upgrade");
    return sendRequest(
        AdminRequest.newBuilder().setFinalizeUpgrade(ClusterMode.MAX_FEATURE_LEVEL).build());
  }

  /** States that {@code node} will not return (R7). */
  public CompletableFuture<AdminReply> declareLost(SimulatedNode node) {
    cluster.addTraceLine("the operator declares %s lost", node);
    declaredNodes.add(node);
    return sendRequest(AdminRequest.newBuilder().setDeclareLost(node.getName()).build());
  }

  /** States that the store of {@code manager} is gone (R17). The result is false if refused. */
  public CompletableFuture<Boolean> declareLost(SimulatedManager manager) {
    cluster.addTraceLine("the operator declares the store of %s lost", manager);
    return createGroupClient()
        .declareLost(cluster.getManagerAddresses(), manager.getAddress(), Duration.ofSeconds(1))
        .handle((_, failure) -> failure == null);
  }

  /** States that the stores which {@code node} used before its present one will not return (R7). */
  public CompletableFuture<AdminReply> declareStoresLost(SimulatedNode node) {
    cluster.addTraceLine("the operator declares the earlier stores of %s lost", node);
    nodesWithDeclaredStores.add(node);
    return sendRequest(AdminRequest.newBuilder().setDeclareStoresLost(node.getName()).build());
  }

  /** Returns whether {@link #declareLost} was called for {@code node}, whatever its result. */
  public boolean hasDeclaredLost(SimulatedNode node) {
    return declaredNodes.contains(node);
  }

  /**
   * Returns whether {@link #declareStoresLost} was called for {@code node}, whatever its result.
   */
  public boolean hasDeclaredStoresLost(SimulatedNode node) {
    return nodesWithDeclaredStores.contains(node);
  }

  /** States that no disk has the history that the members of {@code partition} lack (R23). */
  public CompletableFuture<AdminReply> declareHistoryLost(int partition) {
    cluster.addTraceLine("the operator declares the history of partition %d lost", partition);
    partitionsWithDeclaredHistory.add(partition);
    return sendRequest(AdminRequest.newBuilder().setDeclareHistoryLost(partition).build());
  }

  public boolean hasDeclaredHistoryLost(int partition) {
    return partitionsWithDeclaredHistory.contains(partition);
  }

  /** Recovers {@code partition} by force from its best candidate (R15). */
  public CompletableFuture<AdminReply> recoverPartition(int partition, boolean holdersStopped) {
    return recoverPartition(partition, holdersStopped, /* clockIndex= */ 0);
  }

  public CompletableFuture<AdminReply> recoverPartition(
      int partition, boolean holdersStopped, long clockIndex) {
    cluster.addTraceLine("the operator recovers partition %d", partition);
    return sendRequest(AdminRequest.newBuilder().setListCandidates(partition).build())
        .thenCompose(
            reply -> {
              RecoveryCandidates candidates = reply.getCandidates();
              return candidates.getCandidatesCount() == 0
                  ? CompletableFuture.completedFuture(reply)
                  : sendRequest(
                      AdminRequest.newBuilder()
                          .setRecover(
                              ForcedRecovery.newBuilder()
                                  .setPartition(partition)
                                  .setBaseEpoch(candidates.getEpoch())
                                  .setMember(candidates.getCandidates(0).getReport().getSender())
                                  .setClockIndex(clockIndex)
                                  .setHoldersStopped(holdersStopped))
                          .build());
            });
  }

  /**
   * Sends {@code request} once, through a random registered node. The result fails if there is none
   * or the connection ends.
   */
  public CompletableFuture<AdminReply> sendRequest(AdminRequest request) {
    List<SimulatedNode> nodes =
        cluster.getNodes().stream()
            .filter(node -> node.findReplicas() != null && !node.getProcess().isPaused())
            .toList();
    if (nodes.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException("no node is running"));
    }
    return sendRequest(
        request, nodes.get(cluster.getSimulation().getRandom().nextInt(nodes.size())).getAddress());
  }

  /** Sends {@code request} once, through the node or gateway at {@code address}. */
  public CompletableFuture<AdminReply> sendRequest(AdminRequest request, Address address) {
    CompletableFuture<AdminReply> reply = new CompletableFuture<>();
    Connection connection =
        getProcess()
            .getNetwork()
            .connect(
                address,
                new ConnectionHandler() {
                  @Override
                  public void onFrame(int type, ByteReader body) {
                    if (type == FrameTypes.ADMIN) {
                      reply.complete(
                          ManagerMessages.parseMessage(
                              AdminReply.parser(), AdminMessage.decode(body).payload()));
                    }
                  }

                  @Override
                  public void onClose(CloseReason reason, String detail) {
                    reply.completeExceptionally(new IOException(detail));
                  }
                });
    connection.send(new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE));
    connection.send(new AdminMessage(1, request.toByteArray()));
    return reply.whenComplete((_, _) -> connection.close());
  }
}
