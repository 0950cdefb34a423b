package io.tenure.gateway.forward;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Watches a stalled partition at its replicas once for all clients. Under overload every client has
 * stalled calls, and their own watches would add to the load. A zone's failure stalls every
 * partition at once, so a tick or a map version revisits only those that it affects.
 */
final class SharedRouteWatches {
  /** Further clients learn of a new primary from the map. */
  private static final int MAX_WAITERS = 1 << 18;

  private static final int TICKS_PER_SWEEP = 10;

  private record Waiter(RouteWatch watch, long endNanos) {}

  private final EventLoop loop;
  private final NodeConnections nodes;
  private final ClusterMap map;
  private final Map<Integer, Map<Connection, Waiter>> waitersByPartition = new LinkedHashMap<>();
  private final Map<NodeConnection, NodeChannel> channelsByNode = new LinkedHashMap<>();

  /**
   * The nodes that lack watches, because their channel has closed or the map shows them as down.
   */
  private final BitSet unwatchedNodeIds = new BitSet();

  private int waiterCount;
  private long tickCount;
  private long answeredVersion;
  private boolean wasPassive;

  SharedRouteWatches(EventLoop loop, NodeConnections nodes, ClusterMap map) {
    this.loop = loop;
    this.nodes = nodes;
    this.map = map;
  }

  void addWatch(Connection client, RouteWatch watch) {
    RouteNotice notice = watch.findNotice(map);
    if (notice != null) {
      client.send(notice);
    } else if (waiterCount < MAX_WAITERS) {
      Waiter previous =
          waitersByPartition
              .computeIfAbsent(watch.partition(), _ -> new LinkedHashMap<>())
              .put(client, new Waiter(watch, loop.getNanos() + RouteWatch.GATEWAY_LIFETIME_NANOS));
      waiterCount += previous == null ? 1 : 0;
      watchReplicas(watch, _ -> true);
    }
  }

  /** Answers the watches that the gateway's own map has overtaken, and follows changed replicas. */
  void answerFromMap() {
    if (answeredVersion == map.getVersion()) {
      return;
    }
    long baseVersion = wasPassive ? 0 : answeredVersion; // A passive site's map answers no watch.
    answeredVersion = map.getVersion();
    wasPassive = map.getMode().site().isPassive();
    for (int partition = 0; waiterCount > 0 && partition < map.getPartitionCount(); partition++) {
      if (map.getConfigVersion(partition) > baseVersion
          && waitersByPartition.containsKey(partition)) {
        RouteNotice notice = new RouteWatch(partition, 0).findNotice(map);
        if (notice != null) {
          sendNotice(notice);
        } else {
          watchReplicasAgain(partition, _ -> true);
        }
      }
    }
  }

  /** Ends old watches, and repeats the others at replicas whose channel was lost. */
  void handleTick() {
    answerFromMap();
    if (++tickCount % TICKS_PER_SWEEP == 0) {
      long nowNanos = loop.getNanos();
      for (int partition : List.copyOf(waitersByPartition.keySet())) {
        removeWaiters(partition, entry -> nowNanos >= entry.getValue().endNanos());
      }
    }
    restoreLostWatches();
    if (waitersByPartition.isEmpty() && !channelsByNode.isEmpty()) {
      channelsByNode.values().forEach(node -> node.channel.close());
      channelsByNode.clear();
    }
  }

  boolean isEmpty() {
    return waitersByPartition.isEmpty() && channelsByNode.isEmpty();
  }

  private void restoreLostWatches() {
    BitSet upNodeIds = new BitSet();
    for (int nodeId : unwatchedNodeIds.stream().toArray()) {
      NodeInfo node = map.findNode(nodeId);
      upNodeIds.set(nodeId, node != null && node.up());
    }
    if (!upNodeIds.isEmpty()) {
      unwatchedNodeIds.andNot(upNodeIds);
      for (int partition : waitersByPartition.keySet()) {
        watchReplicasAgain(partition, upNodeIds::get);
      }
    }
  }

  private void watchReplicasAgain(int partition, IntPredicate nodeIdFilter) {
    Map<Connection, Waiter> waiters = waitersByPartition.get(partition);
    if (waiters != null) {
      watchReplicas(waiters.values().iterator().next().watch(), nodeIdFilter);
    }
  }

  /** The map may be older than the client's route, so its primary is asked too. */
  private void watchReplicas(RouteWatch watch, IntPredicate nodeIdFilter) {
    PartitionConfig config = map.findConfig(watch.partition());
    for (Member member : config == null ? List.<Member>of() : config.inSync()) {
      if (nodeIdFilter.test(member.nodeId())) {
        NodeInfo node = map.findNode(member.nodeId());
        if (node != null && node.up()) {
          channelsByNode
              .computeIfAbsent(nodes.getConnection(node, /* urgent= */ false), NodeChannel::new)
              .sendWatch(watch);
        } else {
          unwatchedNodeIds.set(member.nodeId());
        }
      }
    }
  }

  private void sendNotice(RouteNotice notice) {
    removeWaiters(
        notice.config().partition(),
        entry -> {
          boolean due = notice.config().primaryEpoch() > entry.getValue().watch().primaryEpoch();
          if (due) {
            entry.getKey().send(notice);
          }
          return due;
        });
    watchReplicasAgain(notice.config().partition(), _ -> true);
  }

  private void removeWaiters(int partition, Predicate<Map.Entry<Connection, Waiter>> selector) {
    Map<Connection, Waiter> waiters = waitersByPartition.get(partition);
    if (waiters != null) {
      waiterCount -= waiters.size();
      waiters.entrySet().removeIf(selector);
      waiterCount += waiters.size();
      if (waiters.isEmpty()) {
        waitersByPartition.remove(partition);
      }
    }
  }

  /** The gateway's own session on one node, which holds one watch for each partition. */
  private final class NodeChannel implements ConnectionHandler {
    final Connection channel;
    private final NodeConnection node;
    private final Map<Integer, RouteWatch> watchesByPartition = new HashMap<>();

    NodeChannel(NodeConnection node) {
      this.node = node;
      this.channel = node.openChannel(CallerCredential.OWN, "", this);
      channel.send(nodes.createHello(Role.CLIENT));
    }

    /**
     * The notice for an earlier epoch comes first, and its waiters' successors then watch again.
     */
    void sendWatch(RouteWatch watch) {
      RouteWatch pending = watchesByPartition.get(watch.partition());
      if (pending == null || watch.primaryEpoch() < pending.primaryEpoch()) {
        watchesByPartition.put(watch.partition(), watch);
        node.probeIfDue();
        channel.send(watch);
      }
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.ROUTE_NOTICE) {
        RouteNotice notice = RouteNotice.decode(body);
        watchesByPartition.remove(notice.config().partition());
        sendNotice(notice);
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      channelsByNode.remove(node, this);
      unwatchedNodeIds.set(node.getNodeId());
    }
  }
}
