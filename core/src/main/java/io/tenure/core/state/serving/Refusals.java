package io.tenure.core.state.serving;

import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Result;
import org.jspecify.annotations.Nullable;

/** Creates the refusals that several operations share. */
final class Refusals {
  static final int NO_CONDITION = -1;

  private Refusals() {}

  /** Returns whether the client may answer {@code result} with another attempt. */
  static boolean isTransient(Result result) {
    return result instanceof Result.Failure failure
        && (failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.OVERLOADED);
  }

  static Result createLeaseNotFound(long leaseId) {
    return new Result.Failure(
        ErrorCode.LEASE_NOT_FOUND, "lease " + leaseId + " has ended or never existed");
  }

  /** Returns a refusal unless {@code principal} owns the lease. */
  static @Nullable Result checkOwner(Lease lease, String principal) {
    return lease.owner.equals(principal)
        ? null
        : new Result.Failure(
            ErrorCode.NOT_AUTHORIZED,
            "lease %d does not belong to principal '%s'".formatted(lease.id, principal));
  }

  /** Returns a refusal unless {@code principal} may renew the lease or attach to it. */
  static @Nullable Result checkUsable(Lease lease, String principal) {
    return lease.revoked
        ? new Result.Failure(ErrorCode.LEASE_NOT_FOUND, "lease " + lease.id + " is revoked")
        : checkOwner(lease, principal);
  }

  static Result createStaleToken(
      SpeculativeState state, byte[] name, long token, int conditionIndex) {
    Claim grant = state.leases.findGrant(name);
    LockStatus status =
        grant == null ? null : state.leases.createStatus(grant, state.getTimeMicros());
    String current =
        grant == null
            ? "is free"
            : "is held with token " + grant.index + describeShares(state, grant);
    return new Result.Conflict(
        ErrorCode.STALE_TOKEN,
        "token " + token + " is stale; lock " + Keys.formatKey(name) + " " + current,
        conditionIndex,
        0,
        status);
  }

  /** Returns what a message about {@code oldestGrant} adds if its lock is shared. */
  static String describeShares(SpeculativeState state, Claim oldestGrant) {
    byte[] name = oldestGrant.name;
    return oldestGrant.share.isExclusive()
        ? ""
        : " (holders: %d, permits in use: %d of %d, waiters: %d)"
            .formatted(
                state.leases.getGrants(name).size(),
                state.leases.getHeldWeight(name),
                oldestGrant.share.capacity(),
                state.leases.getWaiterCount(name));
  }

  static Result createCapacityMismatch(byte[] name, int capacity, int requestedCapacity) {
    return new Result.Conflict(
        ErrorCode.CONDITION_FAILED,
        "lock %s is in use %s, so it cannot be acquired %s until its holders and waiters have left"
            .formatted(
                Keys.formatKey(name),
                describeCapacity(capacity),
                describeCapacity(requestedCapacity)),
        NO_CONDITION,
        0,
        null);
  }

  private static String describeCapacity(int capacity) {
    return capacity == Limits.MAX_LOCK_CAPACITY
        ? "as a shared lock"
        : "with %d permits".formatted(capacity);
  }
}
