package io.tenure.server.raft;

import io.tenure.core.heartbeat.ThreadHeartbeat;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Best-effort delivery of envelopes between managers. Each manager sends on connections that it
 * opened and receives on those that it accepted.
 */
final class ManagerLinks implements Acceptor.Service {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManagerLinks.class);

  /**
   * A connection is closed after this many ticks without an envelope from its peer, so that TCP's
   * retransmission backoff does not outlast a partition.
   */
  private static final int IDLE_TIMEOUT_TICKS = 30;

  /** Exceeds the interval of a heartbeat thread's keepalives. */
  private static final int HEARTBEAT_IDLE_TIMEOUT_TICKS = 200;

  private final Network network;
  private final Consumer<RaftProto.Envelope> receiver;
  private final Consumer<Address> refusalListener;
  private final Map<Address, OutboundLink> outboundLinks = new LinkedHashMap<>();
  private final Set<Link> openLinks = new LinkedHashSet<>();
  private Consumer<Member> busyListener = _ -> {};
  private String lastRefusalMessage = "";

  ManagerLinks(
      Network network, Consumer<RaftProto.Envelope> receiver, Consumer<Address> refusalListener) {
    this.network = network;
    this.receiver = receiver;
    this.refusalListener = refusalListener;
  }

  /** Sets the receiver of {@link BusyHeartbeats}. */
  void setBusyListener(Consumer<Member> busyListener) {
    this.busyListener = busyListener;
  }

  /** Sends {@code envelope}, or drops it if the connection's queue is full. */
  void sendEnvelope(Address address, RaftProto.Envelope envelope) {
    OutboundLink link = outboundLinks.get(address);
    if (link == null) {
      link =
          openLink(
              address,
              envelope.getClusterId().isEmpty()
                  ? Hello.ANY_CLUSTER
                  : UUID.fromString(envelope.getClusterId()));
    }
    if (link.getConnection().isWritable()) {
      link.getConnection().send(new ProtobufFrame(FrameTypes.MANAGER_ENVELOPE, envelope));
    }
  }

  /** Counts one tick, and closes the connections that reached the idle timeout. */
  void closeIdleLinks() {
    for (Link link : List.copyOf(openLinks)) {
      if (++link.idleTicks
          > (link instanceof HeartbeatLink ? HEARTBEAT_IDLE_TIMEOUT_TICKS : IDLE_TIMEOUT_TICKS)) {
        link.close();
      }
    }
  }

  void closeAllLinks() {
    List.copyOf(openLinks).forEach(Link::close);
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    Link link = hello.sender().equals(Member.NONE) ? new InboundLink() : new HeartbeatLink();
    link.open(connection);
    return link;
  }

  private OutboundLink openLink(Address address, UUID clusterId) {
    OutboundLink link = new OutboundLink(address, clusterId);
    link.open(network.connect(address, link));
    link.getConnection().send(new Hello(clusterId, Role.MANAGER, Member.NONE));
    outboundLinks.put(address, link);
    return link;
  }

  private abstract class Link implements ConnectionHandler {
    int idleTicks;
    private @Nullable Connection connection;

    void open(Connection connection) {
      this.connection = connection;
      openLinks.add(this);
    }

    Connection getConnection() {
      return Objects.requireNonNull(connection);
    }

    void close() {
      openLinks.remove(this);
      getConnection().close();
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      close();
    }
  }

  private final class InboundLink extends Link {
    @Override
    public void onFrame(int type, ByteReader body) {
      RaftProto.Envelope envelope =
          ProtobufFrame.decode(
              type, FrameTypes.MANAGER_ENVELOPE, body, RaftProto.Envelope.parser());
      idleTicks = 0;
      Link reverseLink =
          outboundLinks.get(GroupMember.decodeAddress(envelope.getSender().getAddress()));
      if (reverseLink != null) {
        reverseLink.idleTicks = 0;
      }
      receiver.accept(envelope);
    }
  }

  private final class HeartbeatLink extends Link {
    @Override
    public void onFrame(int type, ByteReader body) {
      if (type != FrameTypes.THREAD_HEARTBEAT) {
        throw new MalformedDataException(
            "frame has type %d; expected type %d".formatted(type, FrameTypes.THREAD_HEARTBEAT));
      }
      ThreadHeartbeat heartbeat = ThreadHeartbeat.decode(body);
      idleTicks = 0;
      if (heartbeat.busy()) {
        busyListener.accept(heartbeat.sender());
      } else if (getConnection().isWritable()) {
        getConnection().send(heartbeat);
      }
    }
  }

  private final class OutboundLink extends Link {
    private final Address address;
    private final UUID clusterId;
    private boolean established;

    OutboundLink(Address address, UUID clusterId) {
      this.address = address;
      this.clusterId = clusterId;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      established = type == FrameTypes.WELCOME;
      if (type == FrameTypes.REFUSAL) {
        String message = Refusal.decode(body).message();
        if (!message.equals(lastRefusalMessage)) {
          lastRefusalMessage = message;
          LOGGER.warn("Manager {} refused the connection: {}", address, message);
        }
      }
    }

    @Override
    void close() {
      super.close();
      outboundLinks.remove(address);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      close();
      if (reason == CloseReason.REFUSED) {
        refusalListener.accept(address);
      } else if (established) {
        // An immediate attempt tells a dead process from a broken connection.
        openLink(address, clusterId);
      }
    }
  }
}
