package io.tenure.verification.simulator.invariant;

import io.tenure.client.KeyValue;
import io.tenure.client.TransactionResult;
import io.tenure.protocol.log.Effect;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's gets and value conditions see the state directly before its record, also when it
 * is retried. Without a record, they see the committed state at one instant during the call.
 */
public final class TransactionsReadOneState extends Invariant {
  private final CommittedModel model;

  public TransactionsReadOneState(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  /** Returns the check for the result of a transaction that starts now and gets {@code keys}. */
  public Consumer<TransactionResult> beginTransaction(List<String> keys) {
    long startIndex =
        keys.stream().mapToLong(key -> model.getChanges(key).lastKey()).max().orElseThrow();
    return result -> {
      cluster.getCoverage().increment("client.transaction_reads");
      Stream<Long> indexes =
          result.version() > 0
              ? Stream.of(result.version() - 1)
              : keys.stream()
                  .flatMap(key -> model.getChanges(key).tailMap(startIndex).keySet().stream());
      checkCondition(
          indexes.anyMatch(
              index ->
                  keys.stream()
                      .allMatch(key -> matchesState(key, result.values().get(key), index))),
          "a transaction with version %d read %s from %s, which was not their state from index %d"
              + " on",
          result.version(),
          result.values(),
          keys,
          startIndex);
    };
  }

  /** Checks a transaction that required {@code expected} and committed at {@code version}. */
  public void checkValueCondition(KeyValue expected, long version) {
    checkCondition(
        matchesState(expected.key(), expected, version - 1),
        "a transaction committed at version %d, although its key no longer had the value of %s",
        version,
        expected);
  }

  private boolean matchesState(String key, @Nullable KeyValue entry, long index) {
    Map.Entry<Long, Effect> change =
        Objects.requireNonNull(model.getChanges(key).floorEntry(index));
    return change.getValue() instanceof Effect.Put put
        ? entry != null
            && entry.version() == change.getKey()
            && Arrays.equals(entry.value(), put.value())
        : entry == null;
  }
}
