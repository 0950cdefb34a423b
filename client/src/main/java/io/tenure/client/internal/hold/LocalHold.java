package io.tenure.client.internal.hold;

import io.tenure.client.Hold;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread-safe local state of a hold (R13). {@link LeaseRenewer} drives it from the event loop.
 */
abstract class LocalHold implements Hold, TimedHold {
  private static final Logger LOG = LoggerFactory.getLogger(LocalHold.class);

  public final ClientEngine engine;
  final LeaseRenewer renewer;

  /** Private, so that user code that synchronizes on the hold cannot block the event loop. */
  private final Object monitor = new Object();

  private List<Runnable> lossCallbacks = List.of();
  private List<LongConsumer> renewalListeners = List.of();
  private @Nullable LockGroupHold group;
  private long deadlineNanos;
  private boolean lost;
  private boolean lossReported;
  private boolean released;

  /** The number of transactions in flight that release this hold if they commit. */
  private int suspensionCount;

  /** Reports a loss in time if a suspension outlasts the deadline. */
  private @Nullable ScheduledTask reportTimer;

  LocalHold(ClientEngine engine, LeaseRenewer renewer) {
    this.engine = engine;
    this.renewer = renewer;
    this.deadlineNanos = renewer.getDeadlineNanos();
  }

  /** Returns the operation that ends this hold on the server. */
  abstract Operation createReleaseOperation();

  /** Removes the ended hold from the event loop's state. Idempotent. */
  abstract void detachHold();

  @Override
  public final boolean isHeld() {
    return getRemainingNanos() > 0;
  }

  @Override
  public final Duration timeLeft() {
    return Duration.ofNanos(getRemainingNanos());
  }

  @Override
  public final long deadlineNanos() {
    synchronized (monitor) {
      return deadlineNanos + engine.getRuntime().nanoTimeOffset();
    }
  }

  @Override
  public final long getLastSendNanos() {
    return renewer.getLastSendNanos() + engine.getRuntime().nanoTimeOffset();
  }

  @Override
  public final void onLost(Runnable callback) {
    Objects.requireNonNull(callback, "callback");
    synchronized (monitor) {
      if (lossReported) {
        renewer.getLossCallbacks().startCallback(callback);
      } else if (!released) {
        engine.getRuntime().lossExecutor().addReservations(1);
        lossCallbacks = addElement(lossCallbacks, callback);
      }
    }
  }

  @Override
  public final void onRenewed(LongConsumer listener) {
    Objects.requireNonNull(listener, "listener");
    synchronized (monitor) {
      renewalListeners = addElement(renewalListeners, listener);
    }
  }

  @Override
  public final void release() {
    Futures.await(startRelease());
  }

  @Override
  public final CompletableFuture<Void> releaseAsync() {
    return engine.publish(startRelease());
  }

  @Override
  public final void abandon() {
    engine.getLoop().execute(renewer::stopRenewing);
  }

  @Override
  public final void close() {
    try {
      release();
    } catch (TenureException exception) {
      LOG.warn("The release of {} was not acknowledged: {}", this, exception.getMessage());
    }
  }

  final void setGroup(LockGroupHold newGroup) {
    synchronized (monitor) {
      group = newGroup;
    }
  }

  /**
   * Moves the deadline, unless it has passed: a caller of {@link #isHeld} may have seen that
   * already.
   */
  final void extendDeadline(long newDeadlineNanos) {
    synchronized (monitor) {
      if (!lost && !released && engine.getLoop().getNanos() < deadlineNanos) {
        deadlineNanos = newDeadlineNanos;
        long publicDeadlineNanos = deadlineNanos();
        for (LongConsumer listener : renewalListeners) {
          engine
              .getRuntime()
              .callbackExecutor()
              .execute(() -> listener.accept(publicDeadlineNanos));
        }
        if (group != null) {
          group.reportRenewal();
        }
        return;
      }
    }
    markLost();
  }

  final void markLost() {
    synchronized (monitor) {
      lost |= !released;
      reportLoss();
      if (!released && !lossReported && reportTimer == null) {
        // The refused renewal may have followed the suspending call's own release.
        EventLoop loop = engine.getLoop();
        reportTimer =
            loop.schedule(renewer.getLossNanos() - loop.getNanos(), this::forceLossReport);
      }
    }
    detachHold();
  }

  /** The suspending call may have been refused, so the application may still rely on the hold. */
  final void endAfterUnknownOutcome() {
    forceLossReport();
    releaseInBackground();
  }

  /** Returns whether the application may still work under this hold, although it is lost. */
  final boolean isLostWithRunningCallback() {
    return isLost() && renewer.isLossCallbackRunning();
  }

  private boolean isLost() {
    synchronized (monitor) {
      return lost;
    }
  }

  /** Reports the loss of a hold that is not released, even if it is suspended. Thread-safe. */
  final void forceLossReport() {
    synchronized (monitor) {
      if (!released) {
        lost = true;
        startLossCallbacks();
      }
    }
  }

  /**
   * Ends the hold without a loss report, and returns false if it was released before. Thread-safe.
   */
  final boolean markReleased() {
    synchronized (monitor) {
      boolean first = !released;
      released = true;
      clearLossCallbacks();
      if (group != null) {
        group.removeMember(this);
      }
      return first;
    }
  }

  final boolean isReleased() {
    synchronized (monitor) {
      return released;
    }
  }

  final boolean isReleasedBeforeLoss() {
    synchronized (monitor) {
      return released && !lost;
    }
  }

  /** Makes {@link #isHeld} false while a transaction may be releasing the hold. */
  final void suspendHold() {
    synchronized (monitor) {
      suspensionCount++;
    }
  }

  final void resumeHold() {
    synchronized (monitor) {
      if (--suspensionCount == 0 && reportTimer != null) {
        reportTimer.cancel();
      }
      reportLoss();
    }
  }

  /** Releases the hold from the event loop, with nobody waiting for the result. */
  final void releaseInBackground() {
    var unused = releaseOnLoop();
  }

  /** Releases the hold from the event loop. The result completes with the first call's. */
  final CompletableFuture<Void> releaseOnLoop() {
    if (!markReleased()) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> future = new CompletableFuture<>();
    sendRelease(future);
    return future;
  }

  /**
   * Also sends a release that another thread has only started, because the client may stop before
   * that one's task runs.
   */
  final void releaseOnClose() {
    markReleased();
    sendRelease(new CompletableFuture<>());
  }

  final CompletableFuture<Void> startRelease() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    boolean awaited;
    boolean first;
    synchronized (monitor) {
      // After a pause, the caller can see that the deadline has passed before the loss timer runs.
      if (engine.getLoop().getNanos() >= deadlineNanos) {
        forceLossReport();
      }
      // The release of a lost hold only frees it sooner, so the caller does not wait for an
      // unreachable server. A loss callback can start before the lease's other holds are marked as
      // lost, and the release waits for that callback, which may be the caller.
      awaited = !lost && suspensionCount == 0 && !renewer.isLossCallbackRunning();
      first = markReleased();
    }
    if (first) {
      engine.submitInOrder(() -> sendRelease(future));
      if (awaited) {
        return future;
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  private void sendRelease(CompletableFuture<Void> future) {
    detachHold();
    renewer.sendRelease(
        createReleaseOperation(),
        isLost(),
        result -> {
          if (result instanceof Result.Written
              || result.hasCode(ErrorCode.STALE_TOKEN)
              || result.hasCode(ErrorCode.LEASE_NOT_FOUND)) {
            future.complete(null);
          } else {
            future.completeExceptionally(Errors.toException(result));
          }
        });
  }

  private long getRemainingNanos() {
    synchronized (monitor) {
      return lost || released || suspensionCount > 0 || (group != null && group.isLost())
          ? 0
          : Math.max(0, deadlineNanos - engine.getLoop().getNanos());
    }
  }

  /** Closing releases the hold also if its transaction is refused, so it cannot wait for that. */
  private void reportLoss() {
    if (lost && !released && (suspensionCount == 0 || engine.isClosing())) {
      startLossCallbacks();
    }
  }

  private void startLossCallbacks() {
    if (!lossReported && !engine.isClosing()) {
      engine.getCounters().lostHolds.incrementAndGet();
    }
    lossReported = true;
    if (group != null) {
      group.reportLoss(deadlineNanos());
    }
    lossCallbacks.forEach(callback -> renewer.getLossCallbacks().startCallback(callback));
    clearLossCallbacks();
  }

  private void clearLossCallbacks() {
    if (!lossCallbacks.isEmpty()) {
      engine.getRuntime().lossExecutor().addReservations(-lossCallbacks.size());
      lossCallbacks = List.of();
    }
  }

  /** Most holds have no callback, and so need no list of their own. */
  private static <T> List<T> addElement(List<T> elements, T element) {
    List<T> extended = elements.isEmpty() ? new ArrayList<>(1) : elements;
    extended.add(element);
    return extended;
  }
}
