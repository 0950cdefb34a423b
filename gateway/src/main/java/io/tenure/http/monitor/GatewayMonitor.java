package io.tenure.http.monitor;

import io.tenure.gateway.GatewayProcess;
import io.tenure.gateway.forward.Forwarder;
import io.tenure.gateway.forward.GatewayCounters;
import io.tenure.http.server.Json;
import io.tenure.transport.NettyEventLoop;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Monitors a standalone gateway. */
public final class GatewayMonitor extends ProcessMonitor {
  private record Snapshot(Forwarder.Usage usage, Map<GatewayCounters.Event, Long> counts) {}

  private final GatewayProcess process;

  public GatewayMonitor(GatewayProcess process) {
    super(process.findSecurity(), null);
    this.process = process;
  }

  @Override
  @Nullable NettyEventLoop findLoop() {
    GatewayProcess.Parts parts = process.findParts();
    return parts == null ? null : parts.loop();
  }

  @Override
  public @Nullable String findReadinessError() {
    GatewayProcess.Parts parts = process.findParts();
    if (parts == null || process.isStopping()) {
      return "the gateway is starting or stopping";
    }
    return callOnLoop(parts.loop(), () -> Optional.ofNullable(parts.gateway().findReadinessError()))
        .orElse(null);
  }

  @Override
  void addMetrics(MetricList metrics) {
    GatewayProcess.Parts parts = process.findParts();
    if (parts == null) {
      return;
    }
    Snapshot snapshot =
        callOnLoop(
            parts.loop(),
            () ->
                new Snapshot(
                    parts.gateway().measureUsage(), parts.gateway().getCounters().copyCounts()));
    metrics.addGauge("gateway_clients", snapshot.usage.clientCount());
    metrics.addGauge("gateway_feed_streams", snapshot.usage.feedStreamCount());
    metrics.addGauge("gateway_node_connections", snapshot.usage.nodeConnectionCount());
    metrics.addGauge("gateway_channels", snapshot.usage.channelCount());
    metrics.addGauge("gateway_credentials", snapshot.usage.credentialCount());
    metrics.addGauge("gateway_shared_watches", snapshot.usage.sharedWatchCount());
    metrics.addGauge("gateway_shared_feeds", snapshot.usage.sharedFeedCount());
    metrics.addGauge("gateway_queued_bytes", snapshot.usage.queuedBytes());
    snapshot.counts.forEach(
        (event, count) -> metrics.addCounter("gateway_" + Json.formatConstant(event), count));
  }
}
