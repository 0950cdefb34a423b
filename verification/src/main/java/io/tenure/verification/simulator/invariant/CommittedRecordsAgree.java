package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;

/**
 * P5: all replicas commit the same record at an index, without gaps, and epochs and partition time
 * never decrease along the log.
 */
final class CommittedRecordsAgree extends Invariant {
  CommittedRecordsAgree(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onReplicaCommitted(SimulatedNode node, int partition, LogRecord record) {
    if (isFromEarlierGeneration(partition, record)) {
      return;
    }
    CommittedLog log = cluster.getCommittedLog(partition);
    LogRecord expected = log.findRecord(record.getIndex());
    if (expected != null) {
      checkCondition(
          expected.equals(record),
          "partition %d: %s has committed %s, which differs from the committed %s",
          partition,
          node,
          record,
          expected);
      return;
    }
    LogRecord last = log.findLastRecord();
    boolean follows =
        (last == null || isFromEarlierGeneration(partition, last))
            ? record.getPreviousIndex() == cluster.getConfig(partition).generationIndex()
            : (record.getPreviousIndex() == last.getIndex()
                && record.getPrimaryEpoch() >= last.getPrimaryEpoch()
                && record.getTimeMicros() >= last.getTimeMicros());
    checkCondition(
        follows,
        "partition %d: %s commits %s, whose index, epoch or time does not follow %s",
        partition,
        node,
        record,
        last);
  }
}
