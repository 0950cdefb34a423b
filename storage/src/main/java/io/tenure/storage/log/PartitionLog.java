package io.tenure.storage.log;

import io.tenure.core.store.ClockSample;
import io.tenure.core.store.IndexGaps;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one partition's records are. Used on the event loop.
 *
 * <p>In index order: {@link #pendingHistory} up to the base, {@link #archiveIndex} up to {@link
 * #archivedIndex}, then {@link #journalRecords}.
 */
final class PartitionLog {
  /** A partition time at which no record has an age. */
  static final long UNKNOWN_TIME = 0;

  final int partition;
  final RecordLocations journalRecords = new RecordLocations();
  ArchiveIndex archiveIndex = new ArchiveIndex();
  private final IndexGaps journalGaps = new IndexGaps();

  /** Prepended records that are only in memory, in descending order from the base. */
  final List<LogRecord> pendingHistory = new ArrayList<>();

  /** Distinguishes this log's archive blocks from those written before a reset. */
  long resetCount;

  /** Rises whenever records are removed. Not stored. */
  long removalCount;

  /** Rises with every reset, also one that keeps records. Not stored. */
  long replacementCount;

  /** Retention has deleted or refused the records below this index (R23). */
  long trimIndex;

  /**
   * The next reset keeps the records up to this index, or none if it is 0. Only a manifest sets it,
   * at a time when the journal has no record of this log, so a replay decides as the process did.
   */
  long keptIndex;

  /** Whether a crash could lose prepended records. */
  boolean historyUnsaved;

  /** The position before the first record on disk. */
  LogPosition base = LogPosition.ORIGIN;

  /** No record up to {@link #base} is newer than this time on the {@link StoreClock}. */
  long baseNanos;

  /**
   * The archived records up to this index are no longer retained because of damage, or 0. Not
   * stored.
   */
  long damagedIndex;

  /** The part of {@link #damagedIndex} that cannot be repaired and will be dropped, or 0. */
  long lostIndex;

  /** The range of the records whose timestamps retention ignores. Not stored. */
  private long firstUndatedIndex;

  private long lastUndatedIndex;

  long archivedIndex;
  long commitIndex;
  long checkpointedIndex;
  long heldAfterIndex = LogStore.NO_HOLD;
  @Nullable ClockSample clockSample;
  boolean commitIndexDirty;
  boolean clockSampleDirty;

  PartitionLog(int partition) {
    this.partition = partition;
  }

  /** Returns the first index that a retained record covers. */
  long getFirstIndex() {
    if (damagedIndex > 0) {
      return damagedIndex + 1;
    }
    return getFirstStoredIndex();
  }

  /** Like {@link #getFirstIndex}, but includes the records before damage that may be repaired. */
  long getFirstStoredIndex() {
    if (lostIndex > 0) {
      return lostIndex + 1;
    }
    return (pendingHistory.isEmpty() ? base.index() : pendingHistory.getLast().getPreviousIndex())
        + 1;
  }

  long getLastIndex() {
    return toLastIndex(journalRecords.getCount());
  }

  /** Returns the log index at which the first {@code count} of {@link #journalRecords} end. */
  long toLastIndex(int count) {
    return journalGaps.toLastIndex(archivedIndex, count);
  }

  /** Adds the next record, whose bytes are at {@code position} of the journal. */
  void addRecord(LogRecord record, long position) {
    keptIndex = 0;
    journalRecords.addRecord(position, record.getBytes());
    journalGaps.addRecord(record.getPreviousIndex(), record.getIndex());
  }

  /** Implements {@link LogStore#ignoreTimestamps}. */
  void ignoreTimestamps(long fromIndex) {
    firstUndatedIndex =
        lastUndatedIndex > archivedIndex ? Math.min(firstUndatedIndex, fromIndex) : fromIndex;
    lastUndatedIndex = getLastIndex();
  }

  /** Returns how many of {@link #journalRecords} precede the first whose timestamp is ignored. */
  int countDatedRecords() {
    if (lastUndatedIndex <= archivedIndex) {
      return journalRecords.getCount();
    }
    return firstUndatedIndex <= archivedIndex ? 0 : toJournalIndex(firstUndatedIndex);
  }

  /** Implements {@link LogStore#countRecords}. */
  long countRecords(long afterIndex, long toIndex) {
    long count =
        Math.max(0, toIndex - Math.max(afterIndex, base.index()))
            - archiveIndex.getGaps().countSkipped(afterIndex, toIndex)
            - journalGaps.countSkipped(afterIndex, toIndex);
    if (afterIndex < base.index()) {
      count += countPendingAbove(afterIndex) - countPendingAbove(Math.max(afterIndex, toIndex));
    }
    return count;
  }

  /** Returns the record of {@link #pendingHistory} that covers {@code index}. */
  LogRecord getPendingRecord(long index) {
    return pendingHistory.get(countPendingAbove(index - 1) - 1);
  }

  private int countPendingAbove(long index) {
    int low = 0;
    int high = pendingHistory.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pendingHistory.get(middle).getIndex() > index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns a lower bound on the partition time at {@code localNanos}, or {@link #UNKNOWN_TIME}.
   */
  long getTimeMicros(long localNanos) {
    return clockSample == null
        ? UNKNOWN_TIME
        : clockSample.timeMicros()
            + Limits.discountDrift(localNanos - clockSample.localNanos()) / 1000;
  }

  boolean isRetained(long index) {
    return index >= getFirstIndex() && index <= getLastIndex();
  }

  /** Converts a log index above {@link #archivedIndex} to an index of {@link #journalRecords}. */
  int toJournalIndex(long index) {
    return journalGaps.toOffset(archivedIndex, index);
  }

  /** Adds {@code block} to {@code index}, unless this log was reset since it was written. */
  void indexBlock(ArchiveBlock block, ArchiveIndex index, boolean prepended) {
    if (resetCount == block.resetCount()) {
      index.addBlock(block, prepended);
    }
  }

  /** Returns the last extent that needs {@code block}, or null. */
  ArchiveIndex.@Nullable Extent findDependentExtent(ArchiveBlock block) {
    return resetCount == block.resetCount() ? archiveIndex.findDependentExtent(block) : null;
  }

  void truncate(long fromIndex) {
    damagedIndex = fromIndex - 1 > base.index() ? Math.min(damagedIndex, fromIndex - 1) : 0;
    lostIndex = Math.min(lostIndex, damagedIndex);
    journalRecords.truncate(
        fromIndex <= archivedIndex ? 0 : toJournalIndex(Math.min(fromIndex, getLastIndex() + 1)));
    journalGaps.removeFrom(fromIndex);
    lastUndatedIndex =
        fromIndex > firstUndatedIndex ? Math.min(lastUndatedIndex, fromIndex - 1) : 0;
    archivedIndex = Math.min(archivedIndex, fromIndex - 1);
    archiveIndex.removeFrom(fromIndex);
    removalCount++;
  }

  /** Returns the last index that a reset to {@code newBase} keeps, or 0. */
  long getKeptIndex(LogPosition newBase) {
    return keptIndex <= newBase.index() ? keptIndex : 0;
  }

  /** A reset to index 0 deletes the replica, so it also drops the clock sample. */
  void reset(LogPosition newBase, long newBaseNanos) {
    long lastKeptIndex = getKeptIndex(newBase);
    truncate(lastKeptIndex == 0 ? 0 : lastKeptIndex + 1);
    resetCount += lastKeptIndex == 0 ? 1 : 0;
    replacementCount++;
    keptIndex = 0;
    damagedIndex = 0;
    lostIndex = 0;
    pendingHistory.clear();
    historyUnsaved = false;
    baseNanos = newBaseNanos;
    base = newBase;
    archivedIndex = newBase.index();
    commitIndex = newBase.index();
    checkpointedIndex = newBase.index();
    if (newBase.index() == 0) {
      clockSample = null;
    }
  }

  /** Removes the records up to {@code position}, which are archived and checkpointed. */
  void removeThrough(LogPosition position, long newBaseNanos) {
    archiveIndex.removeThrough(position.index());
    raiseTrimIndex(position.index() + 1);
    removalCount++;
    if (position.index() > base.index()) {
      advanceBase(position, newBaseNanos);
    }
  }

  void raiseTrimIndex(long index) {
    trimIndex = Math.max(trimIndex, index);
  }

  /** Retains the archived records again that adjoin the base, once a copy has closed the gap. */
  void lowerBase() {
    long index = archiveIndex.getLastMissingIndex(base.index());
    if (index < base.index() && pendingHistory.isEmpty()) {
      base = new LogPosition(0, index);
    }
  }

  boolean isPending(long index) {
    return index <= base.index()
        && !pendingHistory.isEmpty()
        && index > pendingHistory.getLast().getPreviousIndex();
  }

  /** Ends the retention of the checkpointed records up to {@code newBase}. */
  void advanceBase(LogPosition newBase, long newBaseNanos) {
    pendingHistory.clear();
    historyUnsaved = false;
    if (damagedIndex <= newBase.index()) {
      damagedIndex = 0;
    }
    if (lostIndex <= newBase.index()) {
      lostIndex = 0;
    }
    base = newBase;
    baseNanos = newBaseNanos;
    removalCount++;
  }

  /**
   * Directs reads of the records before journal position {@code endPosition} to {@link
   * #archiveIndex}, which has received their blocks.
   */
  void markArchived(long endPosition) {
    int count = journalRecords.countBefore(endPosition);
    journalRecords.removeFirst(count);
    archivedIndex = toLastIndex(count);
    journalGaps.removeThrough(archivedIndex);
    // The blocks include any records that were truncated while the file was written.
    archiveIndex.removeFrom(archivedIndex + 1);
  }
}
