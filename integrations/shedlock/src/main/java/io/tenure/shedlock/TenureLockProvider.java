package io.tenure.shedlock;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeleteOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import net.javacrumbs.shedlock.core.AbstractSimpleLock;
import net.javacrumbs.shedlock.core.ClockProvider;
import net.javacrumbs.shedlock.core.ExtensibleLockProvider;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.support.LockException;
import net.javacrumbs.shedlock.support.Utils;

/**
 * Stores each ShedLock lock as a key with a TTL, so the cluster's clock decides when it expires. A
 * lease does not fit: ShedLock's periods are unlimited, and an unlock may shorten one.
 */
public final class TenureLockProvider implements ExtensibleLockProvider {
  private final TenureClient client;
  private final String keyPrefix;

  /** Uses the key prefix {@code shedlock/}. */
  public TenureLockProvider(TenureClient client) {
    this(client, "shedlock/");
  }

  public TenureLockProvider(TenureClient client, String keyPrefix) {
    this.client = client;
    this.keyPrefix = keyPrefix;
  }

  @Override
  public Optional<SimpleLock> lock(LockConfiguration configuration) {
    return writeLock(
        configuration, configuration.getLockAtMostUntil(), PutOptions.defaults().ifAbsent());
  }

  /** Returns an empty result if {@code condition} does not hold. */
  private Optional<SimpleLock> writeLock(
      LockConfiguration configuration, Instant expiry, PutOptions condition) {
    Duration ttl =
        Duration.ofMillis(
            Math.max(0, Duration.between(ClockProvider.now(), expiry).toMillis()) + 1);
    try {
      return Optional.of(
          new VersionedLock(
              configuration,
              client.put(
                  keyPrefix + configuration.getName(), Utils.getHostname(), condition.ttl(ttl))));
    } catch (ConditionFailedException exception) {
      return Optional.empty();
    } catch (TenureException exception) {
      throw new LockException("cannot write lock " + configuration.getName(), exception);
    }
  }

  /**
   * Writes only on condition of its own version, so after expiry it cannot affect the next holder.
   */
  private final class VersionedLock extends AbstractSimpleLock {
    private final long version;

    VersionedLock(LockConfiguration configuration, long version) {
      super(configuration);
      this.version = version;
    }

    @Override
    protected void doUnlock() {
      if (lockConfiguration.getLockAtLeastUntil().isAfter(ClockProvider.now())) {
        var unused =
            writeLock(
                lockConfiguration,
                lockConfiguration.getLockAtLeastUntil(),
                PutOptions.defaults().ifVersion(version));
        return;
      }
      try {
        client.delete(
            keyPrefix + lockConfiguration.getName(), DeleteOptions.defaults().ifVersion(version));
      } catch (ConditionFailedException exception) {
        // The lock has expired already.
      } catch (TenureException exception) {
        throw new LockException("cannot release lock " + lockConfiguration.getName(), exception);
      }
    }

    @Override
    protected Optional<SimpleLock> doExtend(LockConfiguration configuration) {
      return writeLock(
          configuration,
          configuration.getLockAtMostUntil(),
          PutOptions.defaults().ifVersion(version));
    }
  }
}
