package io.tenure.core.store;

import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The logs of all of a node's replicas. Used on the event loop; no method blocks, and callbacks run
 * later on the loop.
 *
 * <p>Changes take effect at once, and become durable in call order: a crash keeps a prefix of them.
 *
 * <p>A record may skip indexes (R7), and then covers all those after its {@link
 * LogRecord#getPreviousIndex}. An index in a read stands for the record that covers it.
 */
public interface LogStore {
  /** The argument of {@link #holdRecords} that holds no record. */
  long NO_HOLD = Long.MAX_VALUE;

  /**
   * Returns the logs found at start-up, in order of partition. Any other log is empty, with base
   * index 0.
   */
  List<RecoveredLog> getRecoveredLogs();

  /** Sets the listener that is told the highest durable sequence after each sync. */
  void setSyncListener(LongConsumer listener);

  /**
   * Appends the record after the partition's last one and returns its sequence, which rises with
   * every call. The store starts the sync itself.
   */
  long append(int partition, LogRecord record);

  /**
   * Makes retention ignore the timestamps of the appended records from {@code fromIndex} on, which
   * may be too early. Those that are not archived yet count as created when they are. It is not
   * stored.
   */
  void ignoreTimestamps(int partition, long fromIndex);

  /** Removes the uncommitted records at and above {@code fromIndex}. */
  void truncate(int partition, long fromIndex);

  /**
   * Removes the partition's log, apart from what {@link #keepHistory} keeps, so that its next
   * record follows {@code base}. The trim mark stays.
   */
  void reset(int partition, LogPosition base, Runnable onDurable);

  /**
   * Makes the next {@link #reset} keep the committed records up to {@code toIndex}, unless its base
   * is lower or an append precedes it. That also holds after a crash. If the disk is short of
   * space, the records count as trimmed instead.
   *
   * @param toIndex 0 keeps no record
   * @param onDurable runs once this and every earlier change is durable
   */
  void keepHistory(int partition, long toIndex, Runnable onDurable);

  /**
   * Like {@link #keepHistory}, in the formats of release 0.2.0: a shortage of space writes no trim
   * entry to the journal.
   */
  void keepLevel2History(int partition, long toIndex, Runnable onDurable);

  /**
   * Raises the trim mark past the committed records, which are about to be deleted for space. It
   * needs feature level 3, and causes no sync of its own.
   */
  void markTrimmed(int partition);

  HistoryBounds getHistoryBounds(int partition);

  /** Replaces the partition's clock sample. It causes no sync of its own. */
  void saveClockSample(int partition, ClockSample sample);

  /**
   * Notes that the records up to {@code commitIndex}, which are durable, are committed. It causes
   * no sync of its own.
   */
  void markCommitted(int partition, long commitIndex);

  /** Allows retention to delete the records up to {@code index}, which flushed state covers. */
  void markCheckpointed(int partition, long index);

  /**
   * Keeps the records above {@code afterIndex} beyond {@code retention} and {@code
   * retention_bytes}, while the history is no larger than the available disk space. It replaces the
   * partition's previous hold, and is not stored.
   */
  void holdRecords(int partition, long afterIndex);

  /** Returns the first index that a retained record covers, or else that the next record will. */
  long getFirstIndex(int partition);

  /**
   * Like {@link #getFirstIndex}, but includes the records before a snapshot, or before damage that
   * awaits its repair or copy. The store may lack some of the records between the two indexes.
   */
  long getFirstIntactIndex(int partition);

  /** Returns the highest index up to {@code maxIndex} that a stored record covers, or 0. */
  long getLastIntactIndex(int partition, long maxIndex);

  /**
   * Returns the first index for a new reader of the earliest record, and defers the deletion of the
   * records from there. It is {@link #getFirstIndex}, unless that record is past the retention and
   * kept only for an earlier reader.
   */
  long reserveEarliestIndex(int partition);

  /** Returns how many records of the retained range {@code (afterIndex, toIndex]} exist. */
  long countRecords(int partition, long afterIndex, long toIndex);

  /**
   * Writes records that the partition's history lacks (R7) to a file that only the operator
   * deletes. It waits while the disk is full.
   *
   * @param lastPosition names the file; {@code records} end there, and are empty if not retained
   */
  void saveLostRecords(
      int partition, LogPosition lastPosition, List<LogRecord> records, Runnable onDurable);

  /** Returns the number of files of {@link #saveLostRecords} that existed about a second ago. */
  int getLostRecordFileCount();

  /**
   * Returns an upper bound on the age that retention assigns to the retained record at {@code
   * index}.
   */
  Duration getAgeBound(int partition, long index);

  /** Returns a lower bound on the age of every record before {@link #getFirstIndex}. */
  Duration getMissingHistoryAge(int partition);

  /**
   * Returns the age at which records are deleted: the setting, or less if the history reaches its
   * byte cap first.
   */
  Duration estimateRetention();

  /**
   * Reads consecutive durable records from {@code fromIndex}, up to {@code toIndex} inclusive or
   * about {@code maxBytes}.
   *
   * <p>The result is empty only if {@code fromIndex} is not retained. A read that finds damage
   * waits up to 3 s for its repair. The records up to the damage are then not retained until the
   * repair succeeds.
   */
  void read(
      int partition,
      long fromIndex,
      long toIndex,
      int maxBytes,
      Consumer<List<LogRecord>> callback);

  /**
   * Reads about {@code maxBytes} of consecutive committed records that end at {@code toIndex}, in
   * ascending order. The result is empty only if {@code toIndex} is not retained.
   */
  void readBackward(int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback);

  /**
   * Like {@link #readBackward}, for another replica. It ends at damage instead of waiting, and also
   * reads the records from {@link #getFirstIntactIndex} on.
   */
  void readIntactBackward(
      int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback);

  /**
   * Returns an id of the oldest read that the disk has not answered, or {@link
   * io.tenure.core.ProgressTimer#IDLE}. A read that waits for a sync or a repair does not count.
   * The id changes whenever that read makes progress.
   */
  long getOldestReadId();

  /** Enables repairs. Without a source, the history up to any damage is dropped at once. */
  void setHistorySource(HistorySource source);

  /**
   * Adds committed {@code records} that end just before the first index. A crash may lose them. The
   * new base has primary epoch 0. If they reach the intact records before a gap of the log, those
   * are retained again instead, so the first index can differ from that of {@code records}.
   *
   * @param callback gets false if they no longer adjoin the log, or retention has no room for them
   */
  void prependHistory(int partition, List<LogRecord> records, Consumer<Boolean> callback);

  /**
   * Returns whether deleting expired or damaged history is waiting for {@link #markCheckpointed}.
   */
  boolean needsCheckpoint();

  /**
   * Returns, once, the partitions that have dropped damaged history and can take it back through
   * {@link #prependHistory}.
   */
  default List<Integer> takeDamagedPartitions() {
    return List.of();
  }

  /** Returns whether the remaining space is reserved for deletes, renewals and releases (R16). */
  boolean isNearlyFull();

  /** Returns whether half of that reserve is spent. */
  boolean isReserveLow();

  DiskUsage getDiskUsage();

  /**
   * Returns whether the log starts where a rebuild, damage or a lack of disk space left it, so that
   * peers may hold older records within the retention. Such a base has primary epoch 0.
   */
  boolean mayLackHistory(int partition);

  /**
   * Returns whether the retained history is below its size limit, and that limit has risen
   * noticeably since it last caused a deletion or a refusal.
   */
  boolean hasCapacityForHistory();

  /**
   * Saves the highest map version that this node has seen, with the id of the manager leader that
   * wrote it (R17), and starts a sync.
   */
  void saveMapVersion(long mapVersion, long leaderId);

  long getMapVersion();

  /** Returns the id that was saved with {@link #getMapVersion}, or 0 if none was. */
  long getMapLeaderId();

  /**
   * Returns the counter of the last synced batch (R19). Until {@link #startIncarnation} it is the
   * counter that was found at start-up.
   */
  StoreCounter getSyncedCounter();

  /**
   * Makes the counter rise under {@code incarnation}, with every sync and at least once a second.
   */
  void startIncarnation(long incarnation);

  /** Starts a sync. {@code onDurable} runs once every earlier change is durable. */
  void requestSync(Runnable onDurable);
}
