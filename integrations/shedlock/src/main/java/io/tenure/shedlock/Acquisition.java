package io.tenure.shedlock;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tenure.client.TenureException;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import net.javacrumbs.shedlock.support.LockException;

/**
 * One acquisition through its extensions to its release. Its steps run one at a time, and to their
 * end even if the caller stops waiting.
 *
 * <p>ShedLock cannot tell a task that its lock has expired, so a step succeeds only if the key
 * lasts for the whole period from the moment of success. At feature level 2, the clock of a primary
 * that was frozen lags until its next commit (R11), so a TTL is only known to start after the
 * previous write began. A step therefore writes at least twice. The TTL includes an allowance for
 * two writes, and the write is repeated if the last two took longer. The first write can lag by
 * more than the period, so its TTL is at least the key's current one, and it never moves the
 * deadline back.
 */
final class Acquisition {
  private static final long MIN_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_ALLOWANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_WRITE_COUNT = 7;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LockRuntime runtime;
  private final LockKey key;
  private CompletableFuture<?> lastStep = completedFuture(true);

  private volatile boolean releasing;

  /** The longest TTL that was sent. */
  private volatile long maxTtlNanos;

  /** The TTL of the last acknowledged write of a period, or a longer one that was sent since. */
  private volatile long currentTtlNanos;

  Acquisition(LockRuntime runtime, LockKey key) {
    this.runtime = runtime;
    this.key = key;
  }

  /** Takes the lock for {@code periodNanos}. The result is false if it is held. */
  CompletableFuture<Boolean> acquireLock(long periodNanos) {
    return addStep(() -> writePeriod(periodNanos, true, 0, Long.MAX_VALUE, 0));
  }

  /**
   * Keeps the lock for {@code periodNanos}. The result is false if it has expired or is being
   * released.
   */
  CompletableFuture<Boolean> extendLock(long periodNanos) {
    return releasing
        ? completedFuture(false)
        : addStep(() -> writePeriod(periodNanos, false, 0, Long.MAX_VALUE, 0));
  }

  /**
   * Frees the lock at {@code releaseNanos}, or now if that has passed. After a failure it continues
   * in the background, until the key must have expired or the client is closed.
   */
  CompletableFuture<Boolean> releaseLock(long releaseNanos) {
    releasing = true;
    return addStep(() -> writeRelease(releaseNanos, runtime.getNanos()));
  }

  private synchronized CompletableFuture<Boolean> addStep(
      Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Boolean> result =
        lastStep.handle((value, failure) -> true).thenCompose(unused -> step.get());
    lastStep = result;
    return result;
  }

  private CompletableFuture<Boolean> writePeriod(
      long periodNanos,
      boolean creationAllowed,
      int writeCount,
      long minWriteNanos,
      long previousStartNanos) {
    if (writeCount == MAX_WRITE_COUNT) {
      return failedFuture(
          new LockException(
              "no two consecutive writes of %d finished within their allowance"
                  .formatted(writeCount)));
    }
    // One slow write is a stall. Several show the cluster's latency.
    long allowanceNanos =
        Math.max(
            Math.min(Math.max(periodNanos / 10, MIN_ALLOWANCE_NANOS), MAX_ALLOWANCE_NANOS),
            writeCount < 2 ? 0 : minWriteNanos << (writeCount - 2));
    long driftNanos = periodNanos - Limits.discountDrift(periodNanos);
    long ttlNanos =
        Math.max(periodNanos + driftNanos + allowanceNanos, writeCount == 0 ? currentTtlNanos : 0);
    currentTtlNanos = Math.max(currentTtlNanos, ttlNanos);
    Duration ttl = createTtl(ttlNanos);
    long startNanos = runtime.getNanos();
    CompletableFuture<Boolean> write =
        key.mayBeOwned() ? key.replaceTtl(() -> ttl) : completedFuture(false);
    return write
        .thenCompose(
            written -> written || !creationAllowed ? completedFuture(written) : key.createKey(ttl))
        .thenCompose(
            written -> {
              currentTtlNanos = ttlNanos;
              long endNanos = runtime.getNanos();
              boolean timely = endNanos - previousStartNanos <= Limits.discountSlew(allowanceNanos);
              return !written || (writeCount > 0 && timely)
                  ? completedFuture(written)
                  : writePeriod(
                      periodNanos,
                      creationAllowed,
                      writeCount + 1,
                      Math.min(minWriteNanos, endNanos - startNanos),
                      startNanos);
            });
  }

  private CompletableFuture<Boolean> writeRelease(long releaseNanos, long startNanos) {
    if (!key.mayBeOwned()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> write =
        releaseNanos - runtime.getNanos() > 0
            ? key.replaceTtl(() -> createTtl(releaseNanos - runtime.getNanos()))
            : key.deleteKey();
    return write.whenComplete(
        (written, failure) -> {
          if (failure != null
              && isTransient(LockKey.getCause(failure))
              && runtime.getNanos() - startNanos < maxTtlNanos) {
            runtime.scheduleTask(
                RETRY_DELAY_NANOS,
                () -> {
                  var unused = addStep(() -> writeRelease(releaseNanos, startNanos));
                });
          }
        });
  }

  private Duration createTtl(long ttlNanos) {
    maxTtlNanos = Math.max(maxTtlNanos, ttlNanos);
    return Duration.ofMillis(TimeUnit.NANOSECONDS.toMillis(Math.max(0, ttlNanos)) + 1);
  }

  private static boolean isTransient(Throwable failure) {
    return failure instanceof TenureException exception
        && switch (exception.getCode()) {
          case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN, DISK_FULL -> true;
          default -> false;
        };
  }
}
