package io.tenure.http.server;

import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares one blocking readiness check per second among all streams. Thread-safe. */
final class ReadinessCache {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  private final Supplier<@Nullable String> check;
  private long expiryNanos = System.nanoTime();
  private @Nullable String error;

  ReadinessCache(Supplier<@Nullable String> check) {
    this.check = check;
  }

  synchronized @Nullable String findError() {
    if (System.nanoTime() - expiryNanos >= 0) {
      try {
        error = check.get();
      } catch (ApiException failure) {
        error = failure.getMessage();
      }
      expiryNanos = System.nanoTime() + MAX_AGE.toNanos();
    }
    return error;
  }
}
