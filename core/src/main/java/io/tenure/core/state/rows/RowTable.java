package io.tenure.core.state.rows;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cached keys of one keyspace. The store holds the committed row of every key that has none
 * here.
 */
public final class RowTable {
  private record DirtyRow(CacheEntry entry, Row row, long storedDeadlineMicros) {
    byte[] copyKey() {
      return Arrays.copyOf(row.array(), row.valueOffset());
    }
  }

  final Keyspace keyspace;
  final EntryMap<CacheEntry> entries;

  private final RowCache cache;

  private List<CacheEntry> dirtyEntries = new ArrayList<>();
  private long dirtyBytes;

  public RowTable(Keyspace keyspace, RowCache cache) {
    this.keyspace = keyspace;

    this.cache = cache;
    this.entries = new EntryMap<>(cache.hashSeed);
  }

  /** Returns the key's entry if it is cached, and counts that as a use. */
  @Nullable CacheEntry findEntry(Key key) {
    CacheEntry entry = lookUpEntry(key.bytes, entries.computeHash(key.bytes));
    if (entry != null) {
      entry.referenced = true;
    }
    return entry;
  }

  /** Returns the entry of a key that is known to be cached. */
  public CacheEntry getEntry(Key key) {
    return Objects.requireNonNull(lookUpEntry(key.bytes, entries.computeHash(key.bytes)));
  }

  /** Returns the key's entry, which is created if needed, with one more pin. */
  CacheEntry pinEntry(Key key) {
    int hash = entries.computeHash(key.bytes);
    CacheEntry entry = lookUpEntry(key.bytes, hash);
    if (entry == null) {
      entry = new CacheEntry(this, key.bytes, hash);
      entries.addEntry(entry);
      cache.addEntry(entry);
    }
    entry.pinCount++;
    return entry;
  }

  private @Nullable CacheEntry lookUpEntry(byte[] key, int hash) {
    CacheEntry entry = entries.findFirst(hash);
    while (entry != null && (entry.hash != hash || !entry.hasKey(key))) {
      entry = entry.next;
    }
    return entry;
  }

  void unpinEntry(CacheEntry entry) {
    cache.unpinEntry(entry);
  }

  void removeEntry(CacheEntry entry) {
    entries.removeEntry(entry);
  }

  public void setUncommittedRow(Key key, Row row) {
    CacheEntry entry = pinEntry(key);
    clearUncommittedRow(entry);
    entry.uncommitted = row;
  }

  public void clearUncommittedRow(CacheEntry entry) {
    if (entry.uncommitted != null) {
      entry.uncommitted = null;
      unpinEntry(entry);
    }
  }

  public void commitRow(Key key, Row row) {
    CacheEntry entry = pinEntry(key);
    if (entry.dirty) {
      dirtyBytes -= entry.getByteCount();
      unpinEntry(entry);
    } else {
      entry.dirty = true;
      entry.storedDeadlineMicros = entry.getCommittedDeadlineMicros();
      dirtyEntries.add(entry);
    }
    cache.setCommittedRow(entry, row);
    dirtyBytes += entry.getByteCount();
    if (entry.uncommitted != null && entry.uncommitted.changeIndex() == row.changeIndex()) {
      clearUncommittedRow(entry);
    }
  }

  /** Caches what the store returned, unless a record was applied to the key during the load. */
  void completeLoad(CacheEntry entry, byte @Nullable [] stored) {
    if (!entry.isLoaded()) {
      cache.setCommittedRow(entry, stored == null ? Row.createAbsent(0) : Row.decode(stored));
    }
  }

  public long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Adds the dirty rows to {@code batch}. They stay pinned until it is written. */
  public void drainChanges(StoreBatch batch) {
    List<DirtyRow> dirtyRows = new ArrayList<>(dirtyEntries.size());
    for (CacheEntry entry : dirtyEntries) {
      entry.dirty = false;
      dirtyRows.add(new DirtyRow(entry, entry.shareCommittedRow(), entry.storedDeadlineMicros));
    }
    batch.addChange(target -> writeRows(dirtyRows, target));
    batch.addCallback(() -> dirtyRows.forEach(this::releaseRow));
    batch.addBytes(dirtyBytes);
    dirtyEntries = new ArrayList<>();
    dirtyBytes = 0;
  }

  private void releaseRow(DirtyRow dirtyRow) {
    dirtyRow.entry().endSharing(dirtyRow.row());
    unpinEntry(dirtyRow.entry());
  }

  /** Runs on the writer. */
  private void writeRows(List<DirtyRow> dirtyRows, StateStore.Batch batch) {
    SortedRows presentRows = new SortedRows(dirtyRows.size());
    for (DirtyRow dirtyRow : dirtyRows) {
      Row row = dirtyRow.row();
      if (row.isPresent()) {
        presentRows.addRow(row);
      } else {
        batch.delete(keyspace.createKey(Keyspace.KEYS, dirtyRow.copyKey()));
      }
      if (dirtyRow.storedDeadlineMicros() != 0) {
        batch.delete(
            keyspace.createOrderedKey(
                Keyspace.DEADLINES, dirtyRow.storedDeadlineMicros(), dirtyRow.copyKey()));
      }
      if (row.deadlineMicros() != 0) {
        batch.put(
            keyspace.createOrderedKey(Keyspace.DEADLINES, row.deadlineMicros(), dirtyRow.copyKey()),
            row.array(),
            0,
            0);
      }
    }
    presentRows.writeRows(keyspace, batch);
  }
}
