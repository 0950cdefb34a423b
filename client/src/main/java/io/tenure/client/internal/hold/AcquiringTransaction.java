package io.tenure.client.internal.hold;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TransactionResult;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link LockAcquisition} whose request is part of a transaction. Runs on the event loop. */
public final class AcquiringTransaction {
  private final ClientEngine engine;
  private final ReleasingCalls releasingCalls;
  private final Operation.Transaction transaction;
  private final LockAcquisition acquisition;
  private final int partition;
  private final CompletableFuture<TransactionResult> future = new CompletableFuture<>();
  private volatile Result.@Nullable Written committed;

  /** Validates the arguments, on any thread. */
  public AcquiringTransaction(
      ClientEngine engine,
      ReleasingCalls releasingCalls,
      Operation.Transaction transaction,
      String lockName,
      LockOptions options) {
    int partitionCount = engine.getRoutes().getPartitionCount();
    this.engine = engine;
    this.releasingCalls = releasingCalls;
    this.transaction = transaction;
    this.acquisition =
        new LockAcquisition(engine, partitionCount, releasingCalls.heldLocks, lockName, options);
    Mutation.Acquire acquire =
        Operations.createAcquire(Operations.encodeLockName(lockName), options, ReleaseSecret.NONE);
    this.partition = OperationValidator.validateOperation(createOperation(acquire), partitionCount);
  }

  /** Returns the result. Completing it exceptionally, from any thread, releases the lock. */
  public CompletableFuture<TransactionResult> getFuture() {
    return future;
  }

  public void start() {
    acquisition.callFactory = this::createCall;
    Futures.addCallbacks(future, unused -> {}, acquisition.getFuture()::completeExceptionally);
    Futures.addCallbacks(acquisition.getFuture(), this::deliverResult, this::reportFailure);
    acquisition.start();
  }

  private Operation createOperation(Mutation.Acquire acquire) {
    List<Mutation> mutations = new ArrayList<>(transaction.mutations());
    mutations.add(acquire);
    return transaction.withMutations(mutations);
  }

  private Call createCall(
      Mutation.Acquire acquire,
      Call.Listener listener,
      @Nullable Consumer<Result> timeoutListener) {
    long startNanos = engine.getLoop().getNanos();
    return releasingCalls.createCall(
        partition,
        createOperation(acquire),
        Call.Priority.NORMAL,
        result -> {
          if (result instanceof Result.Written written) {
            committed = written;
            long leaseId = acquire.getGrantLeaseId(partition, written.index());
            listener.onResult(
                new Result.LockGranted(written.index(), leaseId, written.remainingMillis()),
                startNanos);
          } else {
            listener.onResult(result, startNanos);
          }
        },
        timeoutListener);
  }

  private void deliverResult(Lock lock) {
    if (!future.complete(
        Results.toTransactionResult(
            transaction,
            Objects.requireNonNull(committed),
            engine.getRoutes().getPartitionCount(),
            lock))) {
      var unused = lock.releaseAsync();
    }
  }

  /** A refusal would state that a committed transaction had no effect. */
  private void reportFailure(Throwable failure) {
    Result.Written written = committed;
    future.completeExceptionally(
        written == null
            ? failure
            : new OutcomeUnknownException(
                "the transaction committed with version %d, but its lock is not held: %s"
                    .formatted(written.index(), failure.getMessage())));
  }
}
