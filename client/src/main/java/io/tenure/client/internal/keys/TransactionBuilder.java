package io.tenure.client.internal.keys;

import io.tenure.client.Bounds;
import io.tenure.client.Fence;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.hold.LockHold;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects a transaction's conditions and mutations. */
public final class TransactionBuilder implements Transaction {
  private final ClientEngine engine;
  private final WritesProvider provider;
  private final List<Condition> conditions = new ArrayList<>();
  private final List<Mutation> mutations = new ArrayList<>();
  private final List<byte[]> readKeys = new ArrayList<>();

  private int byteCount;
  private Writes.@Nullable LockRequest lockRequest;

  public TransactionBuilder(ClientEngine engine, WritesProvider provider) {
    this.engine = engine;
    this.provider = provider;
  }

  void addCondition(Condition condition) {
    conditions.add(condition);
  }

  ClientEngine getEngine() {
    return engine;
  }

  @Override
  public Transaction ifVersion(String key, long version) {
    Limits.checkRange("expected version", version, 0, Long.MAX_VALUE);
    conditions.add(new Condition.VersionEquals(Operations.encodeKey(key), version));
    return this;
  }

  @Override
  public Transaction ifAbsent(String key) {
    conditions.add(new Condition.Absent(Operations.encodeKey(key)));
    return this;
  }

  @Override
  public Transaction ifValue(String key, byte[] value) {
    conditions.add(new Condition.ValueEquals(Operations.encodeKey(key), value.clone()));
    byteCount += value.length;
    return this;
  }

  @Override
  public Transaction get(String key) {
    readKeys.add(Operations.encodeKey(key));
    return this;
  }

  @Override
  public Transaction fencedBy(String lockName, long fencingToken) {
    conditions.add(Operations.createFenceCondition(new Fence(lockName, fencingToken)));
    return this;
  }

  @Override
  public Transaction put(String key, byte[] value, PutOptions options) {
    Mutation.Put put = Operations.createPut(key, value, options);
    Fence fence = options.getFence();
    if (fence != null) {
      conditions.add(Operations.createFenceCondition(fence));
    }
    conditions.addAll(
        Operations.createConditions(
            put.key(), options.getExpectedVersion(), options.isAbsenceRequired()));
    if (!options.getDelay().isZero()) {
      delay(key, options.getDelay());
    }
    return addMutation(put, put.key().length + value.length);
  }

  @Override
  public Transaction delete(String key) {
    byte[] keyBytes = Operations.encodeWrittenKey(key);
    return addMutation(new Mutation.Delete(keyBytes), keyBytes.length);
  }

  @Override
  public Transaction increment(String key, long delta, Bounds bounds) {
    byte[] keyBytes = Operations.encodeWrittenKey(key);
    return addMutation(
        new Mutation.Increment(keyBytes, delta, bounds.min(), bounds.max()), keyBytes.length);
  }

  @Override
  public Transaction delay(String key, Duration delay) {
    Mutation.Delay mutation = Operations.createDelay(key, delay);
    return addMutation(mutation, mutation.key().length);
  }

  @Override
  public Transaction acquire(String lockName, LockOptions options) {
    if (lockRequest != null) {
      throw new IllegalArgumentException(
          "the transaction acquires the locks '%s' and '%s'; the limit is one"
              .formatted(lockRequest.name(), lockName));
    }
    lockRequest = new Writes.LockRequest(lockName, options);
    return this;
  }

  Transaction addMutation(Mutation mutation, int mutationBytes) {
    mutations.add(mutation);

    byteCount += mutationBytes;
    return this;
  }

  @Override
  public Transaction release(Lock lock) {
    if (!(lock instanceof LockHold hold && hold.engine == engine)) {
      throw new IllegalArgumentException(
          "lock '%s' was not granted to this client".formatted(lock.name()));
    }
    return release(lock.name(), lock.fencingToken());
  }

  @Override
  public Transaction release(String lockName, long fencingToken) {
    return release(lockName, fencingToken, ReleaseSecret.NONE_TEXT);
  }

  @Override
  public Transaction release(String lockName, long fencingToken, String secret) {
    mutations.add(Operations.createRelease(new Fence(lockName, fencingToken), secret));
    return this;
  }

  @Override
  public long commit() {
    return Futures.await(submitTransaction());
  }

  @Override
  public CompletableFuture<Long> commitAsync() {
    return engine.publish(submitTransaction());
  }

  @Override
  public TransactionResult commitWithResult() {
    return Futures.await(submitWithResult());
  }

  @Override
  public CompletableFuture<TransactionResult> commitWithResultAsync() {
    return lockRequest == null
        ? engine.publish(submitWithResult())
        : engine.publish(submitWithResult(), result -> result.lock().orElseThrow().releaseAsync());
  }

  private CompletableFuture<TransactionResult> submitWithResult() {
    Operation.Transaction operation = createOperation();
    int operationBytes = byteCount;
    Writes.LockRequest request = lockRequest;
    return provider.submitWrite(
        operationBytes,
        writes ->
            submitWithResult(
                writes,
                operation.allowCrossPartition(writes.getPartitionCount()),
                operationBytes,
                request));
  }

  private static CompletableFuture<TransactionResult> submitWithResult(
      Writes writes,
      Operation.Transaction operation,
      int byteCount,
      Writes.@Nullable LockRequest lockRequest) {
    return lockRequest == null
        ? writes.submitTransaction(
            operation,
            byteCount,
            result ->
                Results.toTransactionResult(operation, result, writes.getPartitionCount(), null))
        : writes.submitAcquiringTransaction(operation, byteCount, lockRequest);
  }

  private CompletableFuture<Long> submitTransaction() {
    if (lockRequest != null) {
      throw new IllegalStateException(
          "the transaction acquires lock '%s', which only commitWithResult returns"
              .formatted(lockRequest.name()));
    }
    if (!readKeys.isEmpty()) {
      throw new IllegalStateException(
          "the transaction gets %d keys, which only commitWithResult returns"
              .formatted(readKeys.size()));
    }
    Operation.Transaction operation = createOperation();
    int operationBytes = byteCount;
    return provider.submitWrite(
        operationBytes, writes -> submitTransaction(writes, operation, operationBytes));
  }

  private static CompletableFuture<Long> submitTransaction(
      Writes writes, Operation.Transaction operation, int byteCount) {
    try {
      return writes.submitTransaction(operation, byteCount, Results::toVersion);
    } catch (IllegalArgumentException exception) {
      if (operation.allowCrossPartition(writes.getPartitionCount()).crossPartition()) {
        throw new IllegalArgumentException(
            "the keys are in several partitions, and so get no common version; call"
                + " commitWithResult, or use one {hash tag} for all of them",
            exception);
      }
      throw exception;
    }
  }

  Operation.Transaction createOperation() {
    return new Operation.Transaction(
        List.copyOf(conditions), List.copyOf(mutations), List.copyOf(readKeys));
  }
}
