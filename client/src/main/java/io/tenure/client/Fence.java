package io.tenure.client;

import io.tenure.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** A grant that must be current for a write to commit. */
public record Fence(String lockName, long fencingToken) {
  public Fence {
    Limits.checkRange("fencing token", fencingToken, 0, Long.MAX_VALUE);
  }

  /** Returns this fence in place of {@code previous}, which must not name another lock. */
  Fence replaceFence(@Nullable Fence previous) {
    if (previous != null && !previous.lockName.equals(lockName)) {
      throw new IllegalArgumentException(
          "fencedBy names the locks '%s' and '%s'; only a transaction can have several fences"
              .formatted(previous.lockName, lockName));
    }
    return this;
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fence that
        && lockName.equals(that.lockName)
        && fencingToken == that.fencingToken;
  }

  @Override
  public int hashCode() {
    return 31 * lockName.hashCode() + Long.hashCode(fencingToken);
  }
}
