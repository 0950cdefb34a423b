package io.tenure.core.state.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose entries are their own nodes and keys, so that a lookup reads few objects and
 * an insertion allocates none. A lookup compares the keys from {@link #findFirst} on.
 */
public final class EntryMap<E extends EntryMap.Entry<E>> {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Keeps a map whose size swings with each batch of records from resizing all the time. */
  private static final int MAX_UNSHRUNK_BUCKETS = 256;

  /** An element of at most one map. */
  public abstract static class Entry<E extends Entry<E>> {
    public final int hash;

    /** The next entry of the same bucket. */
    public @Nullable E next;

    public Entry(int hash) {
      this.hash = hash;
    }
  }

  private final long hashSeed;
  private @Nullable E[] buckets = createBuckets(4);
  private int size;

  /** {@code hashSeed} is random, so that no set of keys collides on every node. */
  public EntryMap(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  public int getSize() {
    return size;
  }

  public int computeHash(byte[] key) {
    return computeHash(key, 0, key.length);
  }

  public int computeHash(byte[] array, int keyOffset, int keyLength) {
    return computeSeededHash(hashSeed, array, keyOffset, keyLength);
  }

  public static int computeSeededHash(long hashSeed, byte[] array, int keyOffset, int keyLength) {
    long hash = mixBits(hashSeed + keyLength);
    int endOffset = keyOffset + keyLength;
    int offset = keyOffset;
    for (; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
      hash = mixBits(hash ^ (long) LONG_VIEW.get(array, offset));
    }
    long remainder = 0;
    for (; offset < endOffset; offset++) {
      remainder = (remainder << Byte.SIZE) | (array[offset] & 0xFF);
    }
    return Long.hashCode(mixBits(hash ^ remainder));
  }

  public int computeHash(long first, long second) {
    return computeSeededHash(hashSeed, first, second);
  }

  public static int computeSeededHash(long hashSeed, long first, long second) {
    return Long.hashCode(mixBits(mixBits(hashSeed ^ first) ^ second));
  }

  /** Returns the first entry of the bucket of {@code hash}. */
  public @Nullable E findFirst(int hash) {
    return buckets[getBucketIndex(hash)];
  }

  /** Adds an entry whose key is absent. */
  public void addEntry(E entry) {
    if (++size > buckets.length - buckets.length / 4) {
      resizeBuckets(2 * buckets.length);
    }
    linkEntry(entry);
  }

  /** Removes an entry that is present. */
  @SuppressWarnings("ReferenceEquality") // Entries have identity.
  public void removeEntry(E entry) {
    if (--size < buckets.length / 8 && buckets.length > MAX_UNSHRUNK_BUCKETS) {
      resizeBuckets(buckets.length / 4);
    }
    int index = getBucketIndex(entry.hash);
    E previous = Objects.requireNonNull(buckets[index]);
    if (previous == entry) {
      buckets[index] = entry.next;
      return;
    }
    while (previous.next != entry) {
      previous = Objects.requireNonNull(previous.next);
    }
    previous.next = entry.next;
  }

  /** Returns the entries in no particular order. */
  public List<E> listEntries() {
    List<E> entries = new ArrayList<>(size);
    for (E first : buckets) {
      for (E entry = first; entry != null; entry = entry.next) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private void resizeBuckets(int bucketCount) {
    @Nullable E[] previousBuckets = buckets;
    buckets = createBuckets(bucketCount);
    for (E first : previousBuckets) {
      for (E entry = first; entry != null; ) {
        E next = entry.next;
        linkEntry(entry);
        entry = next;
      }
    }
  }

  @SuppressWarnings("unchecked") // The array does not escape.
  private @Nullable E[] createBuckets(int count) {
    return (E[]) new Entry<?>[count];
  }

  private void linkEntry(E entry) {
    int index = getBucketIndex(entry.hash);
    entry.next = buckets[index];
    buckets[index] = entry;
  }

  private static long mixBits(long value) {
    return (value * MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
  }

  private int getBucketIndex(int hash) {
    return hash & (buckets.length - 1);
  }
}
