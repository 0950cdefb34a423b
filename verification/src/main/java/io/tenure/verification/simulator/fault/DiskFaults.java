package io.tenure.verification.simulator.fault;

import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.List;

/** The disk faults that lose no synced data: slow, stuck and failed syncs, and full disks. */
final class DiskFaults {
  static final long UNLIMITED_FREE_BYTES = 1L << 40;

  private final FaultContext context;

  DiskFaults(FaultContext context) {
    this.context = context;
    context.cluster.getServers().forEach(this::setNormalLatency);
  }

  List<Fault> listFaults() {
    return List.of(
        Fault.createTolerable(
            "slow_sync",
            server -> {
              Duration latency = context.choices.drawMillis(20, 600);
              server.getDisk().setSyncLatency(latency.dividedBy(2), latency);
              context.scheduleRepair(() -> setNormalLatency(server));
            }),
        Fault.createTolerable(
            "stuck_sync",
            server -> {
              server.getDisk().setSyncStuck(true);
              context.scheduleRepair(
                  () -> {
                    context.cluster.addTraceLine("%s: syncs complete again", server);
                    server.getDisk().setSyncStuck(false);
                  });
            }),
        Fault.createTolerable(
            "failed_sync",
            server -> {
              server.setSyncFailing(true);
              context.scheduleRepair(() -> server.setSyncFailing(false));
            }),
        new Fault(
            "full_disk",
            server -> {
              server.setFreeBytes(context.choices.drawLogUniform(1, 1 << 20) - 1);
              context.scheduleRepair(() -> server.setFreeBytes(UNLIMITED_FREE_BYTES));
            }));
  }

  private void setNormalLatency(SimulatedServer server) {
    server.getDisk().setSyncLatency(Duration.ofNanos(100_000), context.choices.drawMillis(1, 8));
  }
}
