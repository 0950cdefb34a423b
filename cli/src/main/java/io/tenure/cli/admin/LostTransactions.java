package io.tenure.cli.admin;

import io.tenure.cli.common.SnapshotReader;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Backups;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.feed.TransactionMarker;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the transactions across partitions of which a forced recovery may have lost a part (T12):
 * those with a retained record that depends on a lost one.
 */
final class LostTransactions {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The indexes after {@code keptIndex}, up to {@code generationIndex}. */
  private record LostRange(long keptIndex, long generationIndex) {}

  private final Map<Integer, LostRange> rangesByPartition = new TreeMap<>();

  /** The decisions with an intent from before a recovery, until their discard. */
  private final Map<RecordId, TransactionEntry.Decision> openDecisions = new HashMap<>();

  private final Map<RecordId, SortedSet<Integer>> lostPartitionsById = new LinkedHashMap<>();

  LostTransactions(List<PartitionConfig> configs) {
    for (PartitionConfig config : configs) {
      List<RecoveryPoint> recoveries = config.window().earlierRecoveries();
      if (config.forciblyRecovered()) {
        rangesByPartition.put(
            config.partition(),
            new LostRange(
                recoveries.isEmpty() ? 0 : recoveries.getLast().lastIndex(),
                config.generationIndex()));
      }
    }
  }

  Set<Integer> getRecoveredPartitions() {
    return rangesByPartition.keySet();
  }

  /**
   * Reads the retained logs until everything from before the recoveries has ended. Returns, by the
   * id of each transaction, the partitions that may have lost their parts.
   */
  Map<RecordId, SortedSet<Integer>> findTransactions(TenureClient client, Duration timeout)
      throws IOException, InterruptedException {
    if (rangesByPartition.isEmpty()) {
      return Map.of();
    }
    Backups.includeJobRows(client);
    FeedCursor cursor = readMarkers(client, FeedOptions.fromEarliest(), timeout);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // The first pass may have read a decision whose commits came after the ends of their
    // partitions.
    do {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new UnavailableException(
            "%d transactions from before the recovery have not ended within %d ms; 'tenure status' shows unavailable partitions"
                .formatted(openDecisions.size(), timeout.toMillis()));
      }
      Thread.sleep(RETRY_DELAY);
      cursor = readMarkers(client, FeedOptions.from(cursor), timeout);
    } while (!openDecisions.isEmpty());
    return getLostPartitions();
  }

  Map<RecordId, SortedSet<Integer>> getLostPartitions() {
    return lostPartitionsById;
  }

  /** Markers pass every filter of kinds, so a rare kind keeps the values out of the stream. */
  private FeedCursor readMarkers(TenureClient client, FeedOptions start, Duration timeout)
      throws IOException, InterruptedException {
    return SnapshotReader.readSnapshot(
        client,
        start.kinds(Change.Kind.LEASE_REVOKE),
        timeout,
        changes ->
            changes.stream()
                .filter(change -> change.key().equals(TransactionMarker.KEY))
                .forEach(
                    change ->
                        addMarker(change.partition(), TransactionMarker.decode(change.value()))));
  }

  void addMarker(int partition, TransactionMarker marker) {
    switch (marker.entry()) {
      case TransactionEntry.Decision decision -> {
        RecordId id = new RecordId(partition, marker.index());
        if (decision.intents().stream().anyMatch(this::precedesRecovery)) {
          openDecisions.put(id, decision);
          addDependencies(id, decision.intents(), decision.changedPartitions()::contains);
        }
      }
      case TransactionEntry.Commit commit ->
          addDependencies(commit.decision(), List.of(commit.decision()), _ -> true);
      case TransactionEntry.Discard discard -> {
        for (TransactionEntry.Delivery delivery : discard.deliveries()) {
          RecordId id = new RecordId(partition, delivery.decisionIndex());
          TransactionEntry.Decision decision = openDecisions.remove(id);
          addDependencies(
              id,
              delivery.acknowledgements(),
              decision == null ? _ -> true : decision.changedPartitions()::contains);
        }
      }
      case TransactionEntry.Intent _, TransactionEntry.Abort _ -> {}
    }
  }

  private boolean precedesRecovery(RecordId record) {
    LostRange range = rangesByPartition.get(record.partition());
    return range != null && record.index() <= range.generationIndex;
  }

  private void addDependencies(
      RecordId id, List<RecordId> dependencies, Predicate<Integer> hasChanges) {
    for (RecordId record : dependencies) {
      if (precedesRecovery(record)
          && record.index()
              > Objects.requireNonNull(rangesByPartition.get(record.partition())).keptIndex
          && hasChanges.test(record.partition())) {
        lostPartitionsById.computeIfAbsent(id, _ -> new TreeSet<>()).add(record.partition());
      }
    }
  }
}
