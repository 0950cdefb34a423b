package io.tenure.verification.simulator.invariant;

import io.tenure.core.node.Replicas;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.request.ClockRange;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;

/**
 * R4 and R8: once a new primary has committed its epoch-start record, no earlier primary completes
 * a read.
 *
 * <p>A random client rarely reads at that instant, so this invariant issues the read itself.
 */
public final class DeposedPrimariesCannotRead extends Invariant {
  public DeposedPrimariesCannotRead(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    if (record.getKind() != LogRecord.Kind.EPOCH_START) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      Replicas replicas = node.findReplicas();
      if (replicas != null && node.isServing(partition)) {
        cluster.getCoverage().increment("node.deposed_primary_reads");
        node.getProcess()
            .getEventLoop()
            .execute(
                () ->
                    replicas.readCommitIndex(
                        partition,
                        createExactRange(node),
                        index ->
                            checkCondition(
                                index < 0 || index >= record.getIndex(),
                                "partition %d: %s completed a read at index %d after %s had"
                                    + " committed",
                                partition,
                                node,
                                index,
                                record)));
      }
    }
  }

  /** Returns the range of a caller with a perfect clock, which the most leases cover (R21). */
  private static ClockRange createExactRange(SimulatedNode node) {
    return new ClockRange(node.getMachine().getLastFreezeNanos(), node.getMachine().getNanos());
  }
}
