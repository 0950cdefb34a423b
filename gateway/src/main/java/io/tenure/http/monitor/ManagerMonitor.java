package io.tenure.http.monitor;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.server.process.ManagerProcess;
import io.tenure.transport.NettyEventLoop;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Monitors a manager. */
public final class ManagerMonitor extends ProcessMonitor {
  private record Snapshot(
      boolean current,
      boolean hasLeader,
      boolean leading,
      int memberCount,
      @Nullable MapUpdate map) {}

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
  @Nullable String findReadinessError() {
    ManagerProcess.Parts parts = process.findParts();
    return parts != null
            && callOnLoop(
                parts.loop(),
                () -> parts.raft().isCurrent() && parts.raft().getLeaderAddress() != null)
        ? null
        : "the manager has not caught up with a leader";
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
              return new Snapshot(
                  parts.raft().isCurrent(),
                  parts.raft().getLeaderAddress() != null,
                  parts.service().findStatus() != null,
                  parts.raft().getMemberAddresses().size(),
                  map == null ? null : map.createUpdate(0));
            });
    metrics.addFlag("manager_has_leader", snapshot.hasLeader);
    metrics.addFlag("manager_is_leader", snapshot.leading);
    metrics.addGauge("manager_members", snapshot.memberCount);
    if (snapshot.current && snapshot.map != null) {
      metrics.addHealth(NodeSnapshot.createHealth(snapshot.map, null));
    }
  }
}
