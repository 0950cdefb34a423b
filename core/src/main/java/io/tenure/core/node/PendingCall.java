package io.tenure.core.node;

import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** An attempt from its arrival until its answer. */
final class PendingCall implements ClientCall {
  /** The approximate heap that a call takes beyond its frame. */
  private static final int OVERHEAD_BYTES = 512;

  /** The approximate heap that the check of one fence takes (R18). */
  private static final int GRANT_CHECK_BYTES = 384;

  /**
   * Beyond this much unread output, a connection's reads are refused, because their results can be
   * large.
   */
  private static final int MAX_QUEUED_RESULT_BYTES = 32 << 20;

  private static final Result UNREAD_RESULTS =
      new Result.Failure(
          ErrorCode.OVERLOADED,
          "the connection's unread results exceed " + MAX_QUEUED_RESULT_BYTES + " bytes");

  private final EventLoop loop;
  private final ClientGateway gateway;
  private final Connection connection;
  private final Principal principal;
  private final Caller caller;
  private final Request request;
  private final int memoryBytes;
  private final long restoreId;
  private boolean evaluated;
  private boolean answered;

  /** Zero unless the latency of this call is sampled. */
  long arrivalNanos;

  PendingCall(
      EventLoop loop,
      ClientGateway gateway,
      Connection connection,
      Principal principal,
      Caller caller,
      Request request,
      int frameBytes,
      long restoreId) {
    this.restoreId = restoreId;
    this.principal = principal;
    this.caller = caller;
    this.loop = loop;
    this.gateway = gateway;
    this.connection = connection;
    this.request = request;
    this.memoryBytes =
        frameBytes + OVERHEAD_BYTES + GRANT_CHECK_BYTES * countFences(request.operation());
  }

  private static int countFences(Operation operation) {
    int fenceCount = 0;
    if (operation instanceof Operation.Transaction transaction) {
      for (int i = 0; i < transaction.conditions().size(); i++) {
        fenceCount += transaction.conditions().get(i) instanceof Condition.LockHeld ? 1 : 0;
      }
    }
    return fenceCount;
  }

  @Override
  public Caller getCaller() {
    return caller;
  }

  @Override
  public Request getRequest() {
    return request;
  }

  @Override
  public String getPrincipal() {
    return principal.getName();
  }

  @Override
  public boolean isAdmin() {
    return principal.isAdmin();
  }

  @Override
  public boolean isConnected() {
    return connection.isOpen();
  }

  @Override
  public boolean isExpired() {
    return getRemainingMillis() <= 0;
  }

  long getRemainingMillis() {
    return request.deadlineMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getNanos());
  }

  @Override
  public void sendResult(Result result) {
    if (answered) {
      throw new IllegalStateException(
          "sequence %d of client %d was answered twice"
              .formatted(request.sequence(), request.clientId()));
    }
    answered = true;
    gateway.releaseCall(this);
    boolean refused =
        connection.getQueuedBytes() > MAX_QUEUED_RESULT_BYTES && !request.operation().isWrite();
    connection.send(
        new Response(
            request.sequence(),
            request.attempt(),
            refused ? UNREAD_RESULTS : result,
            loop.getNanos()));
  }

  long getRestoreId() {
    return restoreId;
  }

  int getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns whether the call keeps or ends a hold, so that it goes ahead of bulk traffic. */
  boolean hasPriority() {
    return request.operation().isUrgent();
  }

  /**
   * Only renewals, and the checks that other partitions' calls wait for (R18), skip queues. A
   * release must not overtake its holder's fenced writes.
   */
  boolean canOvertake() {
    return request.operation() instanceof Operation.RenewLease
        || request.operation() instanceof Operation.CheckToken;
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
