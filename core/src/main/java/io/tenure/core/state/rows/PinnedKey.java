package io.tenure.core.state.rows;

import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Key;
import org.jspecify.annotations.Nullable;

/** A key with an uncommitted row, a load or a queued task. It exists only as long as those do. */
final class PinnedKey extends EntryMap.Entry<PinnedKey> {
  /** The heap size of this object, its bucket, its key and a row, without their bytes. */
  private static final int OVERHEAD_BYTES = 192;

  final Key key;

  /** The row of the primary's last uncommitted record for this key. */
  @Nullable Row uncommitted;

  /**
   * The committed row, kept for a load or a queued task because the cache may evict its own. It has
   * a large value only during a load, or while a task needs that.
   */
  @Nullable Row committed;

  /** The tasks in the {@link LoadQueue} that name this key. */
  int queuedTaskCount;

  /** Those of the tasks that need the value. */
  int valueTaskCount;

  boolean loading;

  PinnedKey(Key key, int hash) {
    super(hash);
    this.key = key;
  }

  boolean isAwaited() {
    return loading || queuedTaskCount > 0;
  }

  /** Returns whether {@link #committed} has all that the queued tasks need. */
  boolean isLoaded() {
    return committed != null && (valueTaskCount == 0 || committed.hasValue());
  }

  /** Returns the heap size without {@link #getValueBytes}. */
  int getByteCount() {
    return OVERHEAD_BYTES + key.bytes.length;
  }

  int getValueBytes() {
    return committed == null || !committed.hasValue() ? 0 : Math.max(0, committed.valueLength());
  }
}
