package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Forwards clients' gets of hot keys to their primaries, with one get per key in flight. A response
 * answers only the calls that arrived before its get was sent, so they stay linearizable.
 */
final class GetRelay {
  private record PartitionKey(int partition, ByteBuffer key) {}

  private final NodeContext context;
  private final Member self;
  private final ClusterMap map;
  private final PrimaryReader reader;

  /** The unanswered gets of each key, oldest first. */
  private final Map<PartitionKey, ArrayDeque<PendingCall>> callsByKey = new HashMap<>();

  GetRelay(NodeContext context, Member self, ClusterMap map, PrimaryReader reader) {
    this.context = context;
    this.self = self;
    this.map = map;
    this.reader = reader;
  }

  /** Returns whether another node is the primary of {@code partition}. */
  boolean canRelay(int partition) {
    PartitionConfig config = map.findConfig(partition);
    return config != null && config.primary().nodeId() != self.nodeId();
  }

  /**
   * Adds an authorized call of a partition for which {@link #canRelay} holds. The token check or
   * transaction step of a node that cannot reach the primary is forwarded by itself.
   */
  void addCall(PendingCall call) {
    Request request = call.getRequest();
    if (!(request.operation() instanceof Operation.Get get)) {
      reader.startRead(request.partition(), request.operation(), call::sendResult);
      return;
    }
    context.counters().increment(Counters.Event.GETS_RELAYED);
    PartitionKey key = new PartitionKey(request.partition(), ByteBuffer.wrap(get.key()));
    ArrayDeque<PendingCall> calls = callsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>());
    calls.add(call);
    if (calls.size() == 1) {
      forwardCalls(key, calls);
    }
  }

  private void forwardCalls(PartitionKey key, ArrayDeque<PendingCall> calls) {
    int forwardedCount = calls.size();
    reader.startRead(
        key.partition(),
        calls.element().getRequest().operation(),
        result ->
            answerCalls(
                key,
                calls,
                result.equals(PrimaryReader.TIMED_OUT) ? calls.size() : forwardedCount,
                result));
  }

  private void answerCalls(
      PartitionKey key, ArrayDeque<PendingCall> calls, int callCount, Result result) {
    for (int index = 0; index < callCount; index++) {
      calls.remove().sendResult(result);
    }
    if (calls.isEmpty()) {
      callsByKey.remove(key);
    } else {
      forwardCalls(key, calls);
    }
  }
}
