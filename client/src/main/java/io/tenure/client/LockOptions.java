package io.tenure.client;

import io.tenure.client.internal.support.Operations;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Immutable options of a lock acquisition, such as {@code
 * LockOptions.ttl(ofSeconds(10)).waitUpTo(ofSeconds(30))}.
 */
// An interface, because a static method of a class also compiles at the end of a chain, where it
// would discard the earlier options.
public sealed interface LockOptions {
  /** Holds the lock under its own automatically renewed lease with a period of 10 s. */
  static Builder defaults() {
    return Builder.DEFAULTS;
  }

  /**
   * Holds the lock under its own automatically renewed lease with period {@code ttl}, from 1 s to 1
   * h. Does not wait.
   */
  static Builder ttl(Duration ttl) {
    return defaults().ttl(ttl);
  }

  /**
   * Holds the lock under {@code lease}, which this client holds in the lock's partition. Does not
   * wait.
   */
  static Builder lease(Lease lease) {
    return defaults().lease(lease);
  }

  /** Holds the lock as a member of {@code group}, with its period. Does not wait. */
  static Builder group(LockGroup group) {
    return defaults().group(group);
  }

  /** Queues for a held lock for at most {@code waitTime}. */
  Builder waitUpTo(Duration waitTime);

  /** Sets the label that tells operators who holds the lock. */
  Builder holder(String holder);

  /** Lets the lock expire one period after the grant. Closing the client does not release it. */
  Builder withoutRenewal();

  /** Applies {@link LeaseOptions#releaseSecret} to the lock's own lease. */
  Builder releaseSecret(String secret);

  /** Shares the lock with other shared holders, and excludes only exclusive ones. */
  default Builder shared() {
    return mode(LockMode.SHARED);
  }

  /** Takes one of {@code permits}, so that at most that many hold the lock at a time. */
  default Builder permits(int permits) {
    return mode(LockMode.ofPermits(permits));
  }

  /** Sets how much of the lock the grant takes. The default is {@link LockMode#EXCLUSIVE}. */
  Builder mode(LockMode mode);

  LockMode getMode();

  /** Returns the options of the lease that is created if {@link #getLease} is null. */
  LeaseOptions getLeaseOptions();

  String getHolder();

  Duration getWaitTime();

  @Nullable Lease getLease();

  @Nullable LockGroup getGroup();

  /**
   * Complete, immutable options on which {@code ttl}, {@code lease} and {@code group} keep the
   * others.
   */
  final class Builder implements LockOptions {
    private static final Builder DEFAULTS =
        new Builder(null, Duration.ZERO, "", null, LockMode.EXCLUSIVE, null);

    /** Null unless an option of the lock's own lease is set. */
    private final LeaseOptions.@Nullable Builder leaseOptions;

    private final Duration waitTime;
    private final String holder;
    private final @Nullable Lease lease;
    private final LockMode mode;
    private final @Nullable LockGroup group;

    private Builder(
        LeaseOptions.@Nullable Builder leaseOptions,
        Duration waitTime,
        String holder,
        @Nullable Lease lease,
        LockMode mode,
        @Nullable LockGroup group) {
      if (group != null
          && (lease != null
              || leaseOptions == null
              || !leaseOptions.isRenewed()
              || !leaseOptions.getTtl().equals(group.ttl()))) {
        throw new IllegalArgumentException(
            "lease, withoutRenewal and another ttl do not apply to a lock group, whose ttl is %d ms"
                .formatted(group.ttl().toMillis()));
      }
      if (leaseOptions != null && lease != null) {
        throw new IllegalArgumentException(
            "ttl, releaseSecret and withoutRenewal do not apply to the existing lease "
                + lease.id());
      }
      this.leaseOptions = leaseOptions;
      this.waitTime = waitTime;
      this.holder = holder;
      this.lease = lease;
      this.mode = mode;
      this.group = group;
    }

    public Builder ttl(Duration ttl) {
      return new Builder(getLeaseOptions().ttl(ttl), waitTime, holder, lease, mode, group);
    }

    public Builder lease(Lease lease) {
      return new Builder(
          leaseOptions, waitTime, holder, Objects.requireNonNull(lease, "lease"), mode, group);
    }

    public Builder group(LockGroup group) {
      boolean hasTtl =
          leaseOptions != null
              && !leaseOptions.getTtl().equals(DEFAULTS.getLeaseOptions().getTtl());
      return new Builder(
          hasTtl ? leaseOptions : getLeaseOptions().ttl(group.ttl()),
          waitTime,
          holder,
          lease,
          mode,
          group);
    }

    @Override
    public Builder waitUpTo(Duration waitTime) {
      Durations.checkRange("wait time", waitTime, 0, Long.MAX_VALUE);
      return new Builder(leaseOptions, waitTime, holder, lease, mode, group);
    }

    @Override
    public Builder holder(String holder) {
      Operations.checkText("holder", holder);
      return new Builder(leaseOptions, waitTime, holder, lease, mode, group);
    }

    @Override
    public Builder withoutRenewal() {
      return new Builder(getLeaseOptions().withoutRenewal(), waitTime, holder, lease, mode, group);
    }

    @Override
    public Builder releaseSecret(String secret) {
      return new Builder(
          getLeaseOptions().releaseSecret(secret), waitTime, holder, lease, mode, group);
    }

    @Override
    public Builder mode(LockMode mode) {
      return new Builder(
          leaseOptions, waitTime, holder, lease, Objects.requireNonNull(mode, "mode"), group);
    }

    @Override
    public LockMode getMode() {
      return mode;
    }

    @Override
    public LeaseOptions.Builder getLeaseOptions() {
      return leaseOptions != null ? leaseOptions : LeaseOptions.defaults();
    }

    @Override
    public String getHolder() {
      return holder;
    }

    @Override
    public Duration getWaitTime() {
      return waitTime;
    }

    @Override
    public @Nullable Lease getLease() {
      return lease;
    }

    @Override
    public @Nullable LockGroup getGroup() {
      return group;
    }
  }
}
