package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Forwards clients' gets of hot keys to their primaries, with one get per key in flight. A response
 * answers only the calls that arrived before its get was sent, so they stay linearizable.
 */
final class GetRelay {
  /** Longer than a failover, so that clients keep their relays through one. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A deadline that never passes. This node does not know the primary's clock. */
  private static final long NO_DEADLINE_MILLIS = Long.MAX_VALUE / 2;

  private static final Result TIMED_OUT =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the relay got no response from the primary");

  private record PartitionKey(int partition, ByteBuffer key) {}

  /** The unanswered gets of one key, oldest first. */
  private static final class GetGroup {
    final PartitionKey partitionKey;
    final ArrayDeque<PendingCall> calls = new ArrayDeque<>();

    /** The number of calls that the get in flight answers. */
    int forwardedCount;

    /** Null while no get is in flight. */
    @Nullable PrimaryLink link;

    long sequence;
    long primaryEpoch;
    long sendNanos;
    long timeoutNanos;

    GetGroup(PartitionKey partitionKey) {
      this.partitionKey = partitionKey;
    }
  }

  private final NodeContext context;
  private final Member self;
  private final ClusterMap map;
  private final Map<PartitionKey, GetGroup> groups = new LinkedHashMap<>();
  private final Map<Member, PrimaryLink> linksByPrimary = new LinkedHashMap<>();
  private long lastSequence;

  GetRelay(NodeContext context, Member self, ClusterMap map) {
    this.context = context;
    this.self = self;
    this.map = map;
  }

  /** Returns whether another node is the primary of {@code partition}. */
  boolean canRelay(int partition) {
    PartitionConfig config = map.findConfig(partition);
    return config != null && config.primary().nodeId() != self.nodeId();
  }

  /** Adds an authorized get of a partition for which {@link #canRelay} holds. */
  void addCall(PendingCall call) {
    context.counters().increment(Counters.Event.GETS_RELAYED);
    Request request = call.getRequest();
    ByteBuffer key = ByteBuffer.wrap(((Operation.Get) request.operation()).key());
    GetGroup group =
        groups.computeIfAbsent(new PartitionKey(request.partition(), key), GetGroup::new);
    group.calls.add(call);
    if (group.calls.size() == 1) {
      forwardNextCalls(group);
    }
  }

  void handleTick(long nowNanos) {
    for (GetGroup group : List.copyOf(groups.values())) {
      PrimaryLink link = group.link;
      if (nowNanos >= group.timeoutNanos) {
        if (link != null) {
          link.closeLink();
        }
        answerCalls(group, group.calls.size(), TIMED_OUT);
      } else if (group.primaryEpoch != getConfig(group).primaryEpoch()
          || (link == null && nowNanos - group.sendNanos >= RETRY_DELAY_NANOS)) {
        sendGet(group);
      }
    }
    for (PrimaryLink link : List.copyOf(linksByPrimary.values())) {
      if (link.groupsBySequence.isEmpty() && !map.isRunning(link.primary)) {
        link.closeLink();
      }
    }
  }

  private PartitionConfig getConfig(GetGroup group) {
    return Objects.requireNonNull(map.findConfig(group.partitionKey.partition()));
  }

  private void forwardNextCalls(GetGroup group) {
    group.timeoutNanos = context.loop().getNanos() + TIMEOUT_NANOS;
    sendGet(group);
  }

  private void sendGet(GetGroup group) {
    if (group.link != null) {
      group.link.groupsBySequence.remove(group.sequence);
    }
    PartitionConfig config = getConfig(group);
    PrimaryLink link = linksByPrimary.computeIfAbsent(config.primary(), PrimaryLink::new);
    group.link = link;
    group.forwardedCount = group.calls.size();
    group.sequence = ++lastSequence;
    group.primaryEpoch = config.primaryEpoch();
    group.sendNanos = context.loop().getNanos();
    link.groupsBySequence.put(group.sequence, group);
    link.connection.send(
        new Request(
            /* clientId= */ 0,
            group.sequence,
            /* firstIncompleteSequence= */ 0,
            /* attempt= */ 1,
            config.partition(),
            config.primaryEpoch(),
            NO_DEADLINE_MILLIS,
            group.calls.element().getRequest().operation()));
  }

  private void answerCalls(GetGroup group, int callCount, Result result) {
    for (int index = 0; index < callCount; index++) {
      group.calls.remove().sendResult(result);
    }
    if (group.calls.isEmpty()) {
      groups.remove(group.partitionKey);
    } else {
      forwardNextCalls(group);
    }
  }

  /** A client connection to one primary. The next tick repeats the gets that it loses. */
  private final class PrimaryLink implements ConnectionHandler {
    final Member primary;
    final Connection connection;
    final Map<Long, GetGroup> groupsBySequence = new HashMap<>();

    PrimaryLink(Member primary) {
      this.primary = primary;
      connection = context.network().connect(map.getNode(primary.nodeId()).address(), this);
      connection.send(new Hello(context.clusterId(), Role.CLIENT, self));
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type != FrameTypes.RESPONSE) {
        return; // A welcome and a hint need no action, and the peer closes after a refusal.
      }
      Response response = Response.decode(body);
      GetGroup group = groupsBySequence.remove(response.sequence());
      if (group != null) {
        group.link = null;
        if (!(response.result() instanceof Result.Redirect)) {
          answerCalls(group, group.forwardedCount, response.result());
        }
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      closeLink();
    }

    void closeLink() {
      connection.close();
      linksByPrimary.remove(primary, this);
      groupsBySequence.values().forEach(group -> group.link = null);
      groupsBySequence.clear();
    }
  }
}
