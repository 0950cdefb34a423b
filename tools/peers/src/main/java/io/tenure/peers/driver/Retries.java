package io.tenure.peers.driver;

import io.tenure.bench.driver.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Retries calls for the client libraries that do not. A retried write may be applied twice. */
public final class Retries {
  private static final Executor BACKOFF_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private Retries() {}

  /** Repeats {@code attempt} until it does not fail, or until {@code timeout} has passed. */
  public static CompletableFuture<Reply> retryCall(
      Duration timeout, Supplier<CompletableFuture<Reply>> attempt) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    startAttempt(System.nanoTime() + timeout.toNanos(), attempt, result);
    return result;
  }

  private static void startAttempt(
      long deadlineNanos,
      Supplier<CompletableFuture<Reply>> attempt,
      CompletableFuture<Reply> result) {
    var _ =
        attempt
            .get()
            .whenComplete(
                (answer, failure) -> {
                  Reply reply = failure == null ? answer : PeerClient.toFailure(failure);
                  if (reply.isFailure() && System.nanoTime() - deadlineNanos < 0) {
                    BACKOFF_EXECUTOR.execute(() -> startAttempt(deadlineNanos, attempt, result));
                  } else {
                    result.complete(reply);
                  }
                });
  }
}
