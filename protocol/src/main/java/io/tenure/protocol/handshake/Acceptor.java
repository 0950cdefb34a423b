package io.tenure.protocol.handshake;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.ScheduledTask;
import java.util.EnumMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the handshake on a listening port and passes each connection to the service for its role.
 */
public final class Acceptor {
  private static final int MAX_HELLO_BYTES = 4096;
  private static final long HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Serves the connections of one role. */
  public interface Service {
    /**
     * Returns the handler for the frames after {@code hello}. The {@link Welcome} has been sent.
     */
    ConnectionHandler acceptConnection(Connection connection, Hello hello);

    /** Returns why the service takes no connection now, or null. */
    default @Nullable Refusal findRefusal() {
      return null;
    }
  }

  private final EventLoop loop;
  private final Map<Role, Service> services = new EnumMap<>(Role.class);
  private UUID clusterId;
  private Member identity = Member.NONE;

  /** Creates an acceptor. A process that has no cluster yet passes {@link Hello#ANY_CLUSTER}. */
  public Acceptor(EventLoop loop, UUID clusterId) {
    this.loop = loop;
    this.clusterId = clusterId;
  }

  public void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  public void setIdentity(Member identity) {
    this.identity = identity;
  }

  /** Starts to accept {@code role}, which is refused as unavailable until then. */
  public void addService(Role role, Service service) {
    services.put(role, service);
  }

  /** Returns the first handler of a connection; pass this method to {@code Network.listen}. */
  public ConnectionHandler startHandshake(Connection connection) {
    connection.setMaxInboundFrameBytes(MAX_HELLO_BYTES);
    ScheduledTask timeout = loop.schedule(HELLO_TIMEOUT_NANOS, connection::close);
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            timeout.cancel();
            Refusal refusal = acceptHello(connection, type, body);
            if (refusal != null) {
              connection.send(refusal);
              connection.close();
            }
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            timeout.cancel();
          }
        };
    return new RefusingHandler(connection, handler);
  }

  private @Nullable Refusal acceptHello(Connection connection, int type, ByteReader body) {
    if (type != FrameTypes.HELLO) {
      return new Refusal(
          ErrorCode.INVALID_ARGUMENT,
          "first frame has type %d; expected type %d".formatted(type, FrameTypes.HELLO));
    }
    Hello hello = Hello.decode(body);
    WireSupport agreed = WireSupport.CURRENT.negotiateWith(hello.support());
    if (agreed == null) {
      return new Refusal(
          ErrorCode.UNSUPPORTED_VERSION,
          "wire version is %s; this server supports %s, so upgrade the %s"
              .formatted(
                  hello.support().formatVersions(),
                  WireSupport.CURRENT.formatVersions(),
                  hello.support().maxVersion() < WireSupport.CURRENT.minVersion()
                      ? "connecting client or server"
                      : "server"));
    }
    Principal principal = Principal.getPeer(connection);
    if (!principal.canConnectAs(hello.role())) {
      return new Refusal(
          ErrorCode.NOT_AUTHORIZED,
          "the credential of principal '%s' cannot open a %s connection%s"
              .formatted(
                  principal.getName(),
                  hello.role(),
                  hello.role() == Role.BOOTSTRAP ? "; that needs an admin's certificate" : ""));
    }
    if (!clusterId.equals(Hello.ANY_CLUSTER)
        && !hello.clusterId().equals(Hello.ANY_CLUSTER)
        && !hello.clusterId().equals(clusterId)) {
      return new Refusal(
          ErrorCode.WRONG_CLUSTER,
          "cluster id is %s; this server belongs to cluster %s"
              .formatted(hello.clusterId(), clusterId));
    }
    Service service = services.get(hello.role());
    if (service == null) {
      return new Refusal(
          ErrorCode.UNAVAILABLE, "this server is starting or does not serve role " + hello.role());
    }
    if (hello.targetNodeId() != PartitionConfig.NO_NODE
        && hello.targetNodeId() != identity.nodeId()) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "target node id is %d; this server is node %d"
              .formatted(hello.targetNodeId(), identity.nodeId()));
    }
    Refusal refusal = service.findRefusal();
    if (refusal != null) {
      return refusal;
    }
    connection.setMaxInboundFrameBytes(Connection.MAX_FRAME_BYTES);
    connection.send(
        new Welcome(clusterId, identity, loop.getNanos(), agreed.maxVersion(), agreed.features()));
    connection.setHandler(
        new RefusingHandler(connection, service.acceptConnection(connection, hello)));
    return null;
  }

  /** Tells the sender of a malformed frame why its connection closes. */
  private record RefusingHandler(Connection connection, ConnectionHandler delegate)
      implements ConnectionHandler {
    @Override
    public void onFrame(int type, ByteReader body) {
      try {
        delegate.onFrame(type, body);
      } catch (MalformedDataException exception) {
        connection.send(
            new Refusal(
                ErrorCode.INVALID_ARGUMENT,
                "malformed frame: %.1000s".formatted(exception.getMessage())));
        throw exception;
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      delegate.onClose(reason, detail);
    }

    @Override
    public void onWritable() {
      delegate.onWritable();
    }
  }
}
