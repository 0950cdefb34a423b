package io.tenure.verification.simulator.workload;

import io.tenure.core.node.Replicas;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistorySink;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Records how far a primary was behind an in-sync member when it set a deadline (R11).
 *
 * <p>The partition's last commit brought every member's time, in an acknowledgement that was no
 * older than that record. So the recorded lag is limited to that commit's latency, and a primary
 * that ignores its members' times gets no excuse. Nor does one on record ages.
 */
public final class PrimaryLagRecorder implements ClusterObserver {
  /** A smaller lag gets no excuse. */
  private static final long MIN_LAG_NANOS = 1_000_000;

  private final SimulatedCluster cluster;
  private final HistorySink history;
  private final long[] commitLatencyNanos;

  public PrimaryLagRecorder(SimulatedCluster cluster, HistorySink history) {
    this.cluster = cluster;
    this.history = history;
    commitLatencyNanos = new long[cluster.getSpec().partitionCount];
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    commitLatencyNanos[partition] =
        cluster.getNanos() - cluster.getCommittedLog(partition).getCreationNanos(record);
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    long nowNanos = cluster.getNanos();
    if (cluster.getCommittedLog(partition).getCreationNanos(record) != nowNanos
        || node.findLogWithAges(partition) != null) {
      return;
    }
    long lagNanos = Math.min(commitLatencyNanos[partition], measureLagNanos(partition, record));
    if (lagNanos < MIN_LAG_NANOS) {
      return;
    }
    for (Effect effect : CommittedLog.decodeEffects(record)) {
      if (effect.kind() == EffectKind.LEASE_GRANT || effect.kind() == EffectKind.LEASE_RENEW) {
        history.append(new HistoryEvent.PrimaryLag("", effect.leaseId(), nowNanos, lagNanos));
      } else if (effect instanceof Effect.Put put && put.deadlineMicros() > 0) {
        String key = new String(put.key(), StandardCharsets.UTF_8);
        history.append(new HistoryEvent.PrimaryLag(key, 0, nowNanos, lagNanos));
      }
    }
  }

  private long measureLagNanos(int partition, LogRecord record) {
    long highestMicros = record.getTimeMicros();
    for (Member member : cluster.getConfig(partition).inSync()) {
      Replicas replicas = cluster.getNode(member.nodeId()).findReplicas();
      if (replicas != null && cluster.getNode(member.nodeId()).findKnownConfig(partition) != null) {
        highestMicros = Math.max(highestMicros, replicas.getTimeMicros(partition));
      }
    }
    return (highestMicros - record.getTimeMicros()) * 1000;
  }
}
