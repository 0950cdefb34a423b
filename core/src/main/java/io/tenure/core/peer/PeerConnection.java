package io.tenure.core.peer;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection between two nodes. It carries the {@link PeerLink} of the node that opened it, and
 * the other node's {@link PeerSession}.
 *
 * <p>Both nodes connect. Under load, the one with the higher id moves its link to the connection
 * that it accepted, so that one write per iteration serves both directions ({@link
 * ConnectionSharing}). The move is a reconnection like any other, so neither a read lease nor the
 * order of frames has to outlast it (R8). The link returns to a connection of its own when the
 * shared one ends.
 */
final class PeerConnection implements ConnectionHandler {
  private final Peers peers;
  private final Connection connection;

  /** Orders the accepted connections. It is 0 for one that this node opened. */
  private final long acceptSequence;

  private long features;
  private @Nullable PeerLink link;
  private @Nullable PeerSession session;

  /** Opens a connection for {@code link}. */
  PeerConnection(Peers peers, PeerLink link, Function<ConnectionHandler, Connection> connector) {
    this.peers = peers;
    this.link = link;
    this.acceptSequence = 0;
    this.connection = connector.apply(this);
    connection.prioritizeInput();
  }

  /** Takes an accepted connection. {@link #setSession} must follow. */
  PeerConnection(Peers peers, Connection connection, long features, long acceptSequence) {
    this.peers = peers;
    this.connection = connection;
    this.features = features;
    this.acceptSequence = acceptSequence;
    connection.prioritizeInput();
  }

  void setSession(PeerSession newSession) {
    session = newSession;
  }

  void setLink(PeerLink newLink) {
    link = newLink;
  }

  void setFeatures(long agreedFeatures) {
    features = agreedFeatures;
  }

  /** Returns whether both nodes support {@code feature}, a constant of {@link WireSupport}. */
  boolean hasFeature(long feature) {
    return (features & feature) != 0;
  }

  /** Returns whether a link that uses {@code current} should move to this connection. */
  boolean supersedes(@Nullable PeerConnection current) {
    return hasFeature(WireSupport.SHARED_CONNECTION)
        && (current == null || acceptSequence > current.acceptSequence);
  }

  boolean hasLink() {
    return link != null;
  }

  boolean isAccepted() {
    return acceptSequence != 0;
  }

  boolean isOpen() {
    return connection.isOpen();
  }

  boolean hasQueuedFrames() {
    return connection.getQueuedBytes() > 0;
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void send(Message message) {
    connection.send(message);
    if (link != null) {
      link.recordWrite();
    }
  }

  /** Closes the connection for its link, which gets no further event. */
  void closeForLink() {
    link = null;
    close();
  }

  /** Closes the connection, and tells both its link and its session. */
  void close() {
    connection.close();
    onClose(CloseReason.RESET, "closed by this node");
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (link == null || isSentByPrimary(type)) {
      getSession(type).handleFrame(type, body);
    } else {
      link.handleFrame(type, body);
    }
  }

  @Override
  public void onWritable() {
    if (link != null) {
      link.handleWritable();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    if (session != null) {
      session.handleClose();
    }
    PeerLink closedLink = link;
    link = null;
    if (closedLink != null) {
      closedLink.handleClose(reason);
    }
  }

  private static boolean isSentByPrimary(int type) {
    return switch (type) {
      case FrameTypes.APPEND,
          FrameTypes.COMMIT_NOTICE,
          FrameTypes.PING,
          FrameTypes.GRANT_QUERY,
          FrameTypes.DIGEST_CONFIRMATION ->
          true;
      default -> false;
    };
  }

  /** The first frame of the peer's link shows that it has moved to this connection. */
  private PeerSession getSession(int type) {
    if (session == null) {
      if (link == null || !hasFeature(WireSupport.SHARED_CONNECTION)) {
        throw new MalformedDataException(
            "frame type %d is not valid from a follower".formatted(type));
      }
      session = peers.createSession(this, link.getMember());
    }
    return session;
  }
}
