package io.tenure.verification.simulator;

import io.tenure.protocol.log.LogRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log, as the calls to its store describe it. After a restart it knows only the
 * records that the node has read or written since.
 */
public final class LogMirror {
  private final NavigableMap<Long, LogRecord> recordsByIndex = new TreeMap<>();
  private final Set<LogRecord> savedRecords = new HashSet<>();
  private long baseIndex;
  private long commitIndex;
  private long durableIndex;
  private long lastIndex;
  private long droppedIndex;

  LogMirror() {}

  /** Returns the index before the first record, as of the last recovery or reset. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /**
   * Returns the highest index that the store has reported as not retained, since it last stored
   * older records. A drop is not durable at once, so the store may list them again after a restart.
   */
  public long getDroppedIndex() {
    return droppedIndex;
  }

  void setDroppedIndex(long index) {
    droppedIndex = index;
  }

  public @Nullable LogRecord findRecord(long index) {
    return recordsByIndex.get(index);
  }

  /** Returns the known records at and above {@code fromIndex}, in order. */
  public Collection<LogRecord> getRecordsFrom(long fromIndex) {
    return Collections.unmodifiableCollection(recordsByIndex.tailMap(fromIndex).values());
  }

  /**
   * Returns whether the log is durable up to the index of {@code record}, and no other record is
   * known to cover that index.
   */
  public boolean isDurable(LogRecord record) {
    Map.Entry<Long, LogRecord> next = recordsByIndex.ceilingEntry(record.getIndex());
    boolean known = next != null && next.getValue().getPreviousIndex() < record.getIndex();
    return record.getIndex() <= durableIndex && (!known || next.getValue().equals(record));
  }

  /** Returns whether the node has saved {@code record} as lost (R7). */
  public boolean isSaved(LogRecord record) {
    return savedRecords.contains(record);
  }

  void markSaved(List<LogRecord> records) {
    savedRecords.addAll(records);
  }

  void addRecord(LogRecord record) {
    recordsByIndex.put(record.getIndex(), record);
    lastIndex = Math.max(lastIndex, record.getIndex());
  }

  @SuppressWarnings("ReferenceEquality") // An equal record that was appended again is not durable.
  void markDurable(LogRecord record) {
    if (findRecord(record.getIndex()) == record) {
      durableIndex = record.getIndex();
    }
  }

  void markCommitted(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  void truncate(long fromIndex) {
    recordsByIndex.tailMap(fromIndex).clear();
    lastIndex = Math.min(lastIndex, fromIndex - 1);
    durableIndex = Math.min(durableIndex, lastIndex);
  }

  void reset(long newBaseIndex, long newCommitIndex, long newLastIndex) {
    recordsByIndex.clear();
    baseIndex = newBaseIndex;
    commitIndex = newCommitIndex;
    lastIndex = newLastIndex;
    durableIndex = newLastIndex;
  }

  @Override
  public String toString() {
    return "log(base=%d, committed=%d, durable=%d, last=%d)"
        .formatted(baseIndex, commitIndex, durableIndex, lastIndex);
  }
}
