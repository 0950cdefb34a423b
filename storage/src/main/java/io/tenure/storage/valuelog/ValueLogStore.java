package io.tenure.storage.valuelog;

import io.tenure.core.state.format.DamagedRowException;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.StateStore;
import io.tenure.storage.disk.FileCache;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link StateStore} that keeps the values of key rows in a log, and finds them through a hash
 * index in memory. See journal/value-log.md.
 *
 * <p>An ordered store holds everything else: a marker for each key in the log, the index's journal,
 * the rows of other sections, and inline key rows. Those are the ones for which the index had no
 * memory, and those of release 0.1.0. It is the only point of commit, so recovery never parses the
 * log. <b>It must call {@link #syncValues} before it makes a batch durable.</b>
 */
public final class ValueLogStore implements StateStore {
  /** An estimate of a row's key and index entry in the ordered store. */
  private static final int ORDERED_BYTES_PER_ROW = 48;

  private static final Logger LOGGER = LoggerFactory.getLogger(ValueLogStore.class);

  /** The collector's pause after each chunk, at a pressure of 1. It is 0 from 1.5 on. */
  private static final long MAX_STEP_PAUSE_NANOS = 60_000_000;

  private static final long IDLE_PAUSE_NANOS = 200_000_000;

  /** Above this pressure the writer collects too, which slows it and so the clients. */
  private static final double WRITER_COLLECTION_PRESSURE = 2;

  private static final int WRITER_STEPS_PER_CHUNK = 4;

  private final StateStore ordered;
  private final ValueLog log;
  private final RowIndex index;
  private final GarbageCollector collector;
  private final InlineRowCounter inlineRows;
  private final Set<ValueLogView> openViews = ConcurrentHashMap.newKeySet();
  private final RecordBuffer records = new RecordBuffer();
  private final Thread backgroundThread =
      Thread.ofPlatform().name("state-collector").daemon().unstarted(this::runBackgroundWork);
  private long uncheckedBytes;
  private volatile boolean closed;

  private ValueLogStore(StateStore ordered, ValueLog log, RowIndex index) {
    this.ordered = ordered;
    this.log = log;
    this.index = index;
    this.collector = new GarbageCollector(log, index);
    this.inlineRows = new InlineRowCounter(ordered);
  }

  /**
   * Loads the index from {@code ordered}, all of which is durable. The new store owns it.
   *
   * @param cacheOpener opens the cache of a file in {@code directory}
   * @param random makes the secret of a new index
   * @throws DataDamagedException if the index is damaged, or a file that it needs is missing
   */
  public static ValueLogStore open(
      StateStore ordered,
      Directory directory,
      Function<String, FileCache> cacheOpener,
      ValueLogOptions options,
      RandomGenerator random)
      throws IOException {
    ValueLog log = new ValueLog(directory, cacheOpener, options);
    RowIndex index = null;
    boolean opened = false;
    try {
      log.openSegments();
      index = new RowIndex(ordered, log, random);
      index.loadGroups();
      log.getSegments().forEach(segment -> segment.obsolete = log.isDead(segment));
      opened = true;
      return new ValueLogStore(ordered, log, index);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    } catch (MalformedDataException failure) {
      throw new DataDamagedException("state store: " + failure.getMessage(), failure);
    } finally {
      if (!opened) {
        closeParts(ordered, log, index);
      }
    }
  }

  /** Starts the thread that collects garbage. */
  public void startBackgroundWork() {
    backgroundThread.start();
  }

  /** Makes durable the values of all batches that the ordered store has received. */
  public void syncValues() throws IOException {
    log.syncRecords();
  }

  @Override
  public byte @Nullable [] tryGetValue(byte[] key) {
    RowGroup group = index.findGroup(key);
    if (group == null) {
      return WOULD_BLOCK;
    }
    long location =
        group.acquireLocation(index.hasher.computeHash(key), null, /* mayBlock= */ false);
    if (location == RowGroup.BUSY || location == Location.NONE) {
      return location == RowGroup.BUSY || group.hasInlineRows ? WOULD_BLOCK : null;
    }
    Segment segment = log.getSegment(location);
    byte[] record;
    try {
      record = segment.tryReadRecord(location);
    } finally {
      segment.releaseReference();
    }
    byte[] value = record == null ? null : RecordBuffer.decodeValue(key, record);
    return value == null ? WOULD_BLOCK : value;
  }

  @Override
  public boolean mayHaveDeadline(byte[] key) {
    RowGroup group = index.findGroup(key);
    if (group == null) {
      return true;
    }
    long location = group.findLocation(index.hasher.computeHash(key), /* mayBlock= */ true);
    return location == Location.NONE ? group.hasInlineRows : Location.hasDeadline(location);
  }

  @Override
  public CompletableFuture<RowUsage> measureKeyRows(byte[] sectionStart) {
    RowGroup group = index.findGroup(sectionStart);
    RowUsage indexed = group == null ? RowUsage.NONE : group.getUsage();
    // Rows without a group are from release 0.1.0.
    return group != null && !group.hasInlineRows
        ? CompletableFuture.completedFuture(indexed)
        : inlineRows.requestCount(RowGroup.computeId(sectionStart)).thenApply(indexed::add);
  }

  @Override
  public List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException {
    return getLeadingValues(keys, Long.MAX_VALUE);
  }

  @Override
  public List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes)
      throws IOException {
    try (RowReads reads = new RowReads(log)) {
      for (byte[] key : keys) {
        if (!tryAddRead(key, reads)) {
          addReadBetweenCommits(key, reads);
        }
        if (reads.getByteCount() > maxBytes) {
          break;
        }
      }
      List<byte @Nullable []> values = new ArrayList<>(reads.getRowCount());
      // A compressed value's size is known only now.
      long valueBytes = 0;
      for (int i = 0; i < reads.getRowCount() && valueBytes <= maxBytes; i++) {
        byte[] value = reads.getValue(i);
        values.add(value);
        valueBytes += value == null ? 0 : value.length;
      }
      return values;
    }
  }

  @Override
  public synchronized void writeBatch(Consumer<Batch> producer) throws IOException {
    index.checkHealthy();
    uncheckedBytes +=
        new BatchWriter(ordered, log, index, records, this::awaitDiskSpace).writeBatch(producer);
    long stepCount = WRITER_STEPS_PER_CHUNK * (uncheckedBytes / log.options.getChunkBytes());
    uncheckedBytes %= log.options.getChunkBytes();
    while (stepCount > 0
        && collector.measurePressure() > WRITER_COLLECTION_PRESSURE
        && collector.runStep()) {
      stepCount--;
    }
  }

  @Override
  public void flush() throws IOException {
    index.flushChanges(/* paced= */ false);
  }

  @Override
  public long estimateKeyBytes(byte[] sectionStart) {
    RowGroup group = index.findGroup(sectionStart);
    RowUsage indexed = group == null ? RowUsage.NONE : group.getUsage();
    return indexed.byteCount()
        + indexed.rowCount() * ORDERED_BYTES_PER_ROW
        + (group != null && !group.hasInlineRows
            ? 0
            : inlineRows.getRecentCount(RowGroup.computeId(sectionStart)).byteCount());
  }

  @Override
  public long getGarbageBytes() {
    return log.getSegments().stream()
        .mapToLong(segment -> Math.max(0, segment.byteCount - segment.liveBytes.get()))
        .sum();
  }

  @Override
  public long getCompactionBytes() {
    return ordered.getCompactionBytes();
  }

  @Override
  public void flushPaced() throws IOException {
    index.flushChanges(/* paced= */ true);
  }

  @Override
  public View openView() throws IOException {
    return openView(new byte[0], IndexJournal.FIRST_KEY);
  }

  @Override
  public View openView(byte[] fromKey, byte[] toKey) throws IOException {
    index.commitLock.lock();
    try {
      index.checkHealthy();
      ValueLogView view = new ValueLogView(ordered, log, index, fromKey, toKey, openViews::remove);
      openViews.add(view);
      return view;
    } finally {
      index.commitLock.unlock();
    }
  }

  /**
   * Discards the batches since the last flush. Call it after all other threads have stopped using
   * the store.
   */
  @Override
  public void close() throws IOException {
    closed = true;
    LockSupport.unpark(backgroundThread);
    try {
      backgroundThread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the state store's collector stopped");
    }
    for (ValueLogView view : openViews) {
      view.close();
    }
    closeParts(ordered, log, index);
  }

  /** Runs one step of the garbage collector, and returns false if it has nothing to do. */
  boolean collectGarbage() throws IOException {
    return collector.runStep();
  }

  /** Runs one step of the requested counts. */
  void countInlineRows() {
    inlineRows.runStep();
  }

  /** Returns the native memory of the index. No batch may be in progress. */
  long getIndexBytes() {
    return index.getGroups().stream().mapToLong(RowGroup::getTableBytes).sum();
  }

  /** The ordered store may sync the log until it is closed. */
  private static void closeParts(StateStore ordered, ValueLog log, @Nullable RowIndex index)
      throws IOException {
    ordered.close();
    if (index != null) {
      index.freeMemory();
    }
    log.close();
  }

  /** Returns false if the ordered store has a marker for a key that the index lacked. */
  private boolean tryAddRead(byte[] key, RowReads reads) throws IOException {
    RowGroup group = index.findGroup(key);
    if (group != null) {
      long location =
          group.acquireLocation(index.hasher.computeHash(key), null, /* mayBlock= */ true);
      if (location != Location.NONE) {
        reads.addLocation(key, location);
        return true;
      } else if (!group.hasInlineRows) {
        reads.addValue(key, null);
        return true;
      }
    }
    byte[] value = ordered.getValues(List.of(key)).getFirst();
    if (BatchWriter.isMarker(key, value)) {
      return false;
    }
    reads.addValue(key, value);
    return true;
  }

  private void addReadBetweenCommits(byte[] key, RowReads reads) throws IOException {
    index.commitLock.lock();
    try {
      index.checkHealthy();
      if (!tryAddRead(key, reads)) {
        throw new DamagedRowException(key);
      }
    } finally {
      index.commitLock.unlock();
    }
  }

  private void awaitDiskSpace() {
    try {
      index.checkHealthy();
      if (!collector.runStep()) {
        LockSupport.parkNanos(IDLE_PAUSE_NANOS);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void runBackgroundWork() {
    try {
      while (!closed) {
        long pauseNanos = IDLE_PAUSE_NANOS;
        if (collectGarbage()) {
          double slack = Math.clamp(2 * (1.5 - collector.measurePressure()), 0, 1);
          pauseNanos = (long) (slack * MAX_STEP_PAUSE_NANOS);
        }
        countInlineRows();
        LockSupport.parkNanos(pauseNanos);
      }
    } catch (IOException | RuntimeException | Error failure) {
      LOGGER.error("The garbage collector of the state store has failed", failure);
      index.recordFailure(failure);
    }
  }
}
