package io.tenure.core.state.leases;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;

/**
 * A key that ends with a lease. It is kept in memory, so that a put or a lease's end reads no row.
 */
final class Attachment extends MetadataRow {
  final Key key;
  final Lease lease;

  Attachment(Key key, Lease lease) {
    this.key = key;
    this.lease = lease;
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createKey(Keyspace.ATTACHMENTS, key.bytes);
  }

  @Override
  Effect toEffect() {
    return new Effect.Put(key.bytes, new byte[0], lease.id, 0);
  }

  @Override
  int estimateBytes() {
    return 170 + key.bytes.length;
  }
}
