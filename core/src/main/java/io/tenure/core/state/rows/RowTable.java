package io.tenure.core.state.rows;

import static io.tenure.core.state.rows.RowIndex.NO_ADDRESS;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import org.jspecify.annotations.Nullable;

/**
 * The cached keys of one keyspace. The store holds the committed row of every key that has none
 * here. A loaded key that is not pinned stays loaded until the next {@link RowCache#evictRows}.
 *
 * <p>A table that does not serve only appends its changed rows, and the writer selects the last row
 * of each key. After a promotion, each key enters the index when it is first used. See
 * journal/secondary-apply.md.
 */
public final class RowTable {
  private static final int PARTITION_MULTIPLIER = 0x9E3779B9;
  private static final long NO_ID = 0;

  /**
   * A table stays indexed if one in this many of its changes has a TTL. The writer would otherwise
   * read each replaced row from the store, to find its deadline.
   */
  private static final int MAX_CHANGES_PER_DEADLINE = 8;

  final Keyspace keyspace;
  final RowCache cache;

  private final StateStore store;
  private final EntryMap<PinnedKey> pinnedKeys;
  private final DirtyRows dirtyRows;

  /** A cached row belongs to this table only while it has this id. */
  private long id;

  /** The id before indexing ended, until all of its rows are written. */
  private long previousId = NO_ID;

  private boolean serving = true;

  /** Whether changed rows enter the index. If not, no cached row has {@link #id}. */
  private boolean indexing;

  /** If false, the written rows displace no others. */
  private boolean readSinceWriteBack;

  // Since the last write-back.
  private int changeCount;
  private int deadlineCount;

  public RowTable(Keyspace keyspace, RowCache cache, StateStore store) {
    this.store = store;
    this.keyspace = keyspace;
    this.cache = cache;
    this.id = cache.allocateTableId();
    this.pinnedKeys = new EntryMap<>(cache.hashSeed);
    this.dirtyRows = new DirtyRows(keyspace, cache, store);
  }

  /** Sets whether reads are expected. It affects only the speed. */
  public void setServing(boolean newServing) {
    serving = newServing;
  }

  /** Returns the committed row of a loaded key. Later changes do not affect the result. */
  public Row getCommittedRow(Key key) {
    return getCommittedRow(key, /* copiesValue= */ true);
  }

  private Row getCommittedRow(Key key, boolean copiesValue) {
    int hash = computeHash(key);
    PinnedKey pinned = findPinnedKey(key, hash);
    Row pinnedRow = pinned == null ? null : pinned.committed;
    if (pinnedRow != null && pinnedRow.hasValue()) {
      return pinnedRow;
    }
    long address = findAddress(hash, key.bytes);
    if (address == NO_ADDRESS && pinnedRow != null) {
      return pinnedRow;
    }
    Invariants.checkInvariant(address != NO_ADDRESS, "the committed row of a key is not loaded");
    return copiesValue ? readRow(address) : viewRow(address);
  }

  /** Returns the row of the primary's last uncommitted record for {@code key}. */
  public @Nullable Row findUncommittedRow(Key key) {
    PinnedKey pinned = findPinnedKey(key, computeHash(key));
    return pinned == null ? null : pinned.uncommitted;
  }

  /** Returns the row of a loaded key after all of the primary's records. */
  public Row getLatestRow(Key key) {
    Row uncommitted = findUncommittedRow(key);
    return uncommitted != null ? uncommitted : getCommittedRow(key);
  }

  /** Like {@link #getLatestRow}, with a value that the cache's next change may overwrite. */
  public Row viewLatestRow(Key key) {
    Row uncommitted = findUncommittedRow(key);
    return uncommitted != null ? uncommitted : getCommittedRow(key, /* copiesValue= */ false);
  }

  public void setUncommittedRow(Key key, Row row) {
    pinKey(key).uncommitted = row;
  }

  public void clearUncommittedRow(Key key) {
    PinnedKey pinned = findPinnedKey(key, computeHash(key));
    if (pinned != null) {
      pinned.uncommitted = null;
      releaseKey(pinned);
    }
  }

  public void commitRow(Key key, Row row) {
    int hash = computeHash(key);
    changeCount++;
    deadlineCount += row.deadlineMicros() == 0 ? 0 : 1;
    if (!indexing && !serving) {
      dirtyRows.appendUnindexedRow(hash, key.bytes, row);
      return;
    }
    PinnedKey pinned = findPinnedKey(key, hash);
    long address = writeDirtyRow(key, hash, row, pinned == null ? null : pinned.committed);
    if (pinned == null) {
      return;
    }
    if (pinned.uncommitted != null && pinned.uncommitted.changeIndex() == row.changeIndex()) {
      pinned.uncommitted = null;
    }
    setPinnedRow(pinned, pinned.isAwaited() ? readRow(address) : null);
    releaseKey(pinned);
  }

  public long getDirtyBytes() {
    return dirtyRows.getByteCount();
  }

  /**
   * Adds the dirty rows to {@code batch}. They stay cached until it is written.
   *
   * @param hasDeadlines whether the stored deadline index may have entries that no sweep has passed
   */
  public void drainChanges(StoreBatch batch, boolean hasDeadlines) {
    dirtyRows.drainRows(batch, readSinceWriteBack, hasDeadlines);
    readSinceWriteBack = false;
    updateIndexing(batch);
    changeCount = 0;
    deadlineCount = 0;
  }

  /** Returns false if this table serves and no uncommitted record changes a row. */
  boolean mayCommitRows() {
    return !serving || pinnedKeys.getSize() > 0;
  }

  boolean isIndexing() {
    return indexing;
  }

  /** Called when {@code batch} has taken all dirty rows. */
  private void updateIndexing(StoreBatch batch) {
    if (serving
        || pinnedKeys.getSize() > 0
        || deadlineCount > changeCount / MAX_CHANGES_PER_DEADLINE) {
      indexing = true;
    } else if (indexing && previousId == NO_ID && !dirtyRows.hasUnindexedRows()) {
      indexing = false;
      previousId = id;
      id = cache.allocateTableId();
      batch.addCallback(() -> previousId = NO_ID);
    }
  }

  /**
   * Returns the address of the latest row of {@code key}, which is then in the index. Returns
   * {@link RowIndex#NO_ADDRESS} only if the store has that row.
   */
  private long findAddress(int hash, byte[] key) {
    long address = cache.index.findAddress(hash, id, key);
    return address != NO_ADDRESS || (previousId == NO_ID && !dirtyRows.hasUnindexedRows())
        ? address
        : indexEarlierRow(hash, key);
  }

  private long indexEarlierRow(int hash, byte[] key) {
    long address = dirtyRows.findUnindexedAddress(hash, key);
    if (address != NO_ADDRESS) {
      cache.getSegment(address).indexed = true;
      cache.index.addAddress(hash, address);
    } else if (previousId != NO_ID) {
      address = cache.index.findAddress(hash, previousId, key);
    }
    if (address != NO_ADDRESS) {
      cache.getSegment(address).setTableId(RowCache.getOffset(address), id);
    }
    return address;
  }

  /**
   * Returns the address of a key that no task names and that is cached, which counts as a use, or
   * that the store returns without blocking. Otherwise returns {@link RowIndex#NO_ADDRESS}.
   */
  long findReadyAddress(Key key) {
    readSinceWriteBack = true;
    int hash = computeHash(key);
    PinnedKey pinned = findPinnedKey(key, hash);
    long address = findAddress(hash, key.bytes);
    if (address != NO_ADDRESS) {
      cache.getSegment(address).addUses(RowCache.getOffset(address), 1);
    } else if ((pinned == null || !pinned.isAwaited()) && !cache.needsEviction()) {
      address = tryLoadRow(key, hash);
    }
    return isQueued(pinned) ? NO_ADDRESS : address;
  }

  @SuppressWarnings("ReferenceEquality")
  private long tryLoadRow(Key key, int hash) {
    byte[] stored = store.tryGetValue(keyspace.createKey(Keyspace.KEYS, key.bytes));
    return stored == StateStore.WOULD_BLOCK
        ? NO_ADDRESS
        : addStoredRow(key, hash, decodeRow(stored));
  }

  private static Row decodeRow(byte @Nullable [] stored) {
    return stored == null ? Row.createAbsent(0) : Row.decode(stored);
  }

  private long addStoredRow(Key key, int hash, Row row) {
    RowSegment segment =
        cache.getCleanSegment(RowSegment.computeRowBytes(key.bytes.length, row.valueLength()));
    long address =
        RowCache.createAddress(
            segment, segment.appendRow(id, hash, key.bytes, row, /* storedDeadlineMicros= */ 0));
    cache.index.addAddress(hash, address);
    return address;
  }

  boolean hasQueuedTask(Key key) {
    return isQueued(findPinnedKey(key, computeHash(key)));
  }

  Row viewRow(long address) {
    return cache.getSegment(address).viewRow(RowCache.getOffset(address));
  }

  private Row readRow(long address) {
    return cache.getSegment(address).readRow(RowCache.getOffset(address));
  }

  /** Returns the pin of {@code key}. The caller must give it a reason to exist. */
  PinnedKey pinKey(Key key) {
    int hash = computeHash(key);
    PinnedKey pinned = findPinnedKey(key, hash);
    if (pinned == null) {
      pinned = new PinnedKey(key, hash);
      pinnedKeys.addEntry(pinned);
      cache.addBytes(pinned.getByteCount());
    }
    return pinned;
  }

  /** Keeps the committed row of an awaited key. Returns false if only the store has it. */
  boolean pinCommittedRow(PinnedKey pinned) {
    if (!pinned.isLoaded()) {
      long address = findAddress(pinned.hash, pinned.key.bytes);
      if (address == NO_ADDRESS) {
        return false;
      }
      setPinnedRow(pinned, readRow(address));
    }
    return true;
  }

  /** Removes {@code pinned}, or only its large value, if the last reason to keep it has ended. */
  void releaseKey(PinnedKey pinned) {
    if (!pinned.isAwaited() && pinned.uncommitted == null) {
      pinnedKeys.removeEntry(pinned);
      cache.addBytes(-pinned.getByteCount());
      setPinnedRow(pinned, null);
    } else {
      setPinnedRow(pinned, pinned.committed);
    }
  }

  /** Caches what the store returned, unless a record was applied to the key during the load. */
  void completeLoad(PinnedKey pinned, byte @Nullable [] stored) {
    if (pinned.committed == null || !pinned.committed.hasValue()) {
      Row row = decodeRow(stored);
      long address = addStoredRow(pinned.key, pinned.hash, row);
      setPinnedRow(pinned, cache.getSegment(address).dedicated ? readRow(address) : row);
    }
    pinned.loading = false;
    releaseKey(pinned);
  }

  static int computeHash(
      RowCache cache, int partition, byte[] array, int keyOffset, int keyLength) {
    return EntryMap.computeSeededHash(cache.hashSeed, array, keyOffset, keyLength)
        + (partition + 1) * PARTITION_MULTIPLIER;
  }

  private int computeHash(Key key) {
    return computeHash(cache, keyspace.partition(), key.bytes, 0, key.bytes.length);
  }

  /** Returns the address of the row. A change of a cached key counts as a use. */
  private long writeDirtyRow(Key key, int hash, Row row, @Nullable Row pinnedRow) {
    long previousAddress = findAddress(hash, key.bytes);
    if (previousAddress == NO_ADDRESS) {
      long address =
          dirtyRows.appendRow(
              id,
              hash,
              key.bytes,
              row,
              pinnedRow == null ? RowSegment.UNKNOWN_DEADLINE : pinnedRow.deadlineMicros());
      cache.index.addAddress(hash, address);
      return address;
    }
    RowSegment previous = cache.getSegment(previousAddress);
    int previousOffset = RowCache.getOffset(previousAddress);
    previous.addUses(previousOffset, 1);
    if (previous.canOverwrite(previousOffset, row)) {
      previous.overwriteRow(previousOffset, row);
      return previousAddress;
    }
    long storedDeadlineMicros =
        previous.state == RowSegment.State.DIRTY
            ? previous.getStoredDeadlineMicros(previousOffset)
            : previous.getDeadlineMicros(previousOffset);
    long address = dirtyRows.appendRow(id, hash, key.bytes, row, storedDeadlineMicros);
    cache
        .getSegment(address)
        .addUses(RowCache.getOffset(address), previous.getUseCount(previousOffset));
    cache.index.replaceAddress(hash, previousAddress, address);
    dirtyRows.discardRow(previous, previousOffset);
    return address;
  }

  /** During a load the value stays, by which {@link #completeLoad} recognizes a newer row. */
  private void setPinnedRow(PinnedKey pinned, @Nullable Row row) {
    int previousBytes = pinned.getValueBytes();
    pinned.committed =
        row == null || pinned.loading || pinned.valueTaskCount > 0 ? row : row.withoutLargeValue();
    cache.addPinnedValueBytes(pinned.getValueBytes() - previousBytes);
  }

  /** Every use of the index starts here. */
  private @Nullable PinnedKey findPinnedKey(Key key, int hash) {
    if (!indexing) {
      indexing = true;
      dirtyRows.closeSegment();
    }
    PinnedKey pinned = pinnedKeys.findFirst(hash);
    while (pinned != null && (pinned.hash != hash || !pinned.key.equals(key))) {
      pinned = pinned.next;
    }
    return pinned;
  }

  private static boolean isQueued(@Nullable PinnedKey pinned) {
    return pinned != null && pinned.queuedTaskCount > 0;
  }
}
