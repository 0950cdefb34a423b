package io.tenure.http.monitor;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An expensive measurement, of which requests share a recent result. Thread-safe. */
final class SharedMeasurement<T> {
  /** However long a measurement takes, they run for at most one part in this many of the time. */
  private static final int DUTY_DIVISOR = 10;

  private final Supplier<T> measurer;
  private final Duration maxAge;
  private @Nullable CompletableFuture<T> measurement;
  private volatile long expiryNanos;

  /** Empty before the first measurement has ended, and after one that failed. */
  private volatile Optional<T> lastResult = Optional.empty();

  SharedMeasurement(Supplier<T> measurer, Duration maxAge) {
    this.measurer = measurer;
    this.maxAge = maxAge;
  }

  /** Returns the running or a recent measurement, or else starts one. */
  synchronized CompletableFuture<T> getMeasurement() {
    if (measurement == null || (measurement.isDone() && System.nanoTime() - expiryNanos > 0)) {
      measurement = CompletableFuture.supplyAsync(this::runMeasurement, Thread::startVirtualThread);
    }
    return measurement;
  }

  /** Returns the result of the last measurement that has ended within {@code timeout}. */
  Optional<T> awaitResult(Duration timeout) {
    getMeasurement()
        .handle((_, _) -> true)
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    return lastResult;
  }

  private T runMeasurement() {
    long startNanos = System.nanoTime();
    expiryNanos = startNanos + maxAge.toNanos();
    T result = null;
    try {
      result = measurer.get();
      expiryNanos =
          startNanos + Math.max(maxAge.toNanos(), DUTY_DIVISOR * (System.nanoTime() - startNanos));
      return result;
    } finally {
      lastResult = Optional.ofNullable(result);
    }
  }
}
