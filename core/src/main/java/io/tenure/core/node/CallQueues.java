package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.Admission;
import io.tenure.core.admission.Caller;
import io.tenure.core.admission.CommitWindow;
import io.tenure.core.admission.FairQueue;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.state.StateService;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What the {@link CallerQueue}s of a node share. Each principal has one {@link FairQueue} per kind
 * of call, and those take equal turns. See journal/admission.md.
 */
final class CallQueues {
  /** About a hundred small calls. */
  private static final int LONG_QUEUE_BYTES = 64 << 10;

  private static final int BACKLOG_BYTES = 2 * LONG_QUEUE_BYTES;

  final EventLoop loop;
  final Admission admission;
  final Counters counters;
  final ValueBuffers valueBuffers = new ValueBuffers();

  /** Evaluates, parks or redirects a call that has left its queue. */
  final Consumer<PendingCall> router;

  /** Keeps the compiler from removing the loads that only fill the CPU's cache. */
  long prefetchedSum;

  private final StateService states;
  private final Map<String, Map<CallKind, FairQueue>> queuesByPrincipal = new HashMap<>();
  private List<ResponseBuffer> watchedBuffers = new ArrayList<>();
  private long callerCount;
  private long queuedBytes;
  private long tickNanos;

  private final Runnable expiryTask = this::expireResponseNanos;
  private long responseNanos;

  /** Whether {@link #responseNanos} was read in this iteration, and after the last arrival. */
  private boolean responseNanosValid;

  private boolean expiryDeferred;

  CallQueues(NodeContext context, StateService states, Consumer<PendingCall> router) {
    this.states = states;
    this.loop = context.loop();
    this.admission = context.admission();
    this.counters = context.counters();
    this.router = router;
    this.tickNanos = loop.getNanos();
  }

  /** Returns the number of idle sessions that take a quarter of the buffer memory. */
  static int computeMaxSessionCount(NodeContext context) {
    long capacityBytes = context.admission().memory().getBuffers().getCapacityBytes();
    return Math.clamp(capacityBytes / 4 / CallerQueue.SESSION_BYTES, 1, Integer.MAX_VALUE);
  }

  Caller createCaller(Principal principal) {
    return admission.memory().createCaller(principal.getName(), ++callerCount);
  }

  /**
   * Creates the queue of a new session.
   *
   * @param onStalled closes the connection of a caller that holds scarce memory and does not read
   */
  CallerQueue createQueue(
      Connection connection,
      Caller caller,
      Principal principal,
      long restoreId,
      Runnable onStalled) {
    return new CallerQueue(
        this,
        queuesByPrincipal.computeIfAbsent(principal.getName(), _ -> createFairQueues()),
        caller,
        principal,
        restoreId,
        connection,
        onStalled);
  }

  /** Returns the time of the last tick, which is precise enough for queue delays. */
  long getTickNanos() {
    return tickNanos;
  }

  /** Must precede the response to a request that has just arrived. */
  void recordArrival() {
    responseNanosValid = false;
  }

  /**
   * Returns a reading of the clock from after every request's arrival (R21). Responses share it,
   * because a reading makes the CPU wait for all of its pending cache misses.
   */
  long getResponseNanos() {
    if (!responseNanosValid) {
      responseNanosValid = true;
      responseNanos = loop.getNanos();
      if (!expiryDeferred) {
        expiryDeferred = true;
        loop.defer(expiryTask);
      }
    }
    return responseNanos;
  }

  private void expireResponseNanos() {
    responseNanosValid = false;
    expiryDeferred = false;
  }

  /**
   * Lets the state load what {@code call} needs into the CPU's cache, together with other calls.
   */
  void announceCall(PendingCall call) {
    call.announced = true;
    states.announceOperation(call.getRequest().partition(), call.getRequest().operation());
  }

  /**
   * Announces a new call, unless its grant would leave the CPU's cache in a backlog. Announcing
   * gets and puts later gained nothing; see journal/loop-memory.md.
   */
  void announceArrival(PendingCall call) {
    Operation operation = call.getRequest().operation();
    if (queuedBytes <= BACKLOG_BYTES
        || !(operation instanceof Mutation.Acquire || operation instanceof Mutation.Release)) {
      announceCall(call);
    }
  }

  void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
  }

  /**
   * Returns whether the callers together have queued more than a burst. Below that, smaller windows
   * would save little memory, and slow the catch-up after a stall.
   */
  boolean isCongested() {
    return queuedBytes > CommitWindow.BURST_BYTES;
  }

  /** Returns whether the queues can explain a delay, which otherwise is a stall of the loop. */
  boolean hasLongQueue() {
    return queuedBytes > LONG_QUEUE_BYTES;
  }

  /** Gives {@code buffer} the next tick. */
  void watchBuffer(ResponseBuffer buffer) {
    watchedBuffers.add(buffer);
  }

  void handleTick(long nowNanos) {
    tickNanos = nowNanos;
    if (!watchedBuffers.isEmpty()) {
      List<ResponseBuffer> buffers = watchedBuffers;
      watchedBuffers = new ArrayList<>();
      buffers.forEach(ResponseBuffer::updateCharge);
      buffers.forEach(buffer -> buffer.handleTick(nowNanos));
    }
  }

  private Map<CallKind, FairQueue> createFairQueues() {
    Map<CallKind, FairQueue> queues = new EnumMap<>(CallKind.class);
    for (CallKind kind : CallKind.values()) {
      queues.put(kind, new FairQueue(admission.scheduler(), WorkClass.CALLS));
    }
    return queues;
  }
}
