package io.tenure.verification.simulator.invariant;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R15: a reader that applies what it is given ends equal to a scan, however much it applied beyond
 * its saved cursor. One that starts at the latest change gets every later change instead. This is
 * the reader's output, which survives its crashes.
 */
public final class MirrorEqualsScan extends Invariant {
  /** How the output treats a change that is delivered again. */
  public enum Policy {
    APPLY_ALL,
    SKIP_KNOWN_IDS,
    /** Also tolerates a replaced instance that applies its last batch late. */
    SKIP_OLDER_INDEXES
  }

  private record RowName(boolean lock, String name) {}

  /** A change of a key or a lock. */
  private record RowChange(int partition, long index, RowName row, boolean present) {
    /** In one record, a key's put precedes its removal, and a lock's end precedes its grant. */
    long getRank() {
      return 2 * index + (present == row.lock ? 1 : 0);
    }
  }

  private final FeedOptions options;
  private final Policy policy;
  private final Map<RowName, RowChange> rows = new HashMap<>();
  private final Map<RowChange, String> idsByChange = new HashMap<>();
  private final Set<String> ids = new HashSet<>();
  private long @Nullable [] maxStartIndexes;

  /** {@code options} has a prefix, and starts from a snapshot or at the latest change. */
  public MirrorEqualsScan(SimulatedCluster cluster, FeedOptions options, Policy policy) {
    super(cluster);
    this.options = options;
    this.policy = policy;
  }

  /** Notes that the start has been resolved. */
  public void recordOpened() {
    if (maxStartIndexes == null) {
      maxStartIndexes = getLastIndexes();
    }
  }

  public void applyChange(Change change) {
    SnapshotReproducesState.checkCommitted(this, change);
    RowChange applied =
        toRowChange(
            change.partition(),
            change.index(),
            change.kind().toExclusive(),
            CommittedModel.formatGrantId(change));
    if (applied == null) {
      return;
    }
    String earlierId = idsByChange.put(applied, change.id());
    boolean known = !ids.add(change.id());
    checkCondition(
        earlierId == null ? !known : earlierId.equals(change.id()),
        "%s has the id of another change, or had the id %s before",
        change,
        earlierId);
    RowChange current = rows.get(applied.row);
    boolean skipped =
        switch (policy) {
          case APPLY_ALL -> false;
          case SKIP_KNOWN_IDS -> known;
          case SKIP_OLDER_INDEXES -> current != null && current.getRank() > applied.getRank();
        };
    if (!skipped) {
      rows.put(applied.row, applied);
    }
  }

  /**
   * Call it before opening a reader that finishes when it has caught up, and run the result once it
   * has finished. Rows that changed meanwhile are not compared.
   */
  public Runnable beginCatchUp() {
    long[] targetIndexes = getLastIndexes();
    return () -> {
      Map<RowName, RowChange> storedRows = new LinkedHashMap<>();
      for (int partition = 0; partition < targetIndexes.length; partition++) {
        replayLog(partition, targetIndexes[partition], storedRows);
      }
      if (options.getStart() == FeedOptions.Start.SNAPSHOT) {
        storedRows.values().forEach(this::compareRow);
      }
    };
  }

  public void checkExpiry() {
    SnapshotReproducesState.checkHistoryDiscarded(this);
  }

  private void replayLog(int partition, long targetIndex, Map<RowName, RowChange> storedRows) {
    for (LogRecord record : cluster.getCommittedLog(partition).getRecordsFrom(0)) {
      for (Effect effect : CommittedLog.decodeEffects(record)) {
        RowChange change =
            toRowChange(
                partition,
                record.getIndex(),
                FeedMatchesLog.toChangeKind(effect),
                CommittedModel.formatGrantId(effect));
        if (change == null || !change.row.name.startsWith(options.getPrefix())) {
          continue;
        }
        if (change.index > targetIndex) {
          storedRows.remove(change.row);
          continue;
        }
        storedRows.put(change.row, change);
        checkCondition(
            options.getStart() == FeedOptions.Start.SNAPSHOT
                || (maxStartIndexes != null && change.index <= maxStartIndexes[partition])
                || idsByChange.containsKey(change),
            "the reader has caught up, but never got %s",
            change);
      }
    }
  }

  private void compareRow(RowChange stored) {
    RowChange mirrored = rows.get(stored.row);
    checkCondition(
        stored.present ? stored.equals(mirrored) : mirrored == null || !mirrored.present,
        "the reader has caught up with %s, but the store has %s",
        mirrored,
        stored);
  }

  private long[] getLastIndexes() {
    return IntStream.range(0, cluster.getSpec().partitionCount)
        .mapToLong(partition -> cluster.getCommittedLog(partition).getLastIndex())
        .toArray();
  }

  private static @Nullable RowChange toRowChange(
      int partition, long index, Change.Kind kind, String name) {
    return switch (kind) {
      case PUT, DELETE ->
          new RowChange(partition, index, new RowName(false, name), kind == Change.Kind.PUT);
      case LOCK_GRANT, LOCK_RELEASE, LOCK_EXPIRE ->
          new RowChange(partition, index, new RowName(true, name), kind == Change.Kind.LOCK_GRANT);
      default -> null;
    };
  }
}
