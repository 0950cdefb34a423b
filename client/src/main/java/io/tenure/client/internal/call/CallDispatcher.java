package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Backoff;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.link.ClientLoad;
import io.tenure.client.internal.link.Link;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.link.PushListener;
import io.tenure.client.internal.route.MapWatcher;
import io.tenure.client.internal.route.RelayRoutes;
import io.tenure.client.internal.route.RouteTable;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteUpdate;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.NodeClock;
import io.tenure.protocol.request.RelayHint;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WallClockWindow;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes calls to primaries and retries them (R10), writes in their order (R22). A new primary
 * epoch or a failed connection is handled at once, and everything that depends on time by {@link
 * CallMonitor}.
 */
final class CallDispatcher implements ClientLoad {
  private final EventLoop loop;
  private final RouteTable routes;
  private final NodeLinks links;
  private final Map<NodeLinks, Integer> callCountsByCaller = new HashMap<>(0);

  /** The callers' links that have had a stream. */
  private final Set<NodeLinks> streamingCallers = new LinkedHashSet<>(0);

  private final MapWatcher watcher;
  private final RelayRoutes relays;
  private final ClientCounters counters;
  private final CallTable calls = new CallTable();
  private final StaleCallPacer pacer = new StaleCallPacer();
  private final WriteChains chains;
  private final CallMonitor monitor;
  private final long clientId;
  private boolean routesChanged;
  private boolean stopped;
  private boolean confirmingReads;
  private @Nullable Runnable onDrained;

  CallDispatcher(EventLoop loop, RouteTable routes, NodeLinks links, ClientCounters counters) {
    this.loop = loop;
    this.routes = routes;
    this.links = links;
    this.watcher = new MapWatcher(loop, routes, links);
    this.relays = new RelayRoutes(loop);
    this.counters = counters;
    this.chains = new WriteChains();
    this.monitor = new CallMonitor(loop, this, calls, links, watcher);
    this.clientId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  RouteTable getRoutes() {
    return routes;
  }

  MapWatcher getWatcher() {
    return watcher;
  }

  StaleCallPacer getPacer() {
    return pacer;
  }

  CallMonitor getMonitor() {
    return monitor;
  }

  @Nullable Call findCall(long sequence) {
    return calls.findCall(sequence);
  }

  NodeLinks getLinks(Call call) {
    return call.callerLinks != null ? call.callerLinks : links;
  }

  /** Returns the links on which streams may depend. */
  List<NodeLinks> listStreamLinks() {
    return streamingCallers.isEmpty()
        ? List.of(links)
        : Stream.concat(Stream.of(links), streamingCallers.stream()).toList();
  }

  void addStreamingCaller(NodeLinks callerLinks) {
    streamingCallers.add(callerLinks);
  }

  boolean hasUndecidedWrites(int partition) {
    return chains.hasUndecidedWrites(partition);
  }

  boolean hasCalls(NodeLinks callerLinks) {
    return callCountsByCaller.containsKey(callerLinks);
  }

  /** Fails the calls of a caller that has ended. */
  void removeCaller(NodeLinks callerLinks) {
    streamingCallers.remove(callerLinks);
    if (hasCalls(callerLinks)) {
      calls
          .findCalls(call -> call.callerLinks == callerLinks)
          .forEach(call -> failCall(call, ErrorCode.UNAVAILABLE, "the caller has disconnected"));
    }
  }

  void requireConfirmedReads() {
    confirmingReads = true;
  }

  /** Starts {@code call}. Its listener never runs during this method. */
  void startCall(Call call) {
    // Earlier writes must reach a new primary first. No other call waits for that pass over all
    // calls, which under a backlog would otherwise follow every redirect.
    Call predecessor = call.ordered ? chains.findLastWrite(call.partition) : null;
    if (predecessor != null && hasOutdatedRoute(predecessor)) {
      rerouteCalls();
    }
    if (predecessor != null && Call.isHoldoffRefusal(predecessor.lastRefusal)) {
      loop.execute(() -> failIfInHoldoff(predecessor));
    }
    long nowNanos = loop.getNanos();
    if (call.priority == Call.Priority.NORMAL && !tryMakeRoom(call, nowNanos)) {
      return;
    }
    pacer.recordStart(nowNanos);
    call.startNanos = nowNanos;
    call.deadlineNanos = Math.min(call.deadlineNanos, nowNanos + call.timeoutNanos);
    calls.addCall(call);
    if (call.callerLinks != null) {
      callCountsByCaller.merge(call.callerLinks, 1, Integer::sum);
    }
    if (call.ordered) {
      chains.addWrite(call);
    }
    dispatchCall(call, nowNanos);
    monitor.scheduleTick();
  }

  /** An acquisition waits for the end of a holdoff only while no write waits for it (R22). */
  private void failIfInHoldoff(Call call) {
    Result.Failure refusal = call.lastRefusal;
    if (call.successor != null && refusal != null && Call.isHoldoffRefusal(refusal)) {
      failCall(call, refusal.code(), refusal.message());
    }
  }

  /** Sheds old calls of an overloaded link, and returns false if it refuses {@code newCall}. */
  private boolean tryMakeRoom(Call newCall, long nowNanos) {
    NodeLink link = getLinks(newCall).findLink(routes.getPrimary(newCall.partition));
    for (int shedCount = 0; link != null; shedCount++) {
      Call call = link.selectShedCall(newCall, shedCount, this, nowNanos);
      if (call == null) {
        break;
      }
      counters.overloadRefusals.incrementAndGet();
      Result refusal =
          new Result.Failure(
              ErrorCode.OVERLOADED,
              "this client starts "
                  + (call.write ? "writes" : "reads")
                  + " faster than "
                  + link.getAddress()
                  + " accepts them");
      reportCallEnd(call, refusal, call.equals(newCall) ? nowNanos : call.startNanos);
      loop.execute(() -> call.listener.onResult(refusal, call.firstSendNanos));
      if (call.equals(newCall)) {
        return false;
      }
      // The later writes name their predecessors when they are sent, so they skip this one (R22).
      if (call.successor != null && call.successor.state == Call.State.SENT) {
        WriteChains.expectRefusalsAfter(call);
      }
      removeCall(call, refusal, /* refusedByNode= */ false);
    }
    return true;
  }

  @Override
  public int getIncompleteCallCount() {
    return calls.getCallCount();
  }

  @Override
  public long getExcessCallCount() {
    return counters.excessCalls.get();
  }

  @Override
  public void recordExcessCall() {
    counters.excessCalls.incrementAndGet();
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
        call.relayed || confirmingReads ? ClockRange.NONE : clock.createRange(nowNanos),
        key == null ? WallClockWindow.UNLIMITED : key.window());
  }

  void handleMapUpdate(RouteUpdate update) {
    if (update.version() > routes.getVersion()) {
      update.nodes().stream().filter(node -> !node.up()).forEach(node -> links.markDown(node.id()));
    }
    long previousTerm = routes.getTerm();
    routes.applyUpdate(update);
    if (routes.getTerm() != previousTerm) {
      watcher.leaveSite();
      listStreamLinks().forEach(NodeLinks::leaveSite);
    }
    routesChanged = true;
    rerouteCalls();
  }

  void handleRouteNotice(Link link, RouteNotice notice) {
    if (routes.isOfLaterTerm(notice.config())) {
      watcher.fetchNextTerm(link, loop.getNanos());
    } else if (routes.applyNotice(notice)) {
      links.getSearchTokens().recordRecovery();
      watcher.scheduleRefresh();
      deferReroute();
    }
  }

  void handleRelayHint(RelayHint hint) {
    relays.addRoute(hint);
  }

  void deferReroute() {
    if (!routesChanged) {
      routesChanged = true;
      loop.defer(this::rerouteCalls);
    }
  }

  void handleRejection(NodeLink link) {
    calls
        .findCalls(call -> call.link == link && call.state == Call.State.SENT)
        .forEach(call -> call.refusedAttemptCount++);
  }

  void handleDisconnect(NodeLink link) {
    if (stopped) {
      return;
    }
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
    monitor.stop();
    calls
        .findCalls(call -> true)
        .forEach(call -> failCall(call, ErrorCode.UNAVAILABLE, "the client is closed"));
  }

  /** Dispatches {@code call} and the blocked writes that follow it. */
  void dispatchCall(Call call, long nowNanos) {
    Call next = call;
    do {
      dispatchSingleCall(next, nowNanos);
      next = next.successor;
    } while (next != null && tryResume(next));
  }

  void sendDeferredCalls() {
    for (Call call = pacer.pollCall(); call != null; call = pacer.pollCall()) {
      dispatchCall(call, loop.getNanos());
    }
  }

  /** Sheds or sends a call whose deferral has timed out. */
  void endDeferral(Call call, long nowNanos) {
    if (pacer.shouldShed(call, nowNanos)) {
      failCall(
          call,
          ErrorCode.OVERLOADED,
          "the call waited through an outage, after which the cluster had capacity only for newer"
              + " calls");
    } else {
      call.hasPacerToken = true;
      if (call.state == Call.State.DEFERRED) {
        dispatchCall(call, nowNanos);
      }
    }
  }

  void resumeIfBlocked(Call call) {
    if (tryResume(call)) {
      dispatchCall(call, loop.getNanos());
    }
  }

  private boolean tryResume(Call call) {
    return call.state == Call.State.BLOCKED && !stopped && WriteChains.tryJoinResendBatch(call);
  }

  private void dispatchSingleCall(Call call, long nowNanos) {
    call.dispatchNanos = nowNanos;
    call.refusalExpected = false;
    if (call.link != null && call.state == Call.State.SENT) {
      call.link.markDown();
    }
    call.leaveLink(Call.State.PARKED);
    int primary = routes.getPrimary(call.partition);
    Address address = routes.findAddress(primary);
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
    NodeLink link =
        relay != null ? relay : getLinks(call).selectLink(primary, address, call, nowNanos);
    link.sendCall(call, nowNanos);
    if (link.isSuspected()) {
      monitor.watchPartition(call, nowNanos);
    }
  }

  /** Returns null for the primary. A relay that did not complete a call is not used again. */
  private @Nullable NodeLink selectRelay(Call call, long nowNanos) {
    int nodeId = relays.findRelay(call.operation, nowNanos);
    Address address = routes.findAddress(nodeId);
    if (address == null) {
      return null;
    }
    NodeLink relay = getLinks(call).getLink(nodeId, address);
    if (call.relayed || relay.isSuspected()) {
      relays.removeRoute(call.operation);
      return null;
    }
    return relay;
  }

  static void blockCall(Call call) {
    WriteChains.expectRefusalsAfter(call);
    call.leaveLink(Call.State.BLOCKED);
  }

  /** Makes {@code call} wait for a new primary or its backoff. An urgent one waits for a tick. */
  void parkCall(Call call, long nowNanos) {
    WriteChains.expectRefusalsAfter(call);
    call.resendBatchSize = 0;
    call.leaveLink(Call.State.PARKED);
    if (call.backoff == null) {
      call.backoff = new Backoff();
    }
    Result.Failure refusal = call.lastRefusal;
    call.backoff.recordFailure(
        nowNanos,
        refusal == null ? 0 : TimeUnit.MILLISECONDS.toNanos(refusal.retryDelayMillis()),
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
      if (hasOutdatedRoute(call)) {
        dispatchCall(call, nowNanos);
      } else {
        monitor.watchIfStalled(call, watchedPartitions, nowNanos);
      }
    }
    for (NodeLinks streamLinks : listStreamLinks()) {
      PushListener pushListener = streamLinks.getPushListener();
      if (pushListener != null) {
        pushListener.onRoutesChanged();
      }
    }
  }

  private boolean hasOutdatedRoute(Call call) {
    NodeLink link = call.link;
    return call.primaryEpoch != routes.getPrimaryEpoch(call.partition)
        || (link != null
            && !call.relayed
            && !link.getAddress().equals(routes.findAddress(routes.getPrimary(call.partition))));
  }

  void reportTimeout(Call call) {
    if (call.relayed) {
      relays.removeRoute(call.operation);
    }
    Result.Failure refusal = call.lastRefusal;
    String cause =
        call.state == Call.State.DEFERRED
            ? "it waited behind newer calls after an outage"
            : call.link != null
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
          refusal != null && call.isRefusedForCapacity() ? refusal.code() : ErrorCode.UNAVAILABLE,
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
  void failCall(Call call, ErrorCode definiteCode, String message) {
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

  void completeCall(Call call, Result result) {
    removeCall(call, result, result.isTransient());
    reportCallEnd(call, result, call.startNanos);
    call.listener.onResult(
        result instanceof Result.Conflict conflict ? conflict.addKey(call.operation) : result,
        call.firstSendNanos);
    if (onDrained != null && calls.isEmpty()) {
      loop.execute(onDrained);
    }
  }

  private void reportCallEnd(Call call, Result result, long startNanos) {
    if (!counters.callObservers.isEmpty()) {
      long durationNanos = loop.getNanos() - startNanos;
      counters.callObservers.forEach(
          observer -> observer.onCallEnd(call.operation, result, durationNanos));
    }
  }

  private void removeCall(Call call, Result result, boolean refusedByNode) {
    calls.removeCall(call);
    pacer.removeCall(call);
    if (call.callerLinks != null) {
      callCountsByCaller.computeIfPresent(
          call.callerLinks, (unused, count) -> count == 1 ? null : count - 1);
    }
    call.leaveLink(Call.State.COMPLETE);
    Call successor = call.successor;
    if (call.ordered) {
      chains.removeWrite(call, result, refusedByNode);
    }
    if (successor != null) {
      resumeIfBlocked(successor);
    }
  }
}
