package io.tenure.verification.simulator.invariant;

import io.tenure.client.Change;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A reader that starts from a snapshot receives only committed changes, each key's and lock's in
 * order, and ends with the store's state.
 */
public final class SnapshotReproducesState extends Invariant implements FeedCheck {
  private final CommittedModel model;
  private final String prefix;
  private final Map<String, Long> versionsByKey = new HashMap<>();
  private final Map<String, Long> tokensByLock = new HashMap<>();

  public SnapshotReproducesState(SimulatedCluster cluster, CommittedModel model, String prefix) {
    super(cluster);
    this.model = model;
    this.prefix = prefix;
  }

  /** Fails {@code invariant} unless {@code change} is part of a committed record. */
  static void checkCommitted(Invariant invariant, Change change) {
    LogRecord record =
        invariant.cluster.getCommittedLog(change.partition()).findRecord(change.index());
    invariant.checkCondition(
        record != null
            && CommittedLog.decodeEffects(record).stream()
                .anyMatch(effect -> FeedMatchesLog.isDeliveryOf(change, effect)),
        "%s is not part of the committed record %s",
        change,
        record);
  }

  /** Fails {@code invariant} if no cursor can have expired. */
  static void checkHistoryDiscarded(Invariant invariant) {
    SimulatedCluster cluster = invariant.cluster;
    invariant.checkCondition(
        IntStream.range(0, cluster.getSpec().partitionCount)
            .anyMatch(
                partition -> cluster.getCommittedLog(partition).getHighestDiscardedIndex() > 0),
        "a cursor expired, but no replica has discarded a record");
  }

  @Override
  public void checkChange(Change change) {
    checkCommitted(this, change);
    Long replacedIndex =
        switch (change.kind()) {
          case PUT -> versionsByKey.put(change.key(), change.index());
          case DELETE -> versionsByKey.remove(change.key());
          case LOCK_GRANT -> tokensByLock.put(change.key(), change.index());
          case LOCK_RELEASE, LOCK_EXPIRE -> tokensByLock.remove(change.key());
          default -> null;
        };
    checkCondition(
        replacedIndex == null || replacedIndex <= change.index(),
        "%s replaces the newer state of index %s",
        change,
        replacedIndex);
  }

  @Override
  public void checkExpiry() {
    checkHistoryDiscarded(this);
  }

  @Override
  public boolean isCaughtUp() {
    return versionsByKey.equals(model.getVersions(prefix))
        && tokensByLock.entrySet().stream()
            .allMatch(lock -> model.getToken(lock.getKey()) == lock.getValue());
  }

  @Override
  public FeedCheck copyCheck() {
    SnapshotReproducesState copy = new SnapshotReproducesState(cluster, model, prefix);
    copy.versionsByKey.putAll(versionsByKey);
    copy.tokensByLock.putAll(tokensByLock);
    return copy;
  }
}
