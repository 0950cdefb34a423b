package io.tenure.client.internal.keys;

import io.tenure.client.Bounds;
import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.Fence;
import io.tenure.client.IncrementResult;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TransactionResult;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.hold.AcquiringTransaction;
import io.tenure.client.internal.hold.ReleasingCalls;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Chooses how each put, delete, transaction and release by token is run. Thread-safe. */
public final class Writes implements WritesProvider {
  /** The lock that a transaction acquires. */
  record LockRequest(String name, LockOptions options) {}

  private final ClientEngine engine;
  private final Invoker invoker;
  private final ReleasingCalls releasingCalls;

  public Writes(ClientEngine engine, Invoker invoker, ReleasingCalls releasingCalls) {
    this.engine = engine;
    this.invoker = invoker;
    this.releasingCalls = releasingCalls;
  }

  int getPartitionCount() {
    return invoker.getPartitionCount();
  }

  public CompletableFuture<Long> submitPut(
      String key, byte[] value, PutOptions options, Invoker.Caller caller) {
    Mutation.Put put = Operations.createPut(key, value, options);
    List<Condition> conditions =
        Operations.createConditions(
            put.key(), options.getExpectedVersion(), options.isAbsenceRequired());
    Operation write = Operations.createKeyWrite(put, conditions, options.getFence());
    if (!options.getDelay().isZero()) {
      write = Operations.addMutation(write, Operations.createDelay(key, options.getDelay()));
    }
    return invoker.submitCall(write, put.key().length + value.length, Results::toVersion, caller);
  }

  public CompletableFuture<DeleteResult> submitDelete(
      String key, DeleteOptions options, Invoker.Caller caller) {
    byte[] keyBytes = Operations.encodeWrittenKey(key);
    List<Condition> conditions =
        Operations.createConditions(keyBytes, options.getExpectedVersion(), false);
    return invoker.submitCall(
        Operations.createKeyWrite(new Mutation.Delete(keyBytes), conditions, options.getFence()),
        keyBytes.length,
        Results::toDeleteResult,
        caller);
  }

  /** Returns a future that completes on the event loop. */
  <T> CompletableFuture<T> submitTransaction(
      Operation transaction, int byteCount, Function<Result, T> decoder) {
    int partition = invoker.validateOperation(transaction);
    CompletableFuture<T> future = new CompletableFuture<>();
    Runnable starter =
        () ->
            releasingCalls.startCall(
                partition,
                transaction,
                Call.Priority.NORMAL,
                result -> Futures.completeWithResult(future, result, decoder));
    return invoker.submitTask(byteCount, future, starter);
  }

  CompletableFuture<TransactionResult> submitAcquiringTransaction(
      Operation.Transaction transaction, int byteCount, LockRequest lock) {
    AcquiringTransaction call =
        new AcquiringTransaction(engine, releasingCalls, transaction, lock.name(), lock.options());
    return invoker.submitTask(byteCount, call.getFuture(), call::start);
  }

  public CompletableFuture<IncrementResult> submitIncrement(
      String key, long delta, Bounds bounds, Invoker.Caller caller) {
    byte[] keyBytes = Operations.encodeWrittenKey(key);
    return invoker.submitCall(
        new Mutation.Increment(keyBytes, delta, bounds.min(), bounds.max()),
        keyBytes.length,
        Results::toIncrementResult,
        caller);
  }

  /** Returns a future that completes on the event loop. A release is exempt from admission. */
  public CompletableFuture<Void> submitRelease(Fence grant, String secret) {
    Operation release = Operations.createRelease(grant, secret);
    int partition = invoker.validateOperation(release);
    CompletableFuture<Void> future = new CompletableFuture<>();
    engine.submitInOrder(
        () ->
            releasingCalls.startCall(
                partition,
                release,
                Call.Priority.URGENT,
                result -> Futures.completeWithResult(future, result, Results::toVoid)));
    return future;
  }

  @Override
  public <T> CompletableFuture<T> submitWrite(
      int byteCount, Function<Writes, CompletableFuture<T>> write) {
    return write.apply(this);
  }
}
