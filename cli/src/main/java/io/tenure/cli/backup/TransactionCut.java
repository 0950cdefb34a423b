package io.tenure.cli.backup;

import io.tenure.protocol.RecordId;
import io.tenure.protocol.feed.TransactionMarker;
import io.tenure.protocol.log.TransactionEntry;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest prefixes of the partitions' logs that have no part of a transaction across
 * partitions without the rest (T11). A decision is in the cut only with its intents, and a commit
 * only with its decision. The commits of the decisions in the cut are applied even if they lie
 * beyond it, which is safe because their keys were locked from the intent on.
 *
 * <p>It takes the {@link TransactionMarker}s in the order of arrival, and keeps only those whose
 * dependencies have not arrived yet.
 */
final class TransactionCut {
  /** For each partition, the index of the last marker in the cut, or of the start. */
  private final Map<Integer, Long> reachedIndexes = new HashMap<>();

  private final boolean checksCommits;
  private final Map<Integer, Queue<TransactionMarker>> waitingMarkers = new HashMap<>();

  /** For each partition, those whose first waiting marker needs a record of it. */
  private final Map<Integer, Set<Integer>> dependents = new HashMap<>();

  /** The intents whose commits have arrived, and whose decisions are not in the cut yet. */
  private final Set<RecordId> committedIntents = new HashSet<>();

  /**
   * @param startIndexes for each partition, the index up to which the snapshot has its records
   * @param checksCommits false if the caller knows that every decision's commits will arrive or are
   *     in the snapshot
   */
  TransactionCut(List<Long> startIndexes, boolean checksCommits) {
    for (int partition = 0; partition < startIndexes.size(); partition++) {
      reachedIndexes.put(partition, startIndexes.get(partition));
    }
    this.checksCommits = checksCommits;
  }

  static @Nullable TransactionMarker findMarker(KeyChange change) {
    return change.value() != null && change.key().equals(TransactionMarker.KEY)
        ? TransactionMarker.decode(change.value())
        : null;
  }

  /**
   * Adds the next marker of {@code partition}. If it is {@code late}, the cut must end before it.
   */
  void addMarker(int partition, TransactionMarker marker, boolean late) {
    if (checksCommits
        && marker.entry() instanceof TransactionEntry.Commit commit
        && !contains(commit.decision())) {
      committedIntents.add(new RecordId(partition, commit.prepareIndex()));
    }
    if (!late && !contains(new RecordId(partition, marker.index()))) {
      waitingMarkers.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(marker);
    }
    Queue<Integer> changedPartitions = new ArrayDeque<>(List.of(partition));
    advancePartition(partition);
    while (!changedPartitions.isEmpty()) {
      for (int dependent :
          Objects.requireNonNullElse(
              dependents.remove(changedPartitions.remove()), Set.<Integer>of())) {
        if (advancePartition(dependent)) {
          changedPartitions.add(dependent);
        }
      }
    }
  }

  /** Returns whether a further late marker could extend the cut. */
  boolean awaitsCommit() {
    return waitingMarkers.values().stream()
        .anyMatch(
            markers ->
                markers.element().entry() instanceof TransactionEntry.Decision decision
                    && decision.intents().stream().allMatch(this::contains));
  }

  /**
   * Returns the index of the last record in the cut, for the partitions where a dependency ends it.
   */
  Map<Integer, Long> listShortenedEnds() {
    return waitingMarkers.entrySet().stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().element().index() - 1));
  }

  /** Starts a second pass over the changes whose markers were added. */
  Selector createSelector() {
    return new Selector();
  }

  private boolean contains(RecordId marked) {
    return marked.index() <= reachedIndexes.getOrDefault(marked.partition(), 0L);
  }

  /** Returns whether the cut has grown. */
  private boolean advancePartition(int partition) {
    boolean advanced = false;
    for (Queue<TransactionMarker> markers; (markers = waitingMarkers.get(partition)) != null; ) {
      RecordId missing = findMissingRecord(markers.element().entry());
      if (missing != null) {
        dependents.computeIfAbsent(missing.partition(), _ -> new HashSet<>()).add(partition);
        break;
      }
      TransactionMarker marker = markers.remove();
      if (marker.entry() instanceof TransactionEntry.Decision decision) {
        decision.intents().forEach(committedIntents::remove);
      }
      if (markers.isEmpty()) {
        waitingMarkers.remove(partition);
      }
      reachedIndexes.put(partition, marker.index());
      advanced = true;
    }
    return advanced;
  }

  private @Nullable RecordId findMissingRecord(TransactionEntry entry) {
    if (entry instanceof TransactionEntry.Decision decision) {
      for (RecordId intent : decision.intents()) {
        if (!contains(intent)
            || (checksCommits
                && decision.changedPartitions().contains(intent.partition())
                && !committedIntents.contains(intent))) {
          return intent;
        }
      }
    }
    return entry instanceof TransactionEntry.Commit commit && !contains(commit.decision())
        ? commit.decision()
        : null;
  }

  /** Selects the changes to apply. It does not modify the cut. */
  final class Selector {
    private final BitSet endedPartitions = new BitSet();

    /** For each partition, the remaining changes of a commit beyond the cut that is applied. */
    private final Map<Integer, Integer> remainingCounts = new HashMap<>();

    /** Takes the next change or marker of {@code partition}, and returns whether to apply it. */
    boolean acceptChange(int partition, KeyChange change, boolean late) {
      TransactionMarker marker = findMarker(change);
      if (late || (marker != null && !contains(new RecordId(partition, marker.index())))) {
        endedPartitions.set(partition);
      }
      if (!endedPartitions.get(partition)) {
        return marker == null;
      }
      if (marker == null) {
        return remainingCounts.computeIfPresent(
                partition, (_, count) -> count == 0 ? null : count - 1)
            != null;
      }
      if (marker.entry() instanceof TransactionEntry.Commit commit && contains(commit.decision())) {
        remainingCounts.put(partition, marker.changeCount());
      }
      return false;
    }
  }
}
