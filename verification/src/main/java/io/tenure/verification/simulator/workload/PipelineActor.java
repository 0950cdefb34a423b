package io.tenure.verification.simulator.workload;

import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.Transaction;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryRecorder;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.PipelinesMatchModel;
import io.tenure.verification.simulator.invariant.PipelinesMatchModel.Presence;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends many writes of every kind to keys of its own, without waiting for their results (R22). */
final class PipelineActor extends Actor {
  private static final int MAX_DEPTH = 150;

  private final KeyNamespace namespace;
  private final PipelinesMatchModel model;

  PipelineActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
    namespace =
        new KeyNamespace(
            context.cluster, choices, "pipelined/" + host + "/", choices.drawInt(1, 4), 1);
    model = new PipelinesMatchModel(context.cluster);
  }

  @Override
  CompletableFuture<?> runStep() {
    CompletableFuture<?> pipeline =
        choices.drawBoolean(0.3)
            ? acquireLock(namespace.drawLock(), LockOptions.ttl(context.drawLeasePeriod()))
                .thenCompose(lock -> runPipeline(lock).thenCompose(_ -> releaseHold(lock)))
            : runPipeline(null);
    return ignoreFailure(pipeline).thenCompose(_ -> awaitDelay(choices.drawMillis(100, 2_000)));
  }

  private CompletableFuture<?> runPipeline(@Nullable Lock lock) {
    String firstKey = namespace.drawKey();
    double delayProbability = choices.drawElement(List.of(0.0, 0.1, 0.8));
    List<CompletableFuture<Runnable>> modelSteps = new ArrayList<>();
    CompletableFuture<?> sent = CompletableFuture.completedFuture(true);
    for (int count = choices.drawLogUniform(2, MAX_DEPTH); count > 0; count--) {
      if (choices.drawBoolean(delayProbability)) {
        sent = sent.thenCompose(_ -> awaitDelay(choices.drawMillis(1, 50)));
      }
      sent =
          sent.thenRun(() -> modelSteps.add(sendWrite(namespace.drawColocatedKey(firstKey), lock)));
    }
    return sent.thenCompose(
            _ -> CompletableFuture.allOf(modelSteps.toArray(CompletableFuture<?>[]::new)))
        .thenRun(() -> modelSteps.forEach(step -> step.join().run()));
  }

  /** Returns what applies the write's result to the model. */
  private CompletableFuture<Runnable> sendWrite(String key, @Nullable Lock lock) {
    boolean fenced = lock != null && choices.drawBoolean(0.3);
    PutOptions options =
        lock != null && fenced ? PutOptions.defaults().fencedBy(lock) : PutOptions.defaults();
    return switch (choices.drawInt(0, 7)) {
      case 0, 1 -> trackPut(putKey(key, options), key, null);
      case 2, 3 -> trackPut(putKey(key, options.ifAbsent()), key, key);
      case 4 -> {
        String conditionKey = namespace.drawColocatedKey(key);
        byte[] value = context.createValue();
        Transaction transaction =
            recordingClient.createTransaction().ifAbsent(conditionKey).put(key, value);
        yield trackPut(trackWrite(key, value, transaction.commitAsync()), key, conditionKey);
      }
      default ->
          trackDelete(
              deleteKey(
                  key,
                  lock != null && fenced
                      ? DeleteOptions.defaults().fencedBy(lock)
                      : DeleteOptions.defaults()),
              key);
    };
  }

  private CompletableFuture<Runnable> trackPut(
      CompletableFuture<Long> call, String key, @Nullable String absentKey) {
    return awaitOutcome(call)
        .thenApply(
            outcome ->
                () -> {
                  if (absentKey != null && outcome == Outcome.OK) {
                    model.checkObservation(absentKey, Presence.ABSENT);
                  } else if (absentKey != null && outcome == Outcome.CONDITION_FAILED) {
                    model.checkObservation(absentKey, Presence.PRESENT);
                  }
                  model.applyWrite(key, Presence.PRESENT, outcome);
                });
  }

  private CompletableFuture<Runnable> trackDelete(
      CompletableFuture<DeleteResult> call, String key) {
    return awaitOutcome(call)
        .thenApply(
            outcome ->
                () -> {
                  if (outcome == Outcome.OK) {
                    model.checkObservation(
                        key, call.join().existed() ? Presence.PRESENT : Presence.ABSENT);
                  }
                  model.applyWrite(key, Presence.ABSENT, outcome);
                });
  }

  private CompletableFuture<Outcome> awaitOutcome(CompletableFuture<?> call) {
    return ignoreFailure(call)
        .thenCompose(
            _ ->
                call.handle(
                    (_, failure) ->
                        failure == null ? Outcome.OK : HistoryRecorder.classifyFailure(failure)));
  }
}
