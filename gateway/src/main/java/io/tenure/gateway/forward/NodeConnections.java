package io.tenure.gateway.forward;

import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.AuthenticatingNetwork;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Address;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's connections to the nodes: one for each, and a second for renewals, which cannot
 * bypass bulk data on the first. Their number does not depend on the callers.
 */
final class NodeConnections {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The silence of all nodes after which clients are better served by another gateway. */
  private static final int CUT_OFF_TICKS = 5;

  private final EventLoop loop;
  private final Network network;
  private final GatewayCounters counters;
  private final List<@Nullable NodeConnection> connectionsByIndex = new ArrayList<>();
  private UUID clusterId = Hello.ANY_CLUSTER;
  private Runnable cutOffListener = () -> {};
  private int silentTicks;
  private boolean isolated;
  private boolean tickScheduled;

  NodeConnections(EventLoop loop, Network network, GatewayCounters counters) {
    this.loop = loop;
    this.network = network;
    this.counters = counters;
  }

  Network getNetwork() {
    return network;
  }

  GatewayCounters getCounters() {
    return counters;
  }

  UUID getClusterId() {
    return clusterId;
  }

  void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  /** The id is random, because a node cannot tell the gateways' processes apart. */
  long createCallerId() {
    return loop.getRandom().nextLong(Long.MAX_VALUE / 2);
  }

  Hello createHello(Role role) {
    return new Hello(clusterId, role, Member.NONE);
  }

  /** Returns the node's connection. One to an earlier address of the node is closed. */
  NodeConnection getConnection(NodeInfo node, boolean urgent) {
    return getConnection(node.id(), node.address(), urgent);
  }

  NodeConnection getConnection(int nodeId, Address address, boolean urgent) {
    int index = 2 * nodeId + (urgent ? 1 : 0);
    while (connectionsByIndex.size() <= index) {
      connectionsByIndex.add(null);
    }
    NodeConnection connection = connectionsByIndex.get(index);
    if (connection != null && connection.getAddress().equals(address)) {
      return connection;
    }
    if (connection != null) {
      loop.execute(() -> connection.closeConnection(CloseReason.RESET, "the node has moved"));
    }
    NodeConnection created = new NodeConnection(this, loop, nodeId, address);
    connectionsByIndex.set(index, created);
    return created;
  }

  /** Returns the connection of a random node that answers, or else of one that is up, or null. */
  @Nullable NodeConnection selectConnection(ClusterMap map) {
    List<NodeConnection> healthy = streamConnections().filter(NodeConnection::isHealthy).toList();
    return healthy.isEmpty()
        ? selectAnyConnection(map)
        : healthy.get(loop.getRandom().nextInt(healthy.size()));
  }

  /**
   * Like {@link #selectConnection}, but avoids a drained node, which would exit before it answers
   * its own removal.
   */
  @Nullable NodeConnection selectAdminConnection(ClusterMap map) {
    List<NodeConnection> active =
        map.getNodes().stream()
            .filter(node -> node.up() && node.lifecycle() == NodeInfo.Lifecycle.ACTIVE)
            .map(node -> getConnection(node, /* urgent= */ false))
            .toList();
    List<NodeConnection> healthy = active.stream().filter(NodeConnection::isHealthy).toList();
    List<NodeConnection> candidates = healthy.isEmpty() ? active : healthy;
    return candidates.isEmpty()
        ? selectConnection(map)
        : candidates.get(loop.getRandom().nextInt(candidates.size()));
  }

  /** Returns the connection of a random node that is up, or null. */
  @Nullable NodeConnection selectAnyConnection(ClusterMap map) {
    List<NodeInfo> upNodes = map.getNodes().stream().filter(NodeInfo::up).toList();
    return upNodes.isEmpty()
        ? null
        : getConnection(upNodes.get(loop.getRandom().nextInt(upNodes.size())), false);
  }

  /** Opens a connection of its own to a node, which runs with {@code credential}. */
  Connection openSplice(Address address, CallerCredential credential, ConnectionHandler handler) {
    return network instanceof AuthenticatingNetwork secure
        ? secure.connect(address, credential.getFrame(), handler)
        : network.connect(address, handler);
  }

  Stream<NodeConnection> streamConnections() {
    return connectionsByIndex.stream().filter(Objects::nonNull);
  }

  /** Closes every connection, because the node ids now belong to the other site. */
  void leaveSite() {
    List<NodeConnection> connections = streamConnections().toList();
    connectionsByIndex.clear();
    silentTicks = 0;
    isolated = false;
    loop.execute(
        () ->
            connections.forEach(
                connection ->
                    connection.closeConnection(CloseReason.RESET, "the other site is active")));
  }

  void setCutOffListener(Runnable listener) {
    cutOffListener = listener;
  }

  /** Returns whether no node has answered its probe, or only isolated ones answer. */
  boolean isCutOff() {
    return isolated || silentTicks >= CUT_OFF_TICKS;
  }

  /** Notes whether all nodes that answer are cut off from the cluster themselves. */
  void setIsolated(boolean newIsolated) {
    boolean wasCutOff = isCutOff();
    isolated = newIsolated;
    if (isolated && !wasCutOff) {
      cutOffListener.run();
    }
  }

  /** Notes a frame from any node. */
  void recordFrame() {
    silentTicks = 0;
  }

  /** Ticks continue while a connection is open. */
  void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    tickScheduled = false;
    if (!isCutOff() && streamConnections().anyMatch(NodeConnection::isProbePending)) {
      if (++silentTicks == CUT_OFF_TICKS) {
        cutOffListener.run();
      } else if (silentTicks > 1) {
        streamConnections().forEach(NodeConnection::probeIfDue);
      }
    }
    streamConnections().toList().forEach(NodeConnection::handleTick);
    if (streamConnections().anyMatch(NodeConnection::isOpen)) {
      scheduleTick();
    }
  }
}
