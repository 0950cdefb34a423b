package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R18: when a lock's holder reads a key and writes it under the fence, the write replaces exactly
 * the version that was read.
 */
public final class UpdatesAreNotLost extends Invariant {
  private final CommittedModel model;
  private final Map<Long, Long> readVersionsByValueId = new HashMap<>();

  public UpdatesAreNotLost(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  /** Notes that {@code value} was computed from {@code readVersion}, or 0 for an absent key. */
  public void trackUpdate(byte[] value, long readVersion) {
    readVersionsByValueId.put(WriteResultsMatchLog.getValueId(value), readVersion);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      Long readVersion =
          effect instanceof Effect.Put put
              ? readVersionsByValueId.remove(WriteResultsMatchLog.getValueId(put.value()))
              : null;
      if (readVersion != null) {
        String key = CommittedModel.decodeKey(effect);
        Long replacedVersion = model.getChanges(key).lowerKey(record.getIndex());
        cluster.getCoverage().increment("client.fenced_updates");
        checkCondition(
            readVersion.equals(replacedVersion),
            "%s replaces version %s of %s with a value computed from version %d",
            record,
            replacedVersion,
            key,
            readVersion);
      }
    }
  }
}
