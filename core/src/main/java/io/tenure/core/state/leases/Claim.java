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

  /** The index of the acquisition's record, which stays the same through a wait and its grants. */
  public final long id;

  /**
   * False only at the primary that took this grant from the queue, until it has told the waiter.
   */
  public boolean announced = true;

  /** When a serving primary last received a poll of this waiter or answered it, or 0. */
  public long lastContactNanos;

  // The adjacent claims of the same lease.
  @Nullable Claim olderClaim;
  @Nullable Claim newerClaim;

  Claim(Key name, Lease lease, String holder, boolean granted, long index, long id) {
    this.id = id;
    this.name = name;
    this.lease = lease;
    this.holder = holder;
    this.granted = granted;
    this.index = index;
  }

  public Effect createEffect(EffectKind kind) {
    return new Effect.LockChange(
        kind,
        name.bytes,
        lease.id,
        granted ? index : 0,
        holder,
        kind == EffectKind.LOCK_GRANT && id != index ? id : 0);
  }

  /** Returns the effect that continues this claim as a grant with {@code token}. */
  public Effect createGrant(long token) {
    return new Effect.LockChange(EffectKind.LOCK_GRANT, name.bytes, lease.id, token, holder, id);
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
    return 370 + name.bytes.length + holder.length();
  }
}
