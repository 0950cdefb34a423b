package io.tenure.bench.driver;

import io.tenure.client.KeyValue;
import io.tenure.client.LockGroup;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.history.GrantRecorder;
import io.tenure.history.RecordingClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One job of a dispatcher, on a few contended names. It takes a lock set in a lock group, replaces
 * orders of several partitions under it, and then reads orders at one instant.
 */
record DispatchCycle(
    TenureClient client,
    @Nullable RecordingClient recording,
    String prefix,
    RandomGenerator random) {
  private static final int MACHINE_COUNT = 8;
  private static final int ORDER_COUNT = 16;
  private static final int FURNACE_PERMITS = 3;
  private static final Duration LEASE_PERIOD = Duration.ofSeconds(3);
  private static final Duration WAIT_TIME = Duration.ofSeconds(10);

  CompletableFuture<?> start(long writeId) {
    Map<String, LockMode> modesByName = new LinkedHashMap<>();
    modesByName.put(prefix + "machine-" + random.nextInt(MACHINE_COUNT), LockMode.EXCLUSIVE);
    modesByName.put(prefix + "furnace", LockMode.ofPermits(FURNACE_PERMITS, random.nextInt(1, 3)));
    modesByName.put(
        prefix + "recipe", random.nextInt(20) == 0 ? LockMode.EXCLUSIVE : LockMode.SHARED);
    LockGroup group = client.createLockGroup(LEASE_PERIOD);
    return client
        .acquireAllAsync(modesByName, LockOptions.group(group).waitUpTo(WAIT_TIME))
        .thenCompose(locks -> runJob(group, locks, modesByName, writeId))
        .thenCompose(_ -> readOrders());
  }

  private CompletableFuture<?> runJob(
      LockGroup group, LockSet locks, Map<String, LockMode> modesByName, long writeId) {
    Optional<GrantRecorder> grants =
        Optional.ofNullable(recording)
            .map(recorder -> new GrantRecorder(recorder, group, locks.grants(), modesByName));
    CompletableFuture<?> write = writeOrders(locks, writeId);
    return write
        .handle((_, _) -> grants)
        .thenCompose(
            _ -> {
              grants.ifPresent(GrantRecorder::recordEnd);
              return group.releaseAsync();
            })
        .thenCompose(_ -> write);
  }

  private CompletableFuture<?> writeOrders(LockSet locks, long writeId) {
    List<String> keys = drawOrders();
    Transaction transaction = client.transaction().fencedBy(locks);
    Map<String, Optional<byte[]>> values = new LinkedHashMap<>();
    for (String key : keys) {
      byte[] value = (writeId + "/" + values.size()).getBytes(StandardCharsets.UTF_8);
      values.put(key, Optional.of(value));
      transaction.get(key).put(key, value);
    }
    return recordCall(
        keys,
        values,
        () -> transaction.commitWithResultAsync().thenApply(TransactionResult::values));
  }

  private CompletableFuture<?> readOrders() {
    List<String> keys = drawOrders();
    return recordCall(keys, Map.of(), () -> client.getAllAtomicallyAsync(keys));
  }

  private CompletableFuture<?> recordCall(
      List<String> readKeys,
      Map<String, Optional<byte[]>> values,
      Supplier<CompletableFuture<Map<String, KeyValue>>> call) {
    return recording == null ? call.get() : recording.recordTransaction(readKeys, values, call);
  }

  private List<String> drawOrders() {
    return random
        .ints(0, ORDER_COUNT)
        .distinct()
        .limit(random.nextInt(2, 5))
        .mapToObj(index -> prefix + "order-" + index)
        .toList();
  }
}
