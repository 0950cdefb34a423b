package io.tenure.core.state.rows;

import io.tenure.core.state.format.EntryMap;
import io.tenure.runtime.Invariants;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the event loop knows of one key.
 *
 * <p>The key and its committed value share one array, which an overwrite of a similar size reuses.
 * A put to a cached key then creates no object that the garbage collector must trace or move.
 */
public final class CacheEntry extends EntryMap.Entry<CacheEntry> {
  /** The heap size of an entry, its bucket and its array's header. */
  private static final int OVERHEAD_BYTES = 136;

  /** A longer array is never modified, so its readers need no copy. */
  public static final int MAX_REUSED_ARRAY_BYTES = 4096;

  final RowTable table;

  /** The row of the primary's last uncommitted record for this key. */
  @Nullable Row uncommitted;

  /** While dirty, the TTL deadline of the stored row if that is known, otherwise 0. */
  long storedDeadlineMicros;

  /** Unwritten rows, uncommitted rows, loads and queued tasks each prevent eviction. */
  int pinCount;

  /** The tasks in the {@link LoadQueue} that name this key. */
  int queuedTaskCount;

  boolean dirty;
  boolean loading;
  boolean referenced;
  boolean inEvictionQueue;

  private final int keyLength;
  private byte[] keyAndValue;
  private boolean loaded;

  /** Whether the store's writer may be reading {@link #keyAndValue}. */
  private boolean arrayShared;

  private int valueLength;
  private long changeIndex;
  private long leaseId;
  private long deadlineMicros;

  CacheEntry(RowTable table, byte[] key, int hash) {
    super(hash);
    this.table = table;
    this.keyLength = key.length;
    this.keyAndValue = key;
  }

  boolean hasKey(byte[] key) {
    return Arrays.equals(keyAndValue, 0, keyLength, key, 0, key.length);
  }

  public byte[] copyKey() {
    return Arrays.copyOf(keyAndValue, keyLength);
  }

  int prefetchArray() {
    return RowPrefetcher.loadArray(keyAndValue);
  }

  int getByteCount() {
    return OVERHEAD_BYTES + keyAndValue.length;
  }

  /** Returns false if only the store knows the committed row. */
  boolean isLoaded() {
    return loaded;
  }

  /** Returns the TTL deadline of the committed row, or 0 if it has none or is not loaded. */
  long getCommittedDeadlineMicros() {
    return deadlineMicros;
  }

  /**
   * Returns the loaded row, which later changes do not affect. In its array, the key precedes the
   * value.
   */
  public Row getCommittedRow() {
    Invariants.checkInvariant(loaded, "the committed row of a cache entry is not loaded");
    byte[] array =
        keyAndValue.length > MAX_REUSED_ARRAY_BYTES
            ? keyAndValue
            : Arrays.copyOf(keyAndValue, keyLength + Math.max(0, valueLength));
    return new Row(array, keyLength, valueLength, changeIndex, leaseId, deadlineMicros);
  }

  /**
   * Like {@link #getCommittedRow}, without a copy. Until {@link #endSharing}, the next change gets
   * a new array.
   */
  Row shareCommittedRow() {
    arrayShared = true;
    return new Row(keyAndValue, keyLength, valueLength, changeIndex, leaseId, deadlineMicros);
  }

  @SuppressWarnings("ReferenceEquality") // A later array may be shared with a later batch.
  void endSharing(Row sharedRow) {
    arrayShared &= keyAndValue != sharedRow.array();
  }

  public boolean hasUncommittedRow() {
    return uncommitted != null;
  }

  /** Returns the row after all of the primary's records. The entry must be loaded. */
  public Row getLatestRow() {
    return uncommitted != null ? uncommitted : getCommittedRow();
  }

  void setCommittedRow(Row row) {
    int valueBytes = Math.max(0, row.valueLength());
    int requiredBytes = keyLength + valueBytes;
    if (arrayShared
        || keyAndValue.length < requiredBytes
        || keyAndValue.length > Math.min(2 * requiredBytes, MAX_REUSED_ARRAY_BYTES)) {
      byte[] resized = new byte[requiredBytes];
      System.arraycopy(keyAndValue, 0, resized, 0, keyLength);
      keyAndValue = resized;
      arrayShared = false;
    }
    System.arraycopy(row.array(), row.valueOffset(), keyAndValue, keyLength, valueBytes);
    loaded = true;
    valueLength = row.valueLength();
    changeIndex = row.changeIndex();
    leaseId = row.leaseId();
    deadlineMicros = row.deadlineMicros();
  }
}
