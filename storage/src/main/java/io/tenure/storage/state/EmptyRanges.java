package io.tenure.storage.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Key ranges that hold only deleted rows. An iterator steps over each deletion until a compaction
 * removes it, so scans of a queue would slow down with every item. They skip these ranges instead.
 * Thread-safe.
 */
final class EmptyRanges {
  /** The number of skipped entries from which a range is worth recording. */
  static final int MIN_NEW_WEIGHT = 128;

  private static final int MIN_SPLIT_WEIGHT = MIN_NEW_WEIGHT / 8;
  private static final int MAX_RANGE_COUNT = 2048;
  private static final int MAX_MERGED_COUNT = 512;

  /**
   * No key from {@code fromKey} to before {@code toKey} exists at or after {@code sequence}.
   *
   * @param weight an estimate of the entries in the range
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Range(byte[] fromKey, byte[] toKey, long sequence, long weight) {
    boolean overlaps(byte[] otherFromKey, byte[] otherToKey) {
      return isBelow(otherFromKey, toKey) && isBelow(fromKey, otherToKey);
    }
  }

  /** A range that became part of a newer one at {@code sequence}. Older views still need it. */
  private record MergedRange(Range range, long sequence) {}

  private final ArrayDeque<MergedRange> mergedRanges = new ArrayDeque<>();

  /** They do not overlap. */
  private final TreeMap<byte[], Range> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);

  static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Returns the first range that overlaps the given one and is empty at {@code sequence}. */
  synchronized @Nullable Range findRange(byte[] fromKey, byte[] toKey, long sequence) {
    Range first = null;
    for (Range range : getCandidates(fromKey, toKey)) {
      if (range.sequence <= sequence && range.overlaps(fromKey, toKey)) {
        first = range;
        break;
      }
    }
    for (MergedRange merged : mergedRanges.reversed()) {
      if (merged.sequence <= sequence) {
        break;
      }
      if (merged.range.sequence <= sequence
          && merged.range.overlaps(fromKey, first == null ? toKey : first.fromKey)) {
        first = merged.range;
      }
    }
    return first;
  }

  /** Like {@link #findRange}, for the last such range. */
  synchronized @Nullable Range findLastRange(byte[] fromKey, byte[] toKey, long sequence) {
    Range last = null;
    for (Range range : getCandidates(fromKey, toKey).reversed()) {
      if (range.sequence <= sequence && range.overlaps(fromKey, toKey)) {
        last = range;
        break;
      }
    }
    for (MergedRange merged : mergedRanges.reversed()) {
      if (merged.sequence <= sequence) {
        break;
      }
      if (merged.range.sequence <= sequence
          && merged.range.overlaps(fromKey, toKey)
          && (last == null || isBelow(last.toKey, merged.range.toKey))) {
        last = merged.range;
      }
    }
    return last;
  }

  /** Adds a range that is empty at the latest {@code sequence}. No write may be in progress. */
  synchronized void addRange(byte[] fromKey, byte[] toKey, long sequence, long weight) {
    Range union = new Range(fromKey, toKey, sequence, weight);
    for (Range other : List.copyOf(getCandidates(fromKey, toKey))) {
      if (!isBelow(other.toKey, fromKey)) {
        rangesByStart.remove(other.fromKey);
        mergedRanges.add(new MergedRange(other, sequence));
        if (mergedRanges.size() > MAX_MERGED_COUNT) {
          mergedRanges.remove();
        }
        union =
            new Range(
                isBelow(other.fromKey, union.fromKey) ? other.fromKey : union.fromKey,
                isBelow(union.toKey, other.toKey) ? other.toKey : union.toKey,
                sequence,
                union.weight + other.weight);
      }
    }
    putRange(union);
  }

  /** Splits the range of a key that is about to be written. */
  synchronized void excludeKey(byte[] key) {
    Map.Entry<byte[], Range> floor = rangesByStart.floorEntry(key);
    if (floor != null && isBelow(key, floor.getValue().toKey)) {
      Range range = floor.getValue();
      rangesByStart.remove(range.fromKey);
      long weight = range.weight / 2;
      if (weight >= MIN_SPLIT_WEIGHT) {
        putRange(new Range(range.fromKey, key.clone(), range.sequence, weight));
        putRange(new Range(getSuccessor(key), range.toKey, range.sequence, weight));
      }
    }
  }

  static boolean isBelow(byte[] key, byte[] otherKey) {
    return Arrays.compareUnsigned(key, otherKey) < 0;
  }

  private SequencedCollection<Range> getCandidates(byte[] fromKey, byte[] toKey) {
    byte[] startKey = Objects.requireNonNullElse(rangesByStart.floorKey(fromKey), fromKey);
    return rangesByStart.subMap(startKey, true, toKey, true).sequencedValues();
  }

  private void putRange(Range range) {
    if (isBelow(range.fromKey, range.toKey)) {
      rangesByStart.put(range.fromKey, range);
    }
    if (rangesByStart.size() > MAX_RANGE_COUNT) {
      rangesByStart.values().stream()
          .sorted(Comparator.comparingLong(Range::weight))
          .limit(MAX_RANGE_COUNT / 4)
          .toList()
          .forEach(lightest -> rangesByStart.remove(lightest.fromKey));
    }
  }
}
