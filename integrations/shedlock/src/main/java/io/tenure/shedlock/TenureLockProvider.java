package io.tenure.shedlock;

import io.tenure.client.TenureClient;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import net.javacrumbs.shedlock.core.AbstractSimpleLock;
import net.javacrumbs.shedlock.core.ExtensibleLockProvider;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.support.LockException;
import net.javacrumbs.shedlock.support.Utils;

/**
 * Stores each ShedLock lock as a key with a TTL, so the cluster's clock decides when it expires. A
 * lease does not fit: ShedLock's periods are unlimited, and an unlock may shorten one.
 *
 * <p>{@code lockAtMostFor} and {@code lockAtLeastFor} count from the return of {@code lock} or
 * {@code extend}.
 */
public final class TenureLockProvider implements ExtensibleLockProvider {
  /** How long an interrupted thread waits for a release, because the client may be closed next. */
  private static final long INTERRUPTED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TenureClient client;
  private final String keyPrefix;
  private final LockRuntime runtime;

  /** Uses the key prefix {@code shedlock/}. */
  public TenureLockProvider(TenureClient client) {
    this(client, "shedlock/");
  }

  public TenureLockProvider(TenureClient client, String keyPrefix) {
    this(client, keyPrefix, LockRuntime.SYSTEM);
  }

  TenureLockProvider(TenureClient client, String keyPrefix, LockRuntime runtime) {
    this.client = client;
    this.keyPrefix = keyPrefix;
    this.runtime = runtime;
  }

  @Override
  public Optional<SimpleLock> lock(LockConfiguration configuration) {
    Acquisition acquisition =
        new Acquisition(
            runtime,
            new LockKey(
                client,
                keyPrefix + configuration.getName(),
                Utils.getHostname() + " " + runtime.createId()));
    CompletableFuture<Boolean> step = acquisition.acquireLock(getPeriodNanos(configuration));
    try {
      return awaitResult(step, "acquire", configuration)
          ? Optional.of(new HeldLock(configuration, acquisition))
          : Optional.empty();
    } catch (LockException exception) {
      CompletableFuture<Boolean> release = acquisition.releaseLock(runtime.getNanos());
      if (Thread.currentThread().isInterrupted()) {
        awaitDespiteInterrupt(release);
      }
      throw exception;
    }
  }

  private static long getPeriodNanos(LockConfiguration configuration) {
    Duration period = configuration.getLockAtMostFor();
    Limits.checkRange(
        "lockAtMostFor in ms", TimeUnit.MILLISECONDS.convert(period), 0, Limits.MAX_KEY_TTL_MILLIS);
    return period.toNanos();
  }

  private boolean awaitResult(
      CompletableFuture<Boolean> step, String action, LockConfiguration configuration) {
    try {
      runtime.awaitCompletion(step, Long.MAX_VALUE);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new LockException(
          "cannot %s lock %s: the thread was interrupted"
              .formatted(action, configuration.getName()),
          exception);
    }
    try {
      return step.join();
    } catch (CompletionException exception) {
      Throwable cause = LockKey.getCause(exception);
      throw cause instanceof IllegalArgumentException invalidArgument
          ? invalidArgument
          : new LockException(
              "cannot %s lock %s".formatted(action, configuration.getName()), cause);
    }
  }

  /** Waits briefly for {@code step} on an interrupted thread, and restores the flag. */
  private void awaitDespiteInterrupt(CompletableFuture<Boolean> step) {
    Thread.interrupted();
    try {
      runtime.awaitCompletion(step, INTERRUPTED_TIMEOUT_NANOS);
    } catch (InterruptedException exception) {
      // The step continues in the background.
    } finally {
      Thread.currentThread().interrupt();
    }
  }

  private final class HeldLock extends AbstractSimpleLock {
    private final Acquisition acquisition;
    private final long startNanos = runtime.getNanos();

    HeldLock(LockConfiguration configuration, Acquisition acquisition) {
      super(configuration);
      this.acquisition = acquisition;
    }

    @Override
    protected void doUnlock() {
      CompletableFuture<Boolean> step =
          acquisition.releaseLock(startNanos + lockConfiguration.getLockAtLeastFor().toNanos());
      if (Thread.currentThread().isInterrupted()) {
        awaitDespiteInterrupt(step);
      }
      awaitResult(step, "release", lockConfiguration);
    }

    @Override
    protected Optional<SimpleLock> doExtend(LockConfiguration configuration) {
      long periodNanos = getPeriodNanos(configuration);
      // The task may run for the rest of the earlier period, also if this clock is fast or the
      // extension fails, so that rest must be covered.
      long earlierNanos =
          getPeriodNanos(lockConfiguration) - Limits.discountSlew(runtime.getNanos() - startNanos);
      if (earlierNanos < 0) {
        return expireLock();
      }
      if (!awaitResult(
          acquisition.extendLock(Math.max(periodNanos, earlierNanos)), "extend", configuration)) {
        return Optional.empty();
      }
      if (periodNanos < earlierNanos) {
        var unused = acquisition.extendLock(periodNanos);
      }
      return Optional.of(new HeldLock(configuration, acquisition));
    }

    /** Frees the rest of the allowance. ShedLock calls no unlock after a refused extension. */
    private Optional<SimpleLock> expireLock() {
      doUnlock();
      return Optional.empty();
    }
  }
}
