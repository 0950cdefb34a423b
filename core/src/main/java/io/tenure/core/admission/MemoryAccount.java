package io.tenure.core.admission;

import io.tenure.protocol.request.Result;

/** The bytes that one caller holds in one {@link MemoryPool}. No method allocates or searches. */
public final class MemoryAccount {
  private final MemoryPool pool;
  final MemoryPool.PrincipalShare principal;
  long usedBytes;

  /** The index in the principal's accounts, while {@link #usedBytes} is positive. */
  int index;

  MemoryAccount(MemoryPool pool, MemoryPool.PrincipalShare principal) {
    this.pool = pool;
    this.principal = principal;
  }

  /** Returns false if the pool is under pressure and {@code byteCount} exceeds the fair share. */
  public boolean canCharge(long byteCount) {
    return !pool.isUnderPressure() || usedBytes + byteCount <= pool.computeShareBytes(principal);
  }

  /**
   * Returns the largest {@code byteCount} that {@link #canCharge} allows, which may be negative.
   */
  public long computeAvailableBytes() {
    return pool.isUnderPressure() ? pool.computeShareBytes(principal) - usedBytes : Long.MAX_VALUE;
  }

  /** Like {@link #canCharge}, for work that keeps or ends a hold. It may use the pool's reserve. */
  public boolean canChargeReserve(long byteCount) {
    return pool.hasReserve() || canCharge(byteCount);
  }

  /** Charges {@code byteCount} if {@link #canCharge} allows it. */
  public boolean tryCharge(long byteCount) {
    boolean allowed = canCharge(byteCount);
    if (allowed) {
      charge(byteCount);
    }
    return allowed;
  }

  /** Charges memory that cannot be refused, because it is committed or was admitted earlier. */
  public void charge(long byteCount) {
    pool.addBytes(this, byteCount);
  }

  public void release(long byteCount) {
    pool.addBytes(this, -byteCount);
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Returns the refusal for a failed {@link #canCharge}.
   *
   * @param subject what needed the memory, such as {@code "a new lock"}
   */
  public Result.Failure createRefusal(String subject) {
    return pool.createRefusal(this, subject);
  }

  /** Returns what the other callers of this account's principal hold. */
  public long getOtherCallersBytes() {
    return principal.usedBytes - usedBytes;
  }

  /** Returns the refusal of a caller that exceeds a {@link MemoryPool#computePeerShareBytes}. */
  public Result.Failure createPeerRefusal(String subject, long shareBytes) {
    return pool.createRefusal(
        this,
        subject,
        "%d (its principal holds %d) on another replica of the partition"
            .formatted(shareBytes, principal.usedBytes));
  }
}
