package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.leases.LockQueue;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Produces the effects that end claims and leases. Due leases expire before any evaluation, so
 * every lease that an evaluation sees is live.
 */
final class LeaseLifecycle {
  private final SpeculativeState state;
  private final PrimaryLog log;

  LeaseLifecycle(SpeculativeState state, PrimaryLog log) {
    this.log = log;
    this.state = state;
  }

  /** Reads the partition clock, and appends one expiry record for each lease that is due. */
  void expireDueLeases() {
    long timeMicros = state.readClock();
    if (state.leases.getFirstDeadlineMicros() > timeMicros) {
      return;
    }
    // Due leases leave all queues before any lock is freed, so that none of them gets a grant.
    List<Lease> holders = new ArrayList<>();
    for (Lease lease : state.leases.listDueLeases(timeMicros)) {
      List<Claim> waits = lease.listClaims().stream().filter(claim -> !claim.granted).toList();
      if (waits.size() == lease.getClaimCount()) {
        endLease(lease, true);
      } else {
        waits.forEach(claim -> endClaim(claim, true));
        holders.add(lease);
      }
      if (state.hasEffects()) {
        state.appendExpiryRecord(0);
      }
    }
    for (Lease lease : holders) {
      endLease(lease, true);
      state.appendExpiryRecord(0);
    }
  }

  /**
   * Ends a claim at its owner's request, and with the last claim a lease that an acquisition
   * created.
   */
  void releaseClaim(Claim claim) {
    if (claim.lease.endsWithLocks && claim.lease.getClaimCount() == 1) {
      endLease(claim.lease, false);
    } else {
      endClaim(claim, false);
    }
  }

  /** Blocks the lease's renewals, so that it ends at its deadline. */
  void revokeLease(Lease lease) {
    if (!lease.revoked) {
      state.addEffect(lease.createEffect(EffectKind.LEASE_REVOKE, lease.deadlineMicros));
    }
  }

  /**
   * Returns a token with which {@code grant} may be announced. A lost history may have issued
   * higher tokens than one at or below the base index (R7), so this record replaces such a grant.
   */
  long ensureNewToken(Claim grant) {
    if (grant.index > log.getBaseIndex()) {
      return grant.index;
    }
    state.addEffect(grant.createEffect(EffectKind.LOCK_RELEASE));
    state.addEffect(grant.createGrant(state.getNextIndex()));
    return state.getNextIndex();
  }

  /** Ends a lease with its keys and claims. */
  void endLease(Lease lease, boolean expired) {
    for (Key key : List.copyOf(lease.getKeys())) {
      state.addEffect(
          new Effect.KeyRemoval(
              expired ? EffectKind.KEY_EXPIRE : EffectKind.DELETE, key.bytes, lease.id));
    }
    for (Claim claim : lease.listClaims()) {
      endClaim(claim, expired);
    }
    state.addEffect(
        lease.createEffect(
            expired ? EffectKind.LEASE_EXPIRE : EffectKind.LEASE_RELEASE, lease.deadlineMicros));
  }

  private void endClaim(Claim claim, boolean expired) {
    if (!claim.granted) {
      state.addEffect(claim.createEffect(EffectKind.WAITER_REMOVE));
      return;
    }
    state.addEffect(claim.createEffect(expired ? EffectKind.LOCK_EXPIRE : EffectKind.LOCK_RELEASE));
    LockQueue lock = state.leases.findLock(claim.name);
    if (lock != null) {
      Claim next = lock.getWaiters().iterator().next();
      state.addEffect(next.createGrant(state.getNextIndex()));
      Claim grant = Objects.requireNonNull(lock.holder);
      grant.announced = false;
      grant.lastContactNanos = next.lastContactNanos;
    }
  }
}
