package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.feed.WatchService;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Routes clients' calls to the serving primaries. A call for a primary that is about to serve is
 * parked; any other is redirected.
 */
final class ClientGateway implements Acceptor.Service {
  /** Request ids are kept for longer than this, so that they outlive every attempt (R10). */
  private static final long MAX_DEADLINE_MILLIS = 2 * Limits.MAX_CALL_TIMEOUT_MILLIS;

  private final NodeContext context;
  private final Member self;
  private final Replicas replicas;
  private final ManagerLink manager;
  private final WatchService watches;
  private final ClusterMap map;
  private final MapRequests mapRequests;
  private final CallQueues queues;
  private final ForwardedCallers forwardedCallers;
  private final RouteWatches routeWatches;
  private final HotKeyDetector hotKeys;
  private final TrafficSampler traffic;
  private final CallTimer timer;
  private final PrimaryReader primaryReader;
  private final GetRelay relay;
  private final GrantChecks grantChecks;
  private final long[] requestCounts;
  private final ParkedCalls parkedCalls;
  private long tickCount;

  ClientGateway(
      NodeContext context,
      Member self,
      Replicas replicas,
      ManagerLink manager,
      WatchService watches) {
    this.watches = watches;
    this.context = context;
    this.self = self;
    this.replicas = replicas;
    this.manager = manager;
    this.map = replicas.getMap();
    this.mapRequests = new MapRequests(context, map);
    this.queues = new CallQueues(context, replicas.getStates(), this::routeCall);
    this.forwardedCallers = new ForwardedCallers(context.admission().memory());
    this.parkedCalls = new ParkedCalls(this::refuseCall);
    this.routeWatches = new RouteWatches(context.admission().scheduler(), map, mapRequests);
    this.hotKeys = new HotKeyDetector(context, map, self.nodeId());
    this.traffic = new TrafficSampler(map.getPartitionCount(), context.loop().getNanos());
    this.timer = new CallTimer(context, replicas);
    this.primaryReader = new PrimaryReader(context, self, replicas);
    this.relay = new GetRelay(context, self, map, primaryReader);
    this.grantChecks = new GrantChecks(context, self, replicas, primaryReader);
    this.requestCounts = new long[map.getPartitionCount()];
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    return new ClientSession(
        context.loop(),
        this,
        queues,
        mapRequests,
        routeWatches,
        manager,
        connection,
        hello.restoreId());
  }

  Replicas getReplicas() {
    return replicas;
  }

  ForwardedCallers getForwardedCallers() {
    return forwardedCallers;
  }

  WatchService getWatchService() {
    return watches;
  }

  int getPartitionCount() {
    return map.getPartitionCount();
  }

  long getRequestCount(int partition) {
    return requestCounts[partition];
  }

  long getTickCount() {
    return tickCount;
  }

  GrantChecks getGrantChecker() {
    return grantChecks;
  }

  HotKeyDetector getHotKeys() {
    return hotKeys;
  }

  TrafficReport createTrafficReport() {
    return traffic.createReport(
        map.getNode(self.nodeId()).name(), map.getVersion(), context.loop().getNanos());
  }

  void admitCall(PendingCall call) {
    Request request = call.getRequest();
    boolean counted = !isInspection(request.operation());
    if (counted) {
      context.counters().increment(Counters.Event.REQUESTS);
      if (!request.operation().isLongPoll()) {
        timer.startCall(call);
      }
    }
    Result refusal = findRefusal(call);
    if (refusal == null) {
      if (counted) {
        requestCounts[request.partition()]++;
        traffic.countRequest(request.partition(), request.operation(), call.owner.trafficSubject);
      }
      queues.announceArrival(call);
      call.owner.admitCall(call);
    } else {
      call.owner.sendResponse(request, refusal);
    }
  }

  /** Returns whether monitoring sends {@code operation}, which the request rates then leave out. */
  private static boolean isInspection(Operation operation) {
    return operation instanceof Operation.ListLocks
        || (operation instanceof Operation.Get get && Keys.isInternal(get.key()))
        || (operation instanceof Operation.Scan scan && Keys.isInternal(scan.prefix()));
  }

  private @Nullable Result findRefusal(PendingCall call) {
    Request request = call.getRequest();
    if (request.partition() >= requestCounts.length) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "partition is %d; the cluster has %d partitions"
              .formatted(request.partition(), requestCounts.length));
    }
    // A client overestimates the clock of a node that was frozen, until it gets this response. The
    // last tick's time spares most writes a reading of the clock.
    if (request.deadlineMillis() - TimeUnit.NANOSECONDS.toMillis(queues.getTickNanos())
            > MAX_DEADLINE_MILLIS
        && request.operation().isWrite()
        && call.getRemainingMillis() > MAX_DEADLINE_MILLIS) {
      return new Result.Failure(
          ErrorCode.UNAVAILABLE,
          "deadline is %d ms ahead; the limit is %d"
              .formatted(call.getRemainingMillis(), MAX_DEADLINE_MILLIS));
    }
    return FeatureGate.findRefusal(map.getMode(), request.operation());
  }

  private void routeCall(PendingCall call) {
    call.endStage(ClientCall.Stage.QUEUE);
    int partition = call.getRequest().partition();
    if (call.relayed && relay.canRelay(partition)) {
      relay.addCall(call);
    } else if (!call.isUrgent() && replicas.isStalled(partition)) {
      refuseCall(call);
    } else if (!dispatchCall(call)) {
      parkedCalls.parkCall(call, context.loop().getNanos());
    }
  }

  void handleServingChange(int partition, List<ClientCall> unansweredCalls) {
    for (ClientCall unanswered : unansweredCalls) {
      if (unanswered instanceof PendingCall call) {
        call.markEvaluated();
        call.parkedNanos = 0;
        parkedCalls.parkCall(call, context.loop().getNanos());
      } else if (unanswered instanceof NodeScan.Part part) {
        part.sendResult(NodeScan.NOT_SERVING);
      } else {
        primaryReader.repeatLocalRead(unanswered);
      }
    }
    if (unansweredCalls.isEmpty()) {
      parkedCalls.resumeCalls(partition);
    }
  }

  void handleMapUpdate(MapUpdate update) {
    mapRequests.answerRequests();
    routeWatches.handleSiteChange();
    update.configs().forEach(config -> routeWatches.handleConfigChange(config.partition()));
    update.configs().forEach(config -> parkedCalls.resumeCalls(config.partition()));
    if (map.getMode().site().isPassive()) {
      parkedCalls.refuseExpiredCalls(Long.MAX_VALUE);
    }
  }

  void handleTick(long nowNanos) {
    tickCount++;
    traffic.handleTick(nowNanos);
    timer.handleTick(nowNanos);
    queues.handleTick(nowNanos);
    forwardedCallers.handleTick();
    mapRequests.handleTick();
    primaryReader.handleTick(nowNanos);
    grantChecks.handleTick(nowNanos);
    parkedCalls.refuseExpiredCalls(nowNanos);
  }

  /** Evaluates or redirects {@code call}, and returns false if it must wait. */
  private boolean dispatchCall(PendingCall call) {
    Request request = call.getRequest();
    PartitionState state = replicas.findServingState(request.partition(), request.primaryEpoch());
    if (state != null) {
      Result refusal = RestoreGuard.findRefusal(map, call.owner.restoreId, request.operation());
      if (call.wasEvaluated()) {
        // The primary resumed after a refused handover. A refusal now would hide the first
        // evaluation's effect.
        refuseCall(call);
      } else if (refusal != null) {
        call.sendResult(refusal);
      } else if (request.operation() instanceof Operation.Scan scan
          && !scan.otherPartitions().isEmpty()) {
        new NodeScan(call, scan, replicas).startScan();
      } else {
        state.handleCall(call);
      }
      return true;
    }
    if (map.getMode().site().isPassive()) {
      refuseCall(call);
      return true;
    }
    PartitionConfig config = map.findConfig(request.partition());
    if (config == null
        || request.primaryEpoch() > config.primaryEpoch()
        || (request.primaryEpoch() == config.primaryEpoch()
            && config.primary().nodeId() == self.nodeId())) {
      return false;
    }
    call.sendResult(new Result.Redirect(config, map.getVersion(), call.wasEvaluated()));
    return true;
  }

  private void refuseCall(PendingCall call) {
    call.endStage(ClientCall.Stage.QUEUE);
    int partition = call.getRequest().partition();
    PartitionConfig config = map.findConfig(partition);
    call.sendResult(
        config != null && call.wasEvaluated()
            ? new Result.Redirect(config, map.getVersion(), /* outcomeUnknown= */ true)
            : new Result.Failure(
                ErrorCode.UNAVAILABLE,
                map.getMode().site().isPassive()
                    ? "this site is not the active one, whose nodes include "
                        + map.getMode().site().peerEndpoints()
                    : "partition "
                        + partition
                        + " is waiting for its replicas or for a new primary"));
  }
}
