package io.tenure.verification.simulator.workload;

import io.tenure.client.IncrementResult;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.ClaimsMatchLog;
import io.tenure.verification.simulator.invariant.CountersAreExact;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Submits, cancels, claims and finishes the jobs of one queue, and increments one counter. */
final class ClaimActor extends Actor {
  ClaimActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    String key = ClaimsMatchLog.PREFIX + choices.drawInt(0, 20);
    return switch (choices.drawInt(0, 9)) {
      case 0, 1 -> client.putAsync(key, context.createValue());
      case 2 ->
          client.putAsync(
              key, context.createValue(), PutOptions.defaults().ttl(context.drawLeasePeriod()));
      case 3 -> client.deleteAsync(key);
      case 4 -> {
        var firstIncrement = incrementCounter();
        yield CompletableFuture.allOf(firstIncrement, incrementCounter());
      }
      default -> claimJob();
    };
  }

  private CompletableFuture<?> incrementCounter() {
    return context.counters.checkIncrement(
        delta -> client.incrementAsync(CountersAreExact.KEY, delta));
  }

  private CompletableFuture<?> claimJob() {
    Duration waitTime = choices.drawBoolean(0.3) ? choices.drawMillis(1, 2_000) : Duration.ZERO;
    ClaimsMatchLog.TrackedClaim call = context.claims.beginClaim(!waitTime.isZero());
    LockOptions options =
        LockOptions.ttl(context.drawLeasePeriod()).waitUpTo(waitTime).holder(call.holder());
    return client
        .claimNextAsync(ClaimsMatchLog.PREFIX, options)
        .thenCompose(
            result -> {
              context.claims.checkResult(call, result);
              return result.isEmpty()
                  ? CompletableFuture.allOf()
                  : CompletableFuture.allOf(runJob(result.get().lock()));
            });
  }

  private CompletableFuture<?> runJob(Lock lock) {
    trackLock(lock);
    return awaitHoldTime()
        .thenCompose(
            _ -> ignoreFailure(choices.drawBoolean(0.7) ? finishJob(lock) : releaseHold(lock)))
        .thenCompose(_ -> releaseHold(lock));
  }

  private CompletableFuture<?> finishJob(Lock lock) {
    context.losses.recordRelease(lock);
    Transaction transaction = client.transaction().delete(lock.name()).release(lock);
    if (choices.drawBoolean(0.3)) {
      transaction.acquire(
          ClaimsMatchLog.HASH_TAG + "/report", LockOptions.ttl(context.drawLeasePeriod()));
    }
    return context.counters.checkIncrement(
        delta ->
            transaction
                .increment(CountersAreExact.KEY, delta)
                .commitWithResultAsync()
                .thenCompose(this::releaseAcquiredLock));
  }

  private CompletableFuture<IncrementResult> releaseAcquiredLock(TransactionResult result) {
    IncrementResult counter =
        new IncrementResult(
            Objects.requireNonNull(result.counters().get(CountersAreExact.KEY)), result.version());
    if (result.lock().isEmpty()) {
      return CompletableFuture.completedFuture(counter);
    }
    Lock lock = result.lock().get();
    trackLock(lock);
    return awaitHoldTime()
        .thenCompose(_ -> ignoreFailure(releaseHold(lock)))
        .thenApply(_ -> counter);
  }

  private void trackLock(Lock lock) {
    context.holds.trackLock(host, lock);
    context.losses.trackLock(host, lock);
  }
}
