package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.NodeClock;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.route.MapWatcher;
import io.tenure.client.internal.route.RelayRoutes;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.client.internal.support.Backoff;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.IdempotencyKey;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes calls to primaries and retries them (R10), writes in their order (R22).
 *
 * <p>A call has no timer. While calls are incomplete, one tick checks them for timeouts, due
 * retries and stalls. A new primary epoch or a failed connection is handled at once.
 */
final class CallDispatcher {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The ticks between checks of a link that only ordinary calls wait for. They are watched by their
   * age, and a probe or a reconnect from every client would overload a node that is merely slow.
   */
  private static final int ORDINARY_CHECK_TICKS = 4;

  /** The age of a stalled call at which the client also asks nodes outside its partition. */
  private static final long LONG_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A relay refuses after 2 s, unless it takes itself for the primary and holds the get. */
  private static final long MAX_RELAY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private final EventLoop loop;
  private final RouteTable routes;
  private final NodeLinks links;
  private final MapWatcher watcher;
  private final RelayRoutes relays;
  private final ClientCounters counters;
  private final CallTable calls = new CallTable();
  private final WriteChains chains;
  private final StallThreshold stallThreshold = new StallThreshold();
  private final long clientId;
  private long tick;
  private boolean tickScheduled;
  private boolean routesChanged;
  private boolean stopped;
  private boolean confirmingReads;
  private @Nullable Runnable onDrained;

  CallDispatcher(
      EventLoop loop,
      RouteTable routes,
      NodeLinks links,
      List<Address> endpoints,
      ClientCounters counters) {
    this.loop = loop;
    this.routes = routes;
    this.links = links;
    this.watcher = new MapWatcher(loop, routes, links, endpoints);
    this.relays = new RelayRoutes(loop);
    this.counters = counters;
    this.chains = new WriteChains(routes.getPartitionCount());
    this.clientId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  RouteTable getRoutes() {
    return routes;
  }

  void requireConfirmedReads() {
    confirmingReads = true;
  }

  /** Starts {@code call}. Its listener never runs during this method. */
  void startCall(Call call) {
    rerouteCalls(); // Earlier calls must reach a new primary first.
    long nowNanos = loop.getNanos();
    call.startNanos = nowNanos;
    call.deadlineNanos = Math.min(call.deadlineNanos, nowNanos + call.timeoutNanos);
    calls.addCall(call);
    if (call.ordered) {
      chains.addWrite(call);
    }
    dispatchCall(call, nowNanos);
    scheduleTick();
  }

  Request createAttempt(Call call, NodeClock clock, long nowNanos) {
    if (call.write) {
      CallOrigin origin =
          new CallOrigin(
              call.primaryEpoch, TimeUnit.NANOSECONDS.toMillis(clock.getLatestSampleNanos()));
      // An earlier attempt's sample may be from a dead connection to the primary's previous boot.
      if (!call.mayTakeEffect() || origin.compareTo(call.origin) < 0) {
        call.origin = origin;
      }
    }
    if (call.attemptCount++ == 0) {
      call.firstSendNanos = nowNanos;
    } else {
      counters.retries.incrementAndGet();
    }
    call.state = Call.State.SENT;
    call.lastRefusal = null;
    IdempotencyKey key = call.idempotencyKey;
    return new Request(
        key == null ? clientId : key.clientId(),
        call.sequence,
        key == null ? calls.getFirstIncompleteSequence() : key.sequence(),
        call.attemptCount,
        call.partition,
        call.primaryEpoch,
        TimeUnit.NANOSECONDS.toMillis(clock.getLowerBound(call.deadlineNanos)),
        call.operation,
        chains.selectOrder(call),
        call.predecessor == null ? 0 : call.predecessor.sequence,
        call.origin,
        call.relayed || confirmingReads ? ClockRange.NONE : clock.createRange(nowNanos));
  }

  void handleResponse(NodeLink link, Response response) {
    Call call = calls.findCall(response.sequence());
    if (call == null) {
      return;
    }
    boolean lastAttempt = response.attempt() == call.attemptCount;
    boolean awaited = lastAttempt && call.state == Call.State.SENT;
    Result result = response.result();
    if (awaited && !call.isLongPoll()) {
      long nowNanos = loop.getNanos();
      link.addClockSample(response.clockNanos(), call.sendNanos, nowNanos);
      stallThreshold.addResponseTime(nowNanos - call.dispatchNanos, nowNanos);
      links.getBudget().recordResponse(nowNanos - call.sendNanos, calls.getSize());
      if (Errors.hasCode(result, ErrorCode.OVERLOADED)) {
        link.getPacer().recordOverloadRefusal();
      } else {
        link.getPacer().recordResponseTime(nowNanos - call.sendNanos);
      }
    }
    if (result instanceof Result.Redirect redirect) {
      handleRedirect(link, call, redirect, awaited);
    } else if (result instanceof Result.NotEvaluated refusal) {
      call.refusedAttemptCount++;
      if (awaited) {
        switch (refusal.reason()) {
          case PREDECESSOR_MISSING -> handleMissingPredecessor(call);
          case ORIGIN_TOO_OLD -> handleOldOrigin(call);
        }
      }
    } else if (result instanceof Result.Failure failure && Errors.isTransient(failure)) {
      handleRefusal(call, failure, awaited);
    } else if (lastAttempt
        && result instanceof Result.Failure failure
        && failure.code() == ErrorCode.NOT_AUTHORIZED) {
      // An earlier attempt may have taken effect before the permission was withdrawn.
      call.refusedAttemptCount++;
      failCall(call, failure.code(), failure.message());
    } else if (lastAttempt || !(call.write || call.isLongPoll())) {
      // An earlier attempt's result says nothing about the effect of a later attempt of a write,
      // or of a poll, which replaces the token of a grant from before a restart (R7).
      completeCall(call, result);
    }
  }

  void handleMapUpdate(MapUpdate update) {
    if (update.version() > routes.getVersion()) {
      update.nodes().stream()
          .filter(node -> !node.up())
          .forEach(node -> links.getLink(node.address()).markDown());
    }
    routes.applyUpdate(update);
    routesChanged = true;
    rerouteCalls();
  }

  void handleRouteNotice(RouteNotice notice) {
    if (routes.applyNotice(notice)) {
      links.getBudget().recordNewRoute(calls.getSize());
      watcher.scheduleRefresh();
      deferReroute();
    }
  }

  void handleRelayHint(RelayHint hint) {
    relays.addRoute(hint);
  }

  private void deferReroute() {
    if (!routesChanged) {
      routesChanged = true;
      loop.defer(this::rerouteCalls);
    }
  }

  void handleDisconnect(NodeLink link) {
    // The first refusals leave time to learn that the address no longer belongs to the primary.
    boolean permanent =
        link.getFailureCode() != ErrorCode.UNAVAILABLE && link.getFailureCount() >= 3;
    long nowNanos = loop.getNanos();
    for (Call call : calls.findCalls(candidate -> candidate.link == link)) {
      if (permanent) {
        failCall(call, link.getFailureCode(), link.describeFailure());
      } else {
        dispatchCall(call, nowNanos);
      }
    }
  }

  /** Polls for a newer map. */
  void refreshMap() {
    watcher.refreshMap(loop.getNanos());
    scheduleTick();
  }

  /** Polls for a newer map where a new primary of {@code partition} is known first. */
  void watchPartition(int partition) {
    watcher.watchPartition(partition, loop.getNanos());
    scheduleTick();
  }

  /** Runs {@code callback} whenever no call is incomplete. */
  void awaitDrained(Runnable callback) {
    onDrained = callback;
    if (calls.isEmpty()) {
      loop.execute(callback);
    }
  }

  boolean isDrained() {
    return calls.isEmpty();
  }

  /** Fails all calls and ends the ticks. */
  void stop() {
    stopped = true;
    calls
        .findCalls(call -> true)
        .forEach(call -> failCall(call, ErrorCode.UNAVAILABLE, "the client is closed"));
  }

  private void handleRedirect(NodeLink link, Call call, Result.Redirect redirect, boolean awaited) {
    counters.redirects.incrementAndGet();
    long nowNanos = loop.getNanos();
    if (!redirect.outcomeUnknown()) {
      call.refusedAttemptCount++;
    }
    if (routes.applyRedirect(redirect.config())) {
      deferReroute();
    }
    if (redirect.mapVersion() > routes.getVersion()) {
      watcher.scheduleRefresh();
    }
    if (awaited) {
      call.lastRefusal =
          new Result.Failure(ErrorCode.UNAVAILABLE, link.getAddress() + " is not the primary");
      parkCall(call, nowNanos);
      if (routes.getPrimaryEpoch(call.partition) == call.primaryEpoch) {
        watcher.watchPartition(call.partition, nowNanos);
      }
    }
  }

  private void handleMissingPredecessor(Call call) {
    call.orderRefusalCount++;
    blockCall(call);
    // Without a known cause, the predecessor's next attempt or its completion resumes the call.
    if (call.refusalExpected || call.predecessor == null) {
      resumeIfBlocked(call);
    }
  }

  /**
   * The next attempt gets a new origin if all earlier ones are refused, which takes a moment to
   * learn.
   */
  private void handleOldOrigin(Call call) {
    long nowNanos = loop.getNanos();
    String message =
        "partition %d has discarded request ids that are as recent as this call"
            .formatted(call.partition);
    if (call.mayTakeEffect() && nowNanos - call.startNanos >= LONG_STALL_NANOS) {
      failCall(call, ErrorCode.UNAVAILABLE, message);
    } else {
      call.lastRefusal = new Result.Failure(ErrorCode.UNAVAILABLE, message);
      parkCall(call, nowNanos);
    }
  }

  private void handleRefusal(Call call, Result.Failure refusal, boolean awaited) {
    if (refusal.code() != ErrorCode.OUTCOME_UNKNOWN) {
      call.refusedAttemptCount++;
    }
    if (!awaited) {
      return;
    }
    boolean retried =
        switch (refusal.code()) {
          case OVERLOADED -> call.priority != Call.Priority.NORMAL;
          case DISK_FULL -> call.priority == Call.Priority.URGENT;
          default -> true;
        };
    if (retried || call.mayTakeEffect()) {
      call.lastRefusal = refusal;
      parkCall(call, loop.getNanos());
    } else {
      failCall(call, refusal.code(), refusal.message());
    }
  }

  /** Dispatches {@code call} and the blocked writes that follow it. */
  private void dispatchCall(Call call, long nowNanos) {
    Call next = call;
    do {
      dispatchSingleCall(next, nowNanos);
      next = next.successor;
    } while (next != null && canResume(next));
  }

  private void resumeIfBlocked(Call call) {
    if (canResume(call)) {
      dispatchCall(call, loop.getNanos());
    }
  }

  private boolean canResume(Call call) {
    return call.state == Call.State.BLOCKED && WriteChains.canDispatch(call) && !stopped;
  }

  private void dispatchSingleCall(Call call, long nowNanos) {
    call.dispatchNanos = nowNanos;
    call.refusalExpected = false;
    if (call.link != null && call.state == Call.State.SENT) {
      call.link.markDown();
    }
    call.link = null;
    Address address = routes.findAddress(routes.getPrimary(call.partition));
    if (address == null) {
      call.primaryEpoch = 0;
      parkCall(call, nowNanos);
      watcher.watchPartition(call.partition, nowNanos);
      return;
    }
    call.primaryEpoch = routes.getPrimaryEpoch(call.partition);
    if (!WriteChains.canDispatch(call)) {
      blockCall(call);
      return;
    }
    NodeLink relay = selectRelay(call, nowNanos);
    call.relayed = relay != null;
    NodeLink link = relay != null ? relay : links.getLink(address);
    link.closeIfBackedOff(nowNanos);
    link.sendCall(call, nowNanos);
    if (link.isSuspected() && links.getBudget().watches.isAvailable()) {
      watcher.watchPartition(call.partition, nowNanos);
    }
  }

  /** Returns null for the primary. A relay that did not complete a call is not used again. */
  private @Nullable NodeLink selectRelay(Call call, long nowNanos) {
    Address address = routes.findAddress(relays.findRelay(call.operation, nowNanos));
    if (address == null) {
      return null;
    }
    NodeLink relay = links.getLink(address);
    if (call.relayed || relay.isSuspected()) {
      relays.removeRoute(call.operation);
      return null;
    }
    return relay;
  }

  private static void blockCall(Call call) {
    WriteChains.expectRefusalsAfter(call);
    call.state = Call.State.BLOCKED;
    call.link = null;
  }

  private void parkCall(Call call, long nowNanos) {
    WriteChains.expectRefusalsAfter(call);
    call.state = Call.State.PARKED;
    call.link = null;
    call.retryNanos =
        nowNanos
            + Backoff.getDelayNanos(
                call.priority == Call.Priority.URGENT
                    ? 1
                    : call.attemptCount - call.orderRefusalCount,
                loop.getRandom());
  }

  /**
   * Sends the calls whose primary has changed, in their original order, and keeps watching for the
   * stalled ones.
   */
  private void rerouteCalls() {
    if (!routesChanged) {
      return;
    }
    routesChanged = false;
    long nowNanos = loop.getNanos();
    BitSet watchedPartitions = new BitSet(0);
    for (Call call = calls.getFirstCall(); call != null; call = call.next) {
      NodeLink link = call.link;
      if (call.relayed && link != null) {
        continue;
      }
      if (call.primaryEpoch != routes.getPrimaryEpoch(call.partition)
          || (link != null
              && !link.getAddress()
                  .equals(routes.findAddress(routes.getPrimary(call.partition))))) {
        dispatchCall(call, nowNanos);
      } else {
        watchIfStalled(call, watchedPartitions, nowNanos);
      }
    }
  }

  /**
   * Skips {@code watchedPartitions} and adds to them, because under overload every call is stalled.
   */
  private void watchIfStalled(Call call, BitSet watchedPartitions, long nowNanos) {
    if (watchedPartitions.get(call.partition) || call.state == Call.State.BLOCKED) {
      return;
    }
    NodeLink link = call.link;
    boolean stalled =
        link == null
            ? !isRefusedForCapacity(call)
            : link.isSuspected()
                || (!call.isLongPoll()
                    && nowNanos - call.dispatchNanos >= stallThreshold.getNanos(nowNanos));
    if (stalled && acquireWatch(call, nowNanos)) {
      // Calls come oldest first, but a long poll never counts as a long stall.
      watchedPartitions.set(call.partition, !call.isLongPoll());
      watcher.watchPartition(call.partition, nowNanos);
      if (nowNanos - call.startNanos >= LONG_STALL_NANOS && !call.isLongPoll()) {
        watcher.watchAnyNode(nowNanos);
      }
    }
  }

  /** Renewals and releases need no credit, because they are few and have a deadline. */
  private boolean acquireWatch(Call call, long nowNanos) {
    call.watchAllowed =
        call.watchAllowed
            || call.priority == Call.Priority.URGENT
            || links.getBudget().watches.tryAcquire(nowNanos);
    return call.watchAllowed;
  }

  private static boolean isRefusedForCapacity(Call call) {
    Result.Failure refusal = call.lastRefusal;
    return refusal != null
        && (refusal.code() == ErrorCode.OVERLOADED || refusal.code() == ErrorCode.DISK_FULL);
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    tickScheduled = false;
    tick++;
    long nowNanos = loop.getNanos();
    // A sent attempt gets one more tick, in which the node's refusal can make the failure definite.
    calls
        .findCalls(
            call ->
                nowNanos
                    >= call.deadlineNanos
                        + (call.state == Call.State.SENT && call.write ? TICK_NANOS : 0))
        .forEach(this::reportTimeout);
    Set<NodeLink> awaitedLinks = new LinkedHashSet<>();
    for (Call call = calls.getFirstCall(); call != null; call = call.next) {
      if (call.link != null && isLinkCheckDue(call, call.link)) {
        awaitedLinks.add(call.link);
      }
    }
    awaitedLinks.forEach(link -> link.checkLiveness(tick, nowNanos));
    BitSet watchedPartitions = new BitSet(0);
    for (Call call = calls.getFirstCall(); call != null; call = call.next) {
      if (call.relayed && call.link != null) {
        if (call.link.isSuspected()
            || nowNanos - call.dispatchNanos
                >= Math.min(call.timeoutNanos / 4, MAX_RELAY_WAIT_NANOS)) {
          dispatchCall(call, nowNanos);
        }
        continue;
      }
      watchIfStalled(call, watchedPartitions, nowNanos);
      if (call.state == Call.State.PARKED && nowNanos >= call.retryNanos) {
        dispatchCall(call, nowNanos);
      }
    }
    watcher.checkPolledLinks(tick, nowNanos);
    if (!calls.isEmpty()) {
      scheduleTick();
    }
  }

  private boolean isLinkCheckDue(Call call, NodeLink link) {
    return tick % ORDINARY_CHECK_TICKS == 0
        || !link.isOpen()
        || call.isLongPoll()
        || call.relayed
        || call.priority == Call.Priority.URGENT;
  }

  private void reportTimeout(Call call) {
    if (call.relayed) {
      relays.removeRoute(call.operation);
    }
    Result.Failure refusal = call.lastRefusal;
    String cause =
        call.link != null
            ? call.link.describeFailure()
            : refusal != null
                ? refusal.message()
                : call.state == Call.State.BLOCKED
                    ? "an earlier write of this client is incomplete"
                    : "it has no primary";
    String message =
        "partition %d did not complete the call within the timeout of %d ms (%s)"
            .formatted(call.partition, TimeUnit.NANOSECONDS.toMillis(call.timeoutNanos), cause);
    Consumer<Result> timeoutListener = call.timeoutListener;
    if (timeoutListener != null && call.mayTakeEffect()) {
      call.timeoutListener = null;
      call.deadlineNanos += TimeUnit.MILLISECONDS.toNanos(Limits.MAX_CALL_TIMEOUT_MILLIS);
      parkCall(call, loop.getNanos());
      timeoutListener.accept(createUnknownOutcome(message));
    } else {
      failCall(
          call,
          refusal != null && isRefusedForCapacity(call) ? refusal.code() : ErrorCode.UNAVAILABLE,
          message);
    }
  }

  private static Result createUnknownOutcome(String message) {
    return new Result.Failure(ErrorCode.OUTCOME_UNKNOWN, "outcome unknown: " + message);
  }

  /**
   * Reports {@code definiteCode} if no attempt can take effect, and otherwise {@code
   * OUTCOME_UNKNOWN}.
   */
  private void failCall(Call call, ErrorCode definiteCode, String message) {
    WriteChains.expectRefusalsAfter(call);
    if (call.mayTakeEffect()) {
      completeCall(call, createUnknownOutcome(message));
      return;
    }
    if (definiteCode == ErrorCode.OVERLOADED) {
      counters.overloadRefusals.incrementAndGet();
    }
    completeCall(call, new Result.Failure(definiteCode, message));
  }

  private void completeCall(Call call, Result result) {
    calls.removeCall(call);
    call.state = Call.State.COMPLETE;
    Call successor = call.successor;
    if (call.ordered) {
      chains.removeWrite(call, result);
    }
    if (successor != null) {
      resumeIfBlocked(successor);
    }
    call.listener.onResult(result, call.firstSendNanos);
    if (onDrained != null && calls.isEmpty()) {
      loop.execute(onDrained);
    }
  }
}
