package io.tenure.client.internal.hold;

import io.tenure.client.LeaseOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.RenewalBatcher.Renewal;
import io.tenure.client.internal.call.RenewalScheduler;
import io.tenure.client.internal.link.Call;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease and tracks its local deadline (R13). Runs on the event loop.
 *
 * <p>The deadline ends the lease only once a hold depends on it. A lock waiter's lease is renewed
 * until the server refuses.
 */
final class LeaseRenewer extends RenewalScheduler.Entry {
  /**
   * The loss timer runs this early, so that its latency does not delay the report past the
   * deadline.
   */
  private static final long LOSS_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_INITIAL_RENEWALS = 3;

  private final ClientEngine engine;
  private final EventLoop loop;
  private final long leaseId;
  private final long periodNanos;
  private final List<LocalHold> holds = new ArrayList<>(1);

  /** The scheduled renewals that have no result yet. */
  private final List<Renewal> pendingRenewals = new ArrayList<>();

  private final ReleaseSecret secret;
  private volatile long lastSendNanos;
  private long deadlineNanos;
  private long lossNanos;

  /**
   * The time in which the process's other loss callbacks may have to start. It advances the loss
   * and the next renewal alike, so the lease survives the same stall.
   */
  private long startDelayNanos;

  private long endNanos;

  /** Null until a loss callback starts, unless a lock set or a group shares them. */
  private volatile @Nullable LossCallbacks lossCallbacks;

  private boolean renewing;
  private boolean ended;

  /** Null while the next renewal, which sets it if necessary, precedes the loss. */
  private @Nullable ScheduledTask lossTimer;

  /** Creates the renewer of a new lease, whose first reply goes to {@link #setTimeLeft}. */
  LeaseRenewer(ClientEngine engine, long leaseId, long periodMillis, ReleaseSecret secret) {
    this.engine = engine;
    this.loop = engine.getLoop();
    this.leaseId = leaseId;
    this.periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
    this.secret = secret;
  }

  /** Returns the release secret of a new lease (R20). */
  static ReleaseSecret createSecret(ClientEngine engine, LeaseOptions options) {
    String text = options.getReleaseSecret();
    return text == null
        ? ReleaseSecret.createRandom(engine.getLoop().getRandom())
        : ReleaseSecret.parseText("release secret", text);
  }

  /**
   * Releases the grant that an unanswered call may have got, of the lock {@code name} or of a key
   * with that prefix. Only a random secret identifies it: a caller's may be that of another hold
   * too.
   */
  static void releaseUnknownGrant(
      ClientEngine engine, int partition, byte[] name, LeaseOptions options, ReleaseSecret secret) {
    if (options.getReleaseSecret() != null || engine.isClosing()) {
      return;
    }
    long leaseId = LeaseIds.createUnusedId(partition);
    LeaseRenewer renewer = new LeaseRenewer(engine, leaseId, options.getTtl().toMillis(), secret);
    renewer.endLease();
    renewer.sendRelease(
        new Operation.CancelWait(name, leaseId, /* keepGrant= */ false, 0, secret),
        /* lost= */ false,
        result -> {});
  }

  ReleaseSecret getSecret() {
    return secret;
  }

  /** Thread-safe. */
  long getLastSendNanos() {
    return lastSendNanos;
  }

  /** Thread-safe. */
  synchronized LossCallbacks getLossCallbacks() {
    if (lossCallbacks == null) {
      lossCallbacks = new LossCallbacks(engine.getRuntime());
    }
    return lossCallbacks;
  }

  /** Makes {@code callbacks} count for this lease too. Call it before a hold is delivered. */
  void shareLossCallbacks(LossCallbacks callbacks) {
    lossCallbacks = callbacks;
  }

  private @Nullable LossCallbacks findStartedCallbacks() {
    LossCallbacks callbacks = lossCallbacks;
    return callbacks != null && callbacks.hasStarted() ? callbacks : null;
  }

  long getLeaseId() {
    return leaseId;
  }

  @Override
  protected int getPartition() {
    return LeaseIds.getPartition(leaseId);
  }

  long getPeriodNanos() {
    return periodNanos;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Returns the time by which a loss must be reported. */
  long getLossNanos() {
    return lossNanos;
  }

  /** After a pause, a call can start before the overdue loss timer has run. */
  void endLeaseIfOverdue() {
    if (loop.getNanos() >= lossNanos) {
      endLease();
    }
  }

  /**
   * Returns how long the lease can outlast its local end: a renewal can take a period to arrive.
   */
  long getExpiryBoundNanos() {
    return 2 * periodNanos;
  }

  /** Returns whether the application may still work under a lost hold of this lease. */
  boolean isLossCallbackRunning() {
    LossCallbacks callbacks = findStartedCallbacks();
    return callbacks != null && callbacks.isRunning();
  }

  boolean isEnded() {
    return ended;
  }

  void addHold(LocalHold hold) {
    holds.add(hold);
    scheduleLoss();
  }

  void removeHold(LocalHold hold) {
    holds.remove(hold);
  }

  /** Renews about every quarter of the period. Closing the client then ends the holds. */
  void startRenewing() {
    if (!renewing && !ended) {
      renewing = true;

      scheduleNextRenewal(0);
    }
  }

  /** Advances the next renewal to that of {@code other}, so that the two stay in one round. */
  void renewWith(LeaseRenewer other) {
    long renewalNanos = other.getRenewalNanos();
    if (renewing
        && renewalNanos <= getEarliestRenewalNanos(lastSendNanos) + getRenewalWindowNanos()) {
      joinGroupOf(other);
      scheduleRenewal(renewalNanos, renewalNanos);
    }
  }

  void stopRenewing() {
    renewing = false;
    engine.getRenewalScheduler().cancelRenewal(this);
    scheduleLoss();
  }

  /**
   * Stops all timers. The holds are lost, unless the first, which owns the lease, was released
   * before its loss.
   */
  void endLease() {
    if (!ended) {
      ended = true;
      endNanos = loop.getNanos();
      stopRenewing();
      pendingRenewals.forEach(Renewal::abandon);
      if (!holds.isEmpty() && holds.get(0).isReleasedBeforeLoss()) {
        holds.forEach(LocalHold::markReleased);
      }
      copyHolds().forEach(LocalHold::markLost);
    }
  }

  /**
   * Prepares a new lease for its first hold. A grant that arrives late in its period, as after a
   * failover, is renewed first.
   *
   * @param renewalRequired whether to renew however much time is left
   */
  void ensureTimeLeft(
      boolean renewalRequired, Runnable onReady, Consumer<TenureException> onFailure) {
    ensureTimeLeft(renewalRequired, MAX_INITIAL_RENEWALS, onReady, onFailure);
  }

  private void ensureTimeLeft(
      boolean renewalRequired,
      int remainingRenewals,
      Runnable onReady,
      Consumer<TenureException> onFailure) {
    if (!ended && !renewalRequired && deadlineNanos - loop.getNanos() > periodNanos / 3) {
      onReady.run();
    } else if (ended || remainingRenewals == 0) {
      onFailure.accept(
          new OutcomeUnknownException(
              "lease %d was granted, but no reply left a third of its period of %d ms"
                  .formatted(leaseId, TimeUnit.NANOSECONDS.toMillis(periodNanos))));
    } else {
      sendRenewal(
          result ->
              ensureTimeLeft(
                  false,
                  result instanceof Result.LeaseGranted ? remainingRenewals - 1 : 0,
                  onReady,
                  onFailure));
    }
  }

  /**
   * Sends an operation that gives up the lease or one of its claims, and passes each call's result
   * to {@code callback}. If the lease has ended or the claim is {@code lost}, it waits until no
   * loss callback runs. The call is repeated until it is answered, the client is closed, or the
   * lease must have expired.
   */
  void sendRelease(Operation operation, boolean lost, Consumer<Result> callback) {
    LossCallbacks callbacks = ended || lost ? findStartedCallbacks() : null;
    if (callbacks == null) {
      startRelease(operation, callback);
    } else {
      callbacks.runAfterCallbacks(() -> startRelease(operation, callback));
    }
  }

  private void startRelease(Operation operation, Consumer<Result> callback) {
    Call call =
        new Call(
            LeaseIds.getPartition(leaseId),
            operation,
            Call.Priority.URGENT,
            Math.min(engine.getCallTimeoutNanos(), periodNanos),
            (result, firstSendNanos) -> {
              callback.accept(result);

              boolean expired = ended && loop.getNanos() - endNanos > getExpiryBoundNanos();
              if (result.isTransient() && !expired && !engine.isClosing()) {
                loop.schedule(RETRY_DELAY_NANOS, () -> startRelease(operation, callback));
              }
            });
    if (operation instanceof Operation.CancelWait) {
      engine.startCallInTurn(call); // A queued acquisition may be waiting for it.
    } else {
      engine.startCall(call);
    }
  }

  /**
   * A renewal follows the last one by 22 to 26% of the period. The local deadline is at 88%, so the
   * lease survives a stall of 62%.
   */
  private long getEarliestRenewalNanos(long sendNanos) {
    return sendNanos + periodNanos / 100 * 22 - startDelayNanos;
  }

  private long getRenewalWindowNanos() {
    return periodNanos / 100 * 4;
  }

  private void scheduleNextRenewal(long minDelayNanos) {
    long earliestNanos = getEarliestRenewalNanos(lastSendNanos);
    long latestNanos = earliestNanos + getRenewalWindowNanos();
    if (minDelayNanos > 0) {
      long nowNanos = loop.getNanos();
      earliestNanos = Math.max(earliestNanos, nowNanos + minDelayNanos * 4 / 5);
      latestNanos = Math.max(latestNanos, nowNanos + minDelayNanos);
    }
    scheduleRenewal(earliestNanos, latestNanos);
  }

  private void scheduleRenewal(long earliestNanos, long latestNanos) {
    engine.getRenewalScheduler().scheduleRenewal(this, earliestNanos, latestNanos);
    scheduleLoss();
  }

  /** Does not wait for the previous reply, or the delays of two renewals would add up. */
  @Override
  protected void renewOnSchedule() {
    long nowNanos = loop.getNanos();
    if (!holds.isEmpty() && nowNanos >= lossNanos) {
      endLease();
      return;
    }
    long earliestNanos = getEarliestRenewalNanos(nowNanos);
    scheduleRenewal(earliestNanos, earliestNanos + getRenewalWindowNanos());
    // A renewal that still waits for a primary would state less time than this one.
    for (Renewal pending : pendingRenewals) {
      if (!pending.isSent()) {
        pending.abandon();
      }
    }
    pendingRenewals.add(sendRenewal(this::handleScheduledResult));
  }

  private void handleScheduledResult(Result result) {
    pendingRenewals.removeIf(Renewal::isComplete);
    if (renewing && pendingRenewals.isEmpty()) {
      scheduleNextRenewal(result instanceof Result.LeaseGranted ? 0 : RETRY_DELAY_NANOS);
    }
  }

  private Renewal sendRenewal(Consumer<Result> callback) {
    // The user's call timeout does not apply: a renewal is useful until the deadline, which an
    // unanswered one may still extend.
    long timeoutNanos =
        Math.min(periodNanos, TimeUnit.MILLISECONDS.toNanos(Limits.MAX_CALL_TIMEOUT_MILLIS));
    if (!holds.isEmpty()) {
      long latestDeadlineNanos = deadlineNanos;
      for (Renewal pending : pendingRenewals) {
        if (pending.isSent()) {
          latestDeadlineNanos =
              Math.max(
                  latestDeadlineNanos,
                  pending.getFirstSendNanos() + Limits.discountSlew(periodNanos));
        }
      }
      timeoutNanos = Math.min(timeoutNanos, latestDeadlineNanos - loop.getNanos());
    }
    return engine
        .getRenewalBatcher()
        .startRenewal(
            leaseId,
            timeoutNanos,
            (result, firstSendNanos) -> {
              if (result instanceof Result.LeaseGranted renewal) {
                engine.getCounters().renewals.incrementAndGet();
                setTimeLeft(firstSendNanos, renewal.remainingMillis());
              } else if (result.hasCode(ErrorCode.LEASE_NOT_FOUND)) {
                endLease();
              }
              callback.accept(result);
            });
  }

  /** Counts the time left that a reply states from the first send of its call (R13, R21). */
  void setTimeLeft(long firstSendNanos, long remainingMillis) {
    if (!ended) {
      lastSendNanos = Math.max(lastSendNanos, firstSendNanos);
      startDelayNanos =
          Math.min(engine.getRuntime().lossExecutor().getStartDelayNanos(), periodNanos / 8);
      long remainingNanos = TimeUnit.MILLISECONDS.toNanos(remainingMillis);
      deadlineNanos = Math.max(deadlineNanos, firstSendNanos + Limits.discountSlew(remainingNanos));
      copyHolds().forEach(hold -> hold.extendDeadline(deadlineNanos));
      scheduleLoss();
    }
  }

  private void scheduleLoss() {
    if (lossTimer != null) {
      lossTimer.cancel();
      lossTimer = null;
    }
    if (!ended && !holds.isEmpty()) {
      lossNanos = getDeadlineNanos() - LOSS_MARGIN_NANOS - startDelayNanos;
      if (lossNanos < getRenewalNanos()) {
        lossTimer = loop.schedule(lossNanos - loop.getNanos(), this::endLease);
      }
    }
  }

  /** A hold that ends removes itself. */
  private List<LocalHold> copyHolds() {
    return holds.size() == 1 ? List.of(holds.get(0)) : List.copyOf(holds);
  }

  /**
   * Reports the loss of every hold, and releases the first, which owns the lease, when the
   * callbacks have returned. If they outlast the deadline or the call timeout, the lease is left to
   * expire.
   */
  @Override
  protected void closeLease() {
    if (holds.isEmpty()) {
      return;
    }
    LocalHold owner = holds.get(0);
    endLease();
    owner.releaseOnClose();
    LossCallbacks callbacks = findStartedCallbacks();
    if (callbacks != null) {
      CompletableFuture<Boolean> finished = new CompletableFuture<>();
      ScheduledTask timeout =
          loop.schedule(
              Math.min(deadlineNanos - loop.getNanos(), engine.getCallTimeoutNanos()),
              () -> finished.complete(false));
      callbacks.runAfterCallbacks(
          () -> {
            timeout.cancel();
            finished.complete(true);
          });
      engine.delayClose(finished);
    }
  }
}
