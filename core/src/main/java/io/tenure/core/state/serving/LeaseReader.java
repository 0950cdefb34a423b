package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.leases.LockQueue;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Answers reads of leases and locks. They see uncommitted expiry records, so each reply waits for
 * the records that it observed (R9).
 */
final class LeaseReader {
  private static final int MAX_PAGE_LOCKS = 1000;

  private final SpeculativeState state;
  private final Responder responder;

  LeaseReader(SpeculativeState state, Responder responder) {
    this.state = state;
    this.responder = responder;
  }

  void answerRead(ClientCall call) {
    Operation operation = call.getRequest().operation();
    Result result =
        switch (operation) {
          case Operation.CheckToken check -> checkToken(check);
          case Operation.ShowLock show -> showLock(new Key(show.name()));
          case Operation.ListLocks list -> listLocks(list);
          case Operation.ShowLease show -> showLease(show.leaseId(), call);
          default -> throw new IllegalStateException(operation + " does not read leases or locks");
        };
    responder.sendObservedResult(call, getObservedIndex(operation), result);
  }

  private long getObservedIndex(Operation operation) {
    if (operation instanceof Operation.CheckToken check && isCommittedAndCurrent(check)) {
      return check.token(); // The check waits for no other lock's records (R18).
    }
    // Any put or delete can change a lease's keys.
    return operation instanceof Operation.ShowLease ? state.getLastIndex() : state.getLeaseIndex();
  }

  private boolean isCommittedAndCurrent(Operation.CheckToken check) {
    return state.committed.leases.getFirstDeadlineMicros() > state.getTimeMicros()
        && state.committed.leases.findGrant(check.name(), check.token()) != null
        && state.leases.findGrant(check.name(), check.token()) != null;
  }

  private Result checkToken(Operation.CheckToken check) {
    Claim grant = state.leases.findGrant(check.name(), check.token());
    return grant == null
        ? Refusals.createStaleToken(state, check.name(), check.token(), Refusals.NO_CONDITION)
        : new Result.LockGranted(grant.index, grant.lease.id, 0);
  }

  private Result showLock(Key name) {
    LockQueue lock = state.leases.findLock(name);
    return new Result.LockPage(
        lock == null ? List.of() : List.of(lock.toStatus(state.getTimeMicros())),
        false,
        state.getLeaseIndex());
  }

  private Result listLocks(Operation.ListLocks list) {
    int limit = Math.min(list.limit(), MAX_PAGE_LOCKS);
    List<LockStatus> locks = new ArrayList<>();
    for (LockQueue lock :
        state.leases.getLocksFrom(Key.getPageStart(list.prefix(), list.startAfter()))) {
      byte[] name = lock.name.bytes;
      if (!Keys.hasPrefix(name, 0, name.length, list.prefix())) {
        break;
      }
      if (Keys.isInternal(name) && !Keys.isInternal(list.prefix())) {
        continue;
      }
      if (locks.size() == limit) {
        return new Result.LockPage(locks, true, state.getLeaseIndex());
      }
      locks.add(lock.toStatus(state.getTimeMicros()));
    }
    return new Result.LockPage(locks, false, state.getLeaseIndex());
  }

  private Result showLease(long leaseId, ClientCall call) {
    Lease lease = state.leases.findLease(leaseId);
    if (lease == null) {
      return Refusals.createLeaseNotFound(leaseId);
    }
    Result refusal = call.isAdmin() ? null : Refusals.checkOwner(lease, call.getPrincipal());
    if (refusal != null) {
      return refusal;
    }
    List<byte[]> keys = lease.getKeys().stream().sorted().map(key -> key.bytes).toList();
    List<byte[]> lockNames =
        lease.listClaims().stream()
            .filter(claim -> claim.granted)
            .map(claim -> claim.name.bytes)
            .sorted(Arrays::compareUnsigned)
            .toList();
    return new Result.LeaseStatus(
        leaseId,
        lease.periodMillis,
        lease.getRemainingMillis(state.getTimeMicros()),
        lease.revoked,
        lease.owner,
        keys,
        lockNames);
  }
}
