package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.protocol.request.ReleaseSecret;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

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

  /** Lets the lease expire after one period. Closing the client does not release it. */
  Builder withoutRenewal();

  /**
   * Replaces the lease's random release secret, so that another process can release its locks at
   * once with {@code secret}. That process must have stopped the holder.
   *
   * @param secret 16 to 256 characters, or {@code "none"} to let the public token suffice
   */
  Builder releaseSecret(String secret);

  /** Returns the argument of {@link #releaseSecret}, or null for a random secret. */
  @Nullable String getReleaseSecret();

  Duration getTtl();

  boolean isRenewed();

  /** Complete, immutable options on which {@code ttl} keeps the others. */
  final class Builder implements LeaseOptions {
    private static final Builder DEFAULTS = new Builder(Duration.ofSeconds(10), true, null);

    private final Duration ttl;
    private final boolean renewed;
    private final @Nullable String releaseSecret;

    private Builder(Duration ttl, boolean renewed, @Nullable String releaseSecret) {
      this.releaseSecret = releaseSecret;
      this.ttl = ttl;
      this.renewed = renewed;
    }

    public Builder ttl(Duration ttl) {
      Durations.checkRange("ttl", ttl, Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS);
      return new Builder(ttl, renewed, releaseSecret);
    }

    @Override
    public Builder withoutRenewal() {
      return new Builder(ttl, false, releaseSecret);
    }

    @Override
    public Builder releaseSecret(String secret) {
      ReleaseSecret.parseText("release secret", secret);
      return new Builder(ttl, renewed, secret);
    }

    @Override
    public @Nullable String getReleaseSecret() {
      return releaseSecret;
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
