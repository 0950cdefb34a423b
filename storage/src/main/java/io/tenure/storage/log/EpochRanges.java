package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The primary epoch of each archived index of one log. An epoch and an index identify a record, so
 * this distinguishes the log's records from truncated ones that an archive file still holds.
 */
final class EpochRanges {
  /** The epoch of an index that is not archived. */
  static final long NO_EPOCH = -1;

  /** The indexes from {@code firstIndex} to {@code lastIndex} inclusive. */
  record Range(long firstIndex, long lastIndex) {}

  private final NavigableMap<Long, Long> epochsByFirstIndex = new TreeMap<>();

  /** {@code toIndex} is inclusive, and below {@link Long#MAX_VALUE}. */
  void setEpoch(long fromIndex, long toIndex, long epoch) {
    long nextEpoch = getEpoch(toIndex + 1);
    epochsByFirstIndex.subMap(fromIndex, true, toIndex + 1, true).clear();
    if (getEpoch(fromIndex) != epoch) {
      epochsByFirstIndex.put(fromIndex, epoch);
    }
    if (nextEpoch != epoch) {
      epochsByFirstIndex.put(toIndex + 1, nextEpoch);
    }
  }

  /** Returns the ranges in which {@code other} has another epoch, in ascending order. */
  List<Range> listDifferences(EpochRanges other) {
    NavigableSet<Long> boundaries = new TreeSet<>(epochsByFirstIndex.keySet());
    boundaries.addAll(other.epochsByFirstIndex.keySet());
    // Both have NO_EPOCH from the last boundary on.
    return boundaries.stream()
        .filter(index -> getEpoch(index) != other.getEpoch(index))
        .map(index -> new Range(index, boundaries.tailSet(index, false).first() - 1))
        .toList();
  }

  private long getEpoch(long index) {
    Map.Entry<Long, Long> entry = epochsByFirstIndex.floorEntry(index);
    return entry == null ? NO_EPOCH : entry.getValue();
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(epochsByFirstIndex.size());
    epochsByFirstIndex.forEach(
        (firstIndex, epoch) -> {
          writer.writeVarLong(firstIndex);
          writer.writeVarLong(epoch - NO_EPOCH);
        });
  }

  static EpochRanges decode(ByteReader reader) {
    EpochRanges ranges = new EpochRanges();
    for (int count = reader.readVarInt(); count > 0; count--) {
      ranges.epochsByFirstIndex.put(reader.readVarLong(), reader.readVarLong() + NO_EPOCH);
    }
    return ranges;
  }
}
