package io.tenure.client.internal.hold;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Renews one lease and tracks its local deadline (R13). Runs on the event loop.
 *
 * <p>The deadline ends the lease only once a hold depends on it. A lock waiter's lease is renewed
 * until the server refuses.
 */
final class LeaseRenewer {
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
  private final Runnable closeListener = this::releaseHolds;
  private long periodStartNanos;
  private boolean renewing;
  private boolean ended;
  private @Nullable ScheduledTask renewalTimer;
  private @Nullable ScheduledTask lossTimer;

  /** Creates the renewer of a lease whose grant was first sent at {@code firstSendNanos}. */
  LeaseRenewer(ClientEngine engine, long leaseId, long periodMillis, long firstSendNanos) {
    this.engine = engine;
    this.loop = engine.getLoop();
    this.leaseId = leaseId;
    this.periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
    this.periodStartNanos = firstSendNanos;
  }

  long getLeaseId() {
    return leaseId;
  }

  long getPeriodNanos() {
    return periodNanos;
  }

  long getDeadlineNanos() {
    return periodStartNanos + Limits.discountDrift(periodNanos);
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

  /** Renews about every third of the period. Closing the client then releases the holds. */
  void startRenewing() {
    if (!renewing && !ended) {
      renewing = true;
      engine.addCloseListener(closeListener);
      scheduleRenewal();
    }
  }

  void stopRenewing() {
    renewing = false;
    engine.removeCloseListener(closeListener);
    cancelTimer(renewalTimer);
  }

  /** Stops all timers. The holds are lost, unless the first, which owns the lease, was released. */
  void endLease() {
    if (!ended) {
      ended = true;
      stopRenewing();
      cancelTimer(lossTimer);
      if (!holds.isEmpty() && holds.get(0).isReleased()) {
        holds.forEach(LocalHold::markReleased);
      }
      List.copyOf(holds).forEach(LocalHold::markLost);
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
    if (!ended && !renewalRequired && getDeadlineNanos() - loop.getNanos() > periodNanos / 2) {
      onReady.run();
    } else if (ended || remainingRenewals == 0) {
      onFailure.accept(
          new OutcomeUnknownException(
              "lease %d was granted, but not confirmed within half of its period of %d ms"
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
   * Sends an operation that gives up the lease or one of its locks, and passes each call's result
   * to {@code callback}. A lock does not expire while its lease lives, so the call is repeated
   * until it is answered or the lease ends.
   */
  void sendRelease(Operation operation, Consumer<Result> callback) {
    long timeoutNanos = Math.min(engine.getCallTimeoutNanos(), periodNanos);
    engine.startCall(
        new Call(
            LeaseIds.getPartition(leaseId),
            operation,
            Call.Priority.URGENT,
            timeoutNanos,
            (result, firstSendNanos) -> {
              callback.accept(result);
              if (Errors.isTransient(result) && !ended && !engine.isClosing()) {
                sendRelease(operation, callback);
              }
            }));
  }

  private void scheduleRenewal() {
    long intervalNanos = (long) (periodNanos / 3.0 * loop.getRandom().nextDouble(0.85, 1.15));
    renewalTimer =
        loop.schedule(
            Math.max(RETRY_DELAY_NANOS, periodStartNanos + intervalNanos - loop.getNanos()),
            () ->
                sendRenewal(
                    result -> {
                      if (renewing) {
                        scheduleRenewal();
                      }
                    }));
  }

  private void sendRenewal(Consumer<Result> callback) {
    // The user's call timeout does not apply: a renewal is useful until the deadline.
    long timeoutNanos =
        Math.min(periodNanos, TimeUnit.MILLISECONDS.toNanos(Limits.MAX_CALL_TIMEOUT_MILLIS));
    if (!holds.isEmpty()) {
      timeoutNanos = Math.min(timeoutNanos, getDeadlineNanos() - loop.getNanos());
    }
    engine.startCall(
        new Call(
            LeaseIds.getPartition(leaseId),
            new Operation.RenewLease(leaseId),
            Call.Priority.URGENT,
            timeoutNanos,
            (result, firstSendNanos) -> {
              if (result instanceof Result.LeaseGranted) {
                restartPeriod(firstSendNanos);
              } else if (Errors.hasCode(result, ErrorCode.LEASE_NOT_FOUND)) {
                endLease();
              }
              callback.accept(result);
            }));
  }

  private void restartPeriod(long firstSendNanos) {
    engine.getCounters().renewals.incrementAndGet();
    if (!ended && firstSendNanos > periodStartNanos) {
      periodStartNanos = firstSendNanos;
      List.copyOf(holds).forEach(hold -> hold.extendDeadline(getDeadlineNanos()));
      scheduleLoss();
    }
  }

  private void scheduleLoss() {
    cancelTimer(lossTimer);
    if (!ended && !holds.isEmpty()) {
      lossTimer =
          loop.schedule(getDeadlineNanos() - LOSS_MARGIN_NANOS - loop.getNanos(), this::endLease);
    }
  }

  /** Releases the first hold, which owns the lease, and with it the others. */
  private void releaseHolds() {
    if (!holds.isEmpty()) {
      holds.get(0).releaseInBackground();
    }
  }

  private static void cancelTimer(@Nullable ScheduledTask timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
