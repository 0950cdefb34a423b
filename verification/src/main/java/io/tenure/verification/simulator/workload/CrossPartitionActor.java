package io.tenure.verification.simulator.workload;

import io.tenure.client.Bounds;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.protocol.Limits;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.TransactionsAreSerializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Transactions and reads across partitions, among calls on single keys of theirs. */
final class CrossPartitionActor extends Actor {
  /** Their calls are recorded in the history. */
  private static final String REGISTER_PREFIX = TransactionsAreSerializable.PREFIX + "register/";

  /** They are also deleted, and expire. */
  private static final String TRANSIENT_PREFIX = TransactionsAreSerializable.PREFIX + "transient/";

  private static final int MAX_PARTITION_COUNT = 4;

  private final TransactionsAreSerializable serialOrder;
  private final List<String> accounts;
  private final List<String> registers;
  private final List<String> transientKeys;
  private final List<String> fencedKeys;

  CrossPartitionActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
    serialOrder = context.serialOrder;
    accounts = listKeys(context, client, TransactionsAreSerializable.ACCOUNT_PREFIX, 2);
    registers = listKeys(context, client, REGISTER_PREFIX, Math.min(2, context.spec.keyCount()));
    transientKeys = listKeys(context, client, TRANSIENT_PREFIX, 1);
    fencedKeys = listKeys(context, client, TransactionsAreSerializable.FENCED_PREFIX, 1);
  }

  /** Steps that follow each other closely meet the intents of their predecessors. */
  @Override
  Duration drawThinkTime() {
    return choices.drawBoolean(0.7)
        ? Duration.ofNanos(choices.drawLogUniform(10_000, 20_000_000))
        : super.drawThinkTime();
  }

  @Override
  CompletableFuture<?> runStep() {
    return switch (choices.drawInt(0, 9)) {
      case 0, 1 -> transferByIncrements(drawKeys(accounts, 2));
      case 2 -> transferByPuts(drawKeys(accounts, 2));
      case 3 -> readKeys(accounts).thenAccept(serialOrder::checkTotal);
      case 4, 5 -> writeRegisters(drawKeys(registers, 1));
      case 6 -> readRegisters(drawKeys(registers, 1));
      case 7 -> writeTransientKeys(drawKeys(transientKeys, 1));
      case 8 -> readKeys(drawKeys(transientKeys, 1));
      default -> updateFencedKeys();
    };
  }

  /** Returns the accounts, and keys that are often absent. */
  static List<String> listContendedKeys(WorkloadContext context, TenureClient client) {
    return Stream.concat(
            listKeys(context, client, TransactionsAreSerializable.ACCOUNT_PREFIX, 2).stream(),
            listKeys(context, client, TRANSIENT_PREFIX, 1).stream())
        .toList();
  }

  private static List<String> listKeys(
      WorkloadContext context, TenureClient client, String prefix, int countPerPartition) {
    return IntStream.range(0, Math.min(MAX_PARTITION_COUNT, client.getPartitionCount()))
        .boxed()
        .flatMap(
            partition ->
                IntStream.range(0, countPerPartition)
                    .mapToObj(i -> prefix + context.cluster.findHashTag(partition) + "/" + i))
        .toList();
  }

  private List<String> drawKeys(List<String> keys, int minCount) {
    List<String> shuffled = new ArrayList<>(keys);
    Collections.shuffle(shuffled, choices.random());
    return shuffled.subList(0, choices.drawInt(minCount, Math.min(keys.size(), 4)));
  }

  private CompletableFuture<?> transferByIncrements(List<String> keys) {
    Transaction transaction = client.transaction();
    int amount = choices.drawInt(1, 10);
    transaction.increment(keys.getFirst(), -(long) amount * (keys.size() - 1), Bounds.atLeast(-30));
    keys.stream().skip(1).forEach(key -> transaction.increment(key, amount));
    return commitTransaction(transaction, drawKeys(accounts, 0));
  }

  private CompletableFuture<?> transferByPuts(List<String> keys) {
    return readKeys(keys)
        .thenCompose(
            entries -> {
              Transaction transaction = client.transaction();
              keys.forEach(
                  key ->
                      transaction.ifVersion(
                          key, getVersion(Optional.ofNullable(entries.get(key)))));
              for (int i = 0; i < 2; i++) {
                long balance = TransactionsAreSerializable.parseCounter(entries.get(keys.get(i)));
                transaction.put(keys.get(i), Long.toString(balance + (i == 0 ? -7 : 7)));
              }
              return commitTransaction(transaction, List.of());
            });
  }

  private CompletableFuture<?> writeRegisters(List<String> keys) {
    Transaction transaction = client.transaction();
    Map<String, Optional<byte[]>> values = new LinkedHashMap<>();
    boolean getsValues = choices.drawBoolean(0.7);
    for (String key : keys) {
      byte[] value =
          getsValues || context.spec.maxValueBytes() > Limits.MAX_STORED_READ_BYTES / 8
              ? context.writes.createValue(16)
              : context.createValue();
      values.put(key, Optional.of(value));
      transaction.put(key, value);
    }
    List<String> readKeys =
        getsValues
            ? Stream.concat(keys.stream(), drawKeys(registers, 0).stream()).distinct().toList()
            : List.of();
    return recordingClient.recordTransaction(
        readKeys, values, () -> commitTransaction(transaction, readKeys));
  }

  private CompletableFuture<?> readRegisters(List<String> keys) {
    return recordingClient.recordTransaction(keys, Map.of(), () -> readKeys(keys));
  }

  private CompletableFuture<?> writeTransientKeys(List<String> keys) {
    Transaction transaction = client.transaction();
    for (String key : keys) {
      if (choices.drawBoolean(0.4)) {
        transaction.delete(key);
      } else {
        PutOptions options = PutOptions.defaults();
        transaction.put(
            key,
            context.writes.createValue(16),
            choices.drawBoolean(0.5) ? options : options.ttl(choices.drawMillis(1, 300)));
      }
    }
    return commitTransaction(transaction, drawKeys(transientKeys, 0));
  }

  /** The holder reads with plain gets, so only the fence protects its update. */
  private CompletableFuture<?> updateFencedKeys() {
    List<String> keys = drawKeys(fencedKeys, 1);
    return acquireLock(
            context.guarded.drawLock() + "-transactions",
            LockOptions.ttl(context.drawLeasePeriod()).waitUpTo(choices.drawMillis(100, 2_000)))
        .thenCompose(
            lock -> ignoreFailure(raiseCounters(keys, lock)).thenCompose(_ -> releaseHold(lock)));
  }

  private CompletableFuture<?> raiseCounters(List<String> keys, Lock lock) {
    Transaction transaction = client.transaction().fencedBy(lock);
    return CompletableFuture.allOf(
            keys.stream()
                .map(
                    key ->
                        readKeys(List.of(key))
                            .thenAccept(
                                entries ->
                                    transaction.put(
                                        key,
                                        Long.toString(
                                            TransactionsAreSerializable.parseCounter(
                                                    entries.get(key))
                                                + 1))))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              if (choices.drawBoolean(0.5)) {
                // The next grant then races with the write, as it does when a lease expires.
                scheduleTask(
                    Duration.ofNanos(choices.drawLogUniform(10_000, 30_000_000)),
                    () -> {
                      var _ = ignoreFailure(releaseHold(lock));
                    });
              }
              return commitTransaction(transaction, List.of());
            });
  }

  private CompletableFuture<Map<String, KeyValue>> commitTransaction(
      Transaction transaction, List<String> readKeys) {
    readKeys.forEach(transaction::get);
    Consumer<Map<String, KeyValue>> check = serialOrder.beginRead(readKeys);
    return transaction
        .commitWithResultAsync()
        .thenApply(
            result -> {
              check.accept(result.values());
              if (result.transactionId().isPresent()) {
                serialOrder.checkWrite(readKeys, result);
              }
              return result.values();
            });
  }

  /**
   * Reads one key by a get or a scan, and several at one instant. A scan may omit a due key before
   * the record of its expiry.
   */
  private CompletableFuture<Map<String, KeyValue>> readKeys(List<String> keys) {
    Consumer<Map<String, KeyValue>> check = serialOrder.beginRead(keys);
    CompletableFuture<Map<String, KeyValue>> read =
        keys.size() > 1
            ? client.getAllAtomicallyAsync(keys)
            : (choices.drawBoolean(0.8) || transientKeys.containsAll(keys)
                    ? client.getAsync(keys.getFirst()).thenApply(entry -> entry.stream().toList())
                    : client.scan(keys.getFirst()).nextPageAsync())
                .thenApply(
                    entries ->
                        entries.stream().collect(Collectors.toMap(KeyValue::key, entry -> entry)));
    return read.thenApply(
        entries -> {
          check.accept(entries);
          return entries;
        });
  }
}
