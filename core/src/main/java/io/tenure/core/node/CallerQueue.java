package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.admission.Admission;
import io.tenure.core.admission.Caller;
import io.tenure.core.admission.CommitWindow;
import io.tenure.core.admission.FairQueue;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.protocol.request.TrafficReport;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.PeerAddresses;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One caller's calls, from admission to response. Every call passes through a queue, so overload
 * takes the code path that is already compiled.
 */
final class CallerQueue {
  /** The approximate heap of an idle session. */
  static final int SESSION_BYTES = 2 << 10;

  /** Up to this many unanswered renewals and releases may use the memory reserve. */
  private static final int MAX_RESERVE_CALLS = 1024;

  private static final int MAX_UNQUEUED_RESULT_BYTES = 16 << 10;

  private static final Result QUEUE_REFUSAL =
      createRefusal("call_queue", "the caller sends faster than its share of the node allows");
  private static final Result FRAME_REFUSAL =
      createRefusal(
          MemoryBudget.BUFFER_LIMIT_NAME, "the node is receiving too many large requests");
  private static final Result COMMIT_REFUSAL =
      createRefusal("commit_queue", "the node's storage is behind with earlier writes");
  private static final Result ABANDONED_REFUSAL =
      new Result.Failure(ErrorCode.UNAVAILABLE, "a node's call timed out in the call queue");

  final CallQueues queues;
  final Caller caller;
  final Principal principal;
  final String address;
  final TrafficReport.Subject trafficSubject;
  final long restoreId;
  final Connection connection;
  private final MemoryAccount memory;
  private final CallFlow holdCalls;
  private final CallFlow reads;
  private final CallFlow writes;

  /**
   * Reads with a large result. They hold memory, so they never wait behind a read that needs it.
   */
  private final CallFlow results;

  private final CreditWindow readWindow;
  private final CreditWindow writeWindow;
  private final ResponseBuffer output;
  private @Nullable PendingCall servedCall;
  private int urgentCallCount;

  /** Whether a response did not fit since the last tick. */
  private boolean readsDeferred;

  /** The memory to reserve for a read, or 0 while the caller's responses are small. */
  private int expectedResponseBytes;

  CallerQueue(
      CallQueues queues,
      Map<CallKind, FairQueue> fairQueues,
      Caller caller,
      Principal principal,
      long restoreId,
      Connection connection,
      Runnable onStalled) {
    this.queues = queues;
    this.caller = caller;
    this.principal = principal;
    this.address = connection.getPeerAddress();
    this.trafficSubject =
        new TrafficReport.Subject(
            TrafficReport.Kind.CALLER, principal.getName(), PeerAddresses.getHost(address));
    this.restoreId = restoreId;
    this.connection = connection;
    this.memory = caller.buffers();
    this.holdCalls = new CallFlow(this, Objects.requireNonNull(fairQueues.get(CallKind.HOLD)));
    this.reads = new CallFlow(this, Objects.requireNonNull(fairQueues.get(CallKind.READ)));
    this.writes = new CallFlow(this, Objects.requireNonNull(fairQueues.get(CallKind.WRITE)));
    this.results = new CallFlow(this, Objects.requireNonNull(fairQueues.get(CallKind.READ)));
    this.readWindow = new CreditWindow(connection, /* forWrites= */ false);
    this.writeWindow = new CreditWindow(connection, /* forWrites= */ true);
    this.output = new ResponseBuffer(queues, connection, memory, this::resumeCalls, onStalled);
    memory.charge(SESSION_BYTES);
  }

  /** Queues or refuses a new call. */
  void admitCall(PendingCall call) {
    long nowNanos = queues.getTickNanos();
    CallFlow flow = getFlow(call);
    CreditWindow window = getWindow(call);
    long delayNanos = flow.getDelayNanos(nowNanos);
    if (delayNanos > CallFlow.TARGET_DELAY_NANOS / 2 && queues.isCongested()) {
      window.decreaseWindow(nowNanos - delayNanos, nowNanos);
    }
    if (delayNanos > ParkedCalls.MAX_PARKED_NANOS && flow != holdCalls) {
      // The caller's turn may be far off. A shorter wait can be a failover, which needs no
      // decrease.
      window.recordDelay(nowNanos - delayNanos, nowNanos, queues.hasLongQueue());
    }
    boolean urgent = call.isUrgent();
    if (delayNanos > CallFlow.TARGET_DELAY_NANOS && window.isExceeded() && !urgent) {
      refuseRequest(call.getRequest(), QUEUE_REFUSAL);
      return;
    }
    boolean usesReserve = urgent && urgentCallCount < MAX_RESERVE_CALLS;
    if (!(usesReserve
        ? memory.canChargeReserve(call.memoryBytes)
        : memory.canCharge(call.memoryBytes))) {
      window.decreaseWindow(nowNanos, nowNanos);
      refuseRequest(call.getRequest(), memory.createRefusal("a request"));
      return;
    }
    addCharges(call, 1);
    call.queuedNanos = nowNanos;
    if (urgent && flow == writes && flow.isEmpty() && !queues.admission.commitWindow().hasRoom()) {
      queues.router.accept(call); // Other callers' writes have paused the queue.
    } else {
      flow.addLast(call);
    }
  }

  /** Refuses a request that the transport had no memory for, given its first bytes. */
  void refuseDiscardedRequest(ByteReader prefix) {
    writeWindow.decreaseWindow(queues.getTickNanos(), queues.getTickNanos());
    queues.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
    connection.send(Request.createResponse(prefix, FRAME_REFUSAL, queues.loop.getNanos()));
  }

  /** Queues a parked call again, ahead of the caller's later calls (R22). */
  void requeueCall(PendingCall call) {
    call.queuedNanos = queues.getTickNanos();
    releaseReservation(call);
    getFlow(call).addFirst(call);
    getFlow(call).activate();
  }

  void activateHoldCalls() {
    holdCalls.activate();
  }

  /** Routes the first call of {@code flow} and returns its cost, unless it must wait. */
  int serveCall(CallFlow flow, PendingCall call) {
    servedCall = call;
    int costBytes =
        call.queuedResult == null
            ? startCall(flow, call)
            : sendQueuedResult(call, call.queuedResult);
    servedCall = null;
    return costBytes;
  }

  private int sendQueuedResult(PendingCall call, Result result) {
    results.removeFirst(call);
    call.sendResult(result);
    return call.knownResponseBytes;
  }

  private int startCall(CallFlow flow, PendingCall call) {
    if (call.isAbandoned(queues.getTickNanos())) {
      flow.removeFirst(call);
      call.sendResult(ABANDONED_REFUSAL);
      return call.memoryBytes;
    }
    boolean refused = false;
    if (flow == reads && connection.isOpen()) {
      if (!reserveResponse(call)) {
        output.requestTick();
        return CallFlow.CALLER_BLOCKED;
      }
    } else if (flow == writes && !call.isUrgent() && !call.wasEvaluated()) {
      CommitWindow commitWindow = queues.admission.commitWindow();
      refused =
          commitWindow.isClosed()
              && flow.getDelayNanos(queues.getTickNanos()) > ParkedCalls.MAX_PARKED_NANOS;
      if (!refused && !commitWindow.hasRoom()) {
        return flow.awaitCommitWindow(queues.admission);
      }
      if (!refused && !commitWindow.tryStartWrite(call.memoryBytes, queues.getTickNanos())) {
        output.requestTick();
        return CallFlow.CALLER_BLOCKED;
      }
    }
    flow.removeFirst(call);
    if (flow != holdCalls) {
      adjustWindow(flow, call);
    }
    if (refused) {
      queues.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
      call.sendResult(COMMIT_REFUSAL);
    } else if (flow == reads && !connection.isOpen()) {
      addCharges(call, -1);
    } else {
      queues.router.accept(call);
    }
    return call.memoryBytes + Math.max(call.reservedBytes, call.knownResponseBytes);
  }

  private void adjustWindow(CallFlow flow, PendingCall call) {
    CreditWindow window = getWindow(call);
    window.recordDelay(call.queuedNanos, queues.getTickNanos(), queues.hasLongQueue());
    if (flow.isEmpty() && window.mayBeLimiting() && memory.canCharge(call.memoryBytes)) {
      window.increaseWindow(call.queuedNanos, queues.getTickNanos(), queues.hasLongQueue());
    }
  }

  /**
   * Answers {@code call} and returns true. Returns false if a read's result waits for its turn, or
   * if the read will be evaluated again once its response fits into the caller's share.
   */
  boolean completeCall(PendingCall call, Result result) {
    if (call.kind == CallKind.READ && call.queuedResult == null) {
      if (!admitResponse(call, result)) {
        releaseReservation(call);
        reads.addFirst(call);
        readsDeferred = true;
        output.requestTick();
        return false;
      }
      // One confirmation or load can complete many reads, whose encoding would stall the loop.
      if (call.knownResponseBytes > MAX_UNQUEUED_RESULT_BYTES && !call.equals(servedCall)) {
        memory.charge(call.knownResponseBytes - call.reservedBytes);
        call.reservedBytes = call.knownResponseBytes;
        call.queuedResult = result;
        results.addLast(call);
        return false;
      }
    }
    if (isBufferRefusal(result)) {
      queues.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
    }
    addCharges(call, -1);
    sendResponse(call.getRequest(), result);
    return true;
  }

  void sendResponse(Request request, Result result) {
    if (result instanceof Result.Failure failure && failure.code() == ErrorCode.NOT_AUTHORIZED) {
      AuditLog.recordEvent(
          AuditLog.Event.PERMISSION_DENIED, principal.getName(), address, failure.message());
    } else if (result instanceof Result.Written written) {
      new ConsumerAudit(principal.getName(), address)
          .recordWrite(request.operation(), written.index());
    }
    connection.send(
        new Response(request.sequence(), request.attempt(), result, queues.getResponseNanos()));
    output.chargeOutput();
  }

  /** Charges the frames that were sent on the connection by others. */
  void chargeOutput() {
    output.chargeOutput();
  }

  void handleWritable() {
    output.handleWritable();
    resumeCalls();
  }

  /** Queued writes are still evaluated, and queued reads are dropped. */
  void handleClose() {
    memory.release(SESSION_BYTES);
    output.updateCharge();
    resumeCalls();
  }

  private CreditWindow getWindow(PendingCall call) {
    return call.kind == CallKind.WRITE ? writeWindow : readWindow;
  }

  private void resumeCalls() {
    readsDeferred = false;
    if (!reads.isEmpty()) {
      reads.activate();
    }
    if (!writes.isEmpty()) {
      writes.activate();
    }
  }

  private void refuseRequest(Request request, Result refusal) {
    queues.counters.increment(Counters.Event.OVERLOAD_REFUSALS);
    sendResponse(request, refusal);
  }

  private CallFlow getFlow(PendingCall call) {
    return call.kind == CallKind.READ ? reads : call.kind == CallKind.WRITE ? writes : holdCalls;
  }

  /** Adds the charges of an admitted call if {@code sign} is 1, and removes them if it is -1. */
  private void addCharges(PendingCall call, int sign) {
    memory.charge((long) sign * (call.memoryBytes + call.reservedBytes));
    getWindow(call).addPendingBytes((long) sign * call.windowBytes);
    urgentCallCount += call.isUrgent() ? sign : 0;
  }

  private boolean reserveResponse(PendingCall call) {
    if (readsDeferred || !connection.isWritable()) {
      return false;
    }
    int byteCount = Math.max(expectedResponseBytes, call.knownResponseBytes);
    if (byteCount > 0 && !memory.tryCharge(byteCount)) {
      return false;
    }
    call.reservedBytes = byteCount;
    return true;
  }

  private void releaseReservation(PendingCall call) {
    memory.release(call.reservedBytes);
    call.reservedBytes = 0;
    call.collectedBytes = 0;
  }

  private boolean admitResponse(PendingCall call, Result result) {
    int byteCount = estimateBytes(result);
    if (byteCount > ResponseBuffer.FREE_BYTES) {
      expectedResponseBytes = Math.max(byteCount, expectedResponseBytes / 2);
      call.knownResponseBytes = byteCount;
      return byteCount <= call.reservedBytes || memory.canCharge(byteCount - call.reservedBytes);
    }
    if (!(result instanceof Result.Failure) || !call.isReadAcrossPartitions()) {
      expectedResponseBytes /= 2;
    } else if (isBufferRefusal(result)) {
      // The size is unknown, and only a reservation limits the steps that the next reads send.
      expectedResponseBytes = Limits.MAX_TRANSACTION_BYTES;
    }
    call.knownResponseBytes = 0;
    return !isBufferRefusal(result) || call.isExpired();
  }

  private static boolean isBufferRefusal(Result result) {
    return result instanceof Result.Failure failure
        && failure.limitName().equals(MemoryBudget.BUFFER_LIMIT_NAME);
  }

  static int estimateBytes(Result result) {
    int byteCount = 0;
    if (result instanceof Result.Found found) {
      byteCount = found.valueLength();
    } else if (result instanceof Result.Written written) {
      byteCount = written.estimateReadBytes();
    } else if (result instanceof Result.KeyPage page) {
      for (ScanRow row : page.rows()) {
        byteCount += row.key().length + row.value().length;
      }
    } else if (result instanceof Result.KeyPages pages) {
      byteCount = pages.pages().stream().mapToInt(CallerQueue::estimateBytes).sum();
    } else if (result instanceof Result.LockPage page) {
      byteCount = page.locks().stream().mapToInt(CallerQueue::estimateLockBytes).sum();
    } else if (result instanceof Result.LeaseStatus lease) {
      byteCount =
          lease.keys().stream().mapToInt(key -> key.length).sum()
              + lease.lockNames().stream().mapToInt(name -> name.length).sum();
    }
    return byteCount;
  }

  private static int estimateLockBytes(LockStatus lock) {
    return lock.name().length
        + lock.waiters().stream()
            .mapToInt(
                waiter ->
                    waiter.holder().length()
                        + waiter.principal().length()
                        + waiter.address().length())
            .sum();
  }

  private static Result createRefusal(String limitName, String reason) {
    return new Result.Failure(
        ErrorCode.OVERLOADED,
        limitName + " is full: " + reason,
        limitName,
        Admission.RETRY_DELAY_MILLIS);
  }
}
