package io.tenure.storage.valuelog;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.YieldPoints;
import io.tenure.storage.log.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one batch in two phases. First it appends the values to the log, where nothing refers to
 * them. Then it commits their locations with the other changes.
 */
final class BatchWriter implements StateStore.Batch {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchWriter.class);

  /** What the ordered store holds for a key whose value is in the log. */
  private static final byte[] MARKER = {};

  private static final int PREFETCH_COUNT = 32;

  private sealed interface Operation {}

  private static final class LoggedPut implements Operation {
    final byte[] key;
    final KeyHash hash;
    final boolean cold;
    long location;

    LoggedPut(byte[] key, KeyHash hash, boolean cold, long location) {
      this.key = key;
      this.hash = hash;
      this.cold = cold;
      this.location = location;
    }
  }

  /** A deletion if {@code value} is null. */
  @SuppressWarnings("ArrayRecordComponent")
  private record InlineChange(byte[] key, byte @Nullable [] value) implements Operation {}

  @SuppressWarnings("ArrayRecordComponent")
  private record RangeDeletion(byte[] fromKey, byte[] toKey) implements Operation {}

  /** Keeps the compiler from removing the loads that only fill the CPU's cache. */
  long prefetchedSum;

  private final StateStore ordered;
  private final ValueLog log;
  private final RowIndex index;
  private final RecordBuffer records;
  private final Runnable spaceWaiter;

  /** Unlike LZ4's plain compressor, it does not clear a table of 16 KiB for each value. */
  private final LZ4JNIFastResetCompressor compressor =
      LZ4Factory.nativeInstance().fastResetCompressor();

  private final List<Operation> operations = new ArrayList<>();
  private final List<LoggedPut> bufferedPuts = new ArrayList<>();

  /** An upper bound, because a put looks its key up only when the index is nearly full. */
  private int newRowCount;

  private long appendedBytes;
  private boolean cold;

  /**
   * @param spaceWaiter delays the next attempt to append while the disk is full
   */
  BatchWriter(
      StateStore ordered,
      ValueLog log,
      RowIndex index,
      RecordBuffer records,
      Runnable spaceWaiter) {
    this.ordered = ordered;
    this.log = log;
    this.index = index;
    this.records = records;
    this.spaceWaiter = spaceWaiter;
  }

  static boolean isMarker(byte[] key, byte @Nullable [] value) {
    return value != null && value.length == 0 && Keyspace.isKeyRow(key);
  }

  /** Returns the number of bytes that it appended to the log. */
  long writeBatch(Consumer<StateStore.Batch> producer) throws IOException {
    try (compressor) {
      producer.accept(this);
      appendRecords();
    } catch (UncheckedIOException failure) {
      throw index.recordFailure(Objects.requireNonNull(failure.getCause()));
    } catch (RuntimeException | Error failure) {
      index.recordFailure(failure);
      throw failure;
    }
    index.commitChange(this::applyOperations);
    return appendedBytes;
  }

  @Override
  public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
    YieldPoints.yieldIfDue();
    checkKey(key);
    KeyHash hash = Keyspace.isKeyRow(key) ? index.hasher.computeHash(key) : null;
    if (hash == null || !selectLog(key, hash, valueLength)) {
      operations.add(
          new InlineChange(
              key.clone(), Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength)));
      return;
    }
    boolean hasDeadline = Keyspace.mayHaveDeadline(value, valueOffset, valueLength);
    long location = records.addRow(compressor, key, value, valueOffset, valueLength, hasDeadline);
    LoggedPut put = new LoggedPut(key.clone(), hash, cold, location);
    operations.add(put);
    bufferedPuts.add(put);
    if (records.getSize() >= log.options.getChunkBytes()) {
      appendRecords();
    }
  }

  @Override
  public void delete(byte[] key) {
    checkKey(key);
    operations.add(new InlineChange(key.clone(), null));
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    byte[] endKey = ValueLogView.limitKey(toKey);
    if (Arrays.compareUnsigned(fromKey, endKey) < 0) {
      operations.add(new RangeDeletion(fromKey.clone(), endKey.clone()));
    }
  }

  @Override
  public void setCold(boolean newCold) {
    if (newCold != cold) {
      appendRecords();
      cold = newCold;
    }
  }

  private static void checkKey(byte[] key) {
    if (Arrays.compareUnsigned(key, IndexJournal.FIRST_KEY) >= 0) {
      throw new IllegalArgumentException(
          "key %s starts with 0xFF, which is reserved".formatted(HexFormat.of().formatHex(key)));
    }
  }

  /** An empty value is always in the log, because inline it would be a marker. */
  private boolean selectLog(byte[] key, KeyHash hash, int valueLength) {
    if (valueLength > RecordBuffer.MAX_VALUE_BYTES || (log.isFull() && valueLength > 0)) {
      return false;
    }
    if (index.hasCapacityFor(valueLength, newRowCount)) {
      newRowCount++;
      return true;
    }
    RowGroup group = index.findGroup(key);
    if (group != null && group.findLocation(hash, /* mayBlock= */ true) != Location.NONE) {
      return true;
    }
    boolean admitted = valueLength == 0 || index.admitsRow(valueLength, newRowCount);
    newRowCount += admitted ? 1 : 0;
    return admitted;
  }

  private void appendRecords() {
    for (boolean firstAttempt = true; !bufferedPuts.isEmpty(); firstAttempt = false) {
      try {
        ValueLog.Chunk chunk = log.appendRecords(records, /* relocated= */ false, cold);
        bufferedPuts.forEach(put -> put.location = chunk.resolveLocation(put.location));
        bufferedPuts.clear();
        appendedBytes += records.getSize();
        records.clear();
      } catch (DiskFullException failure) {
        if (firstAttempt) {
          LOGGER.warn("The state store waits for disk space: {}", failure.getMessage());
        }
        spaceWaiter.run();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private void applyOperations(StateStore.Batch batch) throws IOException {
    RowGroup group = null;
    for (int i = 0; i < operations.size(); i++) {
      switch (operations.get(i)) {
        case LoggedPut put -> {
          if (group == null || group.id != RowGroup.computeId(put.key)) {
            group = index.getOrCreateGroup(put.key);
            group.cold = put.cold;
          }
          if (i % PREFETCH_COUNT == 0) {
            prefetchSlots(group, i);
          }
          if (!index.replaceRow(group, put.hash, put.location)) {
            batch.put(put.key, MARKER, 0, 0);
          }
        }
        case InlineChange change -> applyInlineChange(change.key(), change.value(), batch);
        case RangeDeletion range -> {
          applyRangeDeletion(range, operations.subList(0, i), batch);
          group = null;
        }
      }
    }
  }

  /** The CPU overlaps the cache misses of this loop. A put of another group only wastes a load. */
  private void prefetchSlots(RowGroup group, int fromIndex) {
    for (int i = fromIndex; i < Math.min(operations.size(), fromIndex + PREFETCH_COUNT); i++) {
      if (operations.get(i) instanceof LoggedPut put) {
        prefetchedSum += group.prefetchSlot(put.hash);
      }
    }
  }

  private void applyInlineChange(byte[] key, byte @Nullable [] value, StateStore.Batch batch)
      throws IOException {
    if (Keyspace.isKeyRow(key)) {
      RowGroup group = index.getOrCreateGroup(key);
      if (value != null && !group.hasInlineRows) {
        group.hasInlineRows = true;
        index.journal.markChanged(group);
      }
      if (!index.replaceRow(group, index.hasher.computeHash(key), Location.NONE)
          && !group.hasInlineRows) {
        return;
      }
    }
    if (value == null) {
      batch.delete(key);
    } else {
      batch.put(key, value, 0, value.length);
    }
  }

  private void applyRangeDeletion(
      RangeDeletion range, List<Operation> earlierOperations, StateStore.Batch batch)
      throws IOException {
    for (RowGroup group : index.findGroups(range.fromKey(), range.toKey())) {
      byte[] startKey = RowGroup.getStartKey(group.id);
      byte[] endKey = RowGroup.getStartKey(group.id + 1);
      boolean coversStart = Arrays.compareUnsigned(range.fromKey(), startKey) <= 0;
      boolean coversEnd = Arrays.compareUnsigned(range.toKey(), endKey) >= 0;
      if (coversStart && coversEnd) {
        index.dropGroup(group, batch);
      } else {
        removeEntries(
            group,
            coversStart ? startKey : range.fromKey(),
            coversEnd ? endKey : range.toKey(),
            earlierOperations);
      }
    }
    batch.deleteRange(range.fromKey(), range.toKey());
  }

  /** The index has no order, so the keys of a part of a group come from the ordered store. */
  private void removeEntries(
      RowGroup group, byte[] fromKey, byte[] toKey, List<Operation> earlierOperations)
      throws IOException {
    try (StateStore.View view = ordered.openView()) {
      view.scanRows(
          fromKey,
          toKey,
          (key, _) -> {
            index.replaceRow(group, index.hasher.computeHash(key), Location.NONE);
            return true;
          });
    }
    for (Operation operation : earlierOperations) {
      if (operation instanceof LoggedPut put
          && Arrays.compareUnsigned(fromKey, put.key) <= 0
          && Arrays.compareUnsigned(put.key, toKey) < 0) {
        index.replaceRow(group, put.hash, Location.NONE);
      }
    }
  }
}
