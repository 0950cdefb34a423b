package io.tenure.protocol.handshake;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.ProcessLimits;
import io.tenure.runtime.ScheduledTask;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the handshake on a listening port and passes each connection to the service for its role.
 */
public final class Acceptor {
  private static final int MAX_HELLO_BYTES = 4096;
  private static final long HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The roles of servers are not limited, because the cluster's size bounds them. */
  private static final Set<Role> CALLER_ROLES =
      EnumSet.of(Role.CLIENT, Role.FEED, Role.GATEWAY, Role.FORWARDING, Role.FORWARDED_FEED);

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

    default EndpointKind getEndpointKind() {
      return EndpointKind.SERVER;
    }

    /** Returns whether the service passes the hello to its target node, which answers it. */
    default boolean forwardsHandshake() {
      return false;
    }
  }

  private final EventLoop loop;
  private final Map<Role, Service> services = new EnumMap<>(Role.class);
  private final ConnectionTable handshakes;
  private final ConnectionTable sockets;
  private final ConnectionTable channels;
  private UUID clusterId;
  private Member identity = Member.NONE;
  private Member channelIdentity = Member.NONE;
  private LongSupplier termSupplier = () -> 0;
  private BooleanSupplier isolationCheck = () -> false;

  /** Creates an acceptor. A process that has no cluster yet passes {@link Hello#ANY_CLUSTER}. */
  public Acceptor(EventLoop loop, UUID clusterId) {
    this(loop, clusterId, ProcessLimits.getDescriptorShare(), Integer.MAX_VALUE);
  }

  /**
   * Creates an acceptor whose callers get half of {@code maxDescriptors}, and unfinished handshakes
   * an eighth.
   *
   * @param maxSessionCount what memory allows of callers' sockets, and again of channels
   */
  public Acceptor(EventLoop loop, UUID clusterId, int maxDescriptors, int maxSessionCount) {
    this.loop = loop;
    this.clusterId = clusterId;
    String memoryLimit = "which grows with caller_memory_bytes";
    handshakes =
        new ConnectionTable(
            loop, Math.min(maxDescriptors / 8, maxSessionCount), "counting those without a hello");
    channels = new ConnectionTable(loop, maxSessionCount, memoryLimit);
    sockets =
        maxDescriptors / 2 < maxSessionCount
            ? new ConnectionTable(loop, maxDescriptors / 2, "half of its limit of open files")
            : new ConnectionTable(loop, maxSessionCount, memoryLimit);
  }

  public void setClusterId(UUID clusterId) {
    this.clusterId = clusterId;
  }

  public void setIdentity(Member identity) {
    setIdentity(identity, () -> 0);
  }

  /**
   * Sets the node's identity. On channels its incarnation includes the site's present term, so that
   * a clock sample of the other site's node with the same id starts no session here.
   */
  public void setIdentity(Member identity, LongSupplier termSupplier) {
    this.termSupplier = termSupplier;
    this.identity = identity;
    channelIdentity =
        new Member(
            identity.nodeId(),
            SiteState.getFirstNumber(termSupplier.getAsLong()) + identity.incarnation());
  }

  /** Sets the source of {@link Welcome#isolated} for clients. */
  public void setIsolationCheck(BooleanSupplier isolationCheck) {
    this.isolationCheck = isolationCheck;
  }

  /** Starts to accept {@code role}, which is refused as unavailable until then. */
  public void addService(Role role, Service service) {
    services.put(role, service);
  }

  /** Returns the first handler of a connection; pass this method to {@code Network.listen}. */
  public ConnectionHandler startHandshake(Connection connection) {
    connection.setMaxInboundFrameBytes(MAX_HELLO_BYTES);
    ScheduledTask timeout = loop.schedule(HELLO_TIMEOUT_NANOS, connection::close);
    handshakes.makeRoom(connection); // It succeeds, because none of those has sent a frame.
    return new Handshake(connection, timeout).entry;
  }

  /**
   * Returns a client's session on a channel without a handshake, or null if the client expects
   * another node or incarnation than this one, or may not connect.
   */
  public @Nullable ConnectionHandler startSession(
      Connection channel, Member target, long features) {
    Service service = services.get(Role.CLIENT);
    if (service == null
        || !target.equals(channelIdentity)
        || !Principal.getPeer(channel).canConnectAs(Role.CLIENT)
        || service.findRefusal() != null) {
      return null;
    }
    int version = WireSupport.CURRENT.maxVersion();
    WireSupport support = new WireSupport(version, version, features);
    Hello hello = new Hello(clusterId, Role.CLIENT, Member.NONE, support, target.nodeId(), 0);
    return new RefusingHandler(channel, service.acceptConnection(channel, hello));
  }

  /**
   * Counts a result of {@link #startSession} toward the limit of channels, or returns a refusal.
   */
  public @Nullable Refusal countSession(Connection channel, ConnectionHandler session) {
    Refusal refusal = channels.makeRoom(channel);
    if (refusal == null) {
      channel.setHandler(channels.addConnection(channel, session));
    }
    return refusal;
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
          AuditLog.recordDenial(
              connection,
              "the credential of principal '%s' cannot open a %s connection%s"
                  .formatted(
                      principal.getName(),
                      hello.role(),
                      hello.role() == Role.BOOTSTRAP
                          ? "; that needs an admin's certificate"
                          : "")));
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
    if (!service.forwardsHandshake()
        && hello.targetNodeId() != PartitionConfig.NO_NODE
        && hello.targetNodeId() != identity.nodeId()) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "target node id is %d; this server is node %d"
              .formatted(hello.targetNodeId(), identity.nodeId()));
    }
    ConnectionTable table =
        connection instanceof VirtualConnection
            ? channels
            : CALLER_ROLES.contains(hello.role()) ? sockets : null;
    Refusal refusal = service.findRefusal();
    if (refusal == null && table != null) {
      refusal = table.makeRoom(connection);
    }
    if (refusal != null) {
      return refusal;
    }
    connection.setMaxInboundFrameBytes(Connection.MAX_FRAME_BYTES);
    if (!service.forwardsHandshake()) {
      connection.send(
          new Welcome(
              clusterId,
              hello.role() == Role.GATEWAY || connection instanceof VirtualConnection
                  ? channelIdentity
                  : identity,
              loop.getNanos(),
              agreed.maxVersion(),
              agreed.features(),
              service.getEndpointKind(),
              hello.role() == Role.CLIENT && isolationCheck.getAsBoolean(),
              hello.role() == Role.CLIENT ? termSupplier.getAsLong() : 0));
    }
    ConnectionHandler handler =
        new RefusingHandler(connection, service.acceptConnection(connection, hello));
    connection.setHandler(table == null ? handler : table.addConnection(connection, handler));
    return null;
  }

  /** Waits for the hello of one connection. */
  private final class Handshake implements ConnectionHandler {
    private final Connection connection;
    private final ScheduledTask timeout;
    final ConnectionTable.Entry entry;

    Handshake(Connection connection, ScheduledTask timeout) {
      this.connection = connection;
      this.timeout = timeout;
      this.entry = handshakes.addConnection(connection, new RefusingHandler(connection, this));
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      timeout.cancel();
      entry.remove();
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
