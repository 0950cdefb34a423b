package io.tenure.storage.valuelog;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.StateStore.RowUsage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index of the key rows of one keyspace. Only the holder of the store's commit lock changes it,
 * and reads it without {@link #lock}. Overwrites and relocations take no lock, so that reads do not
 * wait for a thread of low priority.
 */
final class RowGroup {
  /** The result of a lookup that would have to wait for the writer. */
  static final long BUSY = -1;

  /** The common prefix of the keys, as a number. */
  final long id;

  /** False if every row is in the index, so that a key that it lacks is absent. */
  volatile boolean hasInlineRows;

  /** The hint of the last put. */
  volatile boolean cold;

  final IndexJournal.Position journalPosition = new IndexJournal.Position();

  private final ValueLog log;
  private final StampedLock lock = new StampedLock();
  private final List<UndoTable> undoTables = new ArrayList<>(0);
  private HashTable table = new HashTable(0);
  private volatile boolean hasUndoTables;
  private boolean dropped;

  /** Keeps the compiler from removing the reads of {@link #restoreEntries}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  // Other threads may read earlier values.
  private long rowCount;
  private long recordBytes;

  RowGroup(long id, ValueLog log) {
    this.id = id;
    this.log = log;
  }

  /** Returns the first bytes of {@code key} as a number that sorts like them. */
  static long computeId(byte[] key) {
    long id = 0;
    for (int i = 0; i < Keyspace.SUFFIX_OFFSET; i++) {
      id = (id << Byte.SIZE) | (i < key.length ? key[i] & 0xFF : 0);
    }
    return id;
  }

  static int getPartition(long id) {
    return (char) (id >>> (2 * Byte.SIZE));
  }

  /** Returns the lowest key of the group with {@code id}. */
  static byte[] getStartKey(long id) {
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(id).array();
    return Arrays.copyOfRange(bytes, Long.BYTES - Keyspace.SUFFIX_OFFSET, Long.BYTES);
  }

  /** Returns the location without making it readable, or {@link #BUSY} unless {@code mayBlock}. */
  long findLocation(KeyHash hash, boolean mayBlock) {
    long stamp = mayBlock ? lock.readLock() : lock.tryReadLock();
    if (stamp == 0) {
      return BUSY;
    }
    try {
      return getLocation(hash, null);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * Like {@link #findLocation}, in the view of {@code undoTable} if there is one. If it finds a
   * record, the caller must release the reference to its segment.
   */
  long acquireLocation(KeyHash hash, @Nullable UndoTable undoTable, boolean mayBlock) {
    long stamp = mayBlock ? lock.readLock() : lock.tryReadLock();
    if (stamp == 0) {
      return BUSY;
    }
    try {
      long location = getLocation(hash, undoTable);
      while (location != Location.NONE) {
        // The row can be replaced, and its segment deleted, until the reference is counted.
        Segment segment = log.findSegment(location);
        if (segment != null) {
          segment.referenceCount.incrementAndGet();
        }
        long currentLocation = getLocation(hash, undoTable);
        if (currentLocation == location) {
          break;
        } else if (segment != null) {
          segment.releaseReference();
        }
        location = currentLocation;
      }
      return location;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Visits every entry. Insertions and removals wait meanwhile. */
  void visitEntries(HashTable.EntryVisitor visitor) {
    readTable(current -> current.visitEntries(visitor));
  }

  /** Visits the entries whose segment id is set in {@code selectedIds}. */
  void visitEntries(boolean[] selectedIds, HashTable.EntryVisitor visitor) {
    readTable(current -> current.visitEntries(selectedIds, visitor));
  }

  private void readTable(Consumer<HashTable> reader) {
    long stamp = lock.readLock();
    try {
      if (!dropped) {
        reader.accept(table);
      }
    } finally {
      lock.unlockRead(stamp);
    }
  }

  long getEntryCount() {
    return dropped ? 0 : table.getEntryCount();
  }

  /** Reads the first slot of {@code hash}. Only the holder of the commit lock may call it. */
  long prefetchSlot(KeyHash hash) {
    return dropped ? 0 : table.readHomeSlot(hash.high());
  }

  long getTableBytes() {
    return table.getByteCount();
  }

  /** Changes or removes a row, releases its previous record and returns that one's location. */
  long replaceRow(KeyHash hash, long location) {
    long previous = replaceLocation(hash, location);
    updateUsage(previous, location);
    return previous;
  }

  RowUsage getUsage() {
    return new RowUsage(rowCount, recordBytes);
  }

  private void updateUsage(long previous, long location) {
    if (previous != Location.NONE) {
      rowCount--;
      recordBytes -= Location.getRecordBytes(previous);
    }
    if (location != Location.NONE) {
      rowCount++;
      recordBytes += Location.getRecordBytes(location);
    }
  }

  private long replaceLocation(KeyHash hash, long location) {
    if (location != Location.NONE) {
      long previous =
          hasUndoTables ? Location.NONE : table.replaceLocation(hash.high(), hash.low(), location);
      if (previous != Location.NONE) {
        log.releaseRecord(previous);
        return previous;
      }
      reserveEntries(table.getEntryCount() + 1);
    }
    long stamp = lock.writeLock();
    try {
      long previous = table.setLocation(hash.high(), hash.low(), location);
      if (previous != Location.NONE) {
        releaseRow(hash.high(), hash.low(), previous);
      }
      return previous;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /**
   * Points a row that is still at {@code source} to its copy, and releases the record that is left
   * over. Views follow, because the row is the same.
   */
  boolean relocateRow(KeyHash hash, long source, long target) {
    boolean current = getLocation(hash, null) == source;
    if (current) {
      table.replaceLocation(hash.high(), hash.low(), target);
    }
    log.releaseRecord(current ? source : target);
    return current;
  }

  /**
   * Applies changes from the index journal, each in two words, before any other thread has this
   * group. It reads all their slots first, so that the cache misses overlap.
   */
  void restoreEntries(long[] words, int wordCount) {
    for (int index = 0; index < wordCount; index += 2) {
      prefetchedBits |= table.readHomeSlot(words[index]);
    }
    for (int index = 0; index < wordCount; index += 2) {
      long location = words[index + 1] & Location.MASK;
      reserveEntries(table.getEntryCount() + 1);
      updateUsage(
          table.setLocation(words[index], words[index + 1] & ~Location.MASK, location), location);
    }
  }

  void reserveEntries(long count) {
    if (!table.hasCapacity(count)) {
      resizeTable(count);
    }
  }

  void shrinkTable() {
    if (table.isSparse()) {
      resizeTable(table.getEntryCount());
    }
  }

  /** Releases every row. The group stays empty. */
  void dropRows() {
    long stamp = lock.writeLock();
    try {
      table.visitEntries(this::releaseRow);
      freeMemory();
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  void freeMemory() {
    dropped = true;
    table.freeMemory();
  }

  /** Starts to keep the current rows for a view. */
  UndoTable addUndoTable() {
    UndoTable undoTable = new UndoTable(this, log);
    long stamp = lock.writeLock();
    undoTables.add(undoTable);
    hasUndoTables = true;
    lock.unlockWrite(stamp);
    return undoTable;
  }

  /** Any thread may call it. */
  void removeUndoTable(UndoTable undoTable) {
    long stamp = lock.writeLock();
    undoTables.remove(undoTable);
    hasUndoTables = !undoTables.isEmpty();
    lock.unlockWrite(stamp);
    undoTable.releaseRecords();
  }

  private long getLocation(KeyHash hash, @Nullable UndoTable undoTable) {
    long location = undoTable == null ? Location.NONE : undoTable.getLocation(hash);
    return location != Location.NONE || dropped
        ? location
        : table.getLocation(hash.high(), hash.low());
  }

  private void releaseRow(long high, long low, long location) {
    for (int i = 0; i < undoTables.size(); i++) {
      undoTables.get(i).keepRow(high, low, location);
    }
    log.releaseRecord(location);
  }

  /** Readers use the old table while it is copied. */
  private void resizeTable(long count) {
    HashTable previous = table;
    HashTable resized = previous.copyTable(count);
    long stamp = lock.writeLock();
    table = resized;
    lock.unlockWrite(stamp);
    previous.freeMemory();
  }
}
