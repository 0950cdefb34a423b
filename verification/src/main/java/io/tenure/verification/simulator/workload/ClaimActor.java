package io.tenure.verification.simulator.workload;

import io.tenure.client.ClaimedKey;
import io.tenure.client.IncrementResult;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.ClaimsMatchLog;
import io.tenure.verification.simulator.invariant.CountersAreExact;
import io.tenure.verification.simulator.invariant.JobAttemptsAreCounted;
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
    return switch (choices.drawInt(0, 13)) {
      case 0, 1 -> client.putAsync(key, context.createValue());
      case 2 ->
          client.putAsync(
              key, context.createValue(), PutOptions.defaults().ttl(context.drawLeasePeriod()));
      case 3 -> client.deleteAsync(key);
      case 4 -> {
        var firstIncrement = incrementCounter();
        yield CompletableFuture.allOf(firstIncrement, incrementCounter());
      }
      case 5 -> {
        Duration delay = choices.drawMillis(1, 2_000);
        yield client
            .putAsync(key, context.createValue(), PutOptions.defaults().delay(delay))
            .thenAccept(version -> context.attempts.checkDelay(version, delay));
      }
      case 6 -> client.transaction().delay(key, drawRetryDelay()).commitAsync();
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
    boolean limited = choices.drawBoolean(0.6);
    return recordingClient
        .claimNextAsync(
            ClaimsMatchLog.PREFIX, options, limited ? JobAttemptsAreCounted.POLICY : null)
        .thenCompose(
            result -> {
              context.claims.checkResult(call, result);
              result.ifPresent(job -> context.attempts.checkClaim(job, limited));
              return result.isEmpty()
                  ? CompletableFuture.allOf()
                  : CompletableFuture.allOf(runJob(result.get()));
            });
  }

  private CompletableFuture<?> runJob(ClaimedKey job) {
    Lock lock = job.lock();
    trackLock(lock);
    return awaitHoldTime()
        .thenCompose(_ -> ignoreFailure(choices.drawBoolean(0.4) ? finishJob(lock) : failJob(job)))
        .thenCompose(_ -> releaseHold(lock));
  }

  private CompletableFuture<?> failJob(ClaimedKey job) {
    if (choices.drawBoolean(0.5)) {
      return releaseHold(job.lock());
    }
    context.losses.recordRelease(job.lock());
    return client.retryLaterAsync(job, drawRetryDelay());
  }

  private Duration drawRetryDelay() {
    return choices.drawBoolean(0.2) ? Duration.ZERO : choices.drawMillis(1, 1_000);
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
