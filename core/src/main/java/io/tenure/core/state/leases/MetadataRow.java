package io.tenure.core.state.leases;

import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;

/** An object of a {@link LeaseTable}. It is stored as the effect that recreates it. */
abstract sealed class MetadataRow permits Lease, Claim, Attachment {
  boolean stored;
  boolean removed;

  /** The index in {@link ChangedRows}, or -1. */
  int changedRowIndex = -1;

  abstract byte[] createStoreKey(Keyspace keyspace);

  abstract Effect toEffect();

  /** Returns an estimate of the heap memory that this object and its map nodes take. */
  abstract int estimateBytes();
}
