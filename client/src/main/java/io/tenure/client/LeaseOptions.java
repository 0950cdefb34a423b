package io.tenure.client;

import io.tenure.protocol.Limits;
import java.time.Duration;

/** Immutable options of a new lease. */
public sealed interface LeaseOptions {
  /** Returns the options of an automatically renewed lease with a period of 10 s. */
  static Builder defaults() {
    return Builder.DEFAULTS;
  }

  /**
   * Returns the options of an automatically renewed lease with period {@code ttl}, from 1 s to 1 h.
   */
  static Builder ttl(Duration ttl) {
    return defaults().ttl(ttl);
  }

  /**
   * Lets the lease expire after one period. Closing the client does not release it, and any client
   * of the same principal can release its locks by their tokens.
   */
  Builder withoutRenewal();

  Duration getTtl();

  boolean isRenewed();

  /** Complete, immutable options on which {@code ttl} keeps the others. */
  final class Builder implements LeaseOptions {
    private static final Builder DEFAULTS = new Builder(Duration.ofSeconds(10), true);

    private final Duration ttl;
    private final boolean renewed;

    private Builder(Duration ttl, boolean renewed) {
      this.ttl = ttl;
      this.renewed = renewed;
    }

    public Builder ttl(Duration ttl) {
      Durations.checkRange("ttl", ttl, Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS);
      return new Builder(ttl, renewed);
    }

    @Override
    public Builder withoutRenewal() {
      return new Builder(ttl, false);
    }

    @Override
    public Duration getTtl() {
      return ttl;
    }

    @Override
    public boolean isRenewed() {
      return renewed;
    }
  }
}
