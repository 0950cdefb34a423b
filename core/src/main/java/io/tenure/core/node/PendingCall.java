package io.tenure.core.node;

import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An attempt from its arrival until its answer. */
final class PendingCall implements ClientCall {
  /** The approximate heap that a call, or the check of a fence (R18), takes beyond its frame. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int SCAN_PART_BYTES = 48;

  final CallerQueue owner;
  final CallKind kind;
  final boolean relayed;
  final int memoryBytes;

  /** What the call takes of its caller's {@link Credit}. */
  final int windowBytes;

  private final Request request;
  private final boolean urgent;
  private boolean evaluated;
  private boolean answered;
  private byte @Nullable [] valueBuffer;

  /** The next call of the same {@link CallFlow}. */
  @Nullable PendingCall next;

  boolean validated;

  /** Whether the state has been asked to prefetch what this call needs. */
  boolean announced;

  long queuedNanos;

  /** When the call was first parked, or zero. */
  long parkedNanos;

  /** Null for a long poll and for a read of monitoring. The five fields below are its state. */
  @Nullable CallTimer timer;

  boolean sampled;
  long arrivalNanos;
  int queueMicros;
  int fenceMicros;
  int loadMicros;

  /** The memory that is charged for the response of a read in progress. */
  int reservedBytes;

  /** The part of {@link #reservedBytes} that the values of other partitions already take. */
  int collectedBytes;

  /** The size of a large response that an earlier evaluation of this read produced. */
  int knownResponseBytes;

  /** A large result that waits for its turn to be encoded. */
  @Nullable Result queuedResult;

  PendingCall(CallerQueue owner, Request request, int frameBytes, boolean relayed) {
    this.owner = owner;
    this.request = request;
    this.relayed = relayed;
    this.kind = CallKind.classifyOperation(request.operation());
    this.urgent = request.operation().isUrgent();
    this.memoryBytes = frameBytes + OVERHEAD_BYTES + estimatePartBytes(request.operation());
    this.windowBytes =
        urgent || kind == CallKind.HOLD || request.operation().isLongPoll()
            ? 0
            : frameBytes + Credit.CALL_OVERHEAD_BYTES / 2;
  }

  private static int estimatePartBytes(Operation operation) {
    int byteCount = 0;
    if (operation instanceof Operation.Transaction transaction) {
      byteCount =
          (transaction.mutations().size() + transaction.readKeys().size())
              * Credit.CALL_OVERHEAD_BYTES;
      for (int i = 0; i < transaction.conditions().size(); i++) {
        byteCount +=
            transaction.conditions().get(i) instanceof Condition.LockHeld
                ? OVERHEAD_BYTES
                : Credit.CALL_OVERHEAD_BYTES;
      }
    } else if (operation instanceof Operation.RenewLeases renew) {
      byteCount = renew.leaseIds().length * Credit.CALL_OVERHEAD_BYTES;
    } else if (operation instanceof Operation.Scan scan) {
      byteCount = scan.otherPartitions().size() * SCAN_PART_BYTES;
    }
    return byteCount;
  }

  @Override
  public Request getRequest() {
    return request;
  }

  @Override
  public boolean isValidated() {
    return validated;
  }

  @Override
  public Caller getCaller() {
    return owner.caller;
  }

  @Override
  public String getPrincipal() {
    return owner.principal.getName();
  }

  @Override
  public String getAddress() {
    return owner.address;
  }

  @Override
  public boolean isAdmin() {
    return owner.principal.isAdmin();
  }

  @Override
  public boolean isConnected() {
    return owner.connection.isOpen();
  }

  @Override
  public boolean isExpired() {
    return getRemainingMillis() <= 0;
  }

  @Override
  public boolean reserveResponse(int byteCount) {
    // A read across partitions is costly to repeat, so its values use the queue's reservation.
    boolean collects = isReadAcrossPartitions();
    int addedBytes = collects ? Math.max(0, collectedBytes + byteCount - reservedBytes) : byteCount;
    if ((addedBytes > 0 || !collects) && !getCaller().buffers().tryCharge(addedBytes)) {
      return false;
    }
    reservedBytes += addedBytes;
    collectedBytes += byteCount;
    return true;
  }

  boolean isReadAcrossPartitions() {
    return kind == CallKind.READ
        && request.operation() instanceof Operation.Transaction transaction
        && transaction.crossPartition();
  }

  /**
   * Returns whether another node has sent this call and no longer waits for it. A step that ends a
   * transaction is useful even then.
   */
  boolean isAbandoned(long nowNanos) {
    return nowNanos - queuedNanos >= PrimaryReader.TIMEOUT_NANOS
        && request.deadlineMillis() == PrimaryReader.NO_DEADLINE_MILLIS
        && (kind == CallKind.READ
            || request.operation() instanceof Operation.CheckToken
            || request.operation() instanceof TransactionStep.Prepare);
  }

  long getRemainingMillis() {
    return request.deadlineMillis() - TimeUnit.NANOSECONDS.toMillis(owner.queues.loop.getNanos());
  }

  @Override
  public byte[] allocateValueBuffer(int byteCount) {
    valueBuffer = owner.queues.valueBuffers.acquireBuffer(byteCount);
    return valueBuffer;
  }

  @Override
  public void sendResult(Result result) {
    if (answered) {
      throw new IllegalStateException(
          "sequence %d of client %d was answered twice"
              .formatted(request.sequence(), request.clientId()));
    }
    answered = owner.completeCall(this, result);
    if (answered && valueBuffer != null) {
      owner.queues.valueBuffers.releaseBuffer(valueBuffer);
    }
    if (answered && timer != null) {
      timer.endCall(this);
    }
  }

  @Override
  public void endStage(Stage stage) {
    if (timer != null) {
      timer.endStage(this, stage);
    }
  }

  /** Returns whether the call keeps or ends a hold, so that no limit on bulk traffic applies. */
  boolean isUrgent() {
    return urgent;
  }

  /**
   * Returns whether a primary stopped serving after it received this call, which may therefore
   * still take effect.
   */
  boolean wasEvaluated() {
    return evaluated;
  }

  void markEvaluated() {
    evaluated = true;
  }
}
