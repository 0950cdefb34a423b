package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.EntryMap;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;

/** An object of a {@link LeaseTable}. It is stored as the effect that recreates it. */
abstract sealed class MetadataRow<R extends MetadataRow<R>> extends EntryMap.Entry<R>
    permits Lease, LeaseMember {
  /** Charged while the row is in its table. */
  final MemoryAccount account;

  boolean stored;
  boolean removed;

  /** The index in {@link ChangedRows}, or -1. */
  int changedRowIndex = -1;

  MetadataRow(int hash, MemoryAccount account) {
    super(hash);
    this.account = account;
  }

  /** Reads only final fields, because it also runs on the store's writer. */
  abstract byte[] createStoreKey(Keyspace keyspace);

  /** Returns the effect that recreates the committed row. */
  abstract Effect toEffect();

  /**
   * Returns the index of the record that set the row's deadline if that is stored, and otherwise 0.
   */
  long getStoredDeadlineIndex(long agesIndex) {
    return 0;
  }

  /** Returns about the size of the store key and the value. */
  abstract int estimateStoredBytes();

  /** Returns the heap size of this object and of its entries in the table's indexes. */
  abstract int estimateBytes();

  /** Returns the heap size of {@code text}, or 0 if an earlier row has the same object. */
  static short estimateTextBytes(String text, boolean shared) {
    return shared ? 0 : (short) Math.min(Short.MAX_VALUE, 40 + 2 * text.length());
  }
}
