package io.tenure.client.internal.support;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.protocol.request.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Utilities for futures that complete on the event loop. User code never sees such a future. */
public final class Futures {
  private Futures() {}

  /**
   * Waits for {@code future} and throws its failure with the caller's stack trace. An interrupt
   * cancels it.
   */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone() && SharedRuntimes.isOnEventLoop()) {
      IllegalStateException failure = createBlockingFailure();
      if (future.completeExceptionally(failure)) {
        throw failure;
      }
    }
    try {
      return future.get();
    } catch (InterruptedException exception) {
      future.completeExceptionally(
          new OutcomeUnknownException(
              "thread '%s' was interrupted during the call"
                  .formatted(Thread.currentThread().getName())));
      try {
        return await(future); // A result that arrived meanwhile is not discarded.
      } finally {
        Thread.currentThread().interrupt();
      }
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof TenureException failure) {
        throw (TenureException) failure.fillInStackTrace();
      }
      throw exception.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(exception);
    }
  }

  /** Throws if this thread must not wait for an event loop. */
  public static void checkBlockingAllowed() {
    if (SharedRuntimes.isOnEventLoop()) {
      throw createBlockingFailure();
    }
  }

  private static IllegalStateException createBlockingFailure() {
    return new IllegalStateException(
        "a callback of a client with inlineCallbacks made a blocking call, which may still take"
            + " effect; use the call's Async form");
  }

  /** Returns the cause that a dependent stage has wrapped, or else {@code failure}. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /** Calls one of the callbacks on the thread that completes {@code future}. */
  public static <T extends @Nullable Object> void addCallbacks(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    var unused =
        future.handle(
            (value, failure) -> {
              if (failure == null) {
                onSuccess.accept(value);
              } else {
                onFailure.accept(failure);
              }
              return true;
            });
  }

  /** Completes {@code future} with what {@code decoder} returns or throws for {@code result}. */
  public static <T extends @Nullable Object> void completeWithResult(
      CompletableFuture<T> future, Result result, Function<Result, T> decoder) {
    try {
      future.complete(decoder.apply(result));
    } catch (RuntimeException exception) {
      future.completeExceptionally(exception);
    }
  }
}
