package io.tenure.bench.verify;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Additive properties of the grants in each bucket of locks. The feed's totals less the callers'
 * totals describe the grants that no caller received. Not thread-safe.
 *
 * @param queuedCounts the grants that went to a waiter in the queue
 * @param releasedCounts those of them that did not expire
 */
@SuppressWarnings("ArrayRecordComponent") // Updated in place for every grant.
public record GrantTotals(long[] tokenSums, long[] queuedCounts, long[] releasedCounts) {
  static final int BUCKET_COUNT = 1024;

  static GrantTotals createEmpty() {
    return new GrantTotals(new long[BUCKET_COUNT], new long[BUCKET_COUNT], new long[BUCKET_COUNT]);
  }

  static int getBucket(String lock) {
    return Math.floorMod(lock.hashCode(), BUCKET_COUNT);
  }

  void addAll(GrantTotals other) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      tokenSums[bucket] += other.tokenSums[bucket];
      queuedCounts[bucket] += other.queuedCounts[bucket];
      releasedCounts[bucket] += other.releasedCounts[bucket];
    }
  }

  GrantTotals copy() {
    return new GrantTotals(tokenSums.clone(), queuedCounts.clone(), releasedCounts.clone());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof GrantTotals totals
        && Arrays.equals(tokenSums, totals.tokenSums)
        && Arrays.equals(queuedCounts, totals.queuedCounts)
        && Arrays.equals(releasedCounts, totals.releasedCounts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(tokenSums);
  }
}
