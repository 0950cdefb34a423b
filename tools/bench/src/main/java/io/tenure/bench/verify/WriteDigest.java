package io.tenure.bench.verify;

import io.tenure.history.Fingerprints;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fixed-size summary of a multiset of writes: a count and a sum of hashes per bucket. It does not
 * depend on order, so the digests of shards add up. Not thread-safe.
 *
 * <p>Puts with adjacent write ids share a bucket, so the unknown outcomes of one failover affect
 * few buckets.
 */
@SuppressWarnings("ArrayRecordComponent") // Updated in place for every write.
public record WriteDigest(long[] counts, long[] sums, GrantTotals grants) {
  private static final int BUCKETS_PER_KIND = GrantTotals.BUCKET_COUNT;
  static final int FIRST_GRANT_BUCKET = 2 * BUCKETS_PER_KIND;
  private static final List<String> KIND_NAMES = List.of("puts", "deletes", "lock grants");
  static final int BUCKET_COUNT = BUCKETS_PER_KIND * KIND_NAMES.size();

  public static WriteDigest createEmpty() {
    return new WriteDigest(
        new long[BUCKET_COUNT], new long[BUCKET_COUNT], GrantTotals.createEmpty());
  }

  public void addPut(long writeId, long version) {
    addWrite((int) ((writeId >>> 8) % BUCKETS_PER_KIND), writeId, version);
  }

  public void addDelete(String key, long version) {
    addWrite(
        BUCKETS_PER_KIND + Math.floorMod(key.hashCode(), BUCKETS_PER_KIND),
        key.hashCode(),
        version);
  }

  /** Adds {@code count} grants, or removes them if it is negative. */
  void addGrants(String lock, long token, boolean queued, int count) {
    int bucket = GrantTotals.getBucket(lock);
    counts[FIRST_GRANT_BUCKET + bucket] += count;
    sums[FIRST_GRANT_BUCKET + bucket] += count * hashWrite(lock.hashCode(), token);
    grants.tokenSums()[bucket] += count * token;
    grants.queuedCounts()[bucket] += queued ? count : 0;
  }

  /** Adds {@code count} to the grants from the queue that did not expire. */
  void addQueuedReleases(String lock, int count) {
    grants.releasedCounts()[GrantTotals.getBucket(lock)] += count;
  }

  public void addAll(WriteDigest other) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      counts[bucket] += other.counts[bucket];
      sums[bucket] += other.sums[bucket];
    }
    grants.addAll(other.grants);
  }

  public long countPutsAndDeletes() {
    return Arrays.stream(counts, 0, FIRST_GRANT_BUCKET).sum();
  }

  public WriteDigest copy() {
    return new WriteDigest(counts.clone(), sums.clone(), grants.copy());
  }

  static String getKindName(int bucket) {
    return KIND_NAMES.get(bucket / BUCKETS_PER_KIND);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WriteDigest digest
        && Arrays.equals(counts, digest.counts)
        && Arrays.equals(sums, digest.sums)
        && grants.equals(digest.grants);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sums);
  }

  private void addWrite(int bucket, long identity, long version) {
    counts[bucket]++;
    sums[bucket] += hashWrite(identity, version);
  }

  private static long hashWrite(long identity, long version) {
    return Fingerprints.extendHash(Fingerprints.extendHash(0, identity), version);
  }
}
