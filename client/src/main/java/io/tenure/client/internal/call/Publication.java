package io.tenure.client.internal.call;

import io.tenure.client.internal.support.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the outcome of an internal future to the user's, on a callback thread. It is its own
 * handler and task, because every object that two threads share costs a cache miss.
 */
final class Publication<T extends @Nullable Object>
    implements BiFunction<T, @Nullable Throwable, Boolean>, Runnable {
  private final ClientEngine engine;
  private final CompletableFuture<T> source;
  private final CompletableFuture<T> target = new CompletableFuture<>();
  private @Nullable T value;
  private @Nullable Throwable failure;

  Publication(ClientEngine engine, CompletableFuture<T> source) {
    this.engine = engine;
    this.source = source;
  }

  /** Returns the user's future. */
  CompletableFuture<T> start() {
    var unused = source.handle(this);
    return target;
  }

  /** See {@link ClientEngine#publish(CompletableFuture, Function)}. */
  @SuppressWarnings("ReferenceEquality")
  CompletableFuture<T> start(Function<T, CompletableFuture<Void>> disposer) {
    // This runs within the user's cancellation, so that the user's next call follows the disposal.
    var unused =
        target.handle(
            (delivered, targetFailure) -> {
              if (delivered == null || delivered != value) {
                disposeValue(delivered, disposer);
              }
              return true;
            });
    return start();
  }

  private void disposeValue(@Nullable T delivered, Function<T, CompletableFuture<Void>> disposer) {
    source.cancel(false);
    Futures.addCallbacks(
        source,
        sourceValue -> {
          if (sourceValue != null && !sourceValue.equals(delivered)) {
            var unused = disposer.apply(sourceValue);
          }
        },
        sourceFailure -> {});
  }

  @Override
  public Boolean apply(T sourceValue, @Nullable Throwable sourceFailure) {
    value = sourceValue;
    failure = sourceFailure;
    engine.runCallback(this);
    return true;
  }

  @Override
  @SuppressWarnings("NullAway") // The value is null only if the source's is.
  public void run() {
    if (failure == null) {
      target.complete(value);
    } else {
      target.completeExceptionally(failure);
    }
  }
}
