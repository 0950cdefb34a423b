package io.tenure.verification.simulator.invariant;

import io.tenure.client.KeyValue;
import io.tenure.client.TransactionResult;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Mutation;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Strict serializability of the calls on the keys under {@link #PREFIX}. Their logical state
 * changes whenever a record commits, and a decision changes it in all partitions at once. Every
 * read must return that state as of one step during its call, and a write must have read the step
 * before its own. The accounts add up to 0 at every step and in every read.
 */
public final class TransactionsAreSerializable extends Invariant {
  public static final String PREFIX = "txn/";
  public static final String ACCOUNT_PREFIX = PREFIX + "account/";

  /**
   * Counters that only the holder of a lock raises, by a put of the value that it read plus 1 (T8).
   */
  public static final String FENCED_PREFIX = PREFIX + "fenced/";

  private final Map<String, NavigableMap<Long, Optional<byte[]>>> valuesByKey = new TreeMap<>();
  private final Map<RecordId, TransactionEntry.Intent> intents = new HashMap<>();
  private final Map<String, Long> stepsByTransactionId = new HashMap<>();

  /** The keys whose decided values no record of their partition has yet. */
  private final Set<String> decidedKeys = new HashSet<>();

  private long step;

  public TransactionsAreSerializable(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Returns whether the values of {@code key} repeat, so that only this invariant checks them. */
  static boolean isCounter(String key) {
    return key.startsWith(ACCOUNT_PREFIX) || key.startsWith(FENCED_PREFIX);
  }

  public static long parseCounter(@Nullable KeyValue entry) {
    return entry == null ? 0 : Long.parseLong(entry.valueAsString());
  }

  /** Returns the check for the values that a read of {@code keys} returns, which starts now. */
  public Consumer<Map<String, KeyValue>> beginRead(Collection<String> keys) {
    long startStep = step;
    return entries -> {
      cluster.getCoverage().increment("client.serializable_reads");
      checkCondition(
          LongStream.rangeClosed(startStep, step)
                  .anyMatch(readStep -> matchesState(keys, entries, readStep))
              || hasLostHistory(),
          "a read of %s returned %s, which was not their state at any of the steps %d to %d",
          keys,
          entries,
          startStep,
          step);
    };
  }

  /** Checks the result of a write across partitions that got {@code keys}. */
  public void checkWrite(Collection<String> keys, TransactionResult result) {
    Long writeStep = stepsByTransactionId.get(result.transactionId().orElseThrow());
    checkCondition(
        (writeStep != null
                && matchesState(keys, result.values(), writeStep - 1)
                && result.counters().entrySet().stream()
                    .allMatch(
                        counter -> getCounter(counter.getKey(), writeStep) == counter.getValue()))
            || hasLostHistory(),
        "%s does not match its decision at step %s",
        result,
        writeStep);
  }

  /** Checks a read of all accounts. */
  public void checkTotal(Map<String, KeyValue> accounts) {
    cluster.getCoverage().increment("client.account_totals");
    checkCondition(
        accounts.values().stream().mapToLong(TransactionsAreSerializable::parseCounter).sum() == 0
            || hasLostHistory(),
        "the accounts do not add up to 0 in the read %s",
        accounts);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    TransactionEntry entry = TransactionEntry.readEntry(record.openBody());
    List<Effect> changes =
        effects.stream()
            .filter(
                effect ->
                    (effect instanceof Effect.Put || effect instanceof Effect.KeyRemoval)
                        && CommittedModel.decodeKey(effect).startsWith(PREFIX))
            .toList();
    if ((entry == null && changes.isEmpty()) || hasLostHistory()) {
      return;
    }
    RecordId id = new RecordId(partition, record.getIndex());
    if (entry instanceof TransactionEntry.Intent intent) {
      intents.put(id, intent);
    } else if (entry instanceof TransactionEntry.Commit commit) {
      checkCommit(id, intents.get(new RecordId(partition, commit.prepareIndex())), changes);
    } else {
      step++;
      changes.forEach(change -> setValue(CommittedModel.decodeKey(change), getValue(change)));
      if (entry instanceof TransactionEntry.Decision decision) {
        stepsByTransactionId.put(id.toString(), step);
        decision.intents().stream()
            .map(intents::get)
            .filter(Objects::nonNull)
            .forEach(intent -> intent.mutations().forEach(this::applyMutation));
      }
      checkCondition(
          valuesByKey.keySet().stream()
                  .filter(key -> key.startsWith(ACCOUNT_PREFIX))
                  .mapToLong(key -> getCounter(key, step))
                  .sum()
              == 0,
          "the accounts do not add up to 0 after record %s",
          id);
    }
  }

  private void checkCommit(
      RecordId id, TransactionEntry.@Nullable Intent intent, List<Effect> changes) {
    for (Mutation mutation : intent == null ? List.<Mutation>of() : intent.mutations()) {
      String key = new String(Objects.requireNonNull(mutation.findKey()), StandardCharsets.UTF_8);
      Optional<byte[]> value =
          changes.stream()
              .filter(change -> CommittedModel.decodeKey(change).equals(key))
              .findAny()
              .flatMap(TransactionsAreSerializable::getValue);
      checkCondition(
          decidedKeys.remove(key)
              && Arrays.equals(value.orElse(null), getValue(key, step).orElse(null)),
          "record %s does not give key %s its decided value",
          id,
          key);
    }
  }

  private void applyMutation(Mutation mutation) {
    String key = new String(Objects.requireNonNull(mutation.findKey()), StandardCharsets.UTF_8);
    decidedKeys.add(key);
    setValue(
        key,
        switch (mutation) {
          case Mutation.Put put -> Optional.of(put.value());
          case Mutation.Increment increment ->
              Optional.of(
                  Long.toString(getCounter(key, step) + increment.delta())
                      .getBytes(StandardCharsets.UTF_8));
          default -> Optional.empty();
        });
  }

  private void setValue(String key, Optional<byte[]> value) {
    valuesByKey.computeIfAbsent(key, _ -> new TreeMap<>()).put(step, value);
    if (key.startsWith(FENCED_PREFIX)) {
      cluster.getCoverage().increment("client.fenced_transactions");
      checkCondition(
          getCounter(key, step) == getCounter(key, step - 1) + 1,
          "a fenced write replaces %d by %d in key %s",
          getCounter(key, step - 1),
          getCounter(key, step),
          key);
    }
  }

  private static Optional<byte[]> getValue(Effect change) {
    return change instanceof Effect.Put put ? Optional.of(put.value()) : Optional.empty();
  }

  private Optional<byte[]> getValue(String key, long atStep) {
    return Optional.ofNullable(valuesByKey.get(key))
        .map(values -> values.floorEntry(atStep))
        .flatMap(Map.Entry::getValue);
  }

  private long getCounter(String key, long atStep) {
    return getValue(key, atStep)
        .map(value -> Long.parseLong(new String(value, StandardCharsets.UTF_8)))
        .orElse(0L);
  }

  private boolean matchesState(
      Collection<String> keys, Map<String, KeyValue> entries, long atStep) {
    return keys.stream()
        .allMatch(
            key ->
                Arrays.equals(
                    getValue(key, atStep).orElse(null),
                    Optional.ofNullable(entries.get(key)).map(KeyValue::value).orElse(null)));
  }
}
