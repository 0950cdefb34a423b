package io.tenure.storage.log;

import io.tenure.core.NodeContext;
import io.tenure.core.store.AgeSample;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.DiskUsage;
import io.tenure.core.store.HistoryBounds;
import io.tenure.core.store.HistorySource;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.RecoveredLog;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Directory;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.ScheduledTask;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * A {@link LogStore} made of one journal for all partitions and an archive. docs/formats/storage.md
 * describes the files.
 */
public final class DiskLogStore implements LogStore, Closeable {
  static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext context;
  private final UUID bootId;
  private final LogTable table;
  private final DiskSpace space;
  private final ArchiveDamage damage;
  private final BlockRepairs repairs;
  private final Journal journal;
  private final LogReader reader;
  private final Retention retention;
  private final HistoryBuffer history;
  private final KeepRequests keepRequests;
  private final Archiver archiver;
  private final LostRecordFiles lostRecordFiles;
  private final List<RecoveredLog> recoveredLogs;

  /** The logs whose commit index or clock sample joins the next batch. */
  private final List<PartitionLog> dirtyLogs = new ArrayList<>();

  private LongConsumer syncListener = sequence -> {};
  private ScheduledTask tick;
  private boolean changedSinceTick;
  private boolean segmentChanged;
  private long segmentStartNanos;
  private StoreCounter syncedCounter;

  /** 0 until the process has registered. */
  private long incarnation;

  private DiskLogStore(NodeContext context, UUID bootId, DiskSpace space, Recovery recovery)
      throws IOException {
    this.context = context;
    this.bootId = bootId;
    this.space = space;
    table = recovery.table;
    damage = recovery.damage;
    syncedCounter = table.counter;
    SegmentPool pool =
        new SegmentPool(context, recovery.directory, space, recovery.segments.getLast());
    journal = new Journal(context, space, pool, recovery.segments, new JournalListener());
    lostRecordFiles = new LostRecordFiles(context, recovery.directory, space);
    repairs = new BlockRepairs(context, table, damage, this::startArchiveJob);
    reader = new LogReader(context, recovery.directory, journal, repairs);
    retention = new Retention(context, table, space, damage, recovery.archiveFiles);
    history = new HistoryBuffer(context, table, retention);
    keepRequests = new KeepRequests(journal, space);
    archiver =
        new Archiver(
            context, recovery, space, journal, reader, retention, history, repairs, keepRequests);
    tick = context.loop().schedule(TICK_NANOS, this::onTick);
    segmentStartNanos = context.loop().getNanos();
    changedSinceTick = !table.getLogs().isEmpty();
    // This entry tells a later replay which boot the clock samples after it belong to.
    saveStoreClock();
    recoveredLogs =
        table.getLogs().stream()
            .filter(log -> log.getLastIndex() > 0 || log.clockSample != null)
            .map(
                log ->
                    new RecoveredLog(
                        log.partition,
                        log.base,
                        log.getLastIndex(),
                        log.commitIndex,
                        log.clockSample))
            .sorted(Comparator.comparingInt(RecoveredLog::partition))
            .toList();
    pool.prepareSpare();
    context.admission().commitWindow().addBacklogSource(journal::getArchiveBacklog);
  }

  /**
   * Recovers the store in {@code directory}, or creates one if it is empty. Blocks; call it on the
   * event loop.
   *
   * @param bootId identifies the run of the machine to which {@link EventLoop#getNanos} refers
   * @throws DataDamagedException if synced data outside the archive is damaged or missing
   * @throws IOException if the files have another cluster id or format version
   */
  public static DiskLogStore open(NodeContext context, Directory directory, UUID bootId)
      throws IOException {
    return open(context, directory, directory, bootId);
  }

  /** Opens a store that also watches the free space of {@code stateDirectory}. */
  public static DiskLogStore open(
      NodeContext context, Directory directory, Directory stateDirectory, UUID bootId)
      throws IOException {
    return new DiskLogStore(
        context,
        bootId,
        new DiskSpace(context.settings(), directory, stateDirectory),
        Recovery.recoverStore(context, directory));
  }

  @Override
  public List<RecoveredLog> getRecoveredLogs() {
    return recoveredLogs;
  }

  @Override
  public void setSyncListener(LongConsumer listener) {
    syncListener = listener;
  }

  @Override
  public long append(int partition, LogRecord record) {
    PartitionLog log = table.getLog(partition);
    if (record.getPreviousIndex() != log.getLastIndex()) {
      throw new IllegalStateException(
          "partition %d: record index %d does not follow lastIndex %d"
              .formatted(partition, record.getIndex(), log.getLastIndex()));
    }
    record.encode(startEntry(EntryType.RECORD, log));
    log.addRecord(record, journal.getPosition() - record.getSize());
    changedSinceTick = true;
    return journal.requestSync();
  }

  @Override
  public void ignoreTimestamps(int partition, long fromIndex) {
    table.getLog(partition).ignoreTimestamps(fromIndex);
  }

  @Override
  public void truncate(int partition, long fromIndex) {
    PartitionLog log = table.getLog(partition);
    Invariants.checkInvariant(
        fromIndex > log.commitIndex,
        "partition %d: fromIndex %d of a truncation is not above commitIndex %d",
        partition,
        fromIndex,
        log.commitIndex);
    if (fromIndex <= log.getLastIndex()) {
      log.truncate(fromIndex);
      startEntry(EntryType.TRUNCATE, log).writeVarLong(fromIndex);
      changedSinceTick = true;
      journal.requestSync();
    }
  }

  @Override
  public void reset(int partition, LogPosition base, Runnable onDurable) {
    PartitionLog log = table.getLog(partition);
    log.reset(base, table.clock.getElapsedNanos(context.loop().getNanos()));
    ByteWriter entry = startEntry(EntryType.RESET_AND_TIME, log);
    base.encode(entry);
    entry.writeVarLong(log.baseNanos);
    changedSinceTick = true;
    journal.requestSync(onDurable);
  }

  @Override
  public void keepHistory(int partition, long toIndex, Runnable onDurable) {
    addKeepRequest(partition, toIndex, /* storesTrim= */ true, onDurable);
  }

  @Override
  public void keepLevel2History(int partition, long toIndex, Runnable onDurable) {
    addKeepRequest(partition, toIndex, /* storesTrim= */ false, onDurable);
  }

  private void addKeepRequest(int partition, long toIndex, boolean storesTrim, Runnable onDurable) {
    PartitionLog log = table.getLog(partition);
    Invariants.checkInvariant(
        toIndex <= log.commitIndex,
        "partition %d: toIndex %d of the kept history is above commitIndex %d",
        partition,
        toIndex,
        log.commitIndex);
    keepRequests.addRequest(
        log, toIndex < getFirstIntactIndex(partition) ? 0 : toIndex, storesTrim, onDurable);
    archiver.startNextJob();
  }

  @Override
  public void markTrimmed(int partition) {
    PartitionLog log = table.getLog(partition);
    keepRequests.trimRecords(log, log.commitIndex);
  }

  @Override
  public HistoryBounds getHistoryBounds(int partition) {
    PartitionLog log = table.getLog(partition);
    // A deleted replica that has replayed the log has the records below its mark again.
    long trimIndex =
        log.getLastIndex() == 0 ? log.trimIndex : Math.min(log.trimIndex, log.getFirstIndex());
    return new HistoryBounds(
        getFirstIntactIndex(partition),
        log.getFirstIndex(),
        Math.max(trimIndex, retention.getDeferredIndex(partition) + 1),
        !log.historyUnsaved);
  }

  @Override
  public void saveClockSample(int partition, ClockSample sample) {
    PartitionLog log = table.getLog(partition);
    addDirtyLog(log);
    log.clockSample = sample;
    log.clockSampleDirty = true;
  }

  @Override
  public void markCommitted(int partition, long commitIndex) {
    PartitionLog log = table.getLog(partition);
    if (commitIndex > log.getLastIndex()) {
      throw new IllegalStateException(
          "partition %d: commitIndex %d is above lastIndex %d"
              .formatted(partition, commitIndex, log.getLastIndex()));
    }
    if (commitIndex > log.commitIndex) {
      addDirtyLog(log);
      log.commitIndex = commitIndex;
      log.commitIndexDirty = true;
    }
  }

  @Override
  public void markCheckpointed(int partition, long index) {
    PartitionLog log = table.getLog(partition);
    log.checkpointedIndex = Math.max(log.checkpointedIndex, Math.min(index, log.getLastIndex()));
    markCommitted(partition, log.checkpointedIndex);
  }

  @Override
  public void holdRecords(int partition, long afterIndex) {
    table.getLog(partition).heldAfterIndex = afterIndex;
  }

  @Override
  public long getFirstIndex(int partition) {
    PartitionLog log = table.findLog(partition);
    return log == null ? 1 : log.getFirstIndex();
  }

  @Override
  public long getFirstIntactIndex(int partition) {
    PartitionLog log = table.findLog(partition);
    return log == null ? 1 : Math.min(log.getFirstIndex(), log.archiveIndex.getFirstIndex());
  }

  @Override
  public long getLastIntactIndex(int partition, long maxIndex) {
    PartitionLog log = table.getLog(partition);
    long index = Math.min(maxIndex, log.getLastIndex());
    return log.isRetained(index) ? index : log.archiveIndex.getLastIndex(index);
  }

  @Override
  public long reserveEarliestIndex(int partition) {
    return Math.max(getFirstIndex(partition), retention.deferDeletions(partition) + 1);
  }

  @Override
  public long countRecords(int partition, long afterIndex, long toIndex) {
    return table.getLog(partition).countRecords(afterIndex, toIndex);
  }

  @Override
  public void saveLostRecords(
      int partition, LogPosition lastPosition, List<LogRecord> records, Runnable onDurable) {
    lostRecordFiles.saveRecords(partition, lastPosition, records, onDurable);
  }

  @Override
  public int getLostRecordFileCount() {
    return lostRecordFiles.getFileCount();
  }

  @Override
  public void read(
      int partition,
      long fromIndex,
      long toIndex,
      int maxBytes,
      Consumer<List<LogRecord>> callback) {
    reader.read(
        table.getLog(partition), fromIndex, toIndex, LogReader.Mode.FORWARD, maxBytes, callback);
  }

  @Override
  public void readBackward(
      int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback) {
    reader.read(table.getLog(partition), 0, toIndex, LogReader.Mode.BACKWARD, maxBytes, callback);
  }

  @Override
  public void readIntactBackward(
      int partition, long toIndex, int maxBytes, Consumer<List<LogRecord>> callback) {
    reader.read(
        table.getLog(partition), 0, toIndex, LogReader.Mode.INTACT_BACKWARD, maxBytes, callback);
  }

  @Override
  public long getOldestReadId() {
    return reader.getOldestReadId();
  }

  @Override
  public void setHistorySource(HistorySource source) {
    repairs.setSource(source);
  }

  @Override
  public void prependHistory(int partition, List<LogRecord> records, Consumer<Boolean> callback) {
    history.addRecords(table.getLog(partition), records, callback);
    archiver.startNextJob();
  }

  @Override
  public boolean needsCheckpoint() {
    return retention.needsCheckpoint() || damage.needsCheckpoint();
  }

  @Override
  public List<Integer> takeDamagedPartitions() {
    return damage.takeDroppedPartitions();
  }

  @Override
  public DiskUsage getDiskUsage() {
    return space.getUsage(retention.getTotalBytes(), bootId);
  }

  @Override
  public boolean isNearlyFull() {
    return space.isNearlyFull();
  }

  @Override
  public boolean isReserveLow() {
    return space.isReserveLow();
  }

  @Override
  public boolean mayLackHistory(int partition) {
    PartitionLog log = table.findLog(partition);
    return log != null
        && log.getFirstIndex() > 1
        && (log.base.primaryEpoch() == 0 || log.damagedIndex > 0)
        && getMissingHistoryAge(partition).compareTo(context.settings().retention) < 0;
  }

  @Override
  public boolean hasCapacityForHistory() {
    return retention.hasRegainedCapacity();
  }

  @Override
  public void saveMapVersion(long mapVersion, long leaderId) {
    if (mapVersion > table.mapVersion) {
      table.mapVersion = mapVersion;
      table.mapLeaderId = leaderId;
      journal.getBuffer().writeEnum(EntryType.MAP_VERSION_AND_LEADER);
      table.encodeMapVersion(journal.getBuffer());
      changedSinceTick = true;
      journal.requestSync();
    }
  }

  @Override
  public long getMapVersion() {
    return table.mapVersion;
  }

  @Override
  public long getMapLeaderId() {
    return table.mapLeaderId;
  }

  @Override
  public StoreCounter getSyncedCounter() {
    return syncedCounter;
  }

  @Override
  public void startIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
  }

  @Override
  public void requestSync(Runnable onDurable) {
    journal.requestSync(onDurable);
  }

  @Override
  public Duration getAgeBound(int partition, long index) {
    PartitionLog log = table.getLog(partition);
    if (index > log.archivedIndex) {
      return Duration.ZERO;
    }
    ArchiveFile file =
        index <= Math.max(log.base.index(), log.damagedIndex)
            ? null
            : retention.getFilesById().get(log.archiveIndex.getExtent(index).firstFileId());
    return Duration.ofNanos(
        file == null ? retention.getOldestAgeNanos() : retention.getAgeNanos(file));
  }

  @Override
  public Duration getMissingHistoryAge(int partition) {
    PartitionLog log = table.getLog(partition);
    return log.damagedIndex > 0
        ? Duration.ZERO
        : Duration.ofNanos(table.clock.getElapsedNanos(context.loop().getNanos()) - log.baseNanos);
  }

  @Override
  public Duration estimateRetention() {
    return retention.estimateWindow();
  }

  /**
   * Adds {@link io.tenure.runtime.StateStore#getCompactionBytes} to the reserve of the state's
   * disk.
   */
  public void setCompactionSource(LongSupplier source) {
    space.setCompactionSource(source);
  }

  /** Counts {@link io.tenure.runtime.StateStore#getGarbageBytes} as reclaimable. */
  public void setGarbageSource(LongSupplier source) {
    space.setGarbageSource(source);
  }

  /**
   * Returns the lowest stored index of each log that has a record. Allowed after {@link #close}.
   */
  public Map<Integer, Long> getIntactIndexesByPartition() {
    return table.getLogs().stream()
        .filter(log -> getFirstIntactIndex(log.partition) <= log.getLastIndex())
        .collect(Collectors.toMap(log -> log.partition, log -> getFirstIntactIndex(log.partition)));
  }

  /** Returns the size of the archive's files. */
  public long getArchiveBytes() {
    return retention.getTotalBytes();
  }

  /** Returns a lower bound on the age of the oldest archive file, or else of the journal. */
  public Duration getHistoryAge() {
    return Duration.ofNanos(
        retention.getFilesById().isEmpty()
            ? context.loop().getNanos() - segmentStartNanos
            : retention.getOldestAgeNanos());
  }

  /** Releases the files without a sync. Call it after the workers have stopped. */
  @Override
  public void close() throws IOException {
    tick.cancel();
    journal.close();
    reader.close();
  }

  private ByteWriter startEntry(EntryType type, PartitionLog log) {
    ByteWriter buffer = journal.getBuffer();
    buffer.writeEnum(type);
    buffer.writeVarInt(log.partition);
    return buffer;
  }

  private void startArchiveJob() {
    archiver.startNextJob();
  }

  private void addDirtyLog(PartitionLog log) {
    if (!log.commitIndexDirty && !log.clockSampleDirty) {
      dirtyLogs.add(log);
    }
  }

  StoreClock getStoreClock() {
    return table.clock;
  }

  private void saveStoreClock() {
    table.advanceClock(bootId, context.loop().getNanos());
    journal.getBuffer().writeEnum(EntryType.STORE_CLOCK);
    table.encodeClock(journal.getBuffer());
  }

  private void onTick() {
    tick = context.loop().schedule(TICK_NANOS, this::onTick);
    long nowNanos = context.loop().getNanos();
    // This batch raises the counter of an idle node (R19). It also proves that the previous batch
    // was synced, so that damage to that one is not mistaken for a torn write.
    saveStoreClock();
    journal.requestSync();
    segmentChanged |= changedSinceTick;
    changedSinceTick = false;
    if (segmentChanged
        && nowNanos - segmentStartNanos
            >= context.settings().retention.toNanos() / AgeSplitter.MIN_FILES_PER_WINDOW) {
      // A segment that fills slowly is archived early, so that its records expire.
      journal.requestRotation();
    }
    repairs.onTick();
    archiver.onTick();
    lostRecordFiles.onTick();
  }

  private final class JournalListener implements Journal.Listener {
    /**
     * A batch is atomic, so writing only the latest values at its end preserves the order of calls.
     */
    @Override
    public void onBatchClosing() {
      for (PartitionLog log : dirtyLogs) {
        if (log.commitIndexDirty) {
          startEntry(EntryType.COMMIT, log).writeVarLong(log.commitIndex);
        }
        if (log.clockSampleDirty && log.clockSample != null) {
          LogTable.encodeSample(log.clockSample, startEntry(EntryType.CLOCK_SAMPLE, log));
          if (!log.clockSample.ageSamples().isEmpty()) {
            AgeSample.encodeList(
                log.clockSample.ageSamples(), startEntry(EntryType.AGE_SAMPLES, log));
          }
        }
        log.commitIndexDirty = false;
        log.clockSampleDirty = false;
      }
      dirtyLogs.clear();
      if (incarnation > 0) {
        table.counter = table.counter.advance(incarnation);
        journal.getBuffer().writeEnum(EntryType.COUNTER);
        table.counter.encode(journal.getBuffer());
      }
    }

    @Override
    public void onDurable(long sequence) {
      // The next batch closes only after this call.
      syncedCounter = table.counter;
      syncListener.accept(sequence);
    }

    @Override
    public void onSegmentFull() {
      segmentChanged = false;
      segmentStartNanos = context.loop().getNanos();
      // Planning visits every log, so it runs after the batch has been handed to the sync worker.
      context.loop().execute(archiver::startNextJob);
    }
  }
}
