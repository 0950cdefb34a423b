package io.tenure.verification.simulator.invariant;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.LockMode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * P4, R14 and R15: a reader receives exactly the committed changes that pass its filter, once and
 * in order.
 */
public final class FeedMatchesLog extends Invariant implements FeedCheck {
  /**
   * The reader has the first {@code changeCount} changes of the record at {@code index}; 0 stands
   * for the start.
   */
  private record ReaderPosition(long index, int changeCount) {}

  private final FeedOptions options;
  private final ReaderPosition[] positions;
  private final long[] maxStartIndexes;

  /** For each partition, the oldest epoch that a node could state at this check's start. */
  private final long[] oldestKnownEpochs;

  /**
   * Creates the check of a reader that is about to be opened at the earliest or the latest change.
   */
  public FeedMatchesLog(SimulatedCluster cluster, FeedOptions options) {
    this(
        cluster,
        options,
        new ReaderPosition[cluster.getSpec().partitionCount],
        new long[cluster.getSpec().partitionCount]);
    recordOpened();
    Arrays.setAll(positions, partition -> new ReaderPosition(maxStartIndexes[partition], 0));
  }

  private FeedMatchesLog(
      SimulatedCluster cluster,
      FeedOptions options,
      ReaderPosition[] positions,
      long[] maxStartIndexes) {
    super(cluster);
    this.options = options;
    this.positions = positions;
    this.maxStartIndexes = maxStartIndexes;
    this.oldestKnownEpochs =
        IntStream.range(0, positions.length).mapToLong(this::findOldestKnownEpoch).toArray();
  }

  /** Notes that the call that opened the reader has returned. */
  public void recordOpened() {
    if (options.getStart() == FeedOptions.Start.LATEST) {
      Arrays.setAll(
          maxStartIndexes, partition -> cluster.getCommittedLog(partition).getLastIndex());
    }
  }

  @Override
  public void checkChange(Change change) {
    int partition = change.partition();
    ReaderPosition position = positions[partition];
    boolean sameRecord = change.index() == position.index && position.changeCount > 0;
    if (!sameRecord) {
      long missingIndex = findFirstMissingIndex(partition);
      checkCondition(
          change.index() > position.index,
          "%s is delivered after index %d",
          change,
          position.index);
      checkCondition(
          change.index() <= missingIndex, "%s skips a change at index %d", change, missingIndex);
    }
    int effectIndex = sameRecord ? position.changeCount : 0;
    LogRecord record = cluster.getCommittedLog(partition).findRecord(change.index());
    List<Effect> effects = record == null ? List.of() : filterEffects(record);
    checkCondition(
        effectIndex < effects.size() && isDeliveryOf(change, effects.get(effectIndex)),
        "%s is not change %d of the committed record %s",
        change,
        effectIndex,
        record);
    positions[partition] = new ReaderPosition(change.index(), effectIndex + 1);
  }

  @Override
  public void checkExpiry() {
    checkCondition(
        !IntStream.range(0, positions.length).allMatch(this::isHistoryRetained),
        "a cursor at %s expired, but every partition has a running in-sync replica with the"
            + " history",
        Arrays.asList(positions));
  }

  @Override
  public boolean isCaughtUp() {
    return IntStream.range(0, positions.length)
        .allMatch(partition -> findFirstMissingIndex(partition) == Long.MAX_VALUE);
  }

  @Override
  public FeedCheck copyCheck() {
    return new FeedMatchesLog(cluster, options, positions.clone(), maxStartIndexes);
  }

  static boolean isDeliveryOf(Change change, Effect effect) {
    return change.kind().toExclusive() == toChangeKind(effect)
        && change.key().equals(CommittedModel.decodeKey(effect))
        && change.lease() == effect.leaseId()
        && (!(effect instanceof Effect.Put put) || Arrays.equals(change.value(), put.value()))
        && (!(effect instanceof Effect.LockChange lock) || isDeliveryOfLockChange(change, lock));
  }

  private static boolean isDeliveryOfLockChange(Change change, Effect.LockChange lock) {
    return change.token() == lock.token()
        && change.lockMode().equals(new LockMode(lock.share().capacity(), lock.share().weight()))
        && (change.kind() == change.kind().toExclusive()) == lock.share().isExclusive();
  }

  private boolean isHistoryRetained(int partition) {
    // The cursor may lie inside the record of the last delivered change.
    long neededIndex = positions[partition].index + (positions[partition].changeCount > 0 ? 0 : 1);
    CommittedLog log = cluster.getCommittedLog(partition);
    return neededIndex > log.getHighestDiscardedIndex()
        || cluster.getConfig(partition).inSync().stream()
            // Below the floor the reader need not wait for a replica that joins after it has asked.
            .filter(
                member ->
                    neededIndex >= log.getFloorIndex()
                        || log.getJoinEpoch(member) <= oldestKnownEpochs[partition])
            .filter(cluster::isRunning)
            .map(member -> cluster.getNode(member.nodeId()))
            // A reader that does not poll sees the error long after the replicas' answers.
            .filter(node -> node.getLog(partition).getDroppedIndex() < neededIndex)
            .anyMatch(node -> node.getFirstRetainedIndex(partition) <= neededIndex);
  }

  private long findOldestKnownEpoch(int partition) {
    return cluster.getNodes().stream()
        .map(node -> node.findKnownConfig(partition))
        .filter(Objects::nonNull)
        .mapToLong(PartitionConfig::epoch)
        .min()
        .orElse(cluster.getConfig(partition).epoch());
  }

  static Change.Kind toChangeKind(Effect effect) {
    return effect.kind() == EffectKind.KEY_EXPIRE
        ? Change.Kind.DELETE
        : Change.Kind.valueOf(effect.kind().name());
  }

  /**
   * Returns the index of the first committed change that the reader must still receive, or {@code
   * Long.MAX_VALUE}.
   */
  private long findFirstMissingIndex(int partition) {
    CommittedLog log = cluster.getCommittedLog(partition);
    ReaderPosition position = positions[partition];
    long maxStartIndex =
        options.getStart() == FeedOptions.Start.LATEST
            ? maxStartIndexes[partition]
            : log.getHighestExpiredIndex();
    for (LogRecord record :
        log.getRecordsFrom(position.changeCount > 0 ? position.index : maxStartIndex + 1)) {
      if (filterEffects(record).size()
          > (record.getIndex() == position.index ? position.changeCount : 0)) {
        return record.getIndex();
      }
    }
    return Long.MAX_VALUE;
  }

  private List<Effect> filterEffects(LogRecord record) {
    List<Effect> effects = CommittedLog.decodeEffects(record);
    effects.removeIf(
        effect ->
            Keys.isInternal(effect.key())
                || !options.getKinds().contains(toChangeKind(effect))
                || !CommittedModel.decodeKey(effect).startsWith(options.getPrefix()));
    return effects;
  }
}
