package io.tenure.client.internal.hold;

import io.tenure.client.Fence;
import io.tenure.client.Lease;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.OperationValidator;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One acquisition: the request, the wait in the queue, and the release of a grant that nobody waits
 * for (R13). Runs on the event loop.
 */
public final class LockAcquisition {
  private static final long POLL_MILLIS = 10_000;
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS + 2_000);
  private static final long MAX_WAIT_NANOS = Long.MAX_VALUE / 4;
  private static final Result WITHDRAWN =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the acquisition was withdrawn");

  /** Creates the call that sends an acquisition. See {@link Call#timeoutListener}. */
  interface CallFactory {
    Call createCall(
        Mutation.Acquire acquire,
        Call.Listener listener,
        @Nullable Consumer<Result> timeoutListener);
  }

  private final ClientEngine engine;
  private final EventLoop loop;
  private final Map<Fence, LockHold> heldLocks;
  private final String name;
  private final LockOptions options;
  private final @Nullable LeaseHold sharedLease;

  private final @Nullable LockGroupHold group;
  private final int partition;
  private final CompletableFuture<Lock> future = new CompletableFuture<>();

  /** Gets its secret on the event loop, which owns the random generator. */
  private Mutation.Acquire acquire;

  private long startNanos;
  private boolean nameReserved;
  private boolean acquireInFlight;
  private boolean watching;
  private @Nullable ScheduledTask waitTimer;

  /**
   * The lease that may wait for or hold the lock on the server, until it is given to the caller or
   * withdrawn.
   */
  private @Nullable LeaseRenewer candidate;

  /** The id of the candidate's claim, or 0 if no reply has told it. */
  private long claimId;

  /** Null without a shared lease. */
  private @Nullable CompletableFuture<Optional<Result>> nameReservation;

  CallFactory callFactory = this::createSingleCall;

  /** Validates the arguments, on any thread. */
  public LockAcquisition(
      ClientEngine engine,
      int partitionCount,
      Map<Fence, LockHold> heldLocks,
      String name,
      LockOptions options) {
    this.engine = engine;
    this.loop = engine.getLoop();
    this.heldLocks = heldLocks;
    this.name = name;
    this.options = options;
    Lease lease = options.getLease();
    if (lease != null && !(lease instanceof LeaseHold hold && hold.engine == engine)) {
      throw new IllegalArgumentException(
          "lease %d was not granted to this client".formatted(lease.id()));
    }
    this.sharedLease = (LeaseHold) lease;
    this.group = LockGroupHold.findGroup(engine, options);
    this.acquire =
        Operations.createAcquire(Operations.encodeLockName(name), options, ReleaseSecret.NONE);
    this.partition = OperationValidator.validateOperation(acquire, partitionCount);
  }

  /** Returns the result. Completing it exceptionally, from any thread, ends the acquisition. */
  public CompletableFuture<Lock> getFuture() {
    return future;
  }

  public void start() {
    startNanos = loop.getNanos();
    if (group != null) {
      group.addAcquisition(future);
    }
    if (sharedLease != null || engine.isClosing()) {
      watchForEnd();
    }
    if (future.isDone()) {
      return;
    }
    if (sharedLease == null) {
      sendAcquire();
    } else if (sharedLease.renewer.isEnded()) {
      failAcquisition(Errors.toException(createEndedLeaseRefusal(sharedLease)));
    } else {
      // The call takes its position in the write order now, and waits there for the name (R22).
      CompletableFuture<Optional<Result>> reservation = new CompletableFuture<>();
      nameReservation = reservation;
      var unused =
          sharedLease
              .lockNames
              .awaitEarlierCalls(name)
              .thenRun(() -> reservation.complete(reserveName(sharedLease)));
      sendAcquire();
    }
  }

  /**
   * Makes a cancellation or the client's close end a wait. An acquisition that only awaits its
   * reply finds out about them when that arrives.
   */
  private void watchForEnd() {
    if (!watching) {
      watching = true;
      Futures.addCallbacks(
          future, unused -> {}, failure -> engine.submitInOrder(this::withdrawClaim));
      engine.abortOnClose(future, this::failAsClosed);
    }
  }

  /** Returns a refusal unless it has reserved the name. */
  private Optional<Result> reserveName(LeaseHold lease) {
    if (future.isDone()) {
      return Optional.of(WITHDRAWN);
    }
    if (lease.renewer.isEnded()) {
      return Optional.of(createEndedLeaseRefusal(lease));
    }
    nameReserved = lease.lockNames.reserveName(name);
    return nameReserved
        ? Optional.empty()
        : Optional.of(
            new Result.Failure(
                ErrorCode.LOCK_HELD,
                "%s already holds or waits for %s".formatted(lease, describeLock())));
  }

  private static Result createEndedLeaseRefusal(LeaseHold lease) {
    return new Result.Failure(ErrorCode.LEASE_NOT_FOUND, lease + " has ended");
  }

  private void sendAcquire() {
    acquireInFlight = true;
    claimId = 0;
    Call call;
    if (sharedLease == null) {
      acquire =
          Operations.createAcquire(
              acquire.name(),
              options,
              LeaseRenewer.createSecret(engine, options.getLeaseOptions()));
      // Only the reply has the lease id with which an unclaimed grant can be released.
      call =
          callFactory.createCall(
              acquire,
              this::handleAcquireResult,
              result -> failAcquisition(Errors.toException(result)));
    } else {
      Runnable completion = sharedLease.lockNames.addCall(name);
      call =
          callFactory.createCall(
              acquire,
              (result, firstSendNanos) -> {
                handleAcquireResult(result, firstSendNanos);
                completion.run();
              },
              null);
      call.precondition = nameReservation;
    }
    engine.startCall(call);
  }

  private Call createSingleCall(
      Mutation.Acquire operation,
      Call.Listener listener,
      @Nullable Consumer<Result> timeoutListener) {
    Call call =
        new Call(
            partition, operation, Call.Priority.NORMAL, engine.getCallTimeoutNanos(), listener);
    call.timeoutListener = timeoutListener;
    return call;
  }

  private void handleAcquireResult(Result result, long firstSendNanos) {
    acquireInFlight = false;
    if (result instanceof Result.LockGranted granted) {
      LeaseRenewer renewer =
          setCandidate(
              granted.leaseId(), granted.token(), firstSendNanos, granted.remainingMillis());
      if (!future.isDone()) {
        handleGrant(renewer, granted, false);
      }
    } else if (result instanceof Result.Queued queued) {
      LeaseRenewer renewer =
          setCandidate(
              queued.leaseId(), queued.claimId(), firstSendNanos, queued.remainingMillis());
      watchForEnd();
      if (!future.isDone()) {
        if (sharedLease == null) {
          renewer.startRenewing();
        }
        startWaitTimer();
        pollGrant(renewer);
      }
    } else if (result instanceof Result.Failure failure
        && failure.code() == ErrorCode.STALE_TOKEN) {
      // The request took effect before a restart (R7), and its grant has ended.
      handleEndedGrant(new OutcomeUnknownException(failure.message()));
    } else {
      if (sharedLease != null && result.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
        candidate = sharedLease.renewer;
      } else if (result.hasCode(ErrorCode.OUTCOME_UNKNOWN)) {
        LeaseRenewer.releaseUnknownGrant(
            engine, partition, acquire.name(), options.getLeaseOptions(), acquire.secret());
      }
      failAcquisition(Errors.toException(result));
    }
    if (future.isCompletedExceptionally()) {
      withdrawClaim();
    }
  }

  private LeaseRenewer setCandidate(
      long leaseId, long newClaimId, long firstSendNanos, long remainingMillis) {
    LeaseRenewer renewer;
    if (sharedLease != null) {
      renewer = sharedLease.renewer;
    } else {
      renewer = new LeaseRenewer(engine, leaseId, acquire.periodMillis(), acquire.secret());
      renewer.setTimeLeft(firstSendNanos, remainingMillis);
    }
    candidate = renewer;
    claimId = newClaimId;
    return renewer;
  }

  private long getWaitNanos() {
    return Math.min(TimeUnit.NANOSECONDS.convert(options.getWaitTime()), MAX_WAIT_NANOS);
  }

  private long getRemainingWaitNanos() {
    return startNanos + getWaitNanos() - loop.getNanos();
  }

  private void startWaitTimer() {

    waitTimer =
        loop.schedule(
            getRemainingWaitNanos(),
            () ->
                failAcquisition(
                    new LockHeldException(
                        "%s was not granted within the wait time of %d ms"
                            .formatted(
                                describeLock(), TimeUnit.NANOSECONDS.toMillis(getWaitNanos())))));
  }

  private void pollGrant(LeaseRenewer renewer) {
    // A poll that outlasted the wait could receive a grant after this process has exited.
    long waitMillis =
        Math.min(
            POLL_MILLIS, TimeUnit.NANOSECONDS.toMillis(Math.max(0, getRemainingWaitNanos())) + 1);
    Operation poll =
        new Operation.AwaitGrant(
            acquire.name(), renewer.getLeaseId(), waitMillis, claimId, /* pollsAgain= */ true);
    engine.startCall(
        new Call(
            partition,
            poll,
            Call.Priority.WINDOWED,
            POLL_TIMEOUT_NANOS,
            (result, firstSendNanos) -> handlePollResult(renewer, result)));
  }

  private void handlePollResult(LeaseRenewer renewer, Result result) {
    if (future.isDone()) {
      return;
    }
    if (renewer.isEnded() || result.hasCode(ErrorCode.LEASE_NOT_FOUND)) {
      handleEndedClaim();
    } else if (result instanceof Result.LockGranted granted) {
      handleGrant(renewer, granted, true);
    } else if (result instanceof Result.Queued || result.isTransient()) {
      pollGrant(renewer);
    } else {
      failAcquisition(Errors.toException(result));
    }
  }

  /** Queues again, under a new lease unless the lease is the user's. */
  private void handleEndedClaim() {
    watchForEnd();
    if (future.isDone()) {
      withdrawClaim();
    } else if (sharedLease == null) {
      cancelCandidate();
      sendAcquire();
    } else if (sharedLease.renewer.isEnded()) {
      failAcquisition(
          new LeaseNotFoundException(
              "%s ended during the acquisition of %s".formatted(sharedLease, describeLock())));
    } else {
      cancelWaitTimer();
      candidate = null;
      sendAcquire();
    }
  }

  private void handleGrant(LeaseRenewer renewer, Result.LockGranted grant, boolean queued) {
    cancelWaitTimer();
    if (grant.remainingMillis() == 0) {
      handleEndedGrant(
          new OutcomeUnknownException(
              describeLock() + " was granted, but the grant ended before its reply"));
    } else if (sharedLease != null) {
      deliverLock(renewer, grant.token());
    } else {
      // A lock without renewal gets a whole period after its wait.
      renewer.ensureTimeLeft(
          queued && !options.getLeaseOptions().isRenewed(),
          () -> deliverLock(renewer, grant.token()),
          failure -> {
            if (renewer.isEnded()) {
              handleEndedGrant(failure);
            } else {
              failAcquisition(failure);
            }
          });
    }
  }

  /** Only a wait is a series of calls. Any other acquisition takes effect at most once. */
  private void handleEndedGrant(TenureException failure) {
    if (getRemainingWaitNanos() > 0 && !future.isDone()) {
      handleEndedClaim();
    } else {
      failAcquisition(failure);
    }
  }

  private void deliverLock(LeaseRenewer renewer, long token) {
    if (renewer.isEnded()) {
      handleEndedClaim();
      return;
    }
    if (engine.isClosing()) {
      failAsClosed();
      return;
    }
    candidate = null;
    nameReserved = false;
    new LockHold(engine, renewer, new Fence(name, token), sharedLease, heldLocks)
        .deliverHold(options, future::complete);
  }

  private void failAsClosed() {
    failAcquisition(
        new OutcomeUnknownException(
            "the client was closed during the acquisition of " + describeLock()));
  }

  private void failAcquisition(TenureException failure) {
    withdrawClaim();
    future.completeExceptionally(failure);
  }

  /**
   * Undoes the acquisition as far as it has got. Runs again when a request in flight is answered.
   */
  private void withdrawClaim() {
    cancelCandidate();
    if (nameReservation != null) {
      nameReservation.complete(Optional.of(WITHDRAWN));
    }
    if (sharedLease != null && nameReserved && !acquireInFlight) {
      nameReserved = false;
      sharedLease.lockNames.freeName(name);
    }
  }

  private void cancelCandidate() {
    cancelWaitTimer();
    LeaseRenewer renewer = candidate;
    if (renewer == null) {
      return;
    }
    candidate = null;
    if (sharedLease == null) {
      renewer.endLease();
    }
    Runnable completion =
        sharedLease == null ? () -> {} : sharedLease.lockNames.addCancellation(name);
    renewer.sendRelease(
        new Operation.CancelWait(
            acquire.name(),
            renewer.getLeaseId(),
            /* keepGrant= */ false,
            claimId,
            renewer.getSecret()),
        /* lost= */ false,
        result -> {
          if (!result.isTransient()) {
            completion.run();
          }
        });
  }

  private void cancelWaitTimer() {
    if (waitTimer != null) {
      waitTimer.cancel();
    }
  }

  private String describeLock() {
    return "lock " + Keys.formatKey(acquire.name());
  }
}
