package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * P3 and R12: in the committed log a lock is granted only while it is free, and its token is the
 * grant's index. {@link SharesFitCapacity} checks shared grants.
 */
final class GrantsAreExclusive extends Invariant {
  private final Map<String, LogRecord> grantsByLock = new HashMap<>();

  GrantsAreExclusive(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      if (!(effect instanceof Effect.LockChange change)
          || change.token() == 0
          || !change.share().isExclusive()) {
        continue;
      }
      String name = new String(change.key(), StandardCharsets.UTF_8);
      LogRecord grant = grantsByLock.remove(name);
      if (change.kind() == EffectKind.LOCK_GRANT) {
        checkCondition(
            grant == null || isFromEarlierGeneration(partition, grant),
            "%s grants lock %s, which is held since %s",
            record,
            name,
            grant);
        checkCondition(
            change.token() == record.getIndex(),
            "%s grants lock %s with token %d",
            record,
            name,
            change.token());
        grantsByLock.put(name, record);
      } else {
        checkCondition(
            grant != null && grant.getIndex() == change.token(),
            "%s ends token %d of lock %s, whose grant is %s",
            record,
            change.token(),
            name,
            grant);
      }
    }
  }

  /**
   * Undoes {@code records}, so that those that replace them are checked against their own history.
   */
  @Override
  public void onRecordsLost(int partition, List<LogRecord> records) {
    for (LogRecord record : records.reversed()) {
      for (Effect effect : CommittedLog.decodeEffects(record).reversed()) {
        if (effect instanceof Effect.LockChange change
            && change.token() != 0
            && change.share().isExclusive()) {
          LogRecord grant =
              change.kind() == EffectKind.LOCK_GRANT
                  ? null
                  : cluster.getCommittedLog(partition).findRecord(change.token());
          grantsByLock.compute(new String(change.key(), StandardCharsets.UTF_8), (_, _) -> grant);
        }
      }
    }
  }

  @Override
  public void onRecordRecovered(int partition, LogRecord record, List<Effect> effects) {
    onCommitted(partition, record, effects);
  }
}
