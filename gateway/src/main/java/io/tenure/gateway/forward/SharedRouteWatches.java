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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Watches a stalled partition at its replicas once for all clients. Under overload every client has
 * stalled calls, and their own watches would add to the load.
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
  private int waiterCount;
  private long tickCount;
  private long answeredVersion;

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
      watchReplicas(watch);
    }
  }

  /** Answers the watches that the gateway's own map has overtaken. */
  void answerFromMap() {
    if (answeredVersion != map.getVersion()) {
      answeredVersion = map.getVersion();
      for (int partition : List.copyOf(waitersByPartition.keySet())) {
        RouteNotice notice = new RouteWatch(partition, 0).findNotice(map);
        if (notice != null) {
          sendNotice(notice);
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
    waitersByPartition
        .values()
        .forEach(waiters -> watchReplicas(waiters.values().iterator().next().watch()));
    if (waitersByPartition.isEmpty() && !channelsByNode.isEmpty()) {
      channelsByNode.values().forEach(node -> node.channel.close());
      channelsByNode.clear();
    }
  }

  boolean isEmpty() {
    return waitersByPartition.isEmpty() && channelsByNode.isEmpty();
  }

  /** The map may be older than the client's route, so its primary is asked too. */
  private void watchReplicas(RouteWatch watch) {
    PartitionConfig config = map.findConfig(watch.partition());
    for (Member member : config == null ? List.<Member>of() : config.inSync()) {
      NodeInfo node = map.findNode(member.nodeId());
      if (node != null) {
        channelsByNode
            .computeIfAbsent(nodes.getConnection(node, /* urgent= */ false), NodeChannel::new)
            .sendWatch(watch);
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
    }
  }
}
