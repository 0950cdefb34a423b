package io.tenure.core.manager.link;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Forwards operators' requests to the leader, at most once each, and answers those that get no
 * reply.
 */
final class AdminForwarder {
  private static final int MAX_PENDING_REQUESTS = 64;
  private static final long TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final Map<Long, PendingRequest> requestsBySequence = new LinkedHashMap<>();
  private long lastSequence;

  AdminForwarder(EventLoop loop) {
    this.loop = loop;
  }

  void addRequest(byte[] payload, Consumer<byte[]> callback) {
    if (payload.length > ManagerMessages.MAX_ADMIN_REQUEST_BYTES) {
      replyError(
          callback,
          ErrorCode.INVALID_ARGUMENT,
          "admin request has %d bytes; the limit is %d"
              .formatted(payload.length, ManagerMessages.MAX_ADMIN_REQUEST_BYTES));
    } else if (requestsBySequence.size() >= MAX_PENDING_REQUESTS) {
      replyError(
          callback,
          ErrorCode.OVERLOADED,
          "the node has reached the limit of %d pending admin requests"
              .formatted(MAX_PENDING_REQUESTS));
    } else {
      long sequence = ++lastSequence;
      ScheduledTask timeout =
          loop.schedule(
              TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS), () -> expireRequest(sequence));
      requestsBySequence.put(
          sequence, new PendingRequest(new AdminMessage(sequence, payload), callback, timeout));
    }
  }

  void sendRequests(LeaderConnector connector) {
    for (PendingRequest request : requestsBySequence.values()) {
      if (!request.sent) {
        request.sent = true;
        connector.sendMessage(request.message);
      }
    }
  }

  void handleReply(AdminMessage reply) {
    PendingRequest request = requestsBySequence.remove(reply.sequence());
    if (request != null) {
      request.timeout.cancel();
      request.callback.accept(reply.payload());
    }
  }

  private void expireRequest(long sequence) {
    PendingRequest request = Objects.requireNonNull(requestsBySequence.remove(sequence));
    replyError(
        request.callback,
        request.sent ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE,
        "no manager leader answered within %d ms".formatted(TIMEOUT_MILLIS));
  }

  private void replyError(Consumer<byte[]> callback, ErrorCode code, String message) {
    loop.defer(
        () -> callback.accept(ManagerMessages.createErrorReply(code, message).toByteArray()));
  }

  private static final class PendingRequest {
    final AdminMessage message;
    final Consumer<byte[]> callback;
    final ScheduledTask timeout;
    boolean sent;

    PendingRequest(AdminMessage message, Consumer<byte[]> callback, ScheduledTask timeout) {
      this.message = message;
      this.callback = callback;
      this.timeout = timeout;
    }
  }
}
