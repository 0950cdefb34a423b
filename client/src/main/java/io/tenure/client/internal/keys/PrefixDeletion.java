package io.tenure.client.internal.keys;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps and the result of a delete by prefix, whose subclasses decide when each step runs. Runs
 * on the event loop.
 */
public abstract class PrefixDeletion {
  final ClientEngine engine;
  final String prefix;

  /** Completing it, from any thread, stops the deletion. */
  final CompletableFuture<Long> future = new CompletableFuture<>();

  private long deletedCount;
  private int incompleteDeleteCount;
  private boolean outcomeUnknown;
  private @Nullable TenureException firstFailure;

  PrefixDeletion(ClientEngine engine, String prefix) {
    if (Operations.encodeWrittenKey(prefix).length == 0) {
      throw new IllegalArgumentException("prefix is empty, which would delete every key");
    }
    this.engine = engine;
    this.prefix = prefix;
  }

  final MergedScan<ScanRow> createScan(ScanOptions options) {
    return new MergedScan<>(
        engine,
        engine.getRoutes().getPartitionCount(),
        prefix,
        options,
        (prefixBytes, startAfter, limit) ->
            new Operation.Scan(
                prefixBytes,
                startAfter,
                limit,
                new byte[0],
                false,
                List.of(),
                /* skipsDueKeys= */ true),
        Results::toRowPage);
  }

  /** Returns whether the deletion starts no further call. */
  final boolean isStopped() {
    return firstFailure != null || future.isDone();
  }

  /** Passes the next page to {@code callback}, unless the deletion stops first. */
  final void readPage(MergedScan<ScanRow> scan, Consumer<List<ScanRow>> callback) {
    if (isStopped()) {
      return;
    }
    CompletableFuture<List<ScanRow>> page = new CompletableFuture<>();
    Futures.addCallbacks(
        page,
        rows -> {
          if (!isStopped()) {
            callback.accept(rows);
          }
        },
        failure -> stopDeletion((TenureException) failure));
    scan.readPage(page);
  }

  /**
   * Returns a call that the caller must start. {@code callback} gets a {@link Result.Written} or a
   * {@link Result.Conflict}, unless the deletion has stopped.
   */
  final Call createDeleteCall(int partition, Operation operation, Consumer<Result> callback) {
    incompleteDeleteCount++;
    return new Call(
        partition,
        operation,
        Call.Priority.WINDOWED,
        engine.getCallTimeoutNanos(),
        (result, firstSendNanos) -> handleDeleteResult(result, callback));
  }

  private void handleDeleteResult(Result result, Consumer<Result> callback) {
    incompleteDeleteCount--;
    if (result instanceof Result.Written written) {
      deletedCount += written.deletedCount();
    } else if (!(result instanceof Result.Conflict)) {
      outcomeUnknown |= result.hasCode(ErrorCode.OUTCOME_UNKNOWN);
      stopDeletion(Errors.toException(result));
    }
    if (isStopped()) {
      reportFailure();
    } else {
      callback.accept(result);
    }
  }

  final void completeDeletion() {
    future.complete(deletedCount);
  }

  /** Starts no further call, and fails once the started deletes are complete. */
  final void stopDeletion(TenureException failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    }
    reportFailure();
  }

  /** A refusal states that no key was deleted. */
  private void reportFailure() {
    if (firstFailure == null || incompleteDeleteCount > 0) {
      return;
    }
    future.completeExceptionally(
        deletedCount == 0 && !outcomeUnknown
            ? firstFailure
            : new OutcomeUnknownException(
                "the deletion stopped after at least %d keys: %s"
                    .formatted(deletedCount, firstFailure.getMessage())));
  }
}
