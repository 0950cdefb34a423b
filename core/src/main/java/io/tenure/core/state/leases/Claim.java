package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;

/** A lease's hold on a lock, or its entry in the lock's queue. */
public final class Claim extends LeaseMember<Claim> {
  public final String holder;
  public final boolean granted;
  public final LockShare share;

  /**
   * The index of the record that created this claim: a grant's token (R12), or a waiter's queue
   * order.
   */
  public final long index;

  /** The index of the acquisition's record, which stays the same through a wait and its grants. */
  public final long id;

  /**
   * Whether this grant went to an absent waiter. It is never announced, but replaced if the waiter
   * returns, so every later primary may release it.
   */
  public final boolean provisional;

  /**
   * The {@link LeaseTable#getServingPeriod} in which this grant was taken from the queue, until the
   * waiter is told; otherwise 0. Any other period's primary must assume that it was told.
   */
  public int unannouncedPeriod;

  /** When a serving primary last received a poll of this waiter or answered it, or 0. */
  public long lastContactNanos;

  /** Whether a serving primary's last answer to this waiter went to an open connection. */
  public boolean pollExpected;

  private final short holderBytes;

  Claim(
      Effect.LockChange change,
      int hash,
      Lease lease,
      long index,
      String holder,
      short holderBytes,
      MemoryAccount account) {
    super(change.key(), hash, lease, account);
    this.id = change.claimId() != 0 ? change.claimId() : index;
    this.provisional = change.provisional();
    this.holder = holder;
    this.share = change.share();
    this.holderBytes = holderBytes;
    this.granted = change.kind() == EffectKind.LOCK_GRANT;
    this.index = index;
  }

  public Effect createEffect(EffectKind kind) {
    return new Effect.LockChange(
        kind,
        name,
        lease.id,
        granted ? index : 0,
        holder,
        kind == EffectKind.LOCK_GRANT && id != index ? id : 0,
        kind == EffectKind.LOCK_GRANT && provisional,
        share);
  }

  /** Returns the effect that continues this claim as a grant with {@code token}. */
  public Effect createGrant(long token, boolean provisional) {
    return new Effect.LockChange(
        EffectKind.LOCK_GRANT, name, lease.id, token, holder, id, provisional, share);
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createOrderedKey(Keyspace.CLAIMS, index, name);
  }

  @Override
  Effect toEffect() {
    return createEffect(granted ? EffectKind.LOCK_GRANT : EffectKind.WAITER_ADD);
  }

  @Override
  int estimateStoredBytes() {
    return 32 + 2 * name.length + holder.length();
  }

  @Override
  int estimateBytes() {
    return (share.isExclusive() ? 200 : 400) + name.length + holderBytes;
  }
}
