package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;

/**
 * A key that ends with a lease. It is kept in memory, so that a put or a lease's end reads no row.
 */
final class Attachment extends LeaseMember<Attachment> {
  Attachment(byte[] key, int hash, Lease lease, MemoryAccount account) {
    super(key, hash, lease, account);
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createKey(Keyspace.ATTACHMENTS, name);
  }

  @Override
  Effect toEffect() {
    return new Effect.Put(name, new byte[0], lease.id, 0);
  }

  @Override
  int estimateStoredBytes() {
    return 16 + 2 * name.length;
  }

  @Override
  int estimateBytes() {
    return 112 + name.length;
  }
}
