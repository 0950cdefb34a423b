package io.tenure.verification.simulator.invariant;

import io.tenure.core.log.ReplicaLog;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * R11: no timestamp, and no age that a replica holds or states, proves more than the true time
 * since the creation of any record that it covers. A replica is checked whenever it appends or
 * commits a record, and whenever one of its appends or acknowledgements arrives.
 */
final class AgesAreLowerBounds extends Invariant {
  private static final double ROUNDING_MICROS = 10;

  private record RecordId(int partition, LogPosition position) {}

  /**
   * The least timestamp less {@link #getFastestMicros} at creation, from the start of the ages to
   * each record.
   */
  private final Map<RecordId, Double> minOffsetsMicros = new HashMap<>();

  AgesAreLowerBounds(SimulatedCluster cluster) {
    super(cluster);
    cluster.getFrameRules().addListener(this::checkSender);
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    RecordId id = new RecordId(partition, record.getPosition());
    if (node.findLogWithAges(partition) != null && !minOffsetsMicros.containsKey(id)) {
      double offsetMicros = record.getTimeMicros() - getFastestMicros();
      Double previous =
          record.getKind() == LogRecord.Kind.AGES_START
              ? null
              : findMinOffset(node, partition, record.getPreviousIndex());
      if (previous != null) {
        checkTime(node, partition, record.getPreviousIndex(), record.getTimeMicros());
      }
      minOffsetsMicros.put(id, previous == null ? offsetMicros : Math.min(previous, offsetMicros));
    }
    checkReplica(node, partition);
  }

  @Override
  public void onReplicaCommitted(SimulatedNode node, int partition, LogRecord record) {
    checkReplica(node, partition);
  }

  private void checkSender(SimulatedFrame frame) {
    if (minOffsetsMicros.isEmpty()
        || (frame.type() != FrameTypes.APPEND && frame.type() != FrameTypes.ACKNOWLEDGEMENT)) {
      return;
    }
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getMachine().equals(frame.source())) {
        checkReplica(node, frame.body().readVarInt());
      }
    }
  }

  private void checkReplica(SimulatedNode node, int partition) {
    ReplicaLog log = node.findLogWithAges(partition);
    if (log == null) {
      return;
    }
    checkTime(
        node,
        partition,
        log.getLastIndex(),
        node.getRecordTimeMicros(partition, log.getLastIndex()));
    for (AgeSample sample : log.getAges().listSamples()) {
      checkTime(
          node, partition, sample.index(), node.getRecordTimeMicros(partition, sample.index()));
    }
  }

  private void checkTime(SimulatedNode node, int partition, long index, long timeMicros) {
    Double offsetMicros = findMinOffset(node, partition, index);
    double excessMicros =
        offsetMicros == null ? 0 : timeMicros - (offsetMicros + getFastestMicros());
    if (excessMicros > ROUNDING_MICROS) {
      checkCondition(
          false,
          "partition %d: %s overstates the age of a record up to index %d by %.0f us",
          partition,
          node,
          index,
          excessMicros);
    }
  }

  /** Returns null for a record from before the ages, or of a history that was given up. */
  private @Nullable Double findMinOffset(SimulatedNode node, int partition, long index) {
    LogRecord own = node.getLog(partition).findRecord(index);
    LogRecord record = own != null ? own : cluster.getCommittedLog(partition).findRecord(index);
    return record == null || isFromEarlierGeneration(partition, record)
        ? null
        : minOffsetsMicros.get(new RecordId(partition, record.getPosition()));
  }

  /** Returns the reading of the fastest allowed clock. */
  private double getFastestMicros() {
    return cluster.getNanos() * (1 + MAX_CLOCK_DRIFT) / 1000;
  }
}
