package io.tenure.verification.simulator.fault;

import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.invariant.Invariant;
import java.util.List;
import java.util.function.Consumer;

/** Pauses, crashes, power loss, graceful restarts and changes of clock drift. */
final class ProcessFaults {
  static final String DELAYED_FAILOVER = "delayed_failover";

  private final FaultContext context;
  private final RandomChoices choices;
  private final SimulatedCluster cluster;

  ProcessFaults(FaultContext context) {
    this.context = context;
    this.choices = context.choices;
    this.cluster = context.cluster;
  }

  List<Fault> listFaults() {
    return List.of(
        Fault.createTolerable("pause", this::pauseHost),
        Fault.createTolerable("kill", server -> stopServer(server, SimulatedServer::kill)),
        Fault.createTolerable(
            "power_loss", server -> stopServer(server, SimulatedServer::losePower)),
        new Fault("crash_between_disk_calls", this::crashBetweenDiskCalls),
        new Fault(
            "crash_of_all_replicas",
            _ ->
                cluster
                    .getConfig(choices.drawInt(0, cluster.getSpec().partitionCount - 1))
                    .assigned()
                    .forEach(nodeId -> stopServer(cluster.getNode(nodeId), context::crashHost))),
        new Fault(
            "total_power_loss",
            _ ->
                cluster
                    .getServers()
                    .forEach(server -> stopServer(server, SimulatedServer::losePower))),
        Fault.createTolerable(
            "graceful_restart", server -> stopServer(server, SimulatedServer::shutDown)),
        new Fault(
            "clock_drift",
            server ->
                server
                    .getMachine()
                    .setClockDrift(
                        choices.drawBoolean(0.5)
                            ? Invariant.MAX_CLOCK_DRIFT
                            : -Invariant.MAX_CLOCK_DRIFT)),
        new Fault(DELAYED_FAILOVER, _ -> delayFailover()),
        new Fault("client_pause", _ -> pauseHost(context.drawClient())),
        new Fault("client_crash", _ -> context.crashHost(context.drawClient())));
  }

  /** Returns the faults that hit all nodes of a process at one instant, if any nodes share one. */
  List<Fault> listSharedProcessFaults() {
    if (cluster.getSpec().hostCount == 0) {
      return List.of();
    }
    return List.of(
        createSharedProcessFault("shared_pause", this::pauseHost),
        createSharedProcessFault("shared_kill", node -> stopServer(node, SimulatedServer::kill)),
        createSharedProcessFault(
            "shared_power_loss", node -> stopServer(node, SimulatedServer::losePower)),
        createSharedProcessFault(
            "shared_graceful_restart", node -> stopServer(node, SimulatedServer::shutDown)));
  }

  private Fault createSharedProcessFault(String name, Consumer<SimulatedServer> action) {
    return Fault.createTolerable(
        name,
        server -> {
          if (server instanceof SimulatedNode target) {
            cluster.getNodes().stream()
                .filter(node -> node.getHostLabel().equals(target.getHostLabel()))
                .forEach(action);
          } else {
            action.accept(server);
          }
        });
  }

  /** Ends a primary whose last records wait in the sockets of its paused secondaries (R11). */
  private void delayFailover() {
    int partition = choices.drawInt(0, cluster.getSpec().partitionCount - 1);
    SimulatedNode primary = cluster.getPrimary(partition);
    cluster.getSecondaries(partition).forEach(this::pauseHost);
    context.workload.pollPartition(partition);
    context.scheduleSecondStep(() -> stopServer(primary, context::crashHost));
  }

  private void pauseHost(SimulatedHost host) {
    host.pause();
    context.scheduleRepair(host::resume);
  }

  private <T extends SimulatedServer> void stopServer(T server, Consumer<T> stopAction) {
    stopAction.accept(server);
    context.delayRestart(server);
  }

  private void crashBetweenDiskCalls(SimulatedServer server) {
    if (choices.drawBoolean(0.3)) {
      // The second crash then interrupts recovery.
      context.crashHost(server);
    }
    server
        .getDisk()
        .injectFaultAfterCalls(choices.drawLogUniform(1, 60) - 1, () -> context.crashHost(server));
    context.scheduleRepair(server.getDisk()::cancelInjectedFault);
  }
}
