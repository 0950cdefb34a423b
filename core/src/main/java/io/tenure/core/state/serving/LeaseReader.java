package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of leases and locks. They see uncommitted expiry records, so each reply waits for
 * the records that it observed (R9).
 */
final class LeaseReader {
  /** A page ends with the lock that reaches this, so that no lock's grants are divided. */
  private static final int MAX_PAGE_GRANTS = 1000;

  private final SpeculativeState state;
  private final Responder responder;
  private final LeaseSweeper sweeper;
  private final MissedTimeSweeper missedTime;

  LeaseReader(
      SpeculativeState state,
      Responder responder,
      LeaseSweeper sweeper,
      MissedTimeSweeper missedTime) {
    this.missedTime = missedTime;
    this.sweeper = sweeper;
    this.state = state;
    this.responder = responder;
  }

  void answerCheck(ClientCall call, Operation.CheckToken check) {
    Claim grant = state.leases.findGrant(check.name(), check.token());
    // A committed grant's check waits for no other lock's records (R18).
    long observedIndex =
        grant != null && isCommittedAndLive(grant) ? grant.index : state.getLeaseIndex();
    responder.sendObservedResult(call, observedIndex, checkToken(check, grant));
  }

  boolean hasCurrentGrant(byte[] lockName, long token) {
    Claim grant = state.leases.findGrant(lockName, token);
    return grant != null
        && state.leases.getDueMicros(grant.lease) > state.readClock()
        && isCommittedAndLive(grant);
  }

  private boolean isCommittedAndLive(Claim grant) {
    return grant.index <= state.committed.header.appliedIndex
        && state.leases.getCommittedDueMicros(grant.lease) > state.getTimeMicros();
  }

  void answerShowLock(ClientCall call, Operation.ShowLock show) {
    Claim grant = state.leases.findGrant(show.name());
    sendPage(
        call,
        grant == null || !(show.includesShared() || grant.share.isExclusive())
            ? List.of()
            : List.of(describeLock(grant, LockStatus.MAX_LISTED_WAITERS)),
        false);
  }

  private LockStatus describeLock(Claim oldestGrant, int maxWaiterCount) {
    LockStatus status =
        state.leases.describeGrant(
            oldestGrant, missedTime.getShownTimeMicros(oldestGrant.lease), maxWaiterCount);
    return oldestGrant.share.isExclusive()
        ? status
        : status.withSharedGrants(
            state.leases.getGrants(oldestGrant.name).stream()
                .map(this::describeSharedGrant)
                .toList());
  }

  private LockStatus.Grant describeSharedGrant(Claim grant) {
    Lease lease = grant.lease;
    return new LockStatus.Grant(
        grant.holder,
        grant.index,
        lease.id,
        state.leases.getRemainingMillis(lease, missedTime.getShownTimeMicros(lease)),
        lease.owner,
        lease.address,
        grant.share);
  }

  void answerShowLease(ClientCall call, long leaseId) {
    // Any put or delete can change a lease's keys.
    responder.sendObservedResult(call, state.getLastIndex(), showLease(leaseId, call));
  }

  private Result checkToken(Operation.CheckToken check, @Nullable Claim grant) {
    return grant == null
        ? Refusals.createStaleToken(state, check.name(), check.token(), Refusals.NO_CONDITION)
        : new Result.LockGranted(grant.index, grant.lease.id, 0);
  }

  private void sendPage(ClientCall call, List<LockStatus> locks, boolean hasMore) {
    long readIndex = state.getLeaseIndex();
    responder.sendObservedResult(call, readIndex, new Result.LockPage(locks, hasMore, readIndex));
  }

  /** Answers with a page in which no lock was due at {@code arrivalMicros}. */
  void answerListing(ClientCall call, Operation.ListLocks list, long arrivalMicros) {
    int grantCount = 0;
    List<LockStatus> locks = new ArrayList<>();
    for (byte[] name :
        state.leases.getLockNamesFrom(Key.getPageStart(list.prefix(), list.startAfter()).bytes)) {
      if (!Keys.hasPrefix(name, 0, name.length, list.prefix())) {
        break;
      }
      if (Keys.isInternal(name) && !Keys.isInternal(list.prefix())) {
        continue;
      }
      Claim grant = Objects.requireNonNull(state.leases.findGrant(name));
      if (!list.includesShared() && !grant.share.isExclusive()) {
        continue;
      }
      if (state.leases.findDueGrant(name, arrivalMicros) != null) {
        sweeper.awaitExpiry(
            arrivalMicros,
            responder.createContinuation(call, () -> answerListing(call, list, arrivalMicros)));
        return;
      }
      if (locks.size() == list.limit() || grantCount >= MAX_PAGE_GRANTS) {
        sendPage(call, locks, true);
        return;
      }
      locks.add(describeLock(grant, 0));
      grantCount += state.leases.getGrants(name).size();
    }
    sendPage(call, locks, false);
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
    List<byte[]> keys = lease.listKeys().stream().sorted(Arrays::compareUnsigned).toList();
    List<byte[]> lockNames =
        lease.listClaims().stream()
            .filter(claim -> claim.granted)
            .map(claim -> claim.name)
            .sorted(Arrays::compareUnsigned)
            .toList();
    return new Result.LeaseStatus(
        leaseId,
        lease.periodMillis,
        state.leases.getRemainingMillis(lease, missedTime.getShownTimeMicros(lease)),
        lease.revoked,
        lease.owner,
        keys,
        lockNames);
  }
}
