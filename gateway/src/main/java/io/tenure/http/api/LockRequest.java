package io.tenure.http.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.system.Conversions;
import io.tenure.client.system.OperationClient;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Sha256;
import io.tenure.server.process.BootClock;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One acquisition on behalf of an HTTP caller, who renews and releases the grant through any node.
 *
 * <p>This node releases a grant only if the caller cannot have learned of it. With an idempotency
 * key or an existing lease, the caller may hold it through another node already, so this node only
 * leaves the queue.
 */
final class LockRequest {
  private static final long MAX_POLL_MILLIS = 5_000;
  private static final long MAX_STEP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Limits.MAX_CALL_TIMEOUT_MILLIS);

  /** How long after {@code wait_ms} a request still renews. Its arrival is known to about 2 s. */
  private static final Duration RENEWAL_MARGIN = Duration.ofSeconds(3);

  /** Cancelling this claim has no effect, so it only records a result. */
  private static final long UNUSED_CLAIM_ID = Long.MAX_VALUE;

  private final Exchange exchange;
  private final OperationClient client;
  private final Mutation.Acquire acquire;
  private final HoldSecret secret;
  private final long waitMillis;
  private final boolean keepQueued;
  private final @Nullable IdempotencyKey idempotencyKey;
  private final boolean createsLease;

  /** On a clock that is not slewed, because the response credits the caller with the wait (R21). */
  private final long startNanos = BootClock.getNanos();

  /**
   * A time from the request's arrival that precedes the lease's deadline, by the acquisition or the
   * latest renewal of this request (R13), or 0.
   */
  private final AtomicLong knownValidMillis = new AtomicLong();

  private long nextRenewalMillis;

  /** Whether {@link #endWait} records any grant before a copy of this request delivers it. */
  private boolean recordsGrant;

  /** Whether an earlier step of this request may have queued the lease or announced its grant. */
  private boolean mayHaveEffect;

  LockRequest(
      Exchange exchange,
      OperationClient client,
      Mutation.Acquire acquire,
      HoldSecret secret,
      long waitMillis,
      boolean keepQueued) {
    this.exchange = exchange;
    this.keepQueued = keepQueued;
    this.client = client;
    this.acquire = acquire;
    this.secret = secret;
    this.waitMillis = waitMillis;
    this.idempotencyKey = exchange.findIdempotencyKey();
    this.createsLease = acquire.leaseId() == LeaseIds.NONE;
    this.recordsGrant = keepQueued && idempotencyKey != null;
  }

  /** Blocks until the lock is granted, and returns the response. */
  ObjectNode acquireLock() {
    Result result = exchange.checkInWindow(client.submitOperation(acquire, idempotencyKey).join());
    mayHaveEffect = true;
    return completeAcquisition(result);
  }

  /** Like {@link #acquireLock}, from the queue position that an earlier request has kept. */
  ObjectNode continueWait(WaitId waitId) {
    if (idempotencyKey == null) {
      throw new IllegalArgumentException("wait_id needs an Idempotency-Key");
    }
    long leaseId = waitId.leaseId();
    if (!createsLease && leaseId != acquire.leaseId()) {
      throw new IllegalArgumentException(
          "wait_id belongs to lease %d, but lease is %d".formatted(leaseId, acquire.leaseId()));
    }
    recordsGrant |= !createsLease;
    return completeAcquisition(new Result.Queued(leaseId, waitId.claimId(), 0));
  }

  private ObjectNode completeAcquisition(Result result) {
    Result finalResult = result instanceof Result.Queued queued ? awaitGrant(queued) : result;
    if (createsLease
        && finalResult instanceof Result.Failure failure
        && failure.code() == ErrorCode.STALE_TOKEN) {
      throw new ApiException(ApiError.OUTCOME_UNKNOWN, failure.message());
    }
    Result.LockGranted grant = ResultJson.requireResult(finalResult, Result.LockGranted.class);
    ObjectNode json =
        ResultJson.createGrant(exchange.getPathParameter(), grant.token(), grant.leaseId());
    if (!createsLease) {
      if (grant.remainingMillis() == 0) {
        throw new ApiException(
            ApiError.STALE_TOKEN,
            "this request's grant of lock %s has ended".formatted(Keys.formatKey(acquire.name())));
      }
      return json;
    }
    long validMillis =
        result instanceof Result.Queued && grant.remainingMillis() > 0
            ? restartPeriod(grant)
            : grant.remainingMillis();
    if (idempotencyKey == null && !exchange.checkConnected().join()) {
      releaseUndeliveredGrant(grant);
    }
    return json.put("valid_for_ms", Limits.discountSlew(validMillis));
  }

  private void releaseUndeliveredGrant(Result.LockGranted grant) {
    if (idempotencyKey == null) {
      runOperation(new Mutation.Release(acquire.name(), grant.token(), acquire.secret()));
    }
  }

  private Result awaitGrant(Result.Queued queued) {
    long leaseId = queued.leaseId();
    knownValidMillis.set(queued.remainingMillis());
    long pollMillis = Math.min(MAX_POLL_MILLIS, acquire.periodMillis() / 3);
    // A repeated request takes over a lease of unknown age.
    nextRenewalMillis = idempotencyKey != null ? 0 : getRenewalIntervalMillis();
    // Without a poll, a request that stays queued would notice neither a grant nor the wait's end.
    boolean pollRequired = keepQueued;
    while (!isInterrupted() && (pollRequired || getElapsedMillis() < waitMillis)) {
      pollRequired = false;
      long timeoutMillis = Math.clamp(waitMillis - getElapsedMillis(), 1, pollMillis);
      CompletableFuture<Boolean> timeout = startTimer(timeoutMillis);
      renewIfDue(leaseId);
      CompletableFuture<Result> poll =
          client.submitOperation(
              new Operation.AwaitGrant(acquire.name(), leaseId, timeoutMillis, queued.claimId()),
              createStepKey());
      renewUntilDone(leaseId, poll);
      if (poll.isDone() && isFinal(poll.join())) {
        timeout.complete(true);
        return completeWait(poll.join(), queued);
      }
      mayHaveEffect = true;
      // The polls of two copies of a request replace each other, which must not become a busy loop.
      renewUntilDone(leaseId, timeout);
    }
    return endWait(
        queued, /* stayQueued= */ keepQueued && !isDisconnected(), /* claimEnded= */ false);
  }

  /** Renews on a timer of its own, because a failover prolongs a poll. */
  private void renewUntilDone(long leaseId, CompletableFuture<?> step) {
    while (!step.isDone() && !isInterrupted()) {
      renewIfDue(leaseId);
      CompletableFuture<Boolean> timer = startTimer(nextRenewalMillis - getElapsedMillis());
      CompletableFuture.anyOf(step, timer, exchange.getDisconnection(), exchange.getStopRequest())
          .join();
      timer.complete(true);
    }
  }

  private void renewIfDue(long leaseId) {
    if (getElapsedMillis() >= nextRenewalMillis) {
      nextRenewalMillis = getElapsedMillis() + getRenewalIntervalMillis();
      long elapsedMillis = getElapsedMillis();
      CompletableFuture<Result> renewal = createsLease ? startRenewal(leaseId) : null;
      if (renewal != null) {
        var _ = renewal.thenAccept(result -> recordRenewal(elapsedMillis, result));
      }
    }
  }

  private void recordRenewal(long sendMillis, Result result) {
    if (result instanceof Result.LeaseGranted lease && lease.remainingMillis() > 0) {
      knownValidMillis.accumulateAndGet(sendMillis + lease.remainingMillis(), Math::max);
    }
  }

  private long getRenewalIntervalMillis() {
    return Math.min(MAX_POLL_MILLIS, acquire.periodMillis() / 4);
  }

  private static CompletableFuture<Boolean> startTimer(long delayMillis) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS);
  }

  private boolean isInterrupted() {
    return isDisconnected() || exchange.getStopRequest().isDone();
  }

  /** Returns the request's result after the final {@code pollResult}. */
  private Result completeWait(Result pollResult, Result.Queued queued) {
    if (ResultJson.isAccessRefusal(pollResult)) {
      return checkOutcomeKnown(pollResult, queued.leaseId());
    }
    mayHaveEffect = true;
    // Another copy of the request may have ended before the grant, or have cancelled the wait.
    boolean claimEnded = hasOnlyWaitEnded(pollResult, queued.leaseId());
    if (claimEnded || (recordsGrant && pollResult instanceof Result.LockGranted)) {
      return endWait(queued, /* stayQueued= */ false, claimEnded);
    }
    return pollResult;
  }

  /**
   * Returns the grant if it came first, and otherwise a failure. The copies of a request share this
   * step's request id, so the first decides the result of all. A record without effect means that a
   * copy stayed queued, unless {@code claimEnded}.
   */
  private Result endWait(Result.Queued queued, boolean stayQueued, boolean claimEnded) {
    if (stayQueued && idempotencyKey == null) {
      throw createStillQueued(queued);
    }
    Result result =
        client
            .submitOperation(
                new Operation.CancelWait(
                    acquire.name(),
                    queued.leaseId(),
                    /* keepGrant= */ true,
                    stayQueued ? UNUSED_CLAIM_ID : queued.claimId(),
                    acquire.secret()),
                createEndKey(queued))
            .join();
    mayHaveEffect |= !ResultJson.isAccessRefusal(result);
    if (!(result instanceof Result.Written written)) {
      // A recorded grant's token and time left are stated anew for the claim that is named.
      return stayQueued && !result.isTransient()
          ? endWait(queued, /* stayQueued= */ false, claimEnded)
          : checkOutcomeKnown(result, queued.leaseId());
    }
    if (written.index() > 0 || idempotencyKey == null) {
      return createNotGranted();
    }
    if (keepQueued && !claimEnded) {
      throw createStillQueued(queued);
    }
    if (recordsGrant && !createsLease) {
      return createNotGranted();
    }
    return new Result.Failure(
        createsLease ? ErrorCode.LEASE_NOT_FOUND : ErrorCode.STALE_TOKEN,
        "this request's wait for lock %s has ended, and so has any grant that it got"
            .formatted(Keys.formatKey(acquire.name())));
  }

  private ApiException createStillQueued(Result.Queued queued) {
    ApiException failure =
        new ApiException(
            ApiError.LOCK_HELD,
            "lock %s is not granted yet; repeat the request with wait_id"
                .formatted(Keys.formatKey(acquire.name())));
    failure
        .getBody()
        .put(
            "wait_id",
            new WaitId(queued.leaseId(), queued.claimId(), secret.generatedText()).formatText());
    return failure;
  }

  private @Nullable IdempotencyKey createEndKey(Result.Queued queued) {
    return idempotencyKey == null
        ? null
        : IdempotencyKey.fromHash(
            Sha256.hashText(
                "end of wait "
                    + idempotencyKey.clientId()
                    + " "
                    + idempotencyKey.sequence()
                    + " "
                    + queued.claimId()),
            System.nanoTime() + MAX_STEP_NANOS);
  }

  private static boolean isFinal(Result pollResult) {
    return pollResult instanceof Result.Conflict
        || !(pollResult instanceof Result.Queued || pollResult.isTransient());
  }

  /**
   * Returns a new key for one step of a request that has a key. The primary then knows that a copy
   * of the request may have delivered the grant, and does not replace its token after a restart.
   */
  private @Nullable IdempotencyKey createStepKey() {
    return idempotencyKey == null
        ? null
        : IdempotencyKey.fromHash(
            Sha256.hashText(UUID.randomUUID().toString()), System.nanoTime() + MAX_STEP_NANOS);
  }

  /** A poll's refusal does not tell whether the caller's own lease has ended with the wait. */
  private boolean hasOnlyWaitEnded(Result pollResult, long leaseId) {
    return !createsLease
        && pollResult.hasCode(ErrorCode.LEASE_NOT_FOUND)
        && runOperation(new Operation.ShowLease(leaseId)) instanceof Result.LeaseStatus;
  }

  private Result createNotGranted() {
    if (exchange.getStopRequest().isDone() && getElapsedMillis() < waitMillis) {
      return new Result.Failure(
          ErrorCode.UNAVAILABLE,
          "this server is stopping, and the wait has ended; send a new request to another");
    }
    return new Result.Failure(
        ErrorCode.LOCK_HELD,
        "lock %s was not granted within wait_ms %d"
            .formatted(Keys.formatKey(acquire.name()), waitMillis));
  }

  /**
   * Renews the lease, and returns a time from the request's arrival that precedes its deadline. The
   * caller counts from its first send (R13). If it must not renew, the earlier renewals count,
   * because the time left that a poll states is only an estimate.
   */
  private long restartPeriod(Result.LockGranted grant) {
    long elapsedMillis = getElapsedMillis();
    CompletableFuture<Result> pendingRenewal = startRenewal(grant.leaseId());
    if (pendingRenewal == null) {
      return knownValidMillis.get();
    }
    Result renewal = pendingRenewal.join();
    if (!(renewal instanceof Result.LeaseGranted)) {
      releaseUndeliveredGrant(grant); // Even a revoked lease keeps the lock until its deadline.
    }
    checkOutcomeKnown(renewal, grant.leaseId());
    return elapsedMillis
        + ResultJson.requireResult(renewal, Result.LeaseGranted.class).remainingMillis();
  }

  /**
   * Returns null instead if the caller has left or its wait is over, as after a pause of this
   * process. It may have got the lock through another server, and died.
   */
  private @Nullable CompletableFuture<Result> startRenewal(long leaseId) {
    long nowNanos = System.nanoTime();
    return nowNanos - exchange.computeDeadlineNanos(RENEWAL_MARGIN.plusMillis(waitMillis)) < 0
            && exchange.checkConnected().join()
        ? client.submitWithDeadline(
            new Operation.RenewLease(leaseId), nowNanos + GatewayClients.CALL_TIMEOUT.toNanos())
        : null;
  }

  /** Once the lease is queued, a step without effect leaves the acquisition's outcome unknown. */
  private Result checkOutcomeKnown(Result result, long leaseId) {
    if (result.isTransient() || (mayHaveEffect && ResultJson.isAccessRefusal(result))) {
      ApiException failure =
          new ApiException(
              ApiError.OUTCOME_UNKNOWN,
              "lease %d may hold or wait for lock %s: %s"
                  .formatted(
                      leaseId,
                      Keys.formatKey(acquire.name()),
                      Conversions.toException(result).getMessage()));
      if (idempotencyKey == null) {
        ResultJson.putLease(failure.getBody(), leaseId); // No retry can return this grant.
      }
      throw failure;
    }
    return result;
  }

  private Result runOperation(Operation operation) {
    return client.submitOperation(operation, null).join();
  }

  private boolean isDisconnected() {
    return exchange.getDisconnection().isDone();
  }

  private long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos() - startNanos);
  }
}
