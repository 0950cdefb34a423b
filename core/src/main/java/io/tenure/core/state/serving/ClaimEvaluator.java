package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Answers a claim, once {@link ClaimQueues} has found its key or that there is none. */
final class ClaimEvaluator {
  private final SpeculativeState state;
  private final WriteAdmission admission;
  private final WriteEvaluator evaluator;
  private final Responder responder;
  private final JobStates jobs;

  /** Expires the due leases and loaded keys that an operation can observe. */
  private final BiConsumer<Operation, List<Key>> expiry;

  ClaimEvaluator(
      SpeculativeState state,
      WriteAdmission admission,
      WriteEvaluator evaluator,
      Responder responder,
      JobStates jobs,
      BiConsumer<Operation, List<Key>> expiry) {
    this.state = state;
    this.admission = admission;
    this.evaluator = evaluator;
    this.responder = responder;
    this.jobs = jobs;
    this.expiry = expiry;
  }

  /** Returns whether the loaded {@code key} exists, is not delayed, and has a free lock. */
  boolean isClaimable(Key key) {
    return readRow(key).isPresent()
        && state.leases.findGrant(key.bytes) == null
        && !jobs.isDelayed(key);
  }

  /** Returns true if {@code call} can be evaluated now, and otherwise answers it. */
  boolean admitCall(ClientCall call) {
    Result recorded = admission.findRecordedResult(call.getRequest());
    if (recorded instanceof Result.Claimed claimed) {
      repeatClaim(call, claimed.grant());
    } else if (recorded instanceof Result.LockGranted grant) {
      repeatClaim(call, grant);
    } else if (recorded instanceof Result.Written
        && call.getRequest().hasIdempotencyKey()
        && call.getRequest().operation().isLongPoll()) {
      // The recorded end of the wait must differ from a poll's empty result, which is repeated.
      responder.sendObservedResult(call, state.getLastIndex(), new Result.NotFound(0));
    } else if (call.isConnected()) {
      return admission.admitCall(call);
    } else {
      call.sendResult(new Result.Failure(ErrorCode.UNAVAILABLE, "the caller has disconnected"));
    }
    return false;
  }

  /**
   * Answers an admitted call with the claimable {@code key} and returns true, or moves that key to
   * the call's dead-letter prefix and returns false.
   */
  boolean takeKey(ClientCall call, Key key) {
    Operation.ClaimNext claim = (Operation.ClaimNext) call.getRequest().operation();
    Operation.ClaimNext.DeadLetter deadLetter = claim.deadLetter();
    if (deadLetter == null || jobs.getAttemptCount(key) < deadLetter.maxAttempts()) {
      claimKey(call, key);
      return true;
    }
    byte[] target = createTarget(claim, deadLetter, key);
    if (target.length > Limits.MAX_KEY_BYTES) {
      admission.finishWithoutEffects(
          call,
          new Result.Failure(
              ErrorCode.INVALID_ARGUMENT,
              "job %s would have a key of %d bytes under the dead-letter prefix; the limit is %d, so use a shorter prefix"
                  .formatted(key, target.length, Limits.MAX_KEY_BYTES)));
      return true;
    }
    jobs.moveJob(key, target, call.getPrincipal());
    return false;
  }

  /** Returns the intents that may change the job {@code key}, or that its move would violate. */
  List<IntentLocks.Lock> findIntents(ClientCall call, Key key) {
    Operation.ClaimNext claim = (Operation.ClaimNext) call.getRequest().operation();
    Operation.ClaimNext.DeadLetter deadLetter = claim.deadLetter();
    return deadLetter == null
        ? state.intents.findChangingIntents(key)
        : state.intents.findIntents(List.of(key, new Key(createTarget(claim, deadLetter, key))));
  }

  private static byte[] createTarget(
      Operation.ClaimNext claim, Operation.ClaimNext.DeadLetter deadLetter, Key key) {
    int suffixLength = key.bytes.length - claim.prefix().length;
    byte[] target = Arrays.copyOf(deadLetter.prefix(), deadLetter.prefix().length + suffixLength);
    System.arraycopy(
        key.bytes, claim.prefix().length, target, deadLetter.prefix().length, suffixLength);
    return target;
  }

  void deleteOrphans(List<Key> jobRowKeys) {
    jobs.deleteOrphans(jobRowKeys);
  }

  private void claimKey(ClientCall call, Key key) {
    Row row = state.getLatestRow(key);
    if (!call.reserveResponse(row.valueLength())) {
      call.sendResult(call.getCaller().buffers().createRefusal("a claimed value"));
      return;
    }
    Operation.ClaimNext claim = (Operation.ClaimNext) call.getRequest().operation();
    Result result = evaluateOperation(call, claim.createAcquire(key.bytes));
    if (result instanceof Result.LockGranted grant) {
      state.appendCallRecord(call, createResult(key, row, grant, jobs.countAttempt(key)));
    } else {
      admission.finishWithoutEffects(call, result);
    }
  }

  /** Tells an admitted call that no key is claimable. */
  void claimNothing(ClientCall call) {
    state.readClock();
    Operation claim = call.getRequest().operation();
    Result result = evaluateOperation(call, claim);
    if (claim.isLongPoll() && call.getRequest().hasIdempotencyKey()) {
      // The wait continues under the same request id, so this result is not final.
      responder.sendObservedResult(call, state.getLastIndex(), result);
    } else {
      admission.finishWithoutEffects(call, result);
    }
  }

  private Result evaluateOperation(ClientCall call, Operation operation) {
    state.setCaller(call.getCaller());
    return evaluator.evaluateWrite(operation, call);
  }

  /** Answers a retry with its original grant and the key's present value. */
  private void repeatClaim(ClientCall call, Result.LockGranted grant) {
    Lease lease = state.leases.findLease(grant.leaseId());
    for (Claim claim : lease == null ? List.<Claim>of() : lease.listClaims()) {
      if (claim.granted && claim.index == grant.token()) {
        byte[] prefix = ((Operation.ClaimNext) call.getRequest().operation()).prefix();
        if (!Keys.hasPrefix(claim.name, 0, claim.name.length, prefix)) {
          // The caller was authorized to read only the keys under the prefix.
          call.sendResult(
              new Result.Failure(
                  ErrorCode.INVALID_ARGUMENT,
                  "the request id belongs to a grant outside the prefix "
                      + Keys.formatKey(prefix)));
          return;
        }
        Key key = new Key(claim.name);
        state.committed.loads.addTask(
            JobStates.createAccess(key),
            responder.createContinuation(
                call,
                () -> {
                  Row row = readRow(key);
                  responder.sendObservedResult(
                      call,
                      state.getLastIndex(),
                      row.isPresent()
                          ? createResult(key, row, grant, jobs.getCurrentAttempt(key))
                          : createEndedResult(grant));
                }));
        return;
      }
    }
    responder.sendObservedResult(call, state.getLastIndex(), createEndedResult(grant));
  }

  private Row readRow(Key key) {
    expiry.accept(new Operation.ShowLock(key.bytes), JobStates.listKeys(key));
    return state.getLatestRow(key);
  }

  private Result createResult(Key key, Row row, Result.LockGranted grant, long attempt) {
    return new Result.Claimed(
        new ScanRow(
            key.bytes,
            row.copyValue(),
            row.getVersion(),
            row.leaseId(),
            row.getRemainingTtlMillis(state.getTtlTimeMicros(row))),
        grant,
        attempt);
  }

  private static Result createEndedResult(Result.LockGranted grant) {
    return new Result.Failure(
        ErrorCode.STALE_TOKEN,
        "this request claimed a key with token %d, but the grant or the key has ended"
            .formatted(grant.token()));
  }
}
