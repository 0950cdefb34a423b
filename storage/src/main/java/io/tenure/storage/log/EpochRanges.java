package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The primary epoch of each archived index of one log. An epoch and an index identify a record, so
 * this distinguishes the log's records from truncated ones that an archive file still holds.
 */
final class EpochRanges {
  /** The epoch of an index that is not archived. */
  static final long NO_EPOCH = -1;

  /** The indexes from {@code firstIndex} to {@code lastIndex} inclusive. */
  record Range(long firstIndex, long lastIndex) {}

  /**
   * The first index and the epoch of each range, in ascending order. It is one array because the
   * event loop reads it for every log at each manifest.
   */
  private long[] pairs = {};

  /** {@code toIndex} is inclusive, and below {@link Long#MAX_VALUE}. */
  void setEpoch(long fromIndex, long toIndex, long epoch) {
    long nextEpoch = getEpoch(toIndex + 1);
    int length = 2 * countRangesUpTo(fromIndex - 1);
    int laterOffset = 2 * countRangesUpTo(toIndex + 1);
    long[] updated = Arrays.copyOf(pairs, pairs.length + 4);
    if (getEpoch(fromIndex - 1) != epoch) {
      updated[length++] = fromIndex;
      updated[length++] = epoch;
    }
    if (nextEpoch != epoch) {
      updated[length++] = toIndex + 1;
      updated[length++] = nextEpoch;
    }
    System.arraycopy(pairs, laterOffset, updated, length, pairs.length - laterOffset);
    length += pairs.length - laterOffset;
    // Mostly only an index moves, and the array stays near its log in the heap.
    if (length != pairs.length) {
      pairs = new long[length];
    }
    System.arraycopy(updated, 0, pairs, 0, length);
  }

  /** Returns the ranges in which {@code other} has another epoch, in ascending order. */
  List<Range> listDifferences(EpochRanges other) {
    long[] boundaries =
        LongStream.concat(streamFirstIndexes(), other.streamFirstIndexes())
            .sorted()
            .distinct()
            .toArray();
    List<Range> differences = new ArrayList<>();
    // Both have NO_EPOCH from the last boundary on.
    for (int i = 0; i < boundaries.length - 1; i++) {
      if (getEpoch(boundaries[i]) != other.getEpoch(boundaries[i])) {
        differences.add(new Range(boundaries[i], boundaries[i + 1] - 1));
      }
    }
    return differences;
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(pairs.length / 2);
    for (int offset = 0; offset < pairs.length; offset += 2) {
      writer.writeVarLong(pairs[offset]);
      writer.writeVarLong(pairs[offset + 1] - NO_EPOCH);
    }
  }

  static EpochRanges decode(ByteReader reader) {
    LongStream.Builder values = LongStream.builder();
    for (int count = reader.readVarInt(); count > 0; count--) {
      values.add(reader.readVarLong()).add(reader.readVarLong() + NO_EPOCH);
    }
    EpochRanges ranges = new EpochRanges();
    ranges.pairs = values.build().toArray();
    return ranges;
  }

  private LongStream streamFirstIndexes() {
    return IntStream.range(0, pairs.length / 2).mapToLong(i -> pairs[2 * i]);
  }

  private long getEpoch(long index) {
    int count = countRangesUpTo(index);
    return count == 0 ? NO_EPOCH : pairs[2 * count - 1];
  }

  /** Returns the number of ranges that start at or before {@code index}. */
  private int countRangesUpTo(long index) {
    int low = 0;
    int high = pairs.length / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle] <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
