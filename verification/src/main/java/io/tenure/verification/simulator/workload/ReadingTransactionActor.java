package io.tenure.verification.simulator.workload;

import io.tenure.client.Bounds;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.IncrementResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.protocol.Limits;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.CountersAreExact;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Transactions with gets, value conditions and bounded increments. */
final class ReadingTransactionActor extends Actor {
  ReadingTransactionActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    String key = context.mixed.drawKey();
    List<String> keys = List.of(key, context.mixed.drawColocatedKey(key));
    return switch (choices.drawInt(0, 3)) {
      case 0 -> commitWithGets(recordingClient.createTransaction(), keys);
      case 1 -> replaceValue(keys, null);
      case 2 -> readKey(key).thenCompose(entry -> replaceValue(keys, entry.orElse(null)));
      default -> incrementWithinBound();
    };
  }

  private CompletableFuture<TransactionResult> commitWithGets(
      Transaction transaction, List<String> keys) {
    Consumer<TransactionResult> check = context.transactions.beginTransaction(keys);
    keys.forEach(transaction::get);
    return transaction
        .commitWithResultAsync()
        .thenApply(
            result -> {
              check.accept(result);
              return result;
            });
  }

  /** Larger values could exceed the limit on what a transaction that writes may get. */
  private CompletableFuture<Long> replaceValue(List<String> keys, @Nullable KeyValue expected) {
    String key = keys.getFirst();
    byte[] value = context.createValue();
    Transaction transaction = recordingClient.createTransaction().put(key, value);
    if (expected != null) {
      transaction.ifValue(key, expected.value());
    }
    CompletableFuture<Long> call =
        2L * context.spec.maxValueBytes() > Limits.MAX_STORED_READ_BYTES
            ? transaction.commitAsync()
            : commitWithGets(transaction, keys).thenApply(TransactionResult::version);
    return trackWrite(key, value, call)
        .whenComplete(
            (version, failure) -> {
              if (failure == null && expected != null) {
                context.transactions.checkValueCondition(expected, version);
              } else if (failure != null
                  && unwrapFailure(failure) instanceof ConditionFailedException refusal
                  && !refusal.getKey().equals(key)) {
                context.cluster.reportFailure(
                    new AssertionError(
                        "ClientFailure: the condition on %s failed with key '%s'"
                            .formatted(key, refusal.getKey())));
              }
            });
  }

  private CompletableFuture<IncrementResult> incrementWithinBound() {
    return context.counters.checkBoundedIncrement(
        choices.drawInt(-1, 1),
        (delta, max) ->
            recordingClient
                .createTransaction()
                .increment(CountersAreExact.KEY, delta, Bounds.atMost(max))
                .commitWithResultAsync()
                .thenApply(
                    result ->
                        new IncrementResult(
                            Objects.requireNonNull(result.counters().get(CountersAreExact.KEY)),
                            result.version())));
  }
}
