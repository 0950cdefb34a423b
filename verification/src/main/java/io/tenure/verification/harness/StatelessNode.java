package io.tenure.verification.harness;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.NodeDescriptor;
import io.tenure.core.manager.Proposal;
import io.tenure.core.manager.link.NetworkManagerLink;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a node that has the production manager link, but no data and no peer links. As
 * a primary it proposes every join and handover at once. Its package-private methods are
 * thread-safe.
 */
final class StatelessNode implements ManagerLink.Listener {
  private static final int ZONE_COUNT = 3;

  /** The journal counter of each node index, which outlives a process as its disk would. */
  private static final Map<Integer, StoreCounter> COUNTERS = new ConcurrentHashMap<>();

  private final NettyEventLoop loop;
  private final KillableRuntime runtime;
  private final KillableRuntime heartbeatRuntime;
  private final CompletableFuture<NetworkManagerLink> link;
  private final Map<Integer, PartitionConfig> assignedConfigs = new TreeMap<>();
  private ClusterMap map = new ClusterMap(1);
  private volatile Member self = Member.NONE;
  private @Nullable Member suspect;
  private CompletableFuture<@Nullable Void> failover = new CompletableFuture<>();

  StatelessNode(
      int index, NettyEventLoop loop, Network network, UUID clusterId, List<Address> managers) {
    this.loop = loop;
    String name = "node-" + index;
    this.runtime = new KillableRuntime(loop, network, new MapFilter(name)::wrapHandler);
    this.heartbeatRuntime = new KillableRuntime(loop, network, UnaryOperator.identity());
    NodeDescriptor descriptor =
        new NodeDescriptor(
            name, new Address(name, 7400), name, "zone-" + index % ZONE_COUNT, new UUID(0, index));
    NodeContext context =
        new NodeContext(
                clusterId,
                new NodeSettings(),
                runtime,
                runtime,
                _ -> {
                  throw new UnsupportedOperationException("the manager link needs no worker");
                },
                new Counters())
            .withHeartbeatThread(new HeartbeatThread(heartbeatRuntime, heartbeatRuntime));
    link =
        loop.submit(
            () -> new NetworkManagerLink(context, createLogStore(index), managers, descriptor));
  }

  /** Returns the part of a store that the link uses. It keeps no map version. */
  private LogStore createLogStore(int index) {
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getSyncedCounter" -> COUNTERS.getOrDefault(index, new StoreCounter(0, 0));
              case "startIncarnation" ->
                  COUNTERS.put(index, new StoreCounter((long) arguments[0], 1));
              case "requestSync" -> {
                runtime.execute((Runnable) arguments[0]);
                yield 0L;
              }
              default -> 0L;
            };
    return (LogStore)
        Proxy.newProxyInstance(
            LogStore.class.getClassLoader(), new Class<?>[] {LogStore.class}, handler);
  }

  void start() {
    loop.execute(() -> link.join().start(this));
  }

  void kill() {
    loop.execute(runtime::kill);
    loop.execute(heartbeatRuntime::kill);
  }

  Member getMember() {
    return self;
  }

  CompletableFuture<Boolean> checkAttached() {
    return loop.submit(() -> link.join().isAttached());
  }

  /** Returns whether the node has partitions, and each has a running primary and three replicas. */
  CompletableFuture<Boolean> checkReplicated() {
    return loop.submit(
        () ->
            !assignedConfigs.isEmpty()
                && assignedConfigs.values().stream().allMatch(this::isReplicated));
  }

  /** Reports {@code failed} if it is a peer. The result completes when the map shows it as down. */
  CompletableFuture<@Nullable Void> reportFailure(Member failed) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          if (assignedConfigs.values().stream()
              .noneMatch(config -> config.inSync().contains(failed))) {
            result.complete(null);
            return;
          }
          suspect = failed;
          failover = result;
          link.join().reportSuspects(List.of(failed));
          checkFailover();
        });
    return result;
  }

  @Override
  public void onRegistered(Member self, ClusterMap map) {
    this.self = self;
    this.map = map;
    onMapUpdated(map.createUpdate(0));
  }

  @Override
  public void onMapUpdated(MapUpdate update) {
    for (PartitionConfig config : update.configs()) {
      if (config.assigned().contains(self.nodeId())) {
        assignedConfigs.put(config.partition(), config);
      } else {
        assignedConfigs.remove(config.partition());
      }
    }
    checkFailover();
    for (PartitionConfig config : assignedConfigs.values()) {
      if (config.primary().equals(self) && map.isRunning(self)) {
        proposeChange(config);
      }
    }
  }

  @Override
  public boolean isStateDamaged(int partition) {
    return false;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return false;
  }

  @Override
  public LogPosition getLastPosition(int partition) {
    return new LogPosition(1, 1);
  }

  @Override
  public long getRequestCount(int partition) {
    return 0;
  }

  private void checkFailover() {
    if (suspect != null && !map.isRunning(suspect)) {
      failover.complete(null);
    }
  }

  private boolean isReplicated(PartitionConfig config) {
    return map.isRunning(config.primary())
        && config.inSync().stream().filter(map::isRunning).count() >= ClusterSettings.REPLICA_COUNT;
  }

  private void proposeChange(PartitionConfig config) {
    List<Member> upMembers =
        config.assigned().stream()
            .map(map::getNode)
            .filter(NodeInfo::up)
            .map(NodeInfo::toMember)
            .toList();
    Member successor = config.findInSync(config.handoverTarget());
    if (!config.inSync().containsAll(upMembers)) {
      link.join().submitProposal(new Proposal(config.partition(), config.epoch(), self, upMembers));
    } else if (successor != null) {
      link.join()
          .submitProposal(
              new Proposal(config.partition(), config.epoch(), successor, config.inSync()));
    }
  }
}
