package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** R10: no two committed records have the same request id. */
final class RequestsTakeEffectOnce extends Invariant {
  private record CallId(long clientId, long sequence) {}

  private final Map<CallId, LogRecord> recordsByCall = new HashMap<>();

  RequestsTakeEffectOnce(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    if (record.getKind() == LogRecord.Kind.EFFECTS
        && RecordBody.Cause.decode(record.openBody()) instanceof RecordBody.Call call) {
      LogRecord earlier = recordsByCall.put(new CallId(call.clientId(), call.sequence()), record);
      checkCondition(
          earlier == null || isFromEarlierGeneration(partition, earlier),
          "partition %d: %s and %s both apply sequence %d of client %d",
          partition,
          earlier,
          record,
          call.sequence(),
          call.clientId());
    }
  }

  @Override
  public void onPromoted(ClusterMap map, List<List<LogRecord>> lostRecords) {
    lostRecords.forEach(records -> recordsByCall.values().removeAll(Set.copyOf(records)));
  }
}
