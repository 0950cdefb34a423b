package io.tenure.http.monitor;

import io.tenure.client.system.OperationClient;
import io.tenure.core.NodeContext;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.core.node.Replicas;
import io.tenure.core.state.machine.StateMachines;
import io.tenure.http.api.GatewayClients;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Route;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.StateStore.RowUsage;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.transport.NettyEventLoop;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Monitors a node. */
public final class NodeMonitor extends ProcessMonitor {
  private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration KEY_COUNT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PRIMARY_TIMEOUT = Duration.ofSeconds(1);

  private final NodeProcess process;
  private final NodeConfig config;
  private final ConsumerMonitor consumers;
  private final GatewayClients clients;
  private final SyncProbe syncProbe = new SyncProbe();

  public NodeMonitor(
      NodeProcess process, NodeConfig config, ConsumerMonitor consumers, GatewayClients clients) {
    super(process.findSecurity(), config.dataDirectory());
    this.process = process;
    this.config = config;
    this.consumers = consumers;
    this.clients = clients;
  }

  /**
   * Returns the partition count, or its upper limit until the node has registered. It does not
   * block.
   */
  public int getMaxPartitionCount() {
    NodeProcess.Parts parts = process.findParts();
    int partitionCount = parts == null ? 0 : parts.assembly().node().getPartitionCount();
    return partitionCount == 0 ? Limits.MAX_PARTITIONS : partitionCount;
  }

  @Override
  @Nullable NettyEventLoop findLoop() {
    NodeProcess.Parts parts = process.findParts();
    return parts == null ? null : parts.loop();
  }

  @Override
  public @Nullable String findReadinessError() {
    NodeProcess.Parts parts = process.findParts();
    if (parts == null || process.isStopping()) {
      return "the node is starting or stopping";
    }
    return callOnLoop(parts.loop(), parts.assembly().node()::isConnected)
        ? null
        : "the node has not registered, or reaches neither a manager leader nor a primary";
  }

  public Route createSyncRoute() {
    return createProbe("/syncz", this::checkSync);
  }

  private void checkSync() {
    checkReadiness();
    NodeProcess.Parts parts = getParts();
    BitSet copyingPartitions = new BitSet();
    Replicas replicas =
        Objects.requireNonNull(callOnLoop(parts.loop(), parts.assembly().node()::getReplicas));
    MapUpdate map =
        callOnLoop(
            parts.loop(),
            () -> {
              IntStream.range(0, replicas.getMap().getPartitionCount())
                  .filter(replicas::isRepairingHistory)
                  .forEach(copyingPartitions::set);
              return replicas.getMap().createUpdate(0);
            });
    String error =
        syncProbe.findError(
            NodeSnapshot.createMap(map), replicas.getNodeId(), copyingPartitions::get);
    if (error != null) {
      throw new ApiException(ApiError.UNAVAILABLE, error);
    }
  }

  /** Streams read from the primaries as a client, which needs no manager and no local replica. */
  @Override
  public @Nullable String findStreamError() {
    String error = findReadinessError();
    return error == null || (!process.isStopping() && probePrimaries()) ? null : error;
  }

  /** Returns whether any primary serves a read. An isolated primary accepts connections too. */
  private boolean probePrimaries() {
    MapUpdate map = takeSnapshot().map();
    if (map == null) {
      return false;
    }
    OperationClient client = OperationClient.of(clients.getNodeClient());
    // Request rates leave out lock listings. An empty range waits for no lease's expiry.
    Operation read =
        new Operation.ListLocks("primary-probe".getBytes(StandardCharsets.UTF_8), new byte[0], 1);
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    for (int partition :
        map.configs().stream()
            .collect(
                Collectors.toMap(PartitionConfig::primary, PartitionConfig::partition, Math::min))
            .values()) {
      var _ =
          client
              .submitOperation(partition, read, null)
              .thenApply(result -> result instanceof Result.LockPage && served.complete(true));
    }
    return served.completeOnTimeout(false, PRIMARY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  @Override
  void addMetrics(MetricList metrics) {
    if (process.findParts() == null) {
      return;
    }
    NodeSnapshot snapshot = takeSnapshot();
    metrics.addCounters(snapshot.counters());
    metrics.addGauge("node_name", 1, "node", config.name());
    metrics.addFlag("manager_linked", snapshot.managerLinked());
    metrics.addFlag("disk_nearly_full", snapshot.diskNearlyFull());
    metrics.addGauge("lost_record_files", snapshot.lostRecordFileCount());
    metrics.addGauge("feed_streams", snapshot.feedStreamCount());
    metrics.addGauge("leases", snapshot.leaseCount());
    metrics.addGauge("locks", snapshot.lockCount());
    metrics.addGauge("row_cache_bytes", snapshot.cacheBytes());
    metrics.addGauge("archive_bytes", snapshot.archiveBytes());
    metrics.addGauge("retention_held_seconds", snapshot.historyAge().toSeconds());
    metrics.addGauge("retention_configured_seconds", config.settings().retention.toSeconds());
    MapUpdate map = snapshot.map();
    if (map != null) {
      addHealth(metrics, NodeSnapshot.createMap(map), snapshot.managerLinked());
      addKeyUsage(metrics);
      // One node measures consumers for the whole cluster.
      if (map.nodes().stream()
          .filter(NodeInfo::up)
          .limit(1)
          .anyMatch(node -> node.name().equals(config.name()))) {
        consumers.addMetrics(metrics);
      }
    }
  }

  /**
   * The leader exports the verdict. A node without one does so in its place, and probes only its
   * peers, because every node is scraped.
   */
  private void addHealth(MetricList metrics, ClusterMap map, boolean managerLinked) {
    Set<Integer> peerIds =
        managerLinked
            ? Set.of()
            : map.createUpdate(0).configs().stream()
                .map(PartitionConfig::assigned)
                .filter(
                    nodeIds ->
                        nodeIds.stream()
                            .anyMatch(id -> map.getNode(id).name().equals(config.name())))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
    ClusterHealth health =
        createProbes().probeHealth(map, null, node -> peerIds.contains(node.id()));
    HealthReport report = HealthReport.create(health);
    metrics.addMap(health, report);
    if (!managerLinked) {
      metrics.addProblems(report);
    }
  }

  /** Leaves the samples out until every replica has been measured once. */
  private void addKeyUsage(MetricList metrics) {
    NodeProcess.Parts parts = getParts();
    StateMachines states = parts.assembly().states();
    callOnLoop(
            parts.loop(),
            () ->
                Map.of(
                    "primary", states.measureKeys(/* primaries= */ true),
                    "secondary", states.measureKeys(/* primaries= */ false)))
        .forEach(
            (role, usages) ->
                CompletableFuture.allOf(usages.toArray(CompletableFuture[]::new))
                    .thenApply(
                        _ ->
                            Optional.of(
                                usages.stream()
                                    .map(CompletableFuture::join)
                                    .reduce(RowUsage.NONE, RowUsage::add)))
                    .orTimeout(KEY_COUNT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .exceptionally(_ -> Optional.empty())
                    .join()
                    .ifPresent(
                        total -> {
                          metrics.addGauge("keys", total.rowCount(), "role", role);
                          metrics.addGauge("live_data_bytes", total.byteCount(), "role", role);
                        }));
  }

  /** Returns what {@code tenure status} would find through this node. */
  ClusterHealth fetchHealth() {
    NodeProcess.Parts parts = getParts();
    ManagerStatus status =
        callOnLoop(parts.loop(), () -> parts.assembly().managerLink().isAttached())
            ? fetchManagerStatus()
            : null;
    MapUpdate map = takeSnapshot().map();
    if (map == null) {
      throw new ApiException(
          ApiError.UNAVAILABLE, "the node has not registered with a manager leader");
    }
    return createProbes().probeHealth(NodeSnapshot.createMap(map), status, _ -> true);
  }

  private NodeProbes createProbes() {
    NodeContext context = getParts().context();
    return new NodeProbes(context.loop(), context.network(), context.clusterId());
  }

  NodeSnapshot takeSnapshot() {
    NodeProcess.Parts parts = getParts();
    return callOnLoop(parts.loop(), () -> NodeSnapshot.copyOf(parts));
  }

  /** Returns null if no leader answers. */
  private @Nullable ManagerStatus fetchManagerStatus() {
    NodeProcess.Parts parts = getParts();
    byte[] request =
        AdminRequest.newBuilder()
            .setStatus(StatusRequest.getDefaultInstance())
            .build()
            .toByteArray();
    CompletableFuture<byte[]> payload = new CompletableFuture<>();
    parts
        .loop()
        .execute(
            () -> parts.assembly().managerLink().forwardAdminRequest(request, payload::complete));
    AdminReply reply =
        ManagerMessages.parseMessage(
            AdminReply.parser(),
            payload
                .completeOnTimeout(new byte[0], MANAGER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join());
    return reply.hasStatus() ? reply.getStatus() : null;
  }

  /**
   * Partitions serve without managers, so a node is also ready if one of its replicas has a
   * primary.
   */
  private NodeProcess.Parts getParts() {
    NodeProcess.Parts parts = process.findParts();
    if (parts == null) {
      throw new ApiException(
          ApiError.UNAVAILABLE, "the node is starting, or waits for the managers");
    }
    return parts;
  }
}
