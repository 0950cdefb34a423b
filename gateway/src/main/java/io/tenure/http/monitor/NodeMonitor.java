package io.tenure.http.monitor;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.core.node.Replicas;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.server.process.NodeAssembly;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.transport.NettyEventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Monitors a node. */
public final class NodeMonitor extends ProcessMonitor {
  private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(2);

  private final NodeProcess process;
  private final NodeConfig config;
  private final ConsumerMonitor consumers;

  public NodeMonitor(NodeProcess process, NodeConfig config, ConsumerMonitor consumers) {
    super(process.findSecurity(), config.dataDirectory());
    this.process = process;
    this.config = config;
    this.consumers = consumers;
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
  @Nullable String findReadinessError() {
    NodeProcess.Parts parts = process.findParts();
    if (parts == null || process.isStopping()) {
      return "the node is starting or stopping";
    }
    return callOnLoop(parts.loop(), () -> isConnected(parts.assembly()))
        ? null
        : "the node has not registered, or reaches neither a manager leader nor a primary";
  }

  @Override
  void addMetrics(MetricList metrics) {
    if (process.findParts() == null) {
      return;
    }
    NodeSnapshot snapshot = takeSnapshot();
    metrics.addCounters(snapshot.counters());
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
      metrics.addHealth(NodeSnapshot.createHealth(map, null));
      // One node measures consumers for the whole cluster.
      if (map.nodes().stream()
          .filter(NodeInfo::up)
          .limit(1)
          .anyMatch(node -> node.name().equals(config.name()))) {
        consumers.addMetrics(metrics);
      }
    }
  }

  NodeSnapshot takeSnapshot() {
    NodeProcess.Parts parts = getParts();
    return callOnLoop(parts.loop(), () -> NodeSnapshot.copyOf(parts));
  }

  /** Returns null if no leader answers. */
  @Nullable ManagerStatus fetchManagerStatus() {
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
  private static boolean isConnected(NodeAssembly assembly) {
    Replicas replicas = assembly.node().getReplicas();
    return replicas != null
        && (assembly.managerLink().isAttached()
            || IntStream.range(0, replicas.getMap().getPartitionCount())
                .anyMatch(replicas::isCurrent));
  }

  private NodeProcess.Parts getParts() {
    NodeProcess.Parts parts = process.findParts();
    if (parts == null) {
      throw new ApiException(
          ApiError.UNAVAILABLE, "the node is starting, or waits for the managers");
    }
    return parts;
  }
}
