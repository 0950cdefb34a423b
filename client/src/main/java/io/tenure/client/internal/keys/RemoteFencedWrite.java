package io.tenure.client.internal.keys;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.IdempotencyKey;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write that is fenced by a lock of another partition: read the key, check the grant, then write
 * if the key is unchanged. A later holder's write follows the check, so this write either precedes
 * it or fails its condition.
 */
public final class RemoteFencedWrite {
  private final ClientEngine engine;
  private final byte[] key;
  private final Mutation mutation;
  private final List<Condition> conditions;
  private final int keyPartition;
  private final Operation checkToken;
  private final int lockPartition;
  private final CompletableFuture<Result> outcome = new CompletableFuture<>();
  private final long deadlineNanos;
  private @Nullable IdempotencyKey idempotencyKey;

  public RemoteFencedWrite(
      ClientEngine engine,
      byte[] key,
      Mutation mutation,
      List<Condition> conditions,
      int keyPartition,
      Operation checkToken,
      int lockPartition) {
    this.engine = engine;
    this.key = key;
    this.mutation = mutation;
    this.conditions = conditions;
    this.keyPartition = keyPartition;
    this.checkToken = checkToken;
    this.lockPartition = lockPartition;
    this.deadlineNanos = engine.getLoop().getNanos() + engine.getCallTimeoutNanos();
  }

  /**
   * Makes each round's write a recorded request, so that a repetition replays the rounds up to the
   * same result.
   */
  public void setIdempotencyKey(@Nullable IdempotencyKey firstKey) {
    idempotencyKey = firstKey;
  }

  /** Returns the final result. It never completes exceptionally. */
  public CompletableFuture<Result> getOutcome() {
    return outcome;
  }

  /** Starts the write on the event loop and returns {@link #getOutcome}. */
  public CompletableFuture<Result> start() {
    readKey();
    return outcome;
  }

  private void readKey() {
    startStep(
        keyPartition,
        new Operation.Get(key),
        result -> {
          if (result instanceof Result.Found found) {
            checkGrant(found.readIndex());
          } else if (result instanceof Result.NotFound notFound) {
            checkGrant(notFound.readIndex());
          } else {
            outcome.complete(result);
          }
        });
  }

  private void checkGrant(long readIndex) {
    startStep(
        lockPartition,
        checkToken,
        result -> {
          if (result instanceof Result.LockGranted) {
            writeKey(new Condition.UnchangedSince(key, readIndex));
          } else if (idempotencyKey != null && Errors.hasCode(result, ErrorCode.STALE_TOKEN)) {
            // An earlier copy may have been written under the grant. No grant has token 0, so this
            // write replays that result or records the refusal.
            writeKey(new Condition.LockHeld(key, 0));
          } else {
            outcome.complete(result);
          }
        });
  }

  private void writeKey(Condition guard) {
    startStep(
        keyPartition,
        Operations.createGuardedWrite(guard, conditions, mutation),
        result -> {
          if (Errors.hasCode(result, ErrorCode.STALE_TOKEN)) {
            outcome.complete(
                new Result.Failure(
                    ErrorCode.STALE_TOKEN,
                    "the token that fences key %s is not its lock's current grant"
                        .formatted(Keys.formatKey(key))));
          } else if (result instanceof Result.Conflict conflict && conflict.conditionIndex() == 0) {
            idempotencyKey = idempotencyKey == null ? null : idempotencyKey.deriveNext();
            readKey();
          } else {
            outcome.complete(result);
          }
        });
  }

  private void startStep(int partition, Operation operation, Consumer<Result> callback) {
    long remainingNanos = deadlineNanos - engine.getLoop().getNanos();
    if (remainingNanos > 0) {
      Call call =
          new Call(
              partition,
              operation,
              Call.Priority.NORMAL,
              remainingNanos,
              (result, firstSendNanos) -> callback.accept(result));
      call.idempotencyKey = operation.isWrite() ? idempotencyKey : null;
      engine.startCall(call);
    } else {
      outcome.complete(
          new Result.Failure(
              ErrorCode.UNAVAILABLE,
              "fenced write of key %s did not complete within the timeout of %d ms"
                  .formatted(
                      Keys.formatKey(key), engine.getOptions().getCallTimeout().toMillis())));
    }
  }
}
