package io.tenure.shedlock;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeleteOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.system.KeyLocks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The writes of one acquisition to a lock's key. Each is conditional, so none affects another
 * holder. A write starts only after the previous one has completed.
 *
 * <p>The value is unique to the acquisition. After a write with an unknown outcome, it tells
 * whether the key's version is this acquisition's.
 */
final class LockKey {
  /** No key has this version. */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  private final TenureClient client;
  private final String key;
  private final String value;
  private volatile long version = UNKNOWN_VERSION;
  private volatile boolean outcomeUnknown;

  LockKey(TenureClient client, String key, String value) {
    this.client = client;
    this.key = key;
    this.value = value;
  }

  /** Returns whether the key can have this acquisition's value. */
  boolean mayBeOwned() {
    return version != UNKNOWN_VERSION || outcomeUnknown;
  }

  /** Creates the key. The result is false if it exists. */
  CompletableFuture<Boolean> createKey(Duration ttl) {
    return trackWrite(KeyLocks.createKey(client, key, value, ttl));
  }

  /** Restarts the TTL. The result is false if the key is no longer this acquisition's. */
  CompletableFuture<Boolean> replaceTtl(Supplier<Duration> ttl) {
    return writeIfOwned(
        expectedVersion ->
            client.putAsync(
                key, value, PutOptions.defaults().ifVersion(expectedVersion).ttl(ttl.get())));
  }

  /** Deletes the key. The result is false if it is no longer this acquisition's. */
  CompletableFuture<Boolean> deleteKey() {
    return writeIfOwned(
        expectedVersion ->
            client
                .deleteAsync(key, DeleteOptions.defaults().ifVersion(expectedVersion))
                .thenApply(result -> UNKNOWN_VERSION));
  }

  static Throwable getCause(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  /**
   * Writes before it reads, because a get can miss a write that is not committed yet. A failed
   * condition is reported only after every earlier record has committed.
   */
  private CompletableFuture<Boolean> writeIfOwned(LongFunction<CompletableFuture<Long>> write) {
    return trackWrite(write.apply(version))
        .thenCompose(
            written ->
                written || !outcomeUnknown
                    ? completedFuture(written)
                    : readVersion()
                        .thenCompose(
                            owned -> owned ? writeIfOwned(write) : completedFuture(false)));
  }

  private CompletableFuture<Boolean> readVersion() {
    return client
        .getAsync(key)
        .thenApply(
            entry -> {
              version =
                  entry
                      .filter(current -> current.valueAsString().equals(value))
                      .map(current -> current.version())
                      .orElse(UNKNOWN_VERSION);
              outcomeUnknown = false;
              return mayBeOwned();
            });
  }

  private CompletableFuture<Boolean> trackWrite(CompletableFuture<Long> write) {
    return write.handle(
        (newVersion, failure) -> {
          if (failure == null) {
            version = newVersion;
            outcomeUnknown = false;
            return true;
          }
          Throwable cause = getCause(failure);
          if (cause instanceof ConditionFailedException) {
            return false;
          }
          if (cause instanceof OutcomeUnknownException) {
            outcomeUnknown = true;
          }
          throw new CompletionException(cause);
        });
  }
}
