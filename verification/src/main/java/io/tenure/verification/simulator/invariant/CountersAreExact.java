package io.tenure.verification.simulator.invariant;

import io.tenure.client.IncrementResult;
import io.tenure.client.RefusedException;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryRecorder;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/** Each increment adds its unique delta at most once, and returns the committed sum. */
public final class CountersAreExact extends Invariant {
  public static final String KEY = ClaimsMatchLog.HASH_TAG + "/counter";

  /** The deltas that have been sent, and neither committed nor refused. */
  private final Set<Long> openDeltas = new HashSet<>();

  private final Map<Long, IncrementResult> resultsByDelta = new HashMap<>();
  private long lastDelta;
  private long committedValue;

  public CountersAreExact(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Checks the call that {@code sender} makes with a new delta. */
  public CompletableFuture<IncrementResult> checkIncrement(
      LongFunction<CompletableFuture<IncrementResult>> sender) {
    long delta = ++lastDelta;
    openDeltas.add(delta);
    return sender
        .apply(delta)
        .whenComplete(
            (result, failure) -> {
              IncrementResult committed = resultsByDelta.get(delta);
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (failure == null || cause instanceof RefusedException) {
                openDeltas.remove(delta);
                checkCondition(
                    Objects.equals(result, committed),
                    "delta %d got %s, but the log has %s",
                    delta,
                    failure == null ? result : cause,
                    committed);
              }
            });
  }

  /**
   * Like {@link #checkIncrement}. {@code sender} also gets an upper bound, which is {@code margin}
   * above the sum unless another increment commits first.
   */
  public CompletableFuture<IncrementResult> checkBoundedIncrement(
      int margin, BiFunction<Long, Long, CompletableFuture<IncrementResult>> sender) {
    return checkIncrement(
        delta -> {
          long max = committedValue + delta + margin;
          return sender
              .apply(delta, max)
              .whenComplete(
                  (result, failure) -> {
                    if (failure == null) {
                      checkCondition(
                          result.value() <= max, "delta %d with max %d got %s", delta, max, result);
                    } else if (HistoryRecorder.classifyFailure(failure)
                        == HistoryEvent.Outcome.CONDITION_FAILED) {
                      checkCondition(
                          committedValue + delta > max,
                          "delta %d with max %d was refused at value %d",
                          delta,
                          max,
                          committedValue);
                    }
                  });
        });
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      if (effect instanceof Effect.Put put && CommittedModel.decodeKey(put).equals(KEY)) {
        long value = Long.parseLong(new String(put.value(), StandardCharsets.US_ASCII));
        long delta = value - committedValue;
        cluster.getCoverage().increment("client.increments");
        checkCondition(
            openDeltas.remove(delta), "%s adds %d, which no open call has sent", record, delta);
        resultsByDelta.put(delta, new IncrementResult(value, record.getIndex()));
        committedValue = value;
      }
    }
  }
}
