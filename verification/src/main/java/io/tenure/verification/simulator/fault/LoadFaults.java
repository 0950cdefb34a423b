package io.tenure.verification.simulator.fault;

import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;

/** The effects of other callers' load, under which calls queue and are refused. */
final class LoadFaults {
  private final FaultContext context;

  LoadFaults(FaultContext context) {
    this.context = context;
  }

  List<Fault> listFaults() {
    return List.of(
        new Fault("scarce_buffers", _ -> loadNodes(this::takeBuffers)),
        new Fault("storage_backlog", _ -> loadNodes(this::addBacklog)));
  }

  private void loadNodes(Consumer<SimulatedNode> action) {
    for (SimulatedNode node : context.cluster.getNodes()) {
      if (node.findReplicas() != null && context.choices.drawBoolean(0.6)) {
        action.accept(node);
      }
    }
  }

  private void takeBuffers(SimulatedNode node) {
    context.scheduleRepair(
        node.takeBufferMemory(context.choices.drawLogUniform(2 << 10, 64 << 10)));
  }

  private void addBacklog(SimulatedNode node) {
    // The first leaves a window of a few bytes, so that one record at a time is uncommitted.
    double[] backlog = {context.choices.drawBoolean(0.7) ? 0.99 : 1};
    node.getAdmission().commitWindow().addBacklogSource(() -> backlog[0]);
    context.scheduleRepair(() -> backlog[0] = 0);
  }
}
