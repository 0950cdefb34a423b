package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayedGet;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's own reads to the primaries of any partitions, and repeats them after redirects,
 * failovers and lost connections. They carry no clock range, so the primary confirms each (R21).
 */
final class PrimaryReader {
  static final Result TIMED_OUT =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the node got no response from the primary");

  /** Longer than a failover, so that clients keep their relays through one. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Any node may read from any other, so links that stayed open would grow with their square. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A deadline that never passes. This node does not know the primary's clock. */
  static final long NO_DEADLINE_MILLIS = Long.MAX_VALUE / 2;

  private static final class Read {
    final int partition;
    final Operation operation;
    final @Nullable Member relay;
    final Consumer<Result> callback;
    final long startNanos;

    /** The connection of the last attempt, or null if that attempt is local or has ended. */
    @Nullable PrimaryLink link;

    boolean inFlight;
    long sequence;
    long primaryEpoch;
    long sendNanos;

    Read(
        int partition,
        Operation operation,
        @Nullable Member relay,
        Consumer<Result> callback,
        long startNanos) {
      this.relay = relay;
      this.partition = partition;
      this.operation = operation;
      this.callback = callback;
      this.startNanos = startNanos;
    }

    void endAttempt() {
      link = null;
      inFlight = false;
    }
  }

  private final NodeContext context;
  private final Member self;
  private final Replicas replicas;
  private final ClusterMap map;

  /** The unanswered reads, by the sequence of their last attempt. */
  private final Map<Long, Read> readsBySequence = new LinkedHashMap<>();

  private final Map<Member, PrimaryLink> linksByPrimary = new LinkedHashMap<>();
  private long lastSequence;

  PrimaryReader(NodeContext context, Member self, Replicas replicas) {
    this.context = context;
    this.self = self;
    this.replicas = replicas;
    this.map = replicas.getMap();
  }

  /**
   * Sends {@code operation} to {@code partition}, which must have a configuration. {@code callback}
   * runs once, after this call, with {@link #TIMED_OUT} or a result other than a redirect.
   */
  void startRead(int partition, Operation operation, Consumer<Result> callback) {
    startRead(partition, operation, /* relay= */ null, callback);
  }

  /** Like the other form, but through the node {@code relay} unless that is null. */
  void startRead(
      int partition, Operation operation, @Nullable Member relay, Consumer<Result> callback) {
    sendRead(
        new Read(partition, operation, relay, callback, context.loop().getNanos()),
        getConfig(partition));
  }

  /** Repeats, in a later tick, a read whose primary on this node has stopped serving. */
  void repeatLocalRead(ClientCall call) {
    Read read = readsBySequence.get(call.getRequest().sequence());
    if (read != null) {
      read.endAttempt();
    }
  }

  void handleTick(long nowNanos) {
    for (Read read : List.copyOf(readsBySequence.values())) {
      PartitionConfig config = getConfig(read.partition);
      if (nowNanos - read.startNanos >= TIMEOUT_NANOS) {
        readsBySequence.remove(read.sequence);
        if (read.link != null && read.link.lastResponseNanos < read.sendNanos) {
          read.link.closeLink();
        }
        read.callback.accept(TIMED_OUT);
      } else if (read.primaryEpoch < config.primaryEpoch()
          || (!read.inFlight && nowNanos - read.sendNanos >= RETRY_DELAY_NANOS)) {
        sendRead(read, config);
      }
    }
    for (PrimaryLink link : List.copyOf(linksByPrimary.values())) {
      if ((!map.isRunning(link.primary) || nowNanos - link.lastSendNanos >= IDLE_TIMEOUT_NANOS)
          && readsBySequence.values().stream().noneMatch(read -> read.link == link)) {
        link.closeLink();
      }
    }
  }

  private PartitionConfig getConfig(int partition) {
    return Objects.requireNonNull(map.findConfig(partition));
  }

  private void sendRead(Read read, PartitionConfig config) {
    readsBySequence.remove(read.sequence);
    read.endAttempt();
    read.sequence = ++lastSequence;
    read.primaryEpoch = config.primaryEpoch();
    read.sendNanos = context.loop().getNanos();
    readsBySequence.put(read.sequence, read);
    Request request =
        new Request(
            /* clientId= */ 0,
            read.sequence,
            /* firstIncompleteSequence= */ 0,
            /* attempt= */ 1,
            read.partition,
            read.primaryEpoch,
            NO_DEADLINE_MILLIS,
            read.operation);
    if (config.primary().nodeId() != self.nodeId()) {
      PrimaryLink link =
          linksByPrimary.computeIfAbsent(
              Objects.requireNonNullElse(read.relay, config.primary()), PrimaryLink::new);
      link.lastSendNanos = read.sendNanos;
      read.link = link;
      read.inFlight = true;
      link.connection.send(read.relay == null ? request : new RelayedGet(request));
      return;
    }
    PartitionState state = replicas.findServingState(read.partition, read.primaryEpoch);
    if (state != null) {
      read.inFlight = true;
      state.handleCall(new LocalCall(request));
    }
  }

  private void handleResult(long sequence, Result result) {
    Read read = readsBySequence.get(sequence);
    if (read == null) {
      return;
    }
    if (!(result instanceof Result.Redirect redirect)) {
      readsBySequence.remove(sequence);
      read.callback.accept(result);
    } else if (redirect.config().primaryEpoch() > read.primaryEpoch
        && map.findNode(redirect.config().primary().nodeId()) != null) {
      sendRead(read, redirect.config());
    } else {
      read.endAttempt();
    }
  }

  /** A read of a partition whose primary is on this node. */
  private final class LocalCall implements ClientCall {
    private final Request request;

    LocalCall(Request request) {
      this.request = request;
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public Caller getCaller() {
      return context.admission().memory().getOwnCaller();
    }

    @Override
    public boolean isExpired() {
      return false;
    }

    @Override
    public void sendResult(Result result) {
      context.loop().defer(() -> handleResult(request.sequence(), result));
    }
  }

  /** A client connection to one primary or relay. A later tick repeats the reads that it loses. */
  private final class PrimaryLink implements ConnectionHandler {
    final Member primary;
    final Connection connection;
    long lastSendNanos;
    long lastResponseNanos = Long.MIN_VALUE;

    PrimaryLink(Member primary) {
      this.primary = primary;
      connection = context.network().connect(map.getNode(primary.nodeId()).address(), this);
      connection.send(new Hello(context.clusterId(), Role.CLIENT, self));
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      // A welcome and a hint need no action, and the peer closes after a refusal.
      if (type == FrameTypes.RESPONSE) {
        lastResponseNanos = context.loop().getNanos();
        Response response = Response.decode(body);
        handleResult(response.sequence(), response.result());
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      closeLink();
    }

    void closeLink() {
      connection.close();
      linksByPrimary.remove(primary, this);
      readsBySequence.values().stream().filter(read -> read.link == this).forEach(Read::endAttempt);
    }
  }
}
