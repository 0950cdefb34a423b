package io.tenure.client.internal.hold;

import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.Fence;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One claim: its series of polls, and the release of a grant that nobody waits for (R13). Runs on
 * the event loop.
 */
public final class KeyClaim {
  private final ClientEngine engine;
  private final Map<Fence, LockHold> heldLocks;
  private final byte[] prefix;
  private final LockOptions options;
  private final Operation.ClaimNext.@Nullable DeadLetter deadLetter;
  private final @Nullable LockGroupHold group;
  private final int partition;
  private final CompletableFuture<Optional<ClaimedKey>> future = new CompletableFuture<>();
  private long startNanos;
  private Operation.@Nullable ClaimNext pendingPoll;

  /** Validates the arguments, on any thread. */
  public KeyClaim(
      ClientEngine engine,
      int partitionCount,
      Map<Fence, LockHold> heldLocks,
      String prefix,
      LockOptions options,
      @Nullable DeadLetterPolicy deadLetter) {
    Lease lease = options.getLease();
    if (lease != null) {
      throw new IllegalArgumentException(
          "a claim creates its own lease and cannot use lease %d; set a ttl".formatted(lease.id()));
    }
    if (!options.getMode().isExclusive()) {
      throw new IllegalArgumentException(
          "a claim is exclusive, but options has %d permits"
              .formatted(options.getMode().permits()));
    }
    this.engine = engine;
    this.heldLocks = heldLocks;
    this.prefix = Operations.encodeText("prefix", prefix);
    this.options = options;
    this.group = LockGroupHold.findGroup(engine, options);
    this.deadLetter =
        deadLetter == null
            ? null
            : new Operation.ClaimNext.DeadLetter(
                deadLetter.maxAttempts(),
                Operations.encodeText("dead-letter prefix", deadLetter.prefix()));
    this.partition =
        OperationValidator.validateOperation(createOperation(ReleaseSecret.NONE), partitionCount);
  }

  /** Returns the result. Completing it exceptionally, from any thread, ends the claim. */
  public CompletableFuture<Optional<ClaimedKey>> getFuture() {
    return future;
  }

  public void start() {
    startNanos = engine.getLoop().getNanos();
    if (group != null) {
      group.addAcquisition(future);
    }
    engine.abortOnClose(
        future,
        () ->
            future.completeExceptionally(
                new OutcomeUnknownException(
                    "the client was closed during a claim under " + Keys.formatKey(prefix))));
    Futures.addCallbacks(future, unused -> {}, failure -> engine.submitInOrder(this::cancelPoll));
    sendPoll();
  }

  /** Otherwise the poll would take the next job, and use one of its attempts. */
  private void cancelPoll() {
    if (pendingPoll != null && pendingPoll.isLongPoll()) {
      Call call =
          new Call(
              partition,
              pendingPoll.createCancellation(partition),
              Call.Priority.URGENT,
              engine.getCallTimeoutNanos(),
              (result, firstSendNanos) -> {});
      call.ordered = false;
      engine.startCall(call);
    }
  }

  private Operation.ClaimNext createOperation(ReleaseSecret secret) {
    return new Operation.ClaimNext(
        prefix,
        options.getLeaseOptions().getTtl().toMillis(),
        options.getHolder(),
        0,
        secret,
        deadLetter);
  }

  private long getRemainingWaitMillis() {
    return TimeUnit.MILLISECONDS.convert(options.getWaitTime())
        - TimeUnit.NANOSECONDS.toMillis(engine.getLoop().getNanos() - startNanos);
  }

  private void sendPoll() {
    if (future.isDone()) {
      return;
    }
    Operation.ClaimNext poll =
        createOperation(LeaseRenewer.createSecret(engine, options.getLeaseOptions()))
            .createPoll(getRemainingWaitMillis());
    long timeoutNanos =
        Math.min(
            engine.getCallTimeoutNanos() + TimeUnit.MILLISECONDS.toNanos(poll.waitMillis()),
            TimeUnit.MILLISECONDS.toNanos(Limits.MAX_CALL_TIMEOUT_MILLIS));
    Call call =
        new Call(
            partition,
            poll,
            poll.isLongPoll() ? Call.Priority.WINDOWED : Call.Priority.NORMAL,
            timeoutNanos,
            (result, firstSendNanos) -> handleResult(poll, result, firstSendNanos));
    // Only the reply names the lock, which is then released.
    call.timeoutListener = result -> future.completeExceptionally(Errors.toException(result));
    pendingPoll = poll;
    engine.startCall(call);
  }

  private void handleResult(Operation.ClaimNext poll, Result result, long firstSendNanos) {
    pendingPoll = null;
    if (result.hasCode(ErrorCode.OUTCOME_UNKNOWN) || result.hasCode(ErrorCode.STALE_TOKEN)) {
      LeaseRenewer.releaseUnknownGrant(
          engine, partition, prefix, options.getLeaseOptions(), poll.secret());
    } else if (result instanceof Result.Claimed claimed && claimed.grant().remainingMillis() == 0) {
      // After a restart of all replicas, the grant of a repeated claim is stale but still held.
      LeaseRenewer renewer =
          new LeaseRenewer(engine, claimed.grant().leaseId(), poll.periodMillis(), poll.secret());
      renewer.endLease();
      renewer.sendRelease(
          new Mutation.Release(claimed.row().key(), claimed.grant().token(), poll.secret()),
          /* lost= */ false,
          unused -> {});
    }
    if (result instanceof Result.Claimed claimed && claimed.grant().remainingMillis() > 0) {
      LeaseRenewer renewer =
          new LeaseRenewer(engine, claimed.grant().leaseId(), poll.periodMillis(), poll.secret());
      renewer.setTimeLeft(firstSendNanos, claimed.grant().remainingMillis());
      renewer.ensureTimeLeft(false, () -> deliverClaim(renewer, claimed), this::handleEndedGrant);
    } else if (result instanceof Result.Claimed || result.hasCode(ErrorCode.STALE_TOKEN)) {
      handleEndedGrant(
          new OutcomeUnknownException(
              "a key under %s was claimed, but the grant or the key ended before the reply"
                  .formatted(Keys.formatKey(prefix))));
    } else if (!(result instanceof Result.Written)) {
      future.completeExceptionally(Errors.toException(result));
    } else if (getRemainingWaitMillis() > 0) {
      sendPoll();
    } else {
      future.complete(Optional.empty());
    }
  }

  private void handleEndedGrant(TenureException failure) {
    if (getRemainingWaitMillis() > 0) {
      sendPoll();
    } else {
      future.completeExceptionally(failure);
    }
  }

  private void deliverClaim(LeaseRenewer renewer, Result.Claimed claimed) {
    KeyValue entry = Results.toEntry(claimed.row());
    new LockHold(engine, renewer, new Fence(entry.key(), claimed.grant().token()), null, heldLocks)
        .deliverHold(
            options,
            lock -> future.complete(Optional.of(new ClaimedKey(entry, lock, claimed.attempt()))));
  }
}
