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
public record WriteDigest(long[] counts, long[] sums) {
  private static final int BUCKETS_PER_KIND = 1024;
  private static final List<String> KIND_NAMES = List.of("puts", "deletes", "lock grants");
  static final int BUCKET_COUNT = BUCKETS_PER_KIND * KIND_NAMES.size();

  public static WriteDigest createEmpty() {
    return new WriteDigest(new long[BUCKET_COUNT], new long[BUCKET_COUNT]);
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

  public void addGrant(String lock, long token) {
    addWrite(getGrantBucket(lock), lock.hashCode(), token);
  }

  void removeGrant(String lock, long token) {
    counts[getGrantBucket(lock)]--;
    sums[getGrantBucket(lock)] -= hashWrite(lock.hashCode(), token);
  }

  public void addAll(WriteDigest other) {
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      counts[bucket] += other.counts[bucket];
      sums[bucket] += other.sums[bucket];
    }
  }

  public long countPutsAndDeletes() {
    return Arrays.stream(counts, 0, 2 * BUCKETS_PER_KIND).sum();
  }

  public WriteDigest copy() {
    return new WriteDigest(counts.clone(), sums.clone());
  }

  static String getKindName(int bucket) {
    return KIND_NAMES.get(bucket / BUCKETS_PER_KIND);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WriteDigest digest
        && Arrays.equals(counts, digest.counts)
        && Arrays.equals(sums, digest.sums);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sums);
  }

  private void addWrite(int bucket, long identity, long version) {
    counts[bucket]++;
    sums[bucket] += hashWrite(identity, version);
  }

  private static int getGrantBucket(String lock) {
    return 2 * BUCKETS_PER_KIND + Math.floorMod(lock.hashCode(), BUCKETS_PER_KIND);
  }

  private static long hashWrite(long identity, long version) {
    return Fingerprints.extendHash(Fingerprints.extendHash(0, identity), version);
  }
}
