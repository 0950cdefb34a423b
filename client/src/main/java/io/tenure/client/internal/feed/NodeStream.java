package io.tenure.client.internal.feed;

import io.tenure.client.UnavailableException;
import io.tenure.client.internal.link.Link;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reader's connection to one node. After a failure it takes no partition until a new connection
 * has completed its handshake.
 */
final class NodeStream implements ConnectionHandler {
  // Timeouts count the engine's ticks, so that a pause of this process expires none of them.
  private static final int RECONNECT_TIMEOUT_TICKS = FeedEngine.toTicks(2_000);
  private static final int RECONNECT_DELAY_TICKS = FeedEngine.toTicks(100);
  private static final int IDLE_TIMEOUT_TICKS = FeedEngine.toTicks(10_000);
  private static final int TLS_FAILURE_TIMEOUT_TICKS = FeedEngine.toTicks(5_000);

  // A failed node's partitions move gradually, so that all readers' subscriptions do not delay the
  // failover.
  static final int MIN_MOVES_PER_TICK = 64;
  private static final int MAX_MOVE_TICKS = FeedEngine.toTicks(1_000);

  final int nodeId;

  /** The partitions with a request or a subscription on this stream. */
  final BitSet partitions = new BitSet();

  private final FeedEngine engine;
  private final SilenceTimeout silenceTimeout = new SilenceTimeout();
  private @Nullable Connection connection;

  /** The node's last refusal, until it serves this stream or fails otherwise. */
  @Nullable Refusal refusal;

  /** The gateway of the last connection, or null for a direct client. */
  private @Nullable Link gateway;

  /** The term of the site to which the last connection went. */
  private long term;

  private boolean failed;
  private boolean welcomed;

  /** Whether the last connection went through another node. */
  private boolean forwarded;

  /** The partitions whose last notice on a forwarded connection sent the reader elsewhere. */
  private final BitSet declinedPartitions = new BitSet();

  private int declinedTicks;
  private int unreachableTicks;
  private int silentTicks;
  private int idleTicks;
  private int partialFrameBytes;

  /** The time since a gateway's TLS handshake first failed, or -1 if one has succeeded since. */
  private int tlsFailureTicks = -1;

  NodeStream(FeedEngine engine, int nodeId) {
    this.engine = engine;
    this.nodeId = nodeId;
  }

  /** Connects if needed, and sends {@code request} unless the node is considered failed. */
  boolean trySend(Message request) {
    idleTicks = 0;
    Link currentGateway = engine.getClient().getLinks().findGatewayLink();
    // A failure on an earlier gateway is no evidence against the node. Otherwise the first node to
    // answer after a move would get the partitions of all nodes.
    failed &= Objects.equals(gateway, currentGateway);
    if (connection == null && (!failed || silentTicks >= RECONNECT_DELAY_TICKS)) {
      gateway = currentGateway;
      term = engine.getClient().getRoutes().getTerm();
      // Such attempts alternate with direct ones, since the forwarder may be what fails.
      forwarded =
          !forwarded
              && gateway == null
              && unreachableTicks >= PartitionFollower.FORWARDING_DELAY_TICKS
              && engine.getClient().getRoutes().isUp(nodeId);
      connection = engine.connectToNode(nodeId, forwarded, this);
      welcomed = false;
      silentTicks = 0;
      declinedPartitions.clear();
    }
    if (connection == null || failed) {
      return false;
    }
    connection.send(request);
    return true;
  }

  /** Returns whether the connection has failed without an answer of the node. */
  boolean isUnreachable() {
    return failed && refusal == null;
  }

  /** Called on each tick during which the engine reads. */
  void checkTimeouts() {
    if (term != engine.getClient().getRoutes().getTerm()) {
      term = engine.getClient().getRoutes().getTerm();
      unreachableTicks = 0;
      failConnection(null);
    }
    silentTicks = Math.min(silentTicks + 1, SilenceTimeout.MAX_TICKS);
    unreachableTicks =
        isUnreachable() ? Math.min(unreachableTicks + 1, SilenceTimeout.MAX_TICKS) : 0;
    if (tlsFailureTicks >= 0 && tlsFailureTicks < TLS_FAILURE_TIMEOUT_TICKS) {
      tlsFailureTicks++;
    }
    if (connection == null) {
      return;
    }
    if (gateway != null && connection.getPhase() != Connection.Phase.ESTABLISHED) {
      silentTicks = 0; // The handshake is with the gateway, whose own link detects its failure.
    }
    measurePartialFrame(connection);
    idleTicks = partitions.isEmpty() ? idleTicks + 1 : 0;
    if (welcomed) {
      silenceTimeout.countTick(silentTicks);
    }
    declinedTicks = isEveryPartitionDeclined() ? declinedTicks + 1 : 0;
    if (declinedTicks >= PartitionFollower.FORWARDING_DELAY_TICKS
        || (failed ? silentTicks >= RECONNECT_TIMEOUT_TICKS : checkSilence())) {
      failConnection(null);
    } else if (idleTicks >= IDLE_TIMEOUT_TICKS) {
      closeConnection();
    }
  }

  /**
   * An endpoint at the other site forwards to that site's node with this id, which answers but
   * never serves.
   */
  private boolean isEveryPartitionDeclined() {
    return !declinedPartitions.isEmpty() && partitions.stream().allMatch(declinedPartitions::get);
  }

  /**
   * Returns whether to leave the node. A longer timeout does not apply once the map has it down.
   */
  private boolean checkSilence() {
    if (silentTicks < SilenceTimeout.MIN_TICKS) {
      return false;
    }
    if (silentTicks >= silenceTimeout.getTicks()) {
      if (welcomed) {
        silenceTimeout.recordSilence(silentTicks);
      }
      return true;
    }
    engine.getClient().refreshMap();
    return !engine.getClient().getRoutes().isUp(nodeId);
  }

  /** The bytes of an incomplete frame end the silence. */
  private void measurePartialFrame(Connection open) {
    int byteCount = open.getPartialFrameBytes();
    if (byteCount > partialFrameBytes) {
      silentTicks = 0;
      if (partitions.stream()
          .mapToObj(engine::getFollower)
          .anyMatch(PartitionFollower::awaitsLog)) {
        engine.recordProgress();
      }
    }
    partialFrameBytes = byteCount;
  }

  void setReading(boolean reading) {
    if (connection != null) {
      connection.setReading(reading);
    }
  }

  void closeConnection() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (welcomed) {
      silenceTimeout.recordSilence(silentTicks);
    }
    silentTicks = 0;
    switch (type) {
      case FrameTypes.WELCOME -> {
        welcomed = true;
        tlsFailureTicks = -1;
        failed = false;
      }
      case FrameTypes.REFUSAL -> handleRefusal(Refusal.decode(body));
      case FrameTypes.FEED_NOTICE -> {
        refusal = null;
        FeedNotice notice = FeedNotice.decode(body);
        PartitionFollower follower = getFollower(notice.partition());
        declinedPartitions.set(
            notice.partition(),
            forwarded
                && (notice.kind() == FeedNotice.Kind.NOT_CURRENT
                    || notice.kind() == FeedNotice.Kind.MOVED));
        follower.handleNotice(notice, nodeId);
      }
      case FrameTypes.FEED_CHANGES -> handleChanges(FeedChanges.decode(body));
      default ->
          throw new MalformedDataException(
              "unexpected frame type %d on a feed stream".formatted(type));
    }
  }

  private void handleChanges(FeedChanges frame) {
    if (frame.ranges().isEmpty()) {
      return;
    }
    Advances advances = new Advances(frame.ranges().size());
    List<PartitionFollower> advancedFollowers = new ArrayList<>(0);
    PlainPositions plainPositions = engine.getPlainPositions();
    for (IndexRange range : frame.ranges()) {
      if (partitions.get(range.partition()) && plainPositions.tryAdvance(range)) {
        advances.addRange(range);
      } else {
        PartitionFollower follower = getFollower(range.partition());
        advances.addAdvance(follower.acceptRange(range));
        follower.passPositionIfPlain(plainPositions, range);
        advancedFollowers.add(follower);
      }
    }
    FeedChanges changes = new FeedChanges(List.of(), frame.plainBytes(), frame.payload());
    engine.addDelivery(new Delivery(advances, changes, /* snapshot= */ false));
    advancedFollowers.forEach(PartitionFollower::checkProgress);
  }

  private PartitionFollower getFollower(int partition) {
    if (!partitions.get(partition)) {
      throw new MalformedDataException(
          "partition %d was not requested on this stream".formatted(partition));
    }
    return engine.getFollower(partition);
  }

  /** Another replica may accept the reader, whatever this node's reason is. */
  private void handleRefusal(Refusal received) {
    switch (received.code()) {
      case UNAVAILABLE, INVALID_ARGUMENT -> failConnection(null);
      default ->
          failConnection(
              new Refusal(
                  received.code(),
                  "node %d refused the feed stream: %s".formatted(nodeId, received.message())));
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    if (reason == CloseReason.TLS_FAILURE && gateway != null) {
      handleGatewayTlsFailure(gateway, detail);
    } else if (reason == CloseReason.TLS_FAILURE) {
      failConnection(
          new Refusal(ErrorCode.NOT_AUTHORIZED, "node %d: %s".formatted(nodeId, detail)));
    } else if (reason == CloseReason.MALFORMED && welcomed) {
      engine.stop(
          new UnavailableException(
              "node %d violated the feed protocol: %s".formatted(nodeId, detail)));
    } else {
      failConnection(null);
    }
  }

  /** The handshake was with the gateway, whose established connection may still work. */
  private void handleGatewayTlsFailure(Link failedGateway, String detail) {
    closeConnection();
    tlsFailureTicks = Math.max(tlsFailureTicks, 0);
    boolean retried =
        engine.getClient().getLinks().leaveGateway(failedGateway)
            && tlsFailureTicks < TLS_FAILURE_TIMEOUT_TICKS;
    failConnection(
        retried
            ? null
            : new Refusal(
                ErrorCode.NOT_AUTHORIZED,
                "gateway %s: %s".formatted(failedGateway.getAddress(), detail)));
  }

  private void failConnection(@Nullable Refusal newRefusal) {
    refusal = newRefusal;
    closeConnection();
    failed = true;
    silentTicks = 0;
    int[] lostPartitions = partitions.stream().toArray();
    int partitionsPerTick = Math.max(MIN_MOVES_PER_TICK, lostPartitions.length / MAX_MOVE_TICKS);
    for (int index = 0; index < lostPartitions.length; index++) {
      engine.getFollower(lostPartitions[index]).tryNextReplica(index / partitionsPerTick);
    }
  }
}
