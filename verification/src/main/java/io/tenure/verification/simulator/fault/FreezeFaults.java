package io.tenure.verification.simulator.fault;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Machines that stop together with their clocks (R21). */
final class FreezeFaults {
  private final FaultContext context;
  private final RandomChoices choices;
  private final SimulatedCluster cluster;
  private final NetworkFaults networkFaults;

  FreezeFaults(FaultContext context) {
    this.context = context;
    this.choices = context.choices;
    this.cluster = context.cluster;
    this.networkFaults = new NetworkFaults(context);
  }

  List<Fault> listFaults() {
    List<Fault> faults = new ArrayList<>();
    if (context.spec.freezesServers()) {
      faults.add(Fault.createTolerable("freeze", this::freezeHost));
      faults.add(
          new Fault(
              "freeze_under_read_lease", _ -> freezeIsolatedPrimary(/* freezesCallers= */ false)));
    }
    if (context.spec.freezesClients()) {
      faults.add(new Fault("client_freeze", _ -> freezeHost(context.drawClient())));
      faults.add(new Fault("client_freeze_before_retry", _ -> freezeBeforeRetry()));
    }
    if (context.spec.freezesServers() && context.spec.freezesClients()) {
      faults.add(new Fault("joint_freeze", _ -> freezeIsolatedPrimary(/* freezesCallers= */ true)));
    }
    return faults;
  }

  private void freezeHost(SimulatedHost host) {
    freezeHosts(List.of(host));
  }

  private void freezeHosts(List<SimulatedHost> hosts) {
    hosts.forEach(SimulatedHost::freeze);
    context.scheduleRepair(() -> hosts.forEach(SimulatedHost::unfreeze));
  }

  /**
   * Freezes a primary while reads flow, and cuts it and one client off from the other servers. With
   * {@code freezesCallers}, that client and the gateways freeze and resume together with it.
   */
  private void freezeIsolatedPrimary(boolean freezesCallers) {
    int partition = choices.drawInt(0, cluster.getSpec().partitionCount - 1);
    context.workload.pollPartition(partition);
    context.scheduleSecondStep(
        () -> {
          SimulatedNode primary = cluster.getPrimary(partition);
          List<SimulatedHost> hosts = new ArrayList<>(List.of(primary, context.drawClient()));
          if (freezesCallers) {
            hosts.addAll(cluster.getGateways());
          }
          networkFaults.blockLinks(
              hosts,
              cluster.getServers().stream().filter(server -> !server.equals(primary)).toList(),
              /* bothDirections= */ true);
          freezeHosts(freezesCallers ? hosts : List.of(primary));
        });
  }

  /** Freezes a client at the instant at which it loses the reply to a write (R10). */
  private void freezeBeforeRetry() {
    SimulatedClient client = context.drawClient();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .dropFrames(
                frame -> {
                  boolean selected =
                      frame.type() == FrameTypes.RESPONSE
                          && frame.target().equals(client.getMachine())
                          && Response.decode(frame.body()).result() instanceof Result.Written;
                  if (selected) {
                    client.freeze();
                  }
                  return selected;
                });
    context.scheduleRepair(
        () -> {
          rule.remove();
          client.unfreeze();
        });
  }
}
