package io.tenure.simulation;

import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StateStore} for simulations, which can crash and be copied. Keep the object across
 * simulated restarts.
 */
public final class MemoryStateStore implements StateStore {
  @SuppressWarnings("ArrayRecordComponent")
  private record PreviousRow(byte[] key, byte @Nullable [] value) {}

  private TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final List<List<PreviousRow>> unflushedBatches = new ArrayList<>();

  /** The open views that share {@link #rows}, which must be copied before it changes. */
  private int sharingViewCount;

  private int openViewCount;
  private long storedBytes;
  private BooleanSupplier blocksReads = () -> false;

  /** Sets whether each call of {@link #tryGetValue} has no answer. */
  public void setBlocksReads(BooleanSupplier blocksReads) {
    this.blocksReads = blocksReads;
  }

  @Override
  public synchronized byte @Nullable [] tryGetValue(byte[] key) {
    return blocksReads.getAsBoolean() ? WOULD_BLOCK : rows.get(key);
  }

  @Override
  public synchronized List<byte @Nullable []> getValues(List<byte[]> keys) {
    return getLeadingValues(keys, Long.MAX_VALUE);
  }

  @Override
  public synchronized List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes) {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    for (long byteCount = 0; values.size() < keys.size() && byteCount <= maxBytes; ) {
      byte[] value = rows.get(keys.get(values.size()));
      values.add(value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  @Override
  public synchronized void writeBatch(Consumer<Batch> producer) {
    List<PreviousRow> previousRows = new ArrayList<>();
    unflushedBatches.add(previousRows);
    try {
      applyChanges(producer, previousRows);
    } catch (RuntimeException failure) {
      revertLastBatch();
      throw failure;
    }
  }

  private void applyChanges(Consumer<Batch> producer, List<PreviousRow> previousRows) {
    producer.accept(
        new Batch() {
          @Override
          public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
            previousRows.add(
                replaceRow(
                    key.clone(),
                    Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength)));
          }

          @Override
          public void delete(byte[] key) {
            previousRows.add(replaceRow(key.clone(), null));
          }

          @Override
          public void deleteRange(byte[] fromKey, byte[] toKey) {
            List.copyOf(rows.subMap(fromKey, toKey).keySet()).forEach(this::delete);
          }
        });
  }

  @Override
  public synchronized void flush() {
    unflushedBatches.clear();
  }

  @Override
  public View openView() {
    return openView(new byte[0], new byte[] {-1, -1});
  }

  @Override
  public synchronized View openView(byte[] lowerKey, byte[] upperKey) {
    TreeMap<byte[], byte[]> viewRows = rows;
    sharingViewCount++;
    openViewCount++;
    return new View() {
      private boolean closed;

      @Override
      public void scanRows(byte[] fromKey, byte[] toKey, boolean reverse, RowVisitor visitor) {
        Invariants.checkInvariant(!closed, "scan of a closed view");
        Invariants.checkInvariant(
            Arrays.compareUnsigned(lowerKey, fromKey) <= 0
                && Arrays.compareUnsigned(toKey, upperKey) <= 0,
            "scan outside the range of its view");
        var range = viewRows.subMap(fromKey, true, toKey, false);
        for (Map.Entry<byte[], byte[]> row : (reverse ? range.descendingMap() : range).entrySet()) {
          if (!visitor.visitRow(row.getKey(), row.getValue())) {
            return;
          }
        }
      }

      @Override
      public void close() {
        Invariants.checkInvariant(!closed, "view is already closed");
        closed = true;
        releaseView(viewRows);
      }
    };
  }

  /** Discards a random suffix of the batches written since the last flush. */
  public synchronized void simulateCrash(RandomGenerator random) {
    for (int lostCount = random.nextInt(unflushedBatches.size() + 1); lostCount > 0; lostCount--) {
      revertLastBatch();
    }
    flush();
    openViewCount = 0;
  }

  private void revertLastBatch() {
    List<PreviousRow> previousRows = unflushedBatches.remove(unflushedBatches.size() - 1);
    Collections.reverse(previousRows);
    previousRows.forEach(row -> replaceRow(row.key(), row.value()));
  }

  /** Returns an independent store with the current rows, all flushed. */
  public synchronized MemoryStateStore copyStore() {
    MemoryStateStore copy = new MemoryStateStore();
    copy.rows.putAll(rows);
    copy.storedBytes = storedBytes;
    return copy;
  }

  /** Returns the size of all keys and values. */
  public synchronized long getStoredBytes() {
    return storedBytes;
  }

  @Override
  public synchronized long estimateKeyBytes(byte[] sectionStart) {
    byte[] sectionEnd = sectionStart.clone();
    sectionEnd[sectionEnd.length - 1]++;
    return rows.subMap(sectionStart, sectionEnd).entrySet().stream()
        .mapToLong(row -> getRowBytes(row.getKey(), row.getValue()))
        .sum();
  }

  private static long getRowBytes(byte[] key, byte @Nullable [] value) {
    return value == null ? 0 : (long) key.length + value.length;
  }

  public synchronized int getRowCount() {
    return rows.size();
  }

  /** Returns how many views were opened since the last crash and not closed. */
  public synchronized int getOpenViewCount() {
    return openViewCount;
  }

  @Override
  public void close() {}

  @SuppressWarnings("ReferenceEquality")
  private synchronized void releaseView(Map<byte[], byte[]> viewRows) {
    openViewCount--;
    if (viewRows == rows) {
      sharingViewCount--;
    }
  }

  private PreviousRow replaceRow(byte[] key, byte @Nullable [] value) {
    if (sharingViewCount > 0) {
      rows = new TreeMap<>(rows);
      sharingViewCount = 0;
    }
    byte[] previous = value == null ? rows.remove(key) : rows.put(key, value);
    storedBytes += getRowBytes(key, value) - getRowBytes(key, previous);
    return new PreviousRow(key, previous);
  }
}
