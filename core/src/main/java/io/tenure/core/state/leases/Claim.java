package io.tenure.core.state.leases;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import org.jspecify.annotations.Nullable;

/** A lease's hold on a lock, or its entry in the lock's queue. */
public final class Claim extends MetadataRow {
  public final Key name;
  public final Lease lease;
  public final String holder;
  public final boolean granted;

  /**
   * The index of the record that created this claim: a grant's token (R12), or a waiter's queue
   * order.
   */
  public final long index;

  // The adjacent claims of the same lease.
  @Nullable Claim olderClaim;
  @Nullable Claim newerClaim;

  Claim(Key name, Lease lease, String holder, boolean granted, long index) {
    this.name = name;
    this.lease = lease;
    this.holder = holder;
    this.granted = granted;
    this.index = index;
  }

  public Effect createEffect(EffectKind kind) {
    return new Effect.LockChange(kind, name.bytes, lease.id, granted ? index : 0, holder);
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createOrderedKey(Keyspace.CLAIMS, index, name.bytes);
  }

  @Override
  Effect toEffect() {
    return createEffect(granted ? EffectKind.LOCK_GRANT : EffectKind.WAITER_ADD);
  }

  @Override
  int estimateBytes() {
    return 350 + name.bytes.length + holder.length();
  }
}
