package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.protocol.request.TransactionStep;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a write into effects and a result. A refused write adds no effect. Its rows must be loaded,
 * and due keys and leases expired. {@link HoldAnnouncer} adds a lease's time left to the result.
 */
final class WriteEvaluator {
  /** Bounds the time for which a search by secret blocks the event loop. */
  private static final int MAX_SEARCHED_GRANTS = 16_384;

  private static final Result UNCHANGED = new Result.Written(0, 0);

  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final TransactionChecker checker;
  private final TransactionReader reader;
  private final JobStates jobs;
  private final Predicate<byte[]> isJob;
  private final MessageDigest sha256;

  WriteEvaluator(
      SpeculativeState state,
      LeaseLifecycle lifecycle,
      JobStates jobs,
      Predicate<byte[]> isJob,
      MessageDigest sha256) {
    this.jobs = jobs;
    this.isJob = isJob;
    this.sha256 = sha256;
    this.state = state;
    this.lifecycle = lifecycle;
    this.checker = new TransactionChecker(state, sha256);
    this.reader = new TransactionReader(state);
  }

  Result evaluateWrite(Operation operation, ClientCall call) {
    String principal = call.getPrincipal();
    return switch (operation) {
      case Mutation.Acquire acquire -> {
        Result refusal = checker.checkTransaction(List.of(), List.of(acquire), principal);
        yield refusal != null ? refusal : acquireLock(acquire, call);
      }
      case Mutation.Release release -> releaseLock(release, principal);
      case Mutation mutation -> runTransaction(List.of(), List.of(mutation), call);
      case Operation.Transaction transaction when transaction.readsValues() ->
          runReadingTransaction(transaction, call);
      case Operation.Transaction transaction ->
          runTransaction(transaction.conditions(), transaction.mutations(), call);
      case Operation.RenewLease renew -> renewLease(renew.leaseId(), principal);
      case Operation.RenewLeases renew -> renewLeases(renew.leaseIds(), principal);
      case Operation.GrantLease grant ->
          new Result.LeaseGranted(
              grantLease(grant.periodMillis(), false, call, grant.secret()),
              grant.periodMillis(),
              0);
      case Operation.RevokeLease revoke -> revokeLease(revoke, call);
      case Operation.CancelWait cancel -> cancelWait(cancel, principal);
      case Operation.ClaimNext _ -> UNCHANGED; // With a key, it is evaluated as an acquisition.
      case Operation.Get _,
          Operation.Scan _,
          Operation.ShowLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ ->
          throw new IllegalStateException(operation + " is not a write");
    };
  }

  private Result runReadingTransaction(Operation.Transaction transaction, ClientCall call) {
    Result refusal = reader.checkValues(transaction, call);
    if (refusal != null) {
      return refusal;
    }
    List<ScanRow> rows = reader.readRows(transaction);
    Result result = runTransaction(transaction.conditions(), transaction.mutations(), call);
    return result instanceof Result.Written written ? written.withReadRows(rows) : result;
  }

  private Result runTransaction(
      List<Condition> conditions, List<Mutation> mutations, ClientCall call) {
    Result refusal = checker.checkTransaction(conditions, mutations, call.getPrincipal());
    if (refusal != null) {
      return refusal;
    }
    int deletedCount = 0;
    List<Long> counters = null;
    for (int i = 0; i < mutations.size(); i++) {
      switch (mutations.get(i)) {
        case Mutation.Put put ->
            state.addEffect(
                new Effect.Put(
                    put.key(),
                    put.value(),
                    put.leaseId(),
                    put.ttlMillis() == 0 ? 0 : computeDeadline(put.ttlMillis())));
        case Mutation.Delete delete -> deletedCount += deleteKey(delete.key()) ? 1 : 0;
        case Mutation.Increment increment -> {
          counters = counters == null ? new ArrayList<>() : counters;
          counters.add(incrementKey(increment));
        }
        case Mutation.Acquire acquire -> acquireLock(acquire, call);
        case Mutation.Delay _, Mutation.Release _ -> {}
      }
    }
    for (int i = 0; i < mutations.size(); i++) {
      if (mutations.get(i) instanceof Mutation.Delay(byte[] key, long delayMillis)) {
        jobs.delayJob(new Key(key), delayMillis, computeDeadline(delayMillis));
      }
    }
    boolean revoked = false;
    // A release can end a lease that the other mutations use, so it comes last.
    for (int i = 0; i < mutations.size(); i++) {
      if (mutations.get(i) instanceof Mutation.Release release) {
        revoked |=
            !releaseClaim(
                Objects.requireNonNull(state.leases.findGrant(release.name(), release.token())),
                release.secret());
      }
    }
    return counters == null
        ? createWritten(deletedCount, revoked)
        : new Result.Written(state.getNextIndex(), deletedCount, revoked, List.copyOf(counters), 0);
  }

  private Result releaseLock(Mutation.Release release, String principal) {
    Claim grant = state.leases.findGrant(release.name(), release.token());
    Result refusal = checker.checkRelease(release, grant, principal);
    return refusal != null
        ? refusal
        : createWritten(
            0, /* revoked= */ !releaseClaim(Objects.requireNonNull(grant), release.secret()));
  }

  private long incrementKey(Mutation.Increment increment) {
    Row row = state.getLatestRow(new Key(increment.key()));
    long sum = TransactionChecker.computeSum(row, increment.delta()).orElseThrow();
    state.addEffect(
        new Effect.Put(
            increment.key(),
            Long.toString(sum).getBytes(StandardCharsets.US_ASCII),
            Origins.toLeaseId(row.leaseId()),
            row.deadlineMicros(),
            state.getKeptDeadlineIndex(row)));
    return sum;
  }

  /**
   * Returns false if the claim's holder may still rely on it, so that its lease is only revoked.
   */
  private boolean releaseClaim(Claim claim, ReleaseSecret secret) {
    if (claim.granted && !isHolder(claim.lease, secret)) {
      lifecycle.revokeLease(claim.lease);
      return false;
    }
    lifecycle.releaseClaim(claim);
    return true;
  }

  /**
   * Without a secret of the lease, whoever releases it vouches that its holder has stopped (R20).
   */
  private boolean isHolder(Lease lease, ReleaseSecret secret) {
    return lease.secretHash == ReleaseSecret.NO_HASH
        || lease.secretHash == secret.computeHash(sha256);
  }

  /** Returns whether the key existed. */
  private boolean deleteKey(byte[] key) {
    boolean present = state.viewLatestRow(new Key(key)).isPresent();
    if (present) {
      state.addEffect(new Effect.KeyRemoval(EffectKind.DELETE, key, LeaseIds.NONE));
      if (isJob.test(key)) {
        jobs.deleteAttempts(new Key(key));
      }
    }
    return present;
  }

  private Result acquireLock(Mutation.Acquire acquire, ClientCall call) {
    long leaseId =
        acquire.leaseId() != LeaseIds.NONE
            ? acquire.leaseId()
            : grantLease(acquire.periodMillis(), true, call, acquire.secret());
    boolean queued = acquire.queue() && !state.leases.canGrant(acquire.name(), acquire.share());
    state.addEffect(
        new Effect.LockChange(
            queued ? EffectKind.WAITER_ADD : EffectKind.LOCK_GRANT,
            acquire.name(),
            leaseId,
            queued ? 0 : state.getNextIndex(),
            acquire.holder(),
            /* claimId= */ 0,
            /* provisional= */ false,
            acquire.share()));
    return queued
        ? new Result.Queued(leaseId, state.getNextIndex(), 0)
        : new Result.LockGranted(state.getNextIndex(), leaseId, 0);
  }

  /** Returns the id of this record's new lease, and grants it unless an earlier mutation did. */
  private long grantLease(
      long periodMillis, boolean endsWithLocks, ClientCall call, ReleaseSecret secret) {
    long leaseId =
        LeaseIds.createLeaseId(state.committed.keyspace.partition(), state.getNextIndex());
    if (state.leases.findLease(leaseId) == null) {
      state.addEffect(
          new Effect.LeaseChange(
              EffectKind.LEASE_GRANT,
              leaseId,
              computeDeadline(periodMillis),
              periodMillis,
              endsWithLocks,
              call.getPrincipal(),
              secret.computeHash(sha256),
              call.getAddress()));
    }
    return leaseId;
  }

  private Result renewLease(long leaseId, String principal) {
    Lease lease = state.leases.findLease(leaseId);
    if (lease == null) {
      return Refusals.createLeaseNotFound(leaseId);
    }
    Result refusal = Refusals.checkUsable(lease, principal);
    if (refusal != null) {
      return refusal;
    }
    addRenewal(lease);
    return new Result.LeaseGranted(leaseId, lease.periodMillis, 0);
  }

  /** {@link HoldAnnouncer} tells from the committed leases which of them were renewed. */
  private Result renewLeases(long[] leaseIds, String principal) {
    for (Lease lease : state.leases.findLeases(leaseIds)) {
      // A lease that is named twice gets one change in the feed.
      if (lease != null
          && !lease.revoked
          && lease.owner.equals(principal)
          && lease.deadlineIndex != state.getNextIndex()) {
        addRenewal(lease);
      }
    }
    return createWritten(0, false);
  }

  /** Partition time never decreases along the log, so the deadline does not either. */
  private void addRenewal(Lease lease) {
    state.addEffect(
        lease.createEffect(EffectKind.LEASE_RENEW, computeDeadline(lease.periodMillis)));
  }

  private Result revokeLease(Operation.RevokeLease revoke, ClientCall call) {
    String principal = call.getPrincipal();
    boolean admin = call.isAdmin();
    Lease lease = state.leases.findLease(revoke.leaseId());
    if (lease == null) {
      return Refusals.createLeaseNotFound(revoke.leaseId());
    }
    Result refusal = admin && !revoke.byHolder() ? null : Refusals.checkOwner(lease, principal);
    if (refusal != null) {
      return refusal;
    }
    if (!lease.owner.equals(principal)) {
      AuditLog.recordEvent(
          AuditLog.Event.ADMIN_CHANGE,
          principal,
          call.getAddress(),
          "revoke lease %d of principal '%s'".formatted(lease.id, lease.owner));
    }
    if (revoke.byHolder() && isHolder(lease, revoke.secret())) {
      lifecycle.endLease(lease, false);
      return createWritten(0, false);
    }
    lifecycle.revokeLease(lease);
    return createWritten(0, /* revoked= */ revoke.byHolder());
  }

  private Result cancelWait(Operation.CancelWait cancel, String principal) {
    boolean bySecret = LeaseIds.isUnusedId(cancel.leaseId()) && !cancel.keepGrant();
    Claim claim =
        bySecret
            ? findClaimBySecret(cancel.name(), cancel.secret())
            : state.leases.findClaim(cancel.name(), cancel.leaseId(), cancel.claimId());
    if (claim == null) {
      return UNCHANGED;
    }
    Result refusal = Refusals.checkOwner(claim.lease, principal);
    if (refusal != null) {
      return refusal;
    }
    if (bySecret && !claim.lease.endsWithLocks) {
      // A lock set has waited under this lease. While it lasts, the set would count as complete.
      lifecycle.endLease(claim.lease, false);
      return createWritten(0, false);
    }
    if (cancel.keepGrant() && claim.granted) {
      return new Result.LockGranted(lifecycle.ensureNewToken(claim), cancel.leaseId(), 0);
    }
    return createWritten(0, /* revoked= */ !releaseClaim(claim, cancel.secret()));
  }

  /** Also expires the due leases that the end of the returned claim's lease can observe. */
  private @Nullable Claim findClaimBySecret(byte[] prefix, ReleaseSecret secret) {
    long secretHash = secret.computeHash(sha256);
    if (secretHash == ReleaseSecret.NO_HASH) {
      return null;
    }
    Predicate<Claim> hasSecret = candidate -> candidate.lease.secretHash == secretHash;
    Claim claim =
        state.leases.getLockNamesFrom(prefix).stream()
            .takeWhile(name -> Keys.hasPrefix(name, 0, name.length, prefix))
            .flatMap(name -> state.leases.getGrants(name).stream())
            .limit(MAX_SEARCHED_GRANTS)
            .filter(hasSecret)
            .findFirst()
            .or(() -> state.leases.getWaiters(prefix).stream().filter(hasSecret).findFirst())
            .orElse(null);
    if (claim == null) {
      return null;
    }
    lifecycle.expireLocks(claim.lease.listClaims().stream().map(other -> other.name).toList());
    return state.leases.findClaim(claim.name, claim.lease.id);
  }

  private Result createWritten(int deletedCount, boolean revoked) {
    return new Result.Written(state.hasEffects() ? state.getNextIndex() : 0, deletedCount, revoked);
  }

  private long computeDeadline(long durationMillis) {
    return state.getTimeMicros() + durationMillis * 1000;
  }
}
