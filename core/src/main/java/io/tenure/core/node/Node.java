package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.core.feed.ConsumerRegistrar;
import io.tenure.core.feed.FeedService;
import io.tenure.core.feed.WatchService;
import io.tenure.core.log.Checkpointer;
import io.tenure.core.log.LogReplay;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.link.SiteRelay;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.core.rebuild.SpaceReports;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.StateService;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.ChannelService;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.ProcessLimits;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node: it replays its logs, registers a new incarnation, and then serves peers, clients and feed
 * readers.
 *
 * <p>Every method runs on the node's event loop.
 */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final NodeContext context;
  private final ManagerLink manager;
  private final StateService states;
  private final ReplicaLogs logs;
  private final Checkpointer checkpointer;
  private final Acceptor acceptor;
  private final Map<Role, Function<ClusterMap, Acceptor.Service>> pendingServices =
      new EnumMap<>(Role.class);
  private @Nullable Services services;
  private @Nullable Runnable onStopped;
  private volatile int partitionCount;

  public Node(NodeContext context, LogStore logStore, StateService states, ManagerLink manager) {
    this.context = context;
    this.manager = manager;
    this.states = states;
    this.logs = new ReplicaLogs(context, logStore, states);
    this.checkpointer = new Checkpointer(context, logs);
    this.acceptor =
        new Acceptor(
            context.loop(),
            context.clusterId(),
            ProcessLimits.getDescriptorShare(),
            CallQueues.computeMaxSessionCount(context));
  }

  /**
   * Starts the node. It refuses connections as unavailable until it has registered.
   *
   * @throws IOException if {@code listenAddress} cannot be bound
   */
  public void start(Address listenAddress) throws IOException {
    // Until the registration no peer can be asked, so damaged history is kept for a later repair.
    logs.getStore()
        .setHistorySource(
            (_, _, _, callback) -> context.loop().execute(() -> callback.accept(Optional.empty())));
    context.network().listen(listenAddress, acceptor::startHandshake);
    LogReplay.replayLogs(
        context.loop(),
        logs,
        () -> {
          context.admission().memory().getRetained().allowOverdraftForUsedBytes();
          LOGGER.info("Replayed the logs of {} replicas", logs.listLogs().size());
          manager.start(new ManagerListener());
        });
  }

  /**
   * Hands the primaries over. {@code onDone} never runs if no manager answers, so the caller sets a
   * time limit.
   */
  public void shutDown(Runnable onDone) {
    if (services == null) {
      onDone.run();
      return;
    }
    onStopped = onDone;
    manager.announceShutdown();
    services.replicas.beginShutdown();
  }

  /** Serves {@code role} from the registration on. {@code factory} gets the node's current map. */
  public void addService(Role role, Function<ClusterMap, Acceptor.Service> factory) {
    if (services == null) {
      pendingServices.put(role, factory);
    } else {
      acceptor.addService(role, factory.apply(services.replicas.getMap()));
    }
  }

  /** Returns the replicas, or null until the node has registered. */
  public @Nullable Replicas getReplicas() {
    return services == null ? null : services.replicas;
  }

  /** Returns whether the node has registered, and reaches a manager leader or a primary. */
  public boolean isConnected() {
    return services != null
        && (manager.isAttached()
            || IntStream.range(0, partitionCount).anyMatch(services.replicas::isCurrent));
  }

  /** Returns 0 until the node has registered. Thread-safe. */
  public int getPartitionCount() {
    return partitionCount;
  }

  public int getFeedStreamCount() {
    return services == null ? 0 : services.feed.getStreamCount();
  }

  private Services getServices() {
    return Objects.requireNonNull(services, "the node has not registered");
  }

  private void handleTick() {
    long nowNanos = context.loop().getNanos();
    getServices().replicas.handleTick(nowNanos);
    getServices().gateway.handleTick(nowNanos);
    logs.handleTick(nowNanos);
    getServices().steps.handleTick(nowNanos);
    checkpointer.handleTick(nowNanos);
    Runnable stopCallback = onStopped;
    if (stopCallback != null && getServices().replicas.canStop()) {
      onStopped = null;
      stopCallback.run();
    }
    context.loop().schedule(TICK_NANOS, this::handleTick);
  }

  /** The parts that exist once the node has an incarnation and a map. */
  private final class Services implements Replicas.Listener {
    final Replicas replicas;
    final ClientGateway gateway;
    final FeedService feed;
    final WatchService watches;
    final StepRouter steps;

    Services(Member self, ClusterMap map) {
      replicas = new Replicas(context, self, map, manager, logs, this);
      watches = new WatchService(context, replicas, logs.getStore());
      gateway = new ClientGateway(context, self, replicas, manager, watches);
      states.setGrantChecker(gateway.getGrantChecker());
      steps = new StepRouter(context, self, replicas);
      states.setStepSender(steps);
      feed =
          new FeedService(
              context,
              replicas,
              logs.getStore(),
              new ConsumerRegistrar(manager::forwardAdminRequest));
    }

    @Override
    public void onCommitted(int partition, LogRecord record) {
      feed.onCommitted(partition, record);
      watches.onCommitted(partition, record);
    }

    @Override
    public void onLogReset(int partition) {
      feed.onLogReset(partition);
      watches.onLogReset(partition);
    }

    @Override
    public void onServingChanged(int partition, List<ClientCall> unansweredCalls) {
      gateway.handleServingChange(partition, unansweredCalls);
    }
  }

  private final class ManagerListener implements ManagerLink.Listener {
    /** The listed member may have lowered its time, and joined, after this store saved it (R11). */
    @Override
    public void onStoreOutdated(int nodeId, List<Long> intactIncarnations, ClusterMap map) {
      for (ReplicaLog log : logs.listLogs()) {
        PartitionConfig config = map.findConfig(log.getPartition());
        Member listed = config == null ? null : config.findInSync(nodeId);
        if (listed == null || !intactIncarnations.contains(listed.incarnation())) {
          log.lowerTimeToAppliedRecord(context.loop().getNanos());
        }
      }
    }

    @Override
    public void onRegistered(Member self, ClusterMap map) {
      LOGGER.info("Registered as node {} with incarnation {}", self.nodeId(), self.incarnation());
      map.getMode().checkSupported();
      Services started = new Services(self, map);
      services = started;
      partitionCount = map.getPartitionCount();
      acceptor.setIdentity(self, () -> map.getMode().site().term());
      acceptor.setIsolationCheck(() -> !isConnected());
      started.replicas.start(acceptor);
      acceptor.addService(Role.CLIENT, started.gateway);
      acceptor.addService(Role.GATEWAY, new ChannelService(context.loop(), acceptor));
      acceptor.addService(Role.GRANT_QUERY, started.gateway.getGrantChecker().getQueries());
      acceptor.addService(Role.SITE, new SiteRelay(manager));
      pendingServices.forEach(Node.this::addService);
      acceptor.addService(Role.FEED, RestoreGuard.guardService(map, started.feed));
      handleTick();
    }

    @Override
    public void onMapUpdated(MapUpdate update) {
      update.mode().checkSupported();
      getServices().replicas.handleMapUpdate(update);
      getServices().gateway.handleMapUpdate(update);
    }

    @Override
    public @Nullable LogPosition getLastPosition(int partition) {
      return getServices().replicas.getLastPosition(partition);
    }

    @Override
    public void checkRows(int partition, Consumer<Boolean> callback) {
      getServices().replicas.checkRows(partition, callback);
    }

    @Override
    public long getRequestCount(int partition) {
      return getServices().gateway.getRequestCount(partition);
    }

    @Override
    public boolean isStateDamaged(int partition) {
      return getServices().replicas.isStateDamaged(partition);
    }

    @Override
    public int getLostRecordFileCount() {
      return logs.getStore().getLostRecordFileCount();
    }

    @Override
    public boolean isDiskNearlyFull() {
      return logs.getStore().isNearlyFull();
    }

    @Override
    public List<Integer> takeAdvancedPartitions() {
      return services == null ? List.of() : services.replicas.takeAdvancedPartitions();
    }

    @Override
    public SpaceReport createSpaceReport(IntPredicate isPrimary) {
      return SpaceReports.createReport(logs, context.admission().memory().getRetained(), isPrimary);
    }
  }
}
