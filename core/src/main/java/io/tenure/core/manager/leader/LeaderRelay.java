package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.link.LinkFrame;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Hello;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.Message;
import io.tenure.runtime.Network;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a node to the leader through this follower, when the node's own link to the leader is
 * broken.
 *
 * <p>A node that finds the leader closes its connections to followers, or marks them as spares. A
 * search that outlasts a check interval under one leader therefore shows that it cannot. The leader
 * need not know of the relay.
 */
final class LeaderRelay {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The follower's own session with the node. */
  interface LocalSession {
    /** Returns whether the session is open, its node searches, and this manager does not lead. */
    boolean isWaitingForLeader();

    /** Announces the relay, and forgets the session without closing its connection. */
    void detachConnection();
  }

  private record ForwardedFrame(int type, ByteReader body) implements Message {
    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(body.getArray(), body.getOffset(), body.getRemaining());
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final Consensus consensus;
  private final Connection nodeConnection;
  private final Hello hello;
  private final LocalSession session;
  private @Nullable Connection leaderConnection;
  private @Nullable Address leaderAddress;
  private final GrowingTimeout attemptTimeout = new GrowingTimeout();

  /** The leader when the pending check was scheduled. */
  private @Nullable Address observedLeaderAddress;

  private boolean checkScheduled;
  private long attemptStartNanos;
  private long lastFrameNanos;
  private boolean relaying;

  LeaderRelay(
      EventLoop loop,
      Network network,
      Consensus consensus,
      Connection nodeConnection,
      Hello hello,
      LocalSession session) {
    this.loop = loop;
    this.network = network;
    this.consensus = consensus;
    this.nodeConnection = nodeConnection;
    this.hello = hello;
    this.session = session;
  }

  void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      observedLeaderAddress = consensus.getLeaderAddress();
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkConnections);
    }
  }

  private void checkConnections() {
    checkScheduled = false;
    if (relaying
        ? loop.getNanos() - lastFrameNanos > IDLE_TIMEOUT_NANOS
        : !session.isWaitingForLeader()) {
      closeRelay();
      return;
    }
    Address address = consensus.getLeaderAddress();
    if (!relaying
        && address != null
        && address.equals(observedLeaderAddress)
        && (!address.equals(leaderAddress)
            || attemptTimeout.checkExpiry(
                loop.getNanos() - attemptStartNanos, ATTEMPT_TIMEOUT_NANOS))) {
      closeRelay();
      attemptStartNanos = loop.getNanos();
      leaderAddress = address;
      leaderConnection = network.connect(address, createHandler(this::handleLeaderFrame));
      leaderConnection.send(hello);
    }
    scheduleCheck();
  }

  private void handleLeaderFrame(ForwardedFrame frame) {
    if (!relaying && announcesLeader(frame) && session.isWaitingForLeader()) {
      relaying = true;
      session.detachConnection();
      Connection target = Objects.requireNonNull(leaderConnection);
      nodeConnection.setHandler(createHandler(nodeFrame -> forwardFrame(nodeFrame, target)));
    }
    if (relaying) {
      forwardFrame(frame, nodeConnection);
    }
  }

  private static boolean announcesLeader(ForwardedFrame frame) {
    return frame.type == FrameTypes.MANAGER_LINK
        && LinkFrame.peekMessage(frame.body).getLeadership().getLeader();
  }

  private void forwardFrame(ForwardedFrame frame, Connection target) {
    lastFrameNanos = loop.getNanos();
    if (target.getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
      closeRelay();
    } else {
      target.send(frame);
    }
  }

  private ConnectionHandler createHandler(Consumer<ForwardedFrame> frameHandler) {
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        frameHandler.accept(new ForwardedFrame(type, body));
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        closeRelay();
      }
    };
  }

  /** Closes the connection to the leader, and the node's too if the relay has taken it over. */
  void closeRelay() {
    if (leaderConnection != null) {
      leaderConnection.close();
    }
    if (relaying) {
      nodeConnection.close();
    }
    leaderConnection = null;
    leaderAddress = null;
    relaying = false;
  }
}
