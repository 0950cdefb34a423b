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

  /** The committed row, kept for a load or a queued task because the cache may evict its own. */
  @Nullable Row committed;

  /** The tasks in the {@link LoadQueue} that name this key. */
  int queuedTaskCount;

  boolean loading;

  PinnedKey(Key key, int hash) {
    super(hash);
    this.key = key;
  }

  boolean isAwaited() {
    return loading || queuedTaskCount > 0;
  }

  int getByteCount() {
    return OVERHEAD_BYTES
        + key.bytes.length
        + (committed == null ? 0 : Math.max(0, committed.valueLength()));
  }
}
