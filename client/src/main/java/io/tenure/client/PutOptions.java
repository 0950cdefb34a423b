package io.tenure.client;

import io.tenure.protocol.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Immutable options of a put, such as {@code PutOptions.defaults().ifAbsent().ttl(ofSeconds(30))}.
 */
public final class PutOptions {
  private static final PutOptions DEFAULTS = new PutOptions(0, false, null, 0, null, Duration.ZERO);

  private final long expectedVersion;
  private final boolean absenceRequired;
  private final @Nullable Duration ttl;
  private final long leaseId;
  private final @Nullable Fence fence;
  private final Duration delay;

  private PutOptions(
      long expectedVersion,
      boolean absenceRequired,
      @Nullable Duration ttl,
      long leaseId,
      @Nullable Fence fence,
      Duration delay) {
    if (expectedVersion != 0 && absenceRequired) {
      throw new IllegalArgumentException(
          "a put cannot require both version %d and absence".formatted(expectedVersion));
    }
    if (ttl != null && leaseId != 0) {
      throw new IllegalArgumentException("a put cannot have both a ttl and lease " + leaseId);
    }
    this.expectedVersion = expectedVersion;
    this.absenceRequired = absenceRequired;
    this.ttl = ttl;
    this.leaseId = leaseId;
    this.fence = fence;
    this.delay = delay;
  }

  /** Returns the options of an unconditional put of a key that does not expire. */
  public static PutOptions defaults() {
    return DEFAULTS;
  }

  /** Requires that the key has {@code version}. An absent key has version 0. */
  public PutOptions ifVersion(long version) {
    Limits.checkRange("expected version", version, 0, Long.MAX_VALUE);
    return version == 0
        ? ifAbsent()
        : new PutOptions(version, absenceRequired, ttl, leaseId, fence, delay);
  }

  public PutOptions ifAbsent() {
    return new PutOptions(expectedVersion, true, ttl, leaseId, fence, delay);
  }

  /** Deletes the key after {@code ttl} unless it is written again. */
  public PutOptions ttl(Duration ttl) {
    Durations.checkRange("ttl", ttl, 1, Limits.MAX_KEY_TTL_MILLIS);
    return new PutOptions(expectedVersion, absenceRequired, ttl, leaseId, fence, delay);
  }

  /** Keeps claims from the key, which is a job, for {@code delay}. Other calls see it at once. */
  public PutOptions delay(Duration delay) {
    return new PutOptions(expectedVersion, absenceRequired, ttl, leaseId, fence, delay);
  }

  /** Deletes the key when {@code lease}, which belongs to the key's partition, ends. */
  public PutOptions lease(Lease lease) {
    return lease(lease.id());
  }

  public PutOptions lease(long leaseId) {
    Limits.checkRange("lease id", leaseId, 1, Long.MAX_VALUE);
    return new PutOptions(expectedVersion, absenceRequired, ttl, leaseId, fence, delay);
  }

  /**
   * Fences the write: it takes effect during that grant or never, in whichever partition the key
   * is. No call that starts after the lock's next grant can miss it.
   */
  public PutOptions fencedBy(Lock lock) {
    return fencedBy(lock.name(), lock.fencingToken());
  }

  public PutOptions fencedBy(String lockName, long fencingToken) {
    return new PutOptions(
        expectedVersion,
        absenceRequired,
        ttl,
        leaseId,
        new Fence(lockName, fencingToken).replaceFence(fence),
        delay);
  }

  /** Returns the required version, or 0 if there is none. */
  public long getExpectedVersion() {
    return expectedVersion;
  }

  public boolean isAbsenceRequired() {
    return absenceRequired;
  }

  public @Nullable Duration getTtl() {
    return ttl;
  }

  /** Returns the lease id, or 0 if there is none. */
  public long getLeaseId() {
    return leaseId;
  }

  public @Nullable Fence getFence() {
    return fence;
  }

  public Duration getDelay() {
    return delay;
  }
}
