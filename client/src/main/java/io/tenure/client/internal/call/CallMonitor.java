package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.DelayEstimator;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.link.ProbePriority;
import io.tenure.client.internal.route.MapWatcher;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks the incomplete calls at each tick, so that a call needs no timer: for timeouts, silent
 * links, stalls and due retries. There is no tick while no call or stream waits.
 */
final class CallMonitor {
  private static final long TICK_NANOS = DelayEstimator.TICK_NANOS;

  /** A call reacts to a stall by this fraction of its timeout, whatever the delay estimate is. */
  private static final int TIMEOUT_DIVISOR = 4;

  private static final long LATE_RENEWAL_NANOS = DelayEstimator.MAX_TIMEOUT_NANOS / 2;

  private final EventLoop loop;
  private final CallDispatcher dispatcher;
  private final CallTable calls;
  private final NodeLinks links;
  private final MapWatcher watcher;
  private final Runnable tickTask = this::runTick;
  private final List<Call> checkedCalls = new ArrayList<>(0);
  private long tick;
  private @Nullable ScheduledTask tickTimer;
  private boolean stopped;

  CallMonitor(
      EventLoop loop,
      CallDispatcher dispatcher,
      CallTable calls,
      NodeLinks links,
      MapWatcher watcher) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.calls = calls;
    this.links = links;
    this.watcher = watcher;
  }

  void scheduleTick() {
    if (tickTimer == null && !stopped) {
      tickTimer = loop.schedule(TICK_NANOS, tickTask);
    }
  }

  void stop() {
    stopped = true;
    if (tickTimer != null) {
      tickTimer.cancel();
    }
  }

  /**
   * Skips {@code watchedPartitions} and adds to them, because under overload every call is stalled.
   */
  void watchIfStalled(Call call, BitSet watchedPartitions, long nowNanos) {
    if (watchedPartitions.get(call.partition) || !isStalled(call, nowNanos)) {
      return;
    }
    // Calls come oldest first, but a long poll never counts as a long stall.
    if (watchPartition(call, nowNanos) && !call.isLongPoll()) {
      watchedPartitions.set(call.partition);
    }
    if (nowNanos - call.startNanos >= DelayEstimator.MAX_TIMEOUT_NANOS && !call.isLongPoll()) {
      watcher.watchAnyNode(nowNanos);
    }
  }

  /** Watches the partition of {@code call}, and returns false if no token allows that. */
  boolean watchPartition(Call call, long nowNanos) {
    call.watchAllowed =
        call.watchAllowed
            || call.priority == Call.Priority.URGENT
            || (links.getSearchTokens().isAvailable(nowNanos)
                && (watcher.isWatching(call.partition)
                    || links.getSearchTokens().tryAcquire(nowNanos)));
    if (call.watchAllowed) {
      watcher.watchPartition(call.partition, nowNanos);
    }
    return call.watchAllowed;
  }

  private boolean isStalled(Call call, long nowNanos) {
    NodeLink link = call.link;
    if (link == null) {
      return call.state != Call.State.BLOCKED
          && call.state != Call.State.DEFERRED
          && !call.isRefusedForCapacity();
    }
    if (link.isGatewayDown() || link.isQueued()) {
      return false;
    }
    return link.isSuspected()
        || (!call.isLongPoll()
            && hasWaited(call, links.getDelayEstimator().getTimeoutNanos(), nowNanos));
  }

  private static boolean hasWaited(Call call, long delayNanos, long nowNanos) {
    return nowNanos - call.dispatchNanos
        >= Math.min(delayNanos, call.timeoutNanos / TIMEOUT_DIVISOR);
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    tickTimer = null;
    tick++;
    long nowNanos = loop.getNanos();
    Map<NodeLink, ProbePriority> priorities = new LinkedHashMap<>();
    selectCalls(priorities, nowNanos);
    for (Call call : checkedCalls) {
      if (call.state != Call.State.COMPLETE && isTimedOut(call, nowNanos)) {
        dispatcher.reportTimeout(call);
      }
    }
    paceStaleCalls(nowNanos);
    priorities.forEach((link, priority) -> link.checkLiveness(tick, nowNanos, priority));
    dispatcher.listStreamLinks().forEach(owner -> owner.checkStreamLinks(tick, nowNanos));
    BitSet watchedPartitions = new BitSet(0);
    checkedCalls.removeIf(
        call -> call.state == Call.State.COMPLETE || !checkCall(call, watchedPartitions, nowNanos));
    for (Call call : checkedCalls) {
      if (call.state != Call.State.COMPLETE && call.dispatchNanos != nowNanos) {
        dispatcher.dispatchCall(call, nowNanos);
      }
    }
    checkedCalls.clear();
    watcher.checkPolledLinks(tick, nowNanos);
    if (!calls.isEmpty() || dispatcher.listStreamLinks().stream().anyMatch(NodeLinks::needsTicks)) {
      scheduleTick();
    }
  }

  private void paceStaleCalls(long nowNanos) {
    for (Call call : checkedCalls) {
      if (StaleCallPacer.checkDeferralTimeout(call, nowNanos)) {
        dispatcher.endDeferral(call, nowNanos);
      }
    }
    dispatcher.getPacer().recordTick();
    dispatcher.sendDeferredCalls();
  }

  /**
   * Fills {@link #checkedCalls}, and adds their links to {@code priorities}. It skips those that
   * only wait for their turn, or the work of a tick would grow with the backlog and take the time
   * that drains it.
   */
  private void selectCalls(Map<NodeLink, ProbePriority> priorities, long nowNanos) {
    for (Call call = calls.getFirstCall(); call != null; call = call.next) {
      StaleCallPacer.countOutageTick(call, tick);
      NodeLink link = call.link;
      if (link != null) {
        dispatcher.getLinks(call).extendDeadline(call, link, nowNanos);
      }
      if (link != null
          && (call.isLongPoll() || call.relayed || call.priority == Call.Priority.URGENT)) {
        priorities.put(link, ProbePriority.HIGH);
      } else if (link != null) {
        priorities.putIfAbsent(link, ProbePriority.NORMAL);
      }
      boolean awaitsTurn = call.state == Call.State.QUEUED && link != null && link.isServing();
      if (!awaitsTurn || isTimedOut(call, nowNanos)) {
        checkedCalls.add(call);
      }
    }
  }

  /**
   * A sent attempt gets one more tick, in which the node's refusal can make the failure definite.
   */
  private static boolean isTimedOut(Call call, long nowNanos) {
    return nowNanos
        >= call.deadlineNanos + (call.state == Call.State.SENT && call.write ? TICK_NANOS : 0);
  }

  /** Watches for a new primary if {@code call} is stalled, and returns whether to send it again. */
  private boolean checkCall(Call call, BitSet watchedPartitions, long nowNanos) {
    NodeLink link = call.link;
    boolean longStall = hasWaited(call, DelayEstimator.MAX_TIMEOUT_NANOS, nowNanos);
    watchIfStalled(call, watchedPartitions, nowNanos);
    if (link != null && call.relayed) {
      return link.isSuspected() || longStall;
    }
    if (call.state == Call.State.PARKED) {
      return call.priority == Call.Priority.URGENT
          || call.backoff == null
          || call.backoff.tryRetry(nowNanos, dispatcher.getLinks(call).getRetryTokens());
    }
    if (link != null && call.isRenewal() && hasWaited(call, LATE_RENEWAL_NANOS, nowNanos)) {
      dispatcher.getLinks(call).checkLateRenewal(link, tick, nowNanos);
    }
    // Bulk data can make a link look suspected, so this comes first.
    if (hasWaited(call, links.getDelayEstimator().getTimeoutNanos(), nowNanos)
        && dispatcher.getLinks(call).tryBypassBulkData(call)) {
      return true;
    }
    if (link == null || !isStalled(call, nowNanos)) {
      return false;
    }
    // The cluster would have replaced by now a primary that nobody reaches.
    return link.isSuspected()
        && (nowNanos - call.startNanos
            >= Math.min(DelayEstimator.MAX_TIMEOUT_NANOS, call.timeoutNanos / TIMEOUT_DIVISOR))
        && dispatcher.getLinks(call).tryForwarding(link, tick, nowNanos);
  }
}
