package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.LockShare;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * P3 and R12 for locks with several holders: in the committed log, the held weight never exceeds
 * the capacity, an exclusive grant is alone, each grant has a token of its own, and no grant
 * overtakes a waiter.
 */
final class SharesFitCapacity extends Invariant {
  private static final class LockState {
    final Map<Long, LockShare> sharesByToken = new HashMap<>();
    final SequencedSet<Long> waitingLeaseIds = new LinkedHashSet<>();
    final LogRecord firstRecord;
    long heldWeight;
    long lastToken;

    LockState(LogRecord firstRecord) {
      this.firstRecord = firstRecord;
    }
  }

  private final Map<String, LockState> locks = new HashMap<>();

  SharesFitCapacity(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    if (isFromEarlierGeneration(partition, record)) {
      return;
    }
    for (Effect effect : effects) {
      if (effect instanceof Effect.LockChange change) {
        LockState lock =
            locks.compute(
                CommittedModel.decodeKey(change),
                (_, known) ->
                    known == null || isFromEarlierGeneration(partition, known.firstRecord)
                        ? new LockState(record)
                        : known);
        switch (change.kind()) {
          case WAITER_ADD -> lock.waitingLeaseIds.add(change.leaseId());
          case WAITER_REMOVE -> lock.waitingLeaseIds.remove(change.leaseId());
          case LOCK_GRANT -> addGrant(record, lock, change);
          default -> {
            LockShare share = lock.sharesByToken.remove(change.token());
            lock.heldWeight -= share == null ? 0 : share.weight();
          }
        }
      }
    }
  }

  /** Starts again from the records that the promoted site has. */
  @Override
  public void onPromoted(ClusterMap map, List<List<LogRecord>> lostRecords) {
    locks.clear();
    for (int partition = 0; partition < lostRecords.size(); partition++) {
      for (LogRecord record : cluster.getCommittedLog(partition).getRecordsFrom(0)) {
        onCommitted(partition, record, CommittedLog.decodeEffects(record));
      }
    }
  }

  private void addGrant(LogRecord record, LockState lock, Effect.LockChange grant) {
    String name = CommittedModel.decodeKey(grant);
    LockShare share = grant.share();
    checkCondition(
        grant.token() == record.getIndex() && grant.token() > lock.lastToken,
        "%s grants lock %s with token %d after token %d",
        record,
        name,
        grant.token(),
        lock.lastToken);
    LockShare other = lock.sharesByToken.values().stream().findAny().orElse(null);
    checkCondition(
        other == null
            || (!share.isExclusive()
                && other.capacity() == share.capacity()
                && lock.heldWeight + share.weight() <= share.capacity()),
        "%s grants lock %s with %s beside %s",
        record,
        name,
        share,
        lock.sharesByToken);
    boolean replacement = grant.claimId() != 0 && !lock.waitingLeaseIds.contains(grant.leaseId());
    checkCondition(
        replacement
            || lock.waitingLeaseIds.isEmpty()
            || lock.waitingLeaseIds.getFirst() == grant.leaseId(),
        "%s grants lock %s to lease %d, ahead of the waiters %s",
        record,
        name,
        grant.leaseId(),
        lock.waitingLeaseIds);
    if (!share.isExclusive()) {
      cluster
          .getCoverage()
          .increment(grant.claimId() == 0 ? "lock.shared_grants" : "lock.shared_grants_from_queue");
    }
    lock.waitingLeaseIds.remove(grant.leaseId());
    lock.sharesByToken.put(grant.token(), share);
    lock.heldWeight += share.weight();
    lock.lastToken = grant.token();
  }
}
