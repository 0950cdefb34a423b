package io.tenure.history;

import static io.tenure.history.HistoryEvent.ABSENT;
import static io.tenure.history.HistoryEvent.ANY_VERSION;

import io.tenure.client.Bounds;
import io.tenure.client.Fence;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Records a transaction as one call per key and per released lock. */
final class RecordingTransaction implements Transaction {
  private final RecordingClient client;
  private final Transaction transaction;
  private final IntSupplier transactionIds;
  private final Map<String, KeyRequest> requests = new LinkedHashMap<>();
  private final Map<String, Long> expectedVersions = new HashMap<>();
  private final List<RecordingLock> releasedLocks = new ArrayList<>();
  private final Set<String> readKeys = new LinkedHashSet<>();
  private final Map<String, Long> expectedValueIds = new LinkedHashMap<>();
  private final Map<String, Bounds> boundsByKey = new LinkedHashMap<>();
  private @Nullable Fence fence;

  RecordingTransaction(
      RecordingClient client, Transaction transaction, IntSupplier transactionIds) {
    this.client = client;
    this.transaction = transaction;
    this.transactionIds = transactionIds;
  }

  @Override
  public Transaction ifVersion(String key, long version) {
    transaction.ifVersion(key, version);
    return addCondition(key, version);
  }

  @Override
  public Transaction ifAbsent(String key) {
    transaction.ifAbsent(key);
    return addCondition(key, ABSENT);
  }

  @Override
  public Transaction ifValue(String key, byte[] value) {
    transaction.ifValue(key, value);
    expectedValueIds.put(key, Fingerprints.computeValueId(value));
    return this;
  }

  @Override
  public Transaction get(String key) {
    transaction.get(key);
    readKeys.add(key);
    return this;
  }

  @Override
  public Transaction fencedBy(String lockName, long fencingToken) {
    setFence(new Fence(lockName, fencingToken));
    transaction.fencedBy(lockName, fencingToken);
    return this;
  }

  @Override
  public Transaction put(String key, byte[] value, PutOptions options) {
    KeyRequest request = KeyRequest.ofPut(key, value, options);
    addWrite(request);
    if (request.fence() != null) {
      setFence(request.fence());
    }
    transaction.put(key, value, options);
    return request.expectedVersion() == ANY_VERSION
        ? this
        : addCondition(key, request.expectedVersion());
  }

  @Override
  public Transaction delete(String key) {
    addWrite(KeyRequest.of(KeyCall.Type.DELETE, key, ABSENT));
    transaction.delete(key);
    return this;
  }

  @Override
  public Transaction release(Lock lock) {
    releasedLocks.add((RecordingLock) lock);
    transaction.release(releasedLocks.getLast().hold);
    return this;
  }

  @Override
  public Transaction release(String lockName, long fencingToken) {
    throw new IllegalArgumentException(
        "a history cannot describe the release of lock %s by its token".formatted(lockName));
  }

  @Override
  public Transaction release(String lockName, long fencingToken, String secret) {
    return release(lockName, fencingToken);
  }

  @Override
  public long commit() {
    return RecordingClient.awaitResult(commitAsync());
  }

  @Override
  public CompletableFuture<Long> commitAsync() {
    return commitWithResultAsync().thenApply(TransactionResult::version);
  }

  @Override
  public CompletableFuture<TransactionResult> commitWithResultAsync() {
    int transactionId = transactionIds.getAsInt();
    HistoryEvent.SendOrder sendOrder = client.createSendOrder();
    long startNanos = client.clock.getNanos();
    CompletableFuture<TransactionResult> call = transaction.commitWithResultAsync();
    for (KeyRequest unconditional : requests.values()) {
      KeyRequest request =
          unconditional.withConditions(
              expectedVersions.getOrDefault(unconditional.key(), ANY_VERSION), fence);
      if (client.recorder.isRecorded(request.key())) {
        // A failure does not say which condition failed, so it says nothing about one key.
        call =
            client.recorder.recordCall(
                call,
                (outcome, result) ->
                    request.createCall(
                        client.clientId,
                        transactionId,
                        sendOrder,
                        startNanos,
                        client.clock.getNanos(),
                        outcome.isRefusal() ? Outcome.REFUSED : outcome,
                        result == null || request.type() == KeyCall.Type.CONDITION
                            ? ABSENT
                            : result.version()));
      }
    }
    for (RecordingLock lock : releasedLocks) {
      // After a refusal the hold continues.
      call =
          client.recorder.recordCall(
              call,
              (outcome, _) -> outcome.isRefusal() ? null : lock.createRelease(startNanos, outcome));
    }
    return client.recorder.recordCall(
        call,
        (_, result) -> {
          if (result != null) {
            recordObservations(result, transactionId, startNanos);
          }
          return null;
        });
  }

  private void recordObservations(TransactionResult result, int transactionId, long startNanos) {
    HistoryRecorder recorder = client.recorder;
    for (String key : readKeys) {
      KeyValue entry = result.values().get(key);
      if (recorder.isRecorded(key)) {
        recorder.append(
            KeyRequest.of(
                    KeyCall.Type.GET,
                    key,
                    entry == null ? ABSENT : Fingerprints.computeValueId(entry.value()))
                .createCall(
                    client.clientId,
                    transactionId,
                    HistoryEvent.SendOrder.NONE,
                    startNanos,
                    client.clock.getNanos(),
                    Outcome.OK,
                    entry == null ? ABSENT : entry.version()));
      }
    }
    expectedValueIds.forEach(
        (key, valueId) ->
            recorder.append(
                new HistoryEvent.ValueCondition(client.clientId, key, valueId, result.version())));
    boundsByKey.forEach(
        (key, bounds) ->
            recorder.append(
                new HistoryEvent.Increment(
                    client.clientId,
                    key,
                    bounds.min(),
                    bounds.max(),
                    Objects.requireNonNull(result.counters().get(key)))));
  }

  @Override
  public Transaction increment(String key, long delta, Bounds bounds) {
    if (client.recorder.isRecorded(key)) {
      throw new IllegalArgumentException(
          "a history describes only the bounds of an increment, so its filter must exclude key "
              + key);
    }
    transaction.increment(key, delta, bounds);
    boundsByKey.put(key, bounds);
    return this;
  }

  @Override
  public Transaction delay(String key, Duration delay) {
    transaction.delay(key, delay);
    return this;
  }

  @Override
  public Transaction acquire(String lockName, LockOptions options) {
    throw new IllegalArgumentException(
        "a history cannot describe a transaction that acquires lock " + lockName);
  }

  @Override
  public TransactionResult commitWithResult() {
    return RecordingClient.awaitResult(commitWithResultAsync());
  }

  private Transaction addCondition(String key, long version) {
    expectedVersions.put(key, version);
    requests.putIfAbsent(key, KeyRequest.of(KeyCall.Type.CONDITION, key, ABSENT));
    return this;
  }

  private void addWrite(KeyRequest request) {
    KeyRequest previous = requests.get(request.key());
    if (previous != null && previous.type() != KeyCall.Type.CONDITION) {
      throw new IllegalArgumentException(
          "a history cannot describe two writes of key %s in one transaction"
              .formatted(request.key()));
    }
    requests.put(request.key(), request);
  }

  private void setFence(Fence newFence) {
    if (fence != null && !fence.equals(newFence)) {
      throw new IllegalArgumentException(
          "a history cannot describe both %s and %s in one transaction".formatted(fence, newFence));
    }
    fence = newFence;
  }
}
