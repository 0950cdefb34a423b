package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TransactionStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Produces the effects that end claims and leases. The due leases that an evaluation can observe
 * expire before it, and the {@link LeaseSweeper} expires the others.
 */
final class LeaseLifecycle {
  private final SpeculativeState state;
  private final PrimaryLog log;
  private Predicate<Claim> waiterPresence = _ -> true;

  LeaseLifecycle(SpeculativeState state, PrimaryLog log) {
    this.log = log;
    this.state = state;
  }

  /** Makes the grant of a waiter that fails {@code predicate} provisional. */
  void setWaiterPresence(Predicate<Claim> predicate) {
    waiterPresence = predicate;
  }

  /**
   * Reads the partition clock, and expires the due leases that {@code operation} can observe,
   * directly or through the loaded {@code readKeys}. Listings check each of their rows instead.
   */
  void expireObservedLeases(Operation operation, List<Key> readKeys) {
    if (state.readClock() < state.leases.getFirstDeadlineMicros()) {
      return;
    }
    readKeys.forEach(key -> expireIfDue(state.leases.getKeyLeaseId(key.bytes)));
    List<byte[]> lockNames = new ArrayList<>();
    expireNamedLeases(operation, lockNames);
    expireLocks(lockNames);
  }

  /**
   * Leaves each of the locks free or with live holders, and with a live first waiter if it has any,
   * as of the last clock reading.
   */
  void expireLocks(List<byte[]> names) {
    for (byte[] name : names) {
      for (Claim grant;
          (grant = state.leases.findDueGrant(name, state.getTimeMicros())) != null; ) {
        expireLease(grant.lease);
      }
    }
    names.forEach(this::removeDueWaiters);
  }

  /** Appends the records that end a due lease. */
  void expireLease(Lease lease) {
    for (Claim claim : lease.listClaims()) {
      if (claim.granted) {
        removeDueWaiters(claim.name);
      }
    }
    endLease(lease, true);
    state.appendExpiryRecord(0);
  }

  boolean isDue(Lease lease) {
    return state.leases.getDueMicros(lease) <= state.getTimeMicros() || precedesPromotion(lease);
  }

  /**
   * Ends the leases from before a forced promotion (S6). Every primary does so before it grants
   * one, so either all leases are that old or none is.
   */
  void endLeasesBeforePromotion() {
    while (state.committed.header.siteHoldoff.promotionIndex() > 0
        && state.leases.getLeaseCount() > 0
        && precedesPromotion(state.leases.getFirstLease())) {
      state.readClock();
      expireLease(state.leases.getFirstLease());
    }
  }

  private boolean precedesPromotion(Lease lease) {
    return LeaseIds.getIndex(lease.id) < state.committed.header.siteHoldoff.promotionIndex();
  }

  /** Also adds to {@code lockNames} the locks that {@code operation} can observe or free. */
  private void expireNamedLeases(Operation operation, List<byte[]> lockNames) {
    switch (operation) {
      case Operation.Get _,
          Operation.Scan _,
          Operation.ListLocks _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.GrantLease _,
          Operation.ClaimNext _,
          Mutation.Increment _,
          Mutation.Delay _,
          Mutation.Delete _ -> {}
      case Mutation.Put put -> expireIfDue(put.leaseId());
      case Mutation.Release release -> lockNames.add(release.name());
      case Operation.CheckToken check -> lockNames.add(check.name());
      case Operation.ShowLock show -> lockNames.add(show.name());
      case Operation.RenewLease renew -> expireIfDue(renew.leaseId());
      case Operation.RenewLeases renew ->
          Arrays.stream(renew.leaseIds()).forEach(this::expireIfDue);
      case Mutation.Acquire acquire -> {
        expireIfDue(acquire.leaseId());
        lockNames.add(acquire.name());
      }
      case Operation.AwaitGrant await -> {
        expireIfDue(await.leaseId());
        lockNames.add(await.name());
      }
      case Operation.CancelWait cancel -> {
        expireIfDue(cancel.leaseId());
        lockNames.add(cancel.name());
      }
      case Operation.ShowLease show -> expireOrListLocks(show.leaseId(), lockNames);
      case Operation.RevokeLease revoke -> expireOrListLocks(revoke.leaseId(), lockNames);
      case Operation.Transaction transaction -> {
        for (Condition condition : transaction.conditions()) {
          if (condition instanceof Condition.LockHeld) {
            lockNames.add(condition.key());
          }
        }
        transaction.mutations().forEach(mutation -> expireNamedLeases(mutation, lockNames));
      }
    }
  }

  private void expireOrListLocks(long leaseId, List<byte[]> lockNames) {
    expireIfDue(leaseId);
    Lease lease = state.leases.findLease(leaseId);
    if (lease != null) {
      lease.listClaims().forEach(claim -> lockNames.add(claim.name));
    }
  }

  private void expireIfDue(long leaseId) {
    Lease lease = state.leases.findLease(leaseId);
    if (lease != null && isDue(lease)) {
      expireLease(lease);
    }
  }

  /** Keeps the next grant from a due lease. Each waiter has a record, so that none is too large. */
  private void removeDueWaiters(byte[] name) {
    for (Claim waiter;
        (waiter = state.leases.findFirstWaiter(name)) != null && isDue(waiter.lease); ) {
      if (waiter.lease.getClaimCount() == 1) {
        endLease(waiter.lease, true);
      } else {
        endClaim(waiter, true);
      }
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
      long deadlineMicros = lease.deadlineMicros;
      state.addEffect(lease.createEffect(EffectKind.LEASE_REVOKE, deadlineMicros));
    }
  }

  /**
   * Returns a token with which {@code grant} may be announced. A lost history may have issued
   * higher tokens than one at or below the base index (R7), so this record replaces such a grant,
   * and a provisional one.
   */
  long ensureNewToken(Claim grant) {
    if (grant.index > log.getBaseIndex() && !grant.provisional) {
      return grant.index;
    }
    state.addEffect(grant.createEffect(EffectKind.LOCK_RELEASE));
    state.addEffect(grant.createGrant(state.getNextIndex(), /* provisional= */ false));
    return state.getNextIndex();
  }

  /** Ends a lease with its keys and claims. */
  void endLease(Lease lease, boolean expired) {
    List<byte[]> keys = lease.listKeys();
    for (int i = 0; i < keys.size(); i++) {
      state.addEffect(
          new Effect.KeyRemoval(
              expired ? EffectKind.KEY_EXPIRE : EffectKind.DELETE, keys.get(i), lease.id));
    }
    List<Claim> claims = lease.listClaims();
    for (int i = 0; i < claims.size(); i++) {
      endClaim(claims.get(i), expired);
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
    grantFirstWaiter(claim.name);
  }

  /**
   * Grants the lock to its first waiter, which must be live, and returns false if the grants leave
   * no room for it. A record has at most one grant of a lock, since its index is the token.
   */
  boolean grantFirstWaiter(byte[] name) {
    Claim next = state.leases.findGrantableWaiter(name);
    if (next != null) {
      state.addEffect(next.createGrant(state.getNextIndex(), !waiterPresence.test(next)));
      Claim grant = Objects.requireNonNull(state.leases.findGrant(name, state.getNextIndex()));
      grant.unannouncedPeriod = state.leases.getServingPeriod();
      grant.lastContactNanos = next.lastContactNanos;
    }
    return next != null;
  }
}
