package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.DelayEstimator;
import io.tenure.client.internal.link.NodeLink;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the <em>stale</em> calls, which have waited through an outage, only as fast as the cluster
 * answers them promptly. Each of thousands of clients has too few per node to fill a window, but
 * together they would queue ahead of all new calls. See journal/stale-calls.md.
 *
 * <p>An attempt of a stale call takes a token, or is deferred. Later writes to its partition wait
 * behind it (R22).
 */
final class StaleCallPacer {
  private static final int STALE_TICKS =
      (int) (DelayEstimator.MAX_TIMEOUT_NANOS / DelayEstimator.TICK_NANOS);

  /** A response is late if it takes this much longer than the client's fastest. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this long, a deferred call is shed or sent without a token. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A client that has started no call for this long has no new calls to protect. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final double MAX_SAVED_TOKENS = 8;
  private static final double TOKENS_PER_TICK = 0.1;
  private static final double TOKENS_PER_OTHER_RESPONSE = 0.25;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Set<Call> deferredCalls = new LinkedHashSet<>(0);
  private double tokenCount = MAX_SAVED_TOKENS;
  private long minDelayNanos = DelayEstimator.MAX_TIMEOUT_NANOS;
  private long lastStartNanos = NEVER;
  private long lastLateResponseNanos = NEVER;

  void recordStart(long nowNanos) {
    lastStartNanos = nowNanos;
  }

  void recordTick() {
    addTokens(TOKENS_PER_TICK);
  }

  /** Counts {@code tick} if the call waits for an outage. Its predecessor must come first. */
  static void countOutageTick(Call call, long tick) {
    NodeLink link = call.link;
    Call predecessor = call.predecessor;
    boolean waitsForOutage =
        switch (call.state) {
          case QUEUED, SENT -> link != null && !link.isServing();
          case PARKED -> !call.isRefusedForCapacity();
          case BLOCKED -> predecessor != null && predecessor.lastOutageTick == tick;
          case DEFERRED, COMPLETE -> false;
        };
    if (waitsForOutage) {
      call.lastOutageTick = tick;
      call.outageTickCount++;
      call.deferralNanos = Call.NOT_DEFERRED;
      call.hasPacerToken = false;
    }
  }

  /** Returns whether an attempt of {@code call} may be sent, and otherwise defers it. */
  boolean tryAdmit(Call call, long nowNanos) {
    if (!isStale(call)) {
      return true;
    } else if (call.hasPacerToken) {
      call.hasPacerToken = false;
      return true;
    } else if (tokenCount >= 1) {
      tokenCount--;
      return true;
    }
    WriteChains.expectRefusalsAfter(call);
    call.leaveLink(Call.State.DEFERRED);
    call.deferralNanos = Math.min(call.deferralNanos, nowNanos);
    deferredCalls.add(call);
    for (Call next = call.successor;
        next != null && next.state == Call.State.QUEUED;
        next = next.successor) {
      next.leaveLink(Call.State.BLOCKED);
    }
    return false;
  }

  /** Doubles the stale calls in flight with each round trip, until responses are late. */
  void recordResponse(Call call, boolean refused, long nowNanos) {
    long delayNanos = nowNanos - call.sendNanos;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    boolean late = delayNanos > minDelayNanos + TARGET_DELAY_NANOS;
    if (late && !refused) {
      lastLateResponseNanos = nowNanos;
    }
    if (!isStale(call)) {
      addTokens(TOKENS_PER_OTHER_RESPONSE);
    } else if (!late || isIdle(nowNanos)) {
      addTokens(refused ? 1 : 2);
    }
  }

  /** Returns a deferred call that has been given a token, or null. */
  @Nullable Call pollCall() {
    if (deferredCalls.isEmpty()) {
      return null;
    }
    for (Iterator<Call> iterator = deferredCalls.iterator();
        tokenCount >= 1 && iterator.hasNext(); ) {
      Call call = iterator.next();
      iterator.remove();
      if (call.state == Call.State.DEFERRED) {
        tokenCount--;
        call.hasPacerToken = true;
        return call;
      }
    }
    return null;
  }

  void removeCall(Call call) {
    if (isStale(call)) {
      deferredCalls.remove(call);
    }
  }

  /**
   * Returns whether a stale call has been deferred for too long, alone or behind its predecessor,
   * which must come first.
   */
  static boolean checkDeferralTimeout(Call call, long nowNanos) {
    if (call.state == Call.State.BLOCKED && call.predecessor != null) {
      call.deferralNanos = Math.min(call.deferralNanos, call.predecessor.deferralNanos);
    } else if (call.state != Call.State.DEFERRED) {
      return false;
    }
    return isStale(call) && call.deferralNanos <= nowNanos - MAX_DEFERRAL_NANOS;
  }

  /** Returns whether {@code call} had no effect, and competes with new calls for a busy cluster. */
  boolean shouldShed(Call call, long nowNanos) {
    return !call.mayTakeEffect() && !isIdle(nowNanos) && lastLateResponseNanos > call.deferralNanos;
  }

  private static boolean isStale(Call call) {
    return call.outageTickCount >= STALE_TICKS
        && call.priority == Call.Priority.NORMAL
        && !call.isLongPoll();
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - lastStartNanos > IDLE_NANOS;
  }

  private void addTokens(double count) {
    tokenCount = Math.min(MAX_SAVED_TOKENS, tokenCount + count);
  }
}
