package io.tenure.bench.verify;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The grants that acquisitions can have had without receiving them, for each bucket of locks. The
 * rules are those of the history checker. Not thread-safe.
 *
 * @param counts the grants of any kind
 * @param missedTurnCounts further grants, each of which went to a waiter in the queue and did not
 *     expire
 * @param tokenFloors a token below all of those grants
 * @param tokenLimits a token above all of those grants
 */
@SuppressWarnings("ArrayRecordComponent") // Updated in place.
public record GrantAllowances(
    long[] counts, long[] missedTurnCounts, long[] tokenFloors, long[] tokenLimits) {
  /**
   * A finished acquisition.
   *
   * @param previousToken the lock's highest token that a caller had received before it started
   */
  public record Acquisition(
      String lock,
      Duration leasePeriod,
      Duration waitTime,
      long previousToken,
      long elapsedNanos,
      Reply reply) {}

  static GrantAllowances createEmpty() {
    int size = GrantTotals.BUCKET_COUNT;
    long[] tokenFloors = new long[size];
    Arrays.fill(tokenFloors, Long.MAX_VALUE);
    return new GrantAllowances(new long[size], new long[size], tokenFloors, new long[size]);
  }

  /**
   * A failure may follow a grant, except an immediate refusal because the lock was held. Only a
   * wait acquires again: after its lease has ended, which takes more than half of the period, or
   * after it was absent at its turn.
   */
  void addAcquisition(Acquisition call) {
    HeldLock grant = call.reply.lock();
    long count = grant == null ? 1 : 0;
    long missedTurnCount = 0;
    if (!call.waitTime.isZero()) {
      long endedLeaseCount = countIntervals(call, call.leasePeriod.dividedBy(2));
      count += endedLeaseCount;
      missedTurnCount =
          Math.max(
              0,
              countIntervals(call, Duration.ofMillis(Limits.WAITER_ABSENCE_MILLIS))
                  - endedLeaseCount);
    } else if (call.reply.status() == Reply.Status.REJECTED) {
      count = 0;
    }
    if (count + missedTurnCount > 0) {
      // A waiter that missed its turn creates its next lease only afterwards.
      long tokenLimit =
          grant == null ? Long.MAX_VALUE : count > 0 ? grant.getToken() : grant.getLeaseIndex();
      addToBucket(
          GrantTotals.getBucket(call.lock), count, missedTurnCount, call.previousToken, tokenLimit);
    }
  }

  /** Returns the allowances of this and {@code other} together. */
  public GrantAllowances merge(GrantAllowances other) {
    GrantAllowances sum = copy();
    for (int bucket = 0; bucket < GrantTotals.BUCKET_COUNT; bucket++) {
      sum.addToBucket(
          bucket,
          other.counts[bucket],
          other.missedTurnCounts[bucket],
          other.tokenFloors[bucket],
          other.tokenLimits[bucket]);
    }
    return sum;
  }

  GrantAllowances copy() {
    return new GrantAllowances(
        counts.clone(), missedTurnCounts.clone(), tokenFloors.clone(), tokenLimits.clone());
  }

  /** Returns how many of the grants that no caller received can be explained. */
  long countAllowed(int bucket, GrantTotals feed, GrantTotals callers) {
    long releasedCount =
        Math.min(
            feed.queuedCounts()[bucket] - callers.queuedCounts()[bucket],
            feed.releasedCounts()[bucket] - callers.releasedCounts()[bucket]);
    return counts[bucket] + Math.clamp(releasedCount, 0, missedTurnCounts[bucket]);
  }

  /** Returns whether the mean token of {@code extraCount} unreceived grants is in range. */
  boolean allowsTokens(int bucket, long extraCount, GrantTotals feed, GrantTotals callers) {
    long meanToken = (feed.tokenSums()[bucket] - callers.tokenSums()[bucket]) / extraCount;
    return meanToken > tokenFloors[bucket] && meanToken < tokenLimits[bucket];
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GrantAllowances allowances
        && Arrays.equals(counts, allowances.counts)
        && Arrays.equals(missedTurnCounts, allowances.missedTurnCounts)
        && Arrays.equals(tokenFloors, allowances.tokenFloors)
        && Arrays.equals(tokenLimits, allowances.tokenLimits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(counts);
  }

  private void addToBucket(
      int bucket, long count, long missedTurnCount, long tokenFloor, long tokenLimit) {
    counts[bucket] += count;
    missedTurnCounts[bucket] += missedTurnCount;
    tokenFloors[bucket] = Math.min(tokenFloors[bucket], tokenFloor);
    tokenLimits[bucket] = Math.max(tokenLimits[bucket], tokenLimit);
  }

  private static long countIntervals(Acquisition call, Duration interval) {
    return call.elapsedNanos / (interval.toNanos() + 1);
  }
}
