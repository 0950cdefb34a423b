package io.tenure.core.admission;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ProcessLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Memory with max-min fair shares, first among principals and then among each one's callers. Below
 * 75% every charge is allowed. The last 10% are a reserve for renewals and releases.
 *
 * <p>Charged memory cannot be taken back, so between those marks the shares fall to zero with the
 * square of the free space. However many callers take their share, room remains for a smaller one.
 *
 * <p>A replica that catches up brings bytes that no share has limited. Above 80% they are an
 * <em>overdraft</em>, which the marks leave out, so that they do not get every caller refused.
 */
public final class MemoryPool {
  private static final double PRESSURE_FRACTION = 0.75;
  private static final double RESERVE_FRACTION = 0.1;

  /** The shares are computed again after this fraction of the capacity was charged. */
  private static final int SHARE_UPDATE_DIVISOR = 64;

  /**
   * Under pressure, a caller of another process may hold this fraction of the free bytes. A larger
   * share would leave too little after a few primaries, and a smaller one would refuse modest use.
   */
  private static final int PEER_SHARE_DIVISOR = 8;

  /** A principal above a peer's share leaves this fraction of the initial share to the others. */
  private static final int PEER_RESERVE_DIVISOR = 4;

  private static final double OVERDRAFT_FRACTION = 0.8;

  /**
   * The retained bytes at which a learner stops: 120% of the default capacity. A replica that is
   * read from its store shares fewer strings, and so may be larger than it was when admitted.
   */
  public static final long MAX_LEARNER_BYTES = ProcessLimits.getHeapShareBytes() / 8 * 3;

  /** The same for a learner that its partition is blocked on: two copies of a full replica. */
  public static final long MAX_URGENT_LEARNER_BYTES = ProcessLimits.getHeapShareBytes() / 16 * 9;

  /** The result of {@link #computePeerShareBytes} without pressure. */
  public static final long UNLIMITED_SHARE = Long.MAX_VALUE;

  private final String limitName;
  private final long capacityBytes;
  private final long pressureBytes;
  private final long limitBytes;

  /** Bounded by the names that the credentials hold. */
  private final Map<String, PrincipalShare> principals = new LinkedHashMap<>();

  private long usedBytes;
  private long overdraftBytes;
  private boolean overdraftAllowed;
  private long changedBytesSinceUpdate;
  private long principalLevelBytes;
  private long updateCount;

  /** The accounts of one principal that hold memory. */
  static final class PrincipalShare {
    private final List<MemoryAccount> accounts = new ArrayList<>();
    long usedBytes;
    private long callerLevelBytes;
    private long updateCount;
  }

  MemoryPool(String limitName, long capacityBytes) {
    this.limitName = limitName;
    this.capacityBytes = capacityBytes;
    this.pressureBytes = (long) (capacityBytes * PRESSURE_FRACTION);
    this.limitBytes = (long) (capacityBytes * (1 - RESERVE_FRACTION));
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns whether callers over their share are refused. */
  public boolean isUnderPressure() {
    return getCountedBytes() >= pressureBytes;
  }

  /** Returns the fraction of their max-min shares that callers may hold. */
  public double getShareFactor() {
    double freeFraction =
        Math.clamp((double) (limitBytes - getCountedBytes()) / (limitBytes - pressureBytes), 0, 1);
    return freeFraction * freeFraction;
  }

  /**
   * Returns what a caller may hold on a primary that replicates to this process, which cannot
   * refuse records. It falls with the free bytes, however many callers and primaries take it.
   */
  public long computePeerShareBytes() {
    return isUnderPressure()
        ? Math.max(0, limitBytes - getCountedBytes()) / PEER_SHARE_DIVISOR
        : UNLIMITED_SHARE;
  }

  /** Returns the part of the peer share that a principal with more than that share cannot use. */
  public long computePeerReserveBytes() {
    return (limitBytes - pressureBytes) / PEER_SHARE_DIVISOR / PEER_RESERVE_DIVISOR;
  }

  /** Returns whether a learner must not add to this pool, lest it exhaust the heap. */
  public boolean isAboveLearnerLimit(boolean urgent) {
    return usedBytes >= getLearnerLimitBytes(urgent);
  }

  public static long getLearnerLimitBytes(boolean urgent) {
    return urgent ? MAX_URGENT_LEARNER_BYTES : MAX_LEARNER_BYTES;
  }

  /** Runs {@code change} of a learner's state, whose bytes may be an overdraft. */
  public void runWithOverdraft(Runnable change) {
    boolean wasAllowed = overdraftAllowed;
    overdraftAllowed = true;
    try {
      change.run();
    } finally {
      overdraftAllowed = wasAllowed;
    }
  }

  /** Allows an overdraft for the replicas that this process has read from its disk. */
  public void allowOverdraftForUsedBytes() {
    addOverdraft(usedBytes);
  }

  private void addOverdraft(long byteCount) {
    long unusedBytes =
        Math.min(usedBytes, MAX_URGENT_LEARNER_BYTES)
            - overdraftBytes
            - (long) (capacityBytes * OVERDRAFT_FRACTION);
    overdraftBytes = Math.max(0, overdraftBytes + Math.min(byteCount, Math.max(0, unusedBytes)));
  }

  private long getCountedBytes() {
    return usedBytes - overdraftBytes;
  }

  boolean hasReserve() {
    return getCountedBytes() < capacityBytes;
  }

  MemoryAccount createAccount(String principal) {
    return new MemoryAccount(
        this, principals.computeIfAbsent(principal, _ -> new PrincipalShare()));
  }

  void addBytes(MemoryAccount account, long byteCount) {
    long oldBytes = account.usedBytes;
    if (oldBytes + byteCount < 0) {
      throw new IllegalStateException(
          "an account of %s released %d bytes but held %d"
              .formatted(limitName, -byteCount, oldBytes));
    }
    account.usedBytes += byteCount;
    account.principal.usedBytes += byteCount;
    usedBytes += byteCount;
    if (overdraftAllowed) {
      addOverdraft(byteCount);
    }
    if (overdraftBytes > 0) {
      overdraftBytes = Math.clamp(usedBytes - pressureBytes, 0, overdraftBytes);
    }
    changedBytesSinceUpdate += Math.abs(byteCount);
    List<MemoryAccount> accounts = account.principal.accounts;
    if (oldBytes == 0 && byteCount != 0) {
      account.index = accounts.size();
      accounts.add(account);
    } else if (oldBytes != 0 && account.usedBytes == 0) {
      MemoryAccount last = accounts.removeLast();
      if (account.index < accounts.size()) {
        last.index = account.index;
        accounts.set(last.index, last);
      }
    }
  }

  /** Returns how much a caller of {@code principal} may hold under pressure. */
  long computeShareBytes(PrincipalShare principal) {
    if (changedBytesSinceUpdate > capacityBytes / SHARE_UPDATE_DIVISOR) {
      changedBytesSinceUpdate = 0;
      updateCount++;
      principalLevelBytes =
          computeLevel(
              principals.values().stream().mapToLong(share -> share.usedBytes).toArray(),
              pressureBytes);
    }
    if (principal.updateCount != updateCount) {
      principal.updateCount = updateCount;
      principal.callerLevelBytes =
          computeLevel(
              principal.accounts.stream().mapToLong(account -> account.usedBytes).toArray(),
              principalLevelBytes);
    }
    return (long) (principal.callerLevelBytes * getShareFactor());
  }

  Result.Failure createRefusal(MemoryAccount account, String subject) {
    return createRefusal(
        account, subject, computeShareBytes(account.principal) + " of " + capacityBytes);
  }

  Result.Failure createRefusal(MemoryAccount account, String subject, String share) {
    return new Result.Failure(
        ErrorCode.OVERLOADED,
        "no memory for "
            + subject
            + ": the caller holds "
            + account.usedBytes
            + " bytes of "
            + limitName
            + " and its share is "
            + share
            + ", which grows with caller_memory_bytes",
        limitName,
        Admission.RETRY_DELAY_MILLIS);
  }

  /**
   * Returns the max-min level: the most that the largest of {@code demands} can have if every
   * smaller one is met up to that level.
   */
  private static long computeLevel(long[] demands, long supply) {
    Arrays.sort(demands);
    long remaining = supply;
    int index = 0;
    while (index < demands.length - 1 && demands[index] <= remaining / (demands.length - index)) {
      remaining -= demands[index++];
    }
    return remaining / Math.max(1, demands.length - index);
  }
}
