package io.tenure.core.history;

import io.tenure.core.NodeContext;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Carries a node's {@link HistoryRequest}s, on one connection per peer while it has any. An
 * unassigned store has no replication link to the primary.
 */
final class HistoryLinks {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The primary answers the other requests after up to two polls and a commit. */
  private static final long DECISION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record PendingRequest(long deadlineNanos, Consumer<Optional<HistoryReport>> callback) {}

  private final NodeContext node;
  private final Member self;
  private final Map<Integer, Link> linksByNodeId = new TreeMap<>();
  private long lastRequestId;

  HistoryLinks(NodeContext node, Member self) {
    this.node = node;
    this.self = self;
  }

  /** {@code callback} runs later, and gets nothing after a refusal, a failure or a timeout. */
  void sendRequest(
      NodeInfo target,
      int partition,
      HistoryRequest.Kind kind,
      List<HistoryReport> unassignedStores,
      Consumer<Optional<HistoryReport>> callback) {
    Link link = linksByNodeId.computeIfAbsent(target.id(), _ -> new Link(target));
    link.lastRequestNanos = node.loop().getNanos();
    long timeoutNanos =
        kind == HistoryRequest.Kind.QUERY ? QUERY_TIMEOUT_NANOS : DECISION_TIMEOUT_NANOS;
    link.requestsById.put(
        ++lastRequestId, new PendingRequest(link.lastRequestNanos + timeoutNanos, callback));
    link.connection.send(new HistoryRequest(lastRequestId, partition, kind, unassignedStores));
  }

  void closeExpiredLinks(long nowNanos) {
    for (Link link : List.copyOf(linksByNodeId.values())) {
      if (nowNanos - link.lastRequestNanos >= IDLE_TIMEOUT_NANOS
          || link.requestsById.values().stream()
              .anyMatch(request -> nowNanos >= request.deadlineNanos)) {
        link.close();
      }
    }
  }

  private final class Link implements ConnectionHandler {
    private final int nodeId;
    private final Connection connection;
    private final Map<Long, PendingRequest> requestsById = new LinkedHashMap<>();
    private long lastRequestNanos;

    Link(NodeInfo target) {
      nodeId = target.id();
      connection = node.connectToNode(target, Role.TRANSFER, self, this);
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.HISTORY_REPLY) {
        HistoryReply reply = HistoryReply.decode(body);
        PendingRequest request = requestsById.remove(reply.id());
        if (request != null) {
          // Another node may have taken over the address.
          request.callback.accept(
              Optional.ofNullable(reply.report())
                  .filter(report -> report.sender().nodeId() == nodeId));
        }
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      close();
    }

    private void close() {
      connection.close();
      linksByNodeId.remove(nodeId, this);
      List<PendingRequest> failed = List.copyOf(requestsById.values());
      requestsById.clear();
      failed.forEach(request -> request.callback.accept(Optional.empty()));
    }
  }
}
