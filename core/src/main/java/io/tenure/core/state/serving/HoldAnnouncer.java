package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Completes each result that tells a caller of its lease or grant, at the moment when it is sent.
 * The result states the committed lease's period, or on the shared clock its time left (R11), and 0
 * if the hold has ended. A holder may count it only from the first send of a request that wrote the
 * lease's grant or renewal (R13).
 */
final class HoldAnnouncer {
  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final UnclaimedGrants unclaimedGrants;
  private final PrimaryLog log;

  HoldAnnouncer(
      SpeculativeState state,
      LeaseLifecycle lifecycle,
      UnclaimedGrants unclaimedGrants,
      PrimaryLog log) {
    this.state = state;
    this.lifecycle = lifecycle;
    this.unclaimedGrants = unclaimedGrants;
    this.log = log;
  }

  /** Like {@link #completeResult}, when the call's own record has just committed. */
  Result completeRecordedResult(ClientCall call, Result result) {
    return result instanceof Result.LockGranted grant
            && call.getRequest().operation() instanceof Mutation.Acquire
        ? addTimeLeft(grant, /* statesPeriod= */ true)
        : completeResult(call, result, /* statesPeriod= */ true);
  }

  /**
   * A repeated HTTP request gets only the time left, in case its caller counts from the repetition.
   */
  Result completeResult(ClientCall call, Result result) {
    return completeResult(call, result, /* statesPeriod= */ !call.getRequest().hasIdempotencyKey());
  }

  private Result completeResult(ClientCall call, Result result, boolean statesPeriod) {
    if (result instanceof Result.Written written) {
      return switch (call.getRequest().operation()) {
        case Operation.Transaction transaction ->
            announceGrants(transaction, written, statesPeriod);
        case Operation.RenewLeases renew ->
            announceRenewals(renew, call.getPrincipal(), statesPeriod);
        default -> written;
      };
    }
    if (result instanceof Result.Claimed(ScanRow row, Result.LockGranted grant, long attempt)) {
      return new Result.Claimed(
          row,
          new Result.LockGranted(
              grant.token(),
              grant.leaseId(),
              getGrantMillis(row.key(), grant.token(), statesPeriod)),
          attempt);
    }
    if (result instanceof Result.LeaseGranted lease) {
      return new Result.LeaseGranted(
          lease.leaseId(), lease.periodMillis(), getRemainingMillis(lease.leaseId(), statesPeriod));
    }
    if (result instanceof Result.LockGranted grant && isForHolder(call)) {
      return announceGrant(call, grant, statesPeriod);
    }
    if (result instanceof Result.Queued queued) {
      // Release 0.1.0 stored no claim id, so a poll could get another request's grant.
      if (queued.claimId() == 0
          && call.getRequest().operation() instanceof Mutation.Acquire acquire
          && acquire.leaseId() != LeaseIds.NONE) {
        return createUnknownOutcome(
            "lease %d was queued for lock %s before the upgrade, and may hold or wait for it"
                .formatted(queued.leaseId(), Keys.formatKey(getLockName(call))),
            null);
      }
      Claim claim = state.leases.findClaim(getLockName(call), queued.leaseId(), queued.claimId());
      if (claim != null) {
        claim.pollExpected = call.isConnected();
        unclaimedGrants.recordContact(claim);
      }
      return new Result.Queued(
          queued.leaseId(), queued.claimId(), getRemainingMillis(queued.leaseId(), statesPeriod));
    }
    return result;
  }

  /** Returns whether R7 forbids announcing {@code grant}, or its absent waiter has returned. */
  boolean needsReplacement(ClientCall call, Result.LockGranted grant) {
    if (!isForHolder(call)) {
      return false;
    }
    Claim claim = state.leases.findGrant(getLockName(call), grant.token());
    return grant.token() <= log.getBaseIndex()
        || (claim != null && claim.provisional && call.isConnected());
  }

  /** Returns the result that replaces a grant that cannot be announced. It may append a record. */
  Result replaceGrant(ClientCall call, Result.LockGranted grant) {
    lifecycle.expireObservedLeases(call.getRequest().operation(), List.of());
    long claimId =
        switch (call.getRequest().operation()) {
          case Operation.AwaitGrant await -> await.claimId();
          case Operation.CancelWait cancel -> cancel.claimId();
          default -> grant.token();
        };
    byte[] name = getLockName(call);
    Claim claim = state.leases.findClaim(name, grant.leaseId(), claimId);
    if (claim == null || !claim.granted) {
      // A write's retry would get the same stored result, so its failure must not be transient.
      return new Result.Failure(
          call.getRequest().operation() instanceof Operation.AwaitGrant
              ? ErrorCode.LEASE_NOT_FOUND
              : ErrorCode.STALE_TOKEN,
          "lock %s was granted before its partition restarted, and that grant has ended"
              .formatted(Keys.formatKey(name)));
    }
    Result refusal = findReplacementRefusal(call, claim);
    if (refusal != null) {
      return refusal;
    }
    long token = lifecycle.ensureNewToken(claim);
    if (state.hasEffects()) {
      state.appendExpiryRecord(0);
    }
    return new Result.LockGranted(token, grant.leaseId(), 0);
  }

  /** Returns the refusal of a write that would replace a grant although it must not, or null. */
  @Nullable Result findReplacementRefusal(ClientCall call) {
    return call.getRequest().operation() instanceof Operation.CancelWait cancel
            && cancel.keepGrant()
        ? findReplacementRefusal(
            call, state.leases.findClaim(getLockName(call), cancel.leaseId(), cancel.claimId()))
        : null;
  }

  /**
   * A request with an idempotency key has several senders. Another one may have delivered the
   * token, so a replacement could end a hold whose holder is never told (R20).
   */
  private @Nullable Result findReplacementRefusal(ClientCall call, @Nullable Claim claim) {
    if (!(call.getRequest().hasIdempotencyKey()
        && claim != null
        && claim.granted
        && claim.index <= log.getBaseIndex())) {
      return null;
    }
    String message =
        "lock %s was granted to lease %d before its partition restarted, so its token is not repeated; "
            .formatted(Keys.formatKey(claim.name), claim.lease.id);
    // Any other lease may hold locks on which the caller relies.
    return claim.lease.id == LeaseIds.createLeaseId(state.committed.keyspace.partition(), claim.id)
        ? createUnknownOutcome(
            message + "end that lease unless an earlier attempt returned the grant",
            new LockStatus(claim.name, claim.holder, /* token= */ 0, claim.lease.id, 0, 0))
        : createUnknownOutcome(message + "the grant lasts as long as that lease", null);
  }

  /**
   * Returns a conflict, because a client would retry a failure and get it again.
   *
   * @param lock names the lease, if the request created it
   */
  private static Result createUnknownOutcome(String message, @Nullable LockStatus lock) {
    return new Result.Conflict(ErrorCode.OUTCOME_UNKNOWN, message, -1, 0, lock);
  }

  private Result announceGrant(ClientCall call, Result.LockGranted grant, boolean statesPeriod) {
    Claim claim = state.leases.findGrant(getLockName(call), grant.token());
    if (claim == null) {
      return new Result.LockGranted(grant.token(), grant.leaseId(), 0);
    }
    if (call.isConnected()) {
      claim.unannouncedPeriod = 0;
    }
    if (unclaimedGrants.mayBeAnnounced(claim)) {
      return addTimeLeft(grant, statesPeriod);
    }
    unclaimedGrants.recordContact(claim);
    unclaimedGrants.watchGrant(claim.name, claim.index);
    return new Result.LockGranted(grant.token(), grant.leaseId(), 0);
  }

  private Result announceGrants(
      Operation.Transaction transaction, Result.Written written, boolean statesPeriod) {
    long remainingMillis = Long.MAX_VALUE;
    for (int i = 0; i < transaction.mutations().size(); i++) {
      if (transaction.mutations().get(i) instanceof Mutation.Acquire acquire) {
        remainingMillis =
            Math.min(
                remainingMillis, getGrantMillis(acquire.name(), written.index(), statesPeriod));
      }
    }
    return remainingMillis == Long.MAX_VALUE
        ? written
        : new Result.Written(
            written.index(),
            written.deletedCount(),
            written.revoked(),
            written.counters(),
            remainingMillis,
            written.readRows());
  }

  /**
   * The evaluation skipped the leases that had ended, were revoked or had another owner. Each of
   * these is permanent and has committed by now, so every other lease was renewed.
   */
  private Result announceRenewals(
      Operation.RenewLeases renew, String principal, boolean statesPeriod) {
    @Nullable Lease[] leases = state.leases.findLeases(renew.leaseIds());
    long[] remainingMillis = new long[leases.length];
    long timeMicros = log.getTimeMicros();
    for (int i = 0; i < leases.length; i++) {
      Lease lease = leases[i];
      if (lease != null && !lease.committedRevoked && lease.owner.equals(principal)) {
        remainingMillis[i] = getRemainingMillis(lease, timeMicros, statesPeriod);
      }
    }
    return new Result.LeasesRenewed(remainingMillis);
  }

  /** Returns the time left of a grant without a wait, or 0 if it has ended or R7 forbids it. */
  private long getGrantMillis(byte[] name, long token, boolean statesPeriod) {
    Claim claim = state.leases.findGrant(name, token);
    return claim == null || token <= log.getBaseIndex()
        ? 0
        : getRemainingMillis(claim.lease.id, statesPeriod);
  }

  private Result addTimeLeft(Result.LockGranted grant, boolean statesPeriod) {
    return new Result.LockGranted(
        grant.token(), grant.leaseId(), getRemainingMillis(grant.leaseId(), statesPeriod));
  }

  /** Reads the clock anew, because an acknowledgement may have raised it since the evaluation. */
  private long getRemainingMillis(long leaseId, boolean statesPeriod) {
    Lease lease = state.leases.findLease(leaseId);
    return lease == null ? 0 : getRemainingMillis(lease, log.getTimeMicros(), statesPeriod);
  }

  private long getRemainingMillis(Lease lease, long timeMicros, boolean statesPeriod) {
    long latestMicros = timeMicros + PrimaryLog.MAX_STORED_LEAD_MICROS;
    long leftMillis =
        Math.max(0, (state.leases.getCommittedDueMicros(lease) - latestMicros) / 1000);
    // A lease on record ages lasts its period from its record, which followed the request's send.
    boolean onAges = log.getAgesIndex() != 0 && lease.committedDeadlineIndex > log.getAgesIndex();
    return statesPeriod && onAges && leftMillis > 0 ? lease.periodMillis : leftMillis;
  }

  private static boolean isForHolder(ClientCall call) {
    return !(call.getRequest().operation() instanceof Operation.CheckToken);
  }

  private static byte[] getLockName(ClientCall call) {
    return switch (call.getRequest().operation()) {
      case Mutation.Acquire acquire -> acquire.name();
      case Operation.AwaitGrant await -> await.name();
      case Operation.CancelWait cancel -> cancel.name();
      // A retry whose request id was used for another operation. No lock has the empty name.
      default -> new byte[0];
    };
  }
}
