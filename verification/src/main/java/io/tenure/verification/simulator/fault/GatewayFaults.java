package io.tenure.verification.simulator.fault;

import io.tenure.simulation.SimulatedProcess;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gateways that end, stop for a time, or lose their clients or nodes. */
final class GatewayFaults {
  private final FaultContext context;
  private final RandomChoices choices;
  private final SimulatedCluster cluster;
  private final NetworkFaults networkFaults;

  GatewayFaults(FaultContext context) {
    this.context = context;
    this.choices = context.choices;
    this.cluster = context.cluster;
    this.networkFaults = new NetworkFaults(context);
  }

  List<Fault> listFaults() {
    if (cluster.getGateways().isEmpty()) {
      return List.of();
    }
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                createFault("gateway_crash", gateway -> endProcess(gateway, context::crashHost)),
                createFault(
                    "gateway_drain", gateway -> endProcess(gateway, SimulatedGateway::shutDown)),
                createFault("gateway_pause", this::pauseGateway),
                createFault("gateway_partition", this::cutOffGateway)));
    // For R21 a gateway is a caller, so it freezes only in the runs in which clients do.
    if (context.spec.freezesClients()) {
      faults.add(createFault("gateway_freeze", this::freezeGateway));
    }
    return faults;
  }

  private Fault createFault(String name, Consumer<SimulatedGateway> action) {
    return new Fault(name, _ -> action.accept(choices.drawElement(cluster.getGateways())));
  }

  private void endProcess(SimulatedGateway gateway, Consumer<SimulatedGateway> action) {
    if (gateway.isAlive()) {
      action.accept(gateway);
      SimulatedProcess ended = gateway.getProcess();
      context.scheduleRepair(
          () -> {
            ended.kill();
            if (!gateway.isAlive()) {
              gateway.start();
            }
          });
    }
  }

  private void pauseGateway(SimulatedGateway gateway) {
    gateway.pause();
    context.scheduleRepair(gateway::resume);
  }

  private void freezeGateway(SimulatedGateway gateway) {
    gateway.freeze();
    context.scheduleRepair(gateway::unfreeze);
  }

  private void cutOffGateway(SimulatedGateway gateway) {
    List<? extends SimulatedHost> peers =
        switch (choices.drawInt(0, 2)) {
          case 0 -> cluster.getNodes();
          case 1 -> List.of(choices.drawElement(cluster.getNodes()));
          default -> context.workload.getHosts();
        };
    if (choices.drawBoolean(0.5)) {
      networkFaults.blockLinks(List.of(gateway), peers, choices.drawBoolean(0.5));
    } else {
      networkFaults.blockLinks(peers, List.of(gateway), choices.drawBoolean(0.5));
    }
  }
}
