package io.tenure.client.system;

import io.tenure.client.LockInfo;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.client.internal.keys.KeyScan;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations with a client's routing and retries, for a gateway whose callers keep their own
 * holds. Thread-safe. Futures complete on the client's event loop, and a refusal is a {@link
 * Result}.
 */
public final class OperationClient {
  private final ClientEngine engine;
  private final Invoker invoker;
  private final int partitionCount;

  private OperationClient(ClientEngine engine, Invoker invoker, int partitionCount) {
    this.engine = engine;
    this.invoker = invoker;
    this.partitionCount = partitionCount;
  }

  public static OperationClient of(TenureClient client) {
    return new OperationClient(
        Clients.getEngine(client), Clients.getInvoker(client), client.getPartitionCount());
  }

  /** Returns the operation of {@code transaction}, which must not acquire a lock. */
  public static Operation toOperation(Transaction transaction) {
    return InternalWrites.toOperation(transaction);
  }

  ClientEngine getEngine() {
    return engine;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  /** Runs {@code operation} in the partition of its keys, locks or lease. */
  public CompletableFuture<Result> submitOperation(
      Operation operation, @Nullable IdempotencyKey key) {
    return submitOperation(invoker.validateOperation(operation), operation, key);
  }

  /**
   * Runs {@code operation} in {@code partition}. The caller bounds the number of calls in flight.
   */
  public CompletableFuture<Result> submitOperation(
      int partition, Operation operation, @Nullable IdempotencyKey key) {
    return startCall(partition, operation, key, Long.MAX_VALUE);
  }

  /**
   * Runs {@code operation} without an idempotency key. No attempt takes effect after {@code
   * deadlineNanos}, which is on the scale of {@link System#nanoTime}.
   */
  public CompletableFuture<Result> submitWithDeadline(Operation operation, long deadlineNanos) {
    return startCall(
        invoker.validateOperation(operation),
        operation,
        null,
        deadlineNanos - engine.getRuntime().nanoTimeOffset());
  }

  private CompletableFuture<Result> startCall(
      int partition, Operation operation, @Nullable IdempotencyKey key, long loopDeadlineNanos) {
    CompletableFuture<Result> future = new CompletableFuture<>();
    Call call =
        new Call(
            partition,
            operation,
            selectPriority(operation),
            engine.getCallTimeoutNanos(),
            (result, firstSendNanos) -> future.complete(result));
    call.deadlineNanos = loopDeadlineNanos;
    call.ordered = false; // The gateway's callers must not wait for each other.
    call.idempotencyKey = operation.isWrite() || call.isLongPoll() ? key : null;
    if (call.priority == Call.Priority.URGENT) {
      engine.getLoop().execute(() -> engine.startCall(call));
    } else {
      engine.submitInOrder(() -> engine.startCall(call));
    }
    return future;
  }

  /** Renews {@code leaseIds} with one call for each partition. The results are in their order. */
  public List<CompletableFuture<Result>> submitRenewals(List<Long> leaseIds) {
    leaseIds.forEach(leaseId -> invoker.validateOperation(new Operation.RenewLease(leaseId)));
    List<CompletableFuture<Result>> results =
        leaseIds.stream().map(unused -> new CompletableFuture<Result>()).toList();
    engine
        .getLoop()
        .execute(
            () -> {
              for (int index = 0; index < leaseIds.size(); index++) {
                CompletableFuture<Result> future = results.get(index);
                engine
                    .getRenewalBatcher()
                    .startRenewal(
                        leaseIds.get(index),
                        engine.getCallTimeoutNanos(),
                        (result, firstSendNanos) -> future.complete(result));
              }
            });
    return results;
  }

  private static Call.Priority selectPriority(Operation operation) {
    if (operation.isLongPoll()) {
      return Call.Priority.WINDOWED;
    }
    return operation.isUrgent() ? Call.Priority.URGENT : Call.Priority.NORMAL;
  }

  /**
   * Blocks for the traffic of each node with a primary, by the address that was asked. After a
   * failover, two of the results can come from the same node.
   */
  public Map<Address, Result> fetchTraffic() {
    return TrafficQuery.fetchTraffic(this);
  }

  /** Blocks for the value of {@code key}, with its lease and TTL. */
  public Optional<Result.Found> findValue(String key) {
    return Futures.await(
        invoker.submitCall(
            new Operation.Get(Operations.encodeKey(key)),
            result ->
                result instanceof Result.NotFound
                    ? Optional.empty()
                    : Optional.of(Errors.requireResult(result, Result.Found.class)),
            Invoker.Caller.BLOCKING));
  }

  /** Returns a blocking source of a scan's pages, with leases and TTLs. The last page is empty. */
  public Supplier<List<ScanRow>> scanRows(String prefix, ScanOptions options) {
    MergedScan<ScanRow> merge =
        KeyScan.createMerge(engine, partitionCount, prefix, options, Results::toRowPage);
    return () -> {
      CompletableFuture<List<ScanRow>> page = new CompletableFuture<>();
      engine.getLoop().execute(() -> merge.readPage(page));
      return Futures.await(page);
    };
  }

  /** Blocks for the held locks in a range of names. */
  public List<LockInfo> listLocks(
      String prefix, ScanOptions options, IntPredicate partitionFilter) {
    MergedScan<LockInfo> merge =
        new MergedScan<>(
            engine, partitionCount, prefix, options, Operation.ListLocks::new, Results::toLockPage);
    merge.retainPartitions(partitionFilter);
    CompletableFuture<List<LockInfo>> future = new CompletableFuture<>();
    return Futures.await(
        invoker.submitTask(0, future, () -> merge.readAll(new ArrayList<>(), future)));
  }
}
