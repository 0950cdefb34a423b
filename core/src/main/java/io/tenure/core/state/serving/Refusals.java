package io.tenure.core.state.serving;

import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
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
    String current = status == null ? "is free" : "is held with token " + status.token();
    return new Result.Conflict(
        ErrorCode.STALE_TOKEN,
        "token " + token + " is stale; lock " + Keys.formatKey(name) + " " + current,
        conditionIndex,
        0,
        status);
  }
}
