package io.tenure.client.internal.hold;

import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LockGroup;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lock group. Each member keeps its own lease, and the releases of all wait for the group's loss
 * callbacks (R20). Thread-safe. See journal/lock-groups.md.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
public final class LockGroupHold implements LockGroup {
  private static final Logger LOG = LoggerFactory.getLogger(LockGroupHold.class);

  private final ClientEngine engine;
  private final Duration ttl;
  private final LossCallbacks runningCallbacks;

  /** A member takes it under its own monitor, so no member is called under it. */
  private final Object monitor = new Object();

  private final Set<LocalHold> members = new LinkedHashSet<>();
  private final List<Runnable> lossCallbacks = new ArrayList<>();
  private final List<LongConsumer> renewalListeners = new ArrayList<>();
  private boolean lost;
  private boolean released;

  /** The result of {@link #deadlineNanos} once the group has ended. */
  private long lastDeadlineNanos;

  // Used on the event loop only.
  private final Set<CompletableFuture<?>> acquisitions = new LinkedHashSet<>();
  private boolean abandoned;
  private boolean renewalReportDeferred;

  public LockGroupHold(ClientEngine engine, Duration ttl) {
    this.engine = engine;
    this.ttl = ttl;
    this.runningCallbacks = new LossCallbacks(engine.getRuntime());
  }

  /** Returns the group of {@code options}, which must belong to {@code engine}, or null. */
  @SuppressWarnings("ReferenceEquality") // Engines have identity.
  static @Nullable LockGroupHold findGroup(ClientEngine engine, LockOptions options) {
    LockGroup group = options.getGroup();
    if (group != null && !(group instanceof LockGroupHold hold && hold.engine == engine)) {
      throw new IllegalArgumentException("the lock group was not created by this client");
    }
    return (LockGroupHold) group;
  }

  /** Fails an unstarted {@code acquisition} now or when the group ends. Runs on the event loop. */
  void addAcquisition(CompletableFuture<?> acquisition) {
    if (hasEnded()) {
      acquisition.completeExceptionally(new LeaseNotFoundException("the lock group has ended"));
      return;
    }
    acquisitions.add(acquisition);
    var unused =
        acquisition.whenComplete(
            (value, failure) -> engine.getLoop().execute(() -> acquisitions.remove(acquisition)));
  }

  /**
   * Adds a renewed hold that is about to be delivered. If the group has ended, its acquisition
   * fails instead. Runs on the event loop.
   */
  void addMember(LocalHold hold) {
    LocalHold earlier;
    boolean added;
    hold.setGroup(this);
    synchronized (monitor) {
      earlier = members.isEmpty() ? null : members.iterator().next();
      added = !lost && !released && members.add(hold);
    }
    if (!added) {
      failAcquisitions();
      return;
    }
    hold.renewer.shareLossCallbacks(runningCallbacks);
    if (abandoned) {
      hold.renewer.stopRenewing();
    } else if (earlier != null) {
      hold.renewer.renewWith(earlier.renewer);
    }
  }

  void removeMember(LocalHold hold) {
    synchronized (monitor) {
      members.remove(hold);
    }
  }

  /** Starts the loss callbacks, so that no release can precede them, and ends the members. */
  void reportLoss(long deadlineNanos) {
    synchronized (monitor) {
      if (lost || released) {
        return;
      }
      lost = true;
      lastDeadlineNanos = deadlineNanos;
      lossCallbacks.forEach(runningCallbacks::startCallback);
      clearLossCallbacks();
    }
    engine
        .getLoop()
        .execute(
            () -> {
              listMembers().forEach(member -> member.renewer.endLease());
              failAcquisitions();
            });
  }

  /** Reports the renewals of one iteration as one. Runs on the event loop. */
  void reportRenewal() {
    synchronized (monitor) {
      if (renewalListeners.isEmpty() || renewalReportDeferred) {
        return;
      }
    }
    renewalReportDeferred = true;
    engine.getLoop().defer(this::callRenewalListeners);
  }

  private void callRenewalListeners() {
    renewalReportDeferred = false;
    long deadlineNanos = deadlineNanos();
    synchronized (monitor) {
      for (LongConsumer listener : hasEnded() ? List.<LongConsumer>of() : renewalListeners) {
        engine.getRuntime().callbackExecutor().execute(() -> listener.accept(deadlineNanos));
      }
    }
  }

  @Override
  public Duration ttl() {
    return ttl;
  }

  @Override
  public boolean isHeld() {
    return !timeLeft().isZero();
  }

  /** A passed deadline ends the group at once, because the member might leave it later. */
  @Override
  public Duration timeLeft() {
    long nowNanos = readClock();
    long deadlineNanos = deadlineNanos();
    if (deadlineNanos - nowNanos <= 0) {
      reportLoss(deadlineNanos);
    }
    return hasEnded() || engine.isClosing()
        ? Duration.ZERO
        : Duration.ofNanos(Math.max(0, deadlineNanos - readClock()));
  }

  @Override
  public long deadlineNanos() {
    long deadlineNanos = readClock() + Limits.discountSlew(ttl.toNanos());
    for (LocalHold member : listMembers()) {
      deadlineNanos = Math.min(deadlineNanos, member.deadlineNanos());
    }
    synchronized (monitor) {
      return hasEnded() ? lastDeadlineNanos : deadlineNanos;
    }
  }

  @Override
  public void onLost(Runnable callback) {
    Objects.requireNonNull(callback, "callback");
    synchronized (monitor) {
      if (lost) {
        runningCallbacks.startCallback(callback);
      } else if (!released) {
        engine.getRuntime().lossExecutor().addReservations(1);
        lossCallbacks.add(callback);
      }
    }
  }

  @Override
  public void onRenewed(LongConsumer listener) {
    Objects.requireNonNull(listener, "listener");
    synchronized (monitor) {
      renewalListeners.add(listener);
    }
  }

  @Override
  public void release() {
    Futures.await(startRelease());
  }

  @Override
  public CompletableFuture<Void> releaseAsync() {
    return engine.publish(startRelease());
  }

  @Override
  public void abandon() {
    engine
        .getLoop()
        .execute(
            () -> {
              abandoned = true;
              listMembers().forEach(member -> member.renewer.stopRenewing());
            });
  }

  @Override
  public void close() {
    try {
      release();
    } catch (TenureException exception) {
      LOG.warn("The release of {} was not acknowledged: {}", this, exception.getMessage());
    }
  }

  private CompletableFuture<Void> startRelease() {
    long deadlineNanos = deadlineNanos();
    if (deadlineNanos - readClock() <= 0) {
      reportLoss(deadlineNanos);
    }
    synchronized (monitor) {
      lastDeadlineNanos = hasEnded() ? lastDeadlineNanos : deadlineNanos;
      released = true;
      clearLossCallbacks();
    }
    engine.getLoop().execute(this::failAcquisitions);
    return CompletableFuture.allOf(
        listMembers().stream().map(LocalHold::startRelease).toArray(CompletableFuture<?>[]::new));
  }

  private void failAcquisitions() {
    for (CompletableFuture<?> acquisition : List.copyOf(acquisitions)) {
      acquisition.completeExceptionally(
          new OutcomeUnknownException(
              "the lock group ended during the acquisition, whose grant is released"));
    }
  }

  /** Becomes true before the loss callbacks start, while the event loop ends the members later. */
  boolean isLost() {
    synchronized (monitor) {
      return lost;
    }
  }

  private boolean hasEnded() {
    synchronized (monitor) {
      return lost || released;
    }
  }

  private List<LocalHold> listMembers() {
    synchronized (monitor) {
      return List.copyOf(members);
    }
  }

  private void clearLossCallbacks() {
    engine.getRuntime().lossExecutor().addReservations(-lossCallbacks.size());
    lossCallbacks.clear();
  }

  /** Returns the time on the scale of {@link #deadlineNanos}. */
  private long readClock() {
    return engine.getLoop().getNanos() + engine.getRuntime().nanoTimeOffset();
  }

  @Override
  public String toString() {
    return "a lock group";
  }
}
