package io.tenure.http.monitor;

import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.SiteHealth;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.server.process.ManagerProcess;
import io.tenure.transport.NettyEventLoop;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Monitors a manager. */
public final class ManagerMonitor extends ProcessMonitor {
  /** Only the leader has a map and a status. */
  private record Snapshot(
      boolean hasLeader,
      int memberCount,
      @Nullable MapUpdate map,
      @Nullable ManagerStatus status) {}

  private final ManagerProcess process;

  public ManagerMonitor(ManagerProcess process, Path dataDirectory) {
    super(process.findSecurity(), dataDirectory);
    this.process = process;
  }

  @Override
  @Nullable NettyEventLoop findLoop() {
    ManagerProcess.Parts parts = process.findParts();
    return parts == null ? null : parts.loop();
  }

  @Override
  public @Nullable String findReadinessError() {
    ManagerProcess.Parts parts = process.findParts();
    return parts != null
            && callOnLoop(
                parts.loop(),
                () -> parts.raft().isCurrent() && parts.raft().getLeaderAddress() != null)
        ? null
        : "the manager has not caught up with a leader";
  }

  @Override
  String scrapeMetrics() {
    if (process.findSecurity() != null && !process.hasAttemptedStoreOpening()) {
      throw new ApiException(
          ApiError.UNAVAILABLE, "the manager has not read the revocations of its store yet");
    }
    return super.scrapeMetrics();
  }

  @Override
  void addMetrics(MetricList metrics) {
    ManagerProcess.Parts parts = process.findParts();
    if (parts == null) {
      return;
    }
    Snapshot snapshot =
        callOnLoop(
            parts.loop(),
            () -> {
              ClusterMap map = parts.service().findMap();
              ManagerStatus status = parts.service().findStatus();
              return new Snapshot(
                  parts.raft().getLeaderAddress() != null,
                  parts.raft().getMemberAddresses().size(),
                  map == null || status == null ? null : map.createUpdate(0),
                  status);
            });
    metrics.addFlag("manager_has_leader", snapshot.hasLeader);
    metrics.addFlag("manager_is_leader", snapshot.status != null);
    metrics.addGauge("manager_members", snapshot.memberCount);
    // A follower has no links, and the map lists the last nodes to fail as up.
    if (snapshot.map != null && snapshot.status != null) {
      ClusterHealth health =
          ClusterHealth.createLeaderView(NodeSnapshot.createMap(snapshot.map), snapshot.status);
      HealthReport report = HealthReport.create(health);
      metrics.addMap(health, report);
      metrics.addProblems(report);
      if (snapshot.status.hasSite()) {
        metrics.addSite(new SiteHealth(snapshot.status.getSite()));
      }
      metrics.addCommitDelays(health.getMap(), snapshot.status.getCommitDelaysList());
    }
  }
}
