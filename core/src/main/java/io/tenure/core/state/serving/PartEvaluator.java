package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates what a transaction across partitions does in this partition. Its rows must be loaded.
 */
final class PartEvaluator {
  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final KeySweeper sweeper;
  private final WriteEvaluator evaluator;
  private final TransactionChecker checker;
  private final TransactionReader reader;

  PartEvaluator(
      SpeculativeState state,
      LeaseLifecycle lifecycle,
      KeySweeper sweeper,
      WriteEvaluator evaluator,
      MessageDigest sha256) {
    this.state = state;
    this.lifecycle = lifecycle;
    this.sweeper = sweeper;
    this.evaluator = evaluator;
    this.checker = new TransactionChecker(state, sha256);
    this.reader = new TransactionReader(state);
  }

  /** Reads the clock, and expires the due leases and keys that {@code part} can observe. */
  void expireObservedState(Operation.Transaction part, List<Key> readKeys) {
    lifecycle.expireObservedLeases(part, part.listKeys().stream().map(Key::new).toList());
    sweeper.expireDueKeys(readKeys);
  }

  /**
   * Returns a refusal if a key of {@code part} has a lease, whose end could not wait for an intent.
   */
  @Nullable Result checkLeases(Operation.Transaction part) {
    for (byte[] key : part.listKeys()) {
      if (state.leases.getKeyLeaseId(key) > LeaseIds.NONE) {
        return new Result.Failure(
            ErrorCode.INVALID_ARGUMENT,
            "key %s is attached to a lease, so a transaction with keys of other partitions cannot use it; use one {hash tag} for all of them"
                .formatted(Keys.formatKey(key)),
            TransactionStep.KEY_LEASED,
            0);
      }
    }
    return null;
  }

  /** Returns the refusal of {@code part}, or its result with index 0. It adds no effect. */
  Result predictResult(Operation.Transaction part, ClientCall call) {
    Result refusal = part.readsValues() ? reader.checkValues(part, call) : null;
    if (refusal == null) {
      refusal = checker.checkTransaction(part.conditions(), part.mutations(), call.getPrincipal());
    }
    if (refusal != null) {
      return refusal;
    }
    List<Long> counters = new ArrayList<>();
    int deletedCount = 0;
    for (Mutation mutation : part.mutations()) {
      if (mutation instanceof Mutation.Increment increment) {
        counters.add(
            TransactionChecker.computeSum(
                    state.getLatestRow(new Key(increment.key())), increment.delta())
                .orElseThrow());
      } else if (mutation instanceof Mutation.Delete delete) {
        deletedCount += state.getLatestRow(new Key(delete.key())).isPresent() ? 1 : 0;
      }
    }
    return new Result.Written(
        0,
        deletedCount,
        /* revoked= */ false,
        counters,
        /* remainingMillis= */ 0,
        reader.readRows(part));
  }

  /** Returns the intent of {@code part}, which has observed {@code readKeys}. */
  TransactionEntry.Intent createIntent(
      AttemptId attempt,
      List<Integer> changedPartitions,
      String principal,
      Operation.Transaction part,
      List<Key> readKeys) {
    List<byte[]> sharedKeys = new ArrayList<>();
    IntentLocks.listModes(part)
        .forEach(
            (key, exclusive) -> {
              if (!exclusive) {
                sharedKeys.add(key.bytes);
              }
            });
    List<Key> ttlKeys =
        readKeys.stream()
            .filter(key -> state.getLatestRow(key).deadlineMicros() != 0)
            .distinct()
            .toList();
    return new TransactionEntry.Intent(
        attempt,
        changedPartitions,
        principal,
        part.mutations(),
        sharedKeys,
        ttlKeys.stream().map(key -> key.bytes).toList(),
        ttlKeys.stream()
            .mapToLong(key -> state.getLatestRow(key).deadlineMicros())
            .min()
            .orElse(0));
  }

  /**
   * Adds the effects of {@code mutations} to the record being built. They were found possible, and
   * their keys have been locked since.
   */
  void applyMutations(List<Mutation> mutations, ClientCall call) {
    // A forced recovery may have deleted a damaged counter, which must not block the transaction.
    List<Mutation> unbounded =
        mutations.stream()
            .map(
                mutation ->
                    mutation instanceof Mutation.Increment increment
                        ? new Mutation.Increment(increment.key(), increment.delta())
                        : mutation)
            .toList();
    Result result = evaluator.evaluateWrite(new Operation.Transaction(List.of(), unbounded), call);
    if (!(result instanceof Result.Written)) {
      throw new IllegalStateException("a decided transaction cannot be applied: " + result);
    }
  }

  /** Ends {@code intent}, and has the keys swept whose expiry it has delayed. */
  void endIntent(IntentLocks.Lock intent) {
    long deadlineMicros = state.intents.endIntent(intent);
    if (deadlineMicros != Long.MAX_VALUE) {
      sweeper.addDeadline(deadlineMicros);
    }
  }

  /**
   * Runs {@code action} with the rows of {@code part} loaded, unless one is damaged or serving
   * stops.
   */
  void loadRows(Operation.Transaction part, Runnable action, Runnable onDamage) {
    KeyAccess access = KeyAccess.fromOperation(part);
    if (state.committed.loads.isReady(access)) {
      action.run();
    } else {
      state.committed.loads.addTask(access, action, onDamage);
    }
  }
}
