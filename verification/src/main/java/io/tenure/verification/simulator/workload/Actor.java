package io.tenure.verification.simulator.workload;

import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.Hold;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.history.RecordingClient;
import io.tenure.verification.simulator.Coverage;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A closed loop of steps in one client process. */
abstract class Actor {
  final WorkloadContext context;
  final RandomChoices choices;
  final SimulatedClient host;
  final TenureClient client;
  final RecordingClient recordingClient;
  private boolean stopped;
  private boolean closed;

  Actor(WorkloadContext context, SimulatedClient host) {
    this.context = context;
    this.choices = context.choices;
    this.host = host;
    this.client = host.getApi();
    this.recordingClient = context.recorder.wrapClient(client, ++context.lastHistoryId, host);
  }

  abstract CompletableFuture<?> runStep();

  boolean shouldStop() {
    return context.stopping;
  }

  /** Makes no further step, because the client is being closed. */
  final void closeActor() {
    closed = true;
    recordingClient.recordClose();
  }

  final boolean isClosed() {
    return closed;
  }

  final boolean isStopped() {
    return stopped;
  }

  final void scheduleStep() {
    scheduleStep(drawThinkTime());
  }

  Duration drawThinkTime() {
    return choices.drawMillis(1, context.spec.maxThinkMillis());
  }

  final void scheduleStep(Duration delay) {
    scheduleTask(
        delay,
        () -> {
          stopped = closed || shouldStop();
          if (!stopped && host.getNanos() < context.idleEndNanos) {
            scheduleStep();
          } else if (!stopped) {
            var _ =
                runStep()
                    .whenComplete(
                        (_, failure) -> {
                          countOutcome(failure);
                          scheduleStep();
                        });
          }
        });
  }

  final void scheduleTask(Duration delay, Runnable task) {
    host.getProcess().getEventLoop().schedule(delay.toNanos(), task);
  }

  final CompletableFuture<?> awaitDelay(Duration delay) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    scheduleTask(delay, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Waits for a time that is usually short, and sometimes spans several renewals. */
  final CompletableFuture<?> awaitHoldTime() {
    return awaitDelay(
        choices.drawBoolean(0.1)
            ? choices.drawMillis(300, 2 * context.spec.maxLeaseMillis())
            : choices.drawMillis(1, 100));
  }

  /** Counts the outcome of {@code call}, and completes normally even if it failed. */
  final CompletableFuture<?> ignoreFailure(CompletableFuture<?> call) {
    return call.handle(
        (_, failure) -> {
          countOutcome(failure);
          return true;
        });
  }

  final CompletableFuture<Optional<KeyValue>> readKey(String key) {
    Consumer<Optional<KeyValue>> check = context.reads.beginRead(key);
    return recordingClient
        .getAsync(key)
        .thenApply(
            result -> {
              check.accept(result);
              return result;
            });
  }

  final CompletableFuture<Long> putKey(String key, PutOptions options) {
    return putKey(key, context.createValue(), options);
  }

  final CompletableFuture<Long> putKey(String key, byte[] value, PutOptions options) {
    return trackWrite(key, value, recordingClient.putAsync(key, value, options));
  }

  final CompletableFuture<DeleteResult> deleteKey(String key, DeleteOptions options) {
    return context.order.trackDelete(host, key, recordingClient.deleteAsync(key, options));
  }

  /**
   * Checks {@code call}, which was just sent and puts {@code value} in the partition of {@code
   * key}.
   */
  final CompletableFuture<Long> trackWrite(String key, byte[] value, CompletableFuture<Long> call) {
    context.order.trackPut(host, key, value);
    return context.writes.checkWrite(value, call);
  }

  /** Acquires a lock and checks it until it ends. Some acquisitions are cancelled. */
  final CompletableFuture<Lock> acquireLock(String name, LockOptions options) {
    CompletableFuture<Lock> acquisition = recordingClient.acquireLockAsync(name, options);
    if (choices.drawBoolean(0.1)) {
      scheduleTask(choices.drawMillis(1, 1_000), () -> acquisition.cancel(false));
    }
    return acquisition.thenApply(
        lock -> {
          context.holds.trackLock(host, lock);
          context.losses.trackLock(host, lock);
          return lock;
        });
  }

  final CompletableFuture<?> releaseHold(Hold hold) {
    context.losses.recordRelease(hold);
    return hold.releaseAsync();
  }

  static long getVersion(Optional<KeyValue> entry) {
    return entry.map(KeyValue::version).orElse(0L);
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  private void countOutcome(@Nullable Throwable failure) {
    Throwable cause = failure == null ? null : unwrapFailure(failure);
    Coverage coverage = context.cluster.getCoverage();
    switch (cause) {
      case null -> coverage.increment("client.outcome.ok");
      case CancellationException _ -> coverage.increment("client.outcome.cancelled");
      case TenureException error when error.getCode() != TenureException.Code.INVALID_ARGUMENT ->
          coverage.increment("client.outcome." + error.getCode().name().toLowerCase(Locale.ROOT));
      default ->
          context.cluster.reportFailure(
              new AssertionError("ClientFailure: %s got %s".formatted(host, cause), cause));
    }
  }
}
