package io.tenure.client.internal.link;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spaces the packets to a slow or overloaded node by half of its response time. A packet costs the
 * node more than the calls in it, even refused ones, so the held calls share the next packet. See
 * journal/overload.md.
 */
public final class RequestPacer {
  /** A client that fills this many calls within the interval already shares its packets. */
  static final int MAX_HELD_CALLS = 16;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A call is held only if its timeout is at least this multiple of the interval. */
  private static final int MIN_TIMEOUT_FACTOR = 4;

  private final EventLoop loop;
  private final Runnable sendHeldCalls;
  private long intervalNanos;
  private long lastSendNanos;
  private @Nullable ScheduledTask timer;

  RequestPacer(EventLoop loop, Runnable sendHeldCalls) {
    this.loop = loop;
    this.sendHeldCalls = sendHeldCalls;
  }

  /** Returns whether {@code call} waits, after {@code heldCount} others, for the next packet. */
  boolean tryHoldCall(Call call, int heldCount, long nowNanos) {
    long delayNanos = lastSendNanos + intervalNanos - nowNanos;
    if (intervalNanos == 0
        || delayNanos <= 0
        || heldCount >= MAX_HELD_CALLS
        || call.priority == Call.Priority.URGENT
        || call.timeoutNanos < MIN_TIMEOUT_FACTOR * intervalNanos) {
      return false;
    }
    if (timer == null) {
      timer = loop.schedule(delayNanos, this::releaseCalls);
    }
    return true;
  }

  void recordSend(long nowNanos) {
    lastSendNanos = nowNanos;
    cancelTimer();
  }

  /** One fast response ends the pacing, so a blocked partition does not delay the others. */
  public void recordResponseTime(long responseNanos) {
    if (responseNanos / 2 >= MIN_INTERVAL_NANOS) {
      intervalNanos = Math.min(responseNanos / 2, MAX_INTERVAL_NANOS);
    } else {
      intervalNanos = 0;
      if (timer != null) {
        releaseCalls();
      }
    }
  }

  public void recordOverloadRefusal() {
    intervalNanos = Math.max(intervalNanos, MIN_INTERVAL_NANOS);
  }

  private void releaseCalls() {
    cancelTimer();
    sendHeldCalls.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
