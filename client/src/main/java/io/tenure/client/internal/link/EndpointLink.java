package io.tenure.client.internal.link;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.channel.NodeClocks;
import io.tenure.protocol.handshake.EndpointKind;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The link to whatever listens at an address. It fetches maps, and carries channels if the peer is
 * a gateway or a node that forwards.
 */
public final class EndpointLink extends Link {
  private final @Nullable GatewayConnector owner;
  private Role role;
  private @Nullable Multiplexer multiplexer;
  private Map<Integer, RouteWatch> watchesByPartition = Map.of();

  /**
   * When the watches are sent again if they are still needed, well before the gateway ends them.
   */
  private long watchEndNanos;

  private boolean draining;

  EndpointLink(NodeLinks pool, Address address, Role role, @Nullable GatewayConnector owner) {
    super(pool, address);
    this.role = role;
    this.owner = owner;
  }

  /** Returns null unless the link can carry channels now. */
  @Nullable Multiplexer getMultiplexer() {
    return multiplexer;
  }

  /** Returns whether the peer has asked its clients to move. */
  boolean isDraining() {
    return draining;
  }

  /** Returns whether the peer is a gateway that watches the replicas for its clients. */
  public boolean canWatchRoutes() {
    return multiplexer != null && OnDemandLinks.isSupported(getWelcome());
  }

  /** Sends {@code watch} unless it is pending. It needs {@link #canWatchRoutes}. */
  public void watchRoute(RouteWatch watch, long nowNanos) {
    if (nowNanos >= watchEndNanos) {
      watchEndNanos = nowNanos + RouteWatch.GATEWAY_LIFETIME_NANOS / 2;
      watchesByPartition = new HashMap<>();
    }
    if (!watch.equals(watchesByPartition.put(watch.partition(), watch))) {
      sendFrame(watch);
    }
  }

  public boolean isWatching(RouteWatch watch) {
    return loop.getNanos() < watchEndNanos
        && watch.equals(watchesByPartition.get(watch.partition()));
  }

  @Override
  Connection createConnection(long nowNanos) {
    return pool.openSocket(getAddress(), pool.createHello(role, PartitionConfig.NO_NODE), this);
  }

  @Override
  boolean isIdleSince(long nanos) {
    return super.isIdleSince(nanos) && (multiplexer == null || multiplexer.getChannelCount() == 0);
  }

  @Override
  boolean hasOwnSocket() {
    return true;
  }

  /** A node that does not forward is asked rarely, because the call's own link is retried too. */
  @Override
  long getMinReconnectNanos() {
    return role == Role.FORWARDING ? DelayEstimator.MAX_TIMEOUT_NANOS : 0;
  }

  @Override
  int getTimeoutTicks() {
    return super.getTimeoutTicks() << (owner == null ? 0 : owner.getDoublingCount());
  }

  @Override
  void handleClock(long peerNanos, long requestNanos, long nowNanos, boolean handshake) {
    if (!handshake || owner == null) {
      return;
    }
    if (Objects.requireNonNull(getWelcome()).endpointKind() == EndpointKind.GATEWAY) {
      multiplexer = new Multiplexer(loop, getConnection());
      owner.handleStateChange(this);
    } else if (role == Role.CLIENT) {
      role = Role.FORWARDING; // A node among the endpoints of a gateway's client.
      closeConnection();
    } else {
      failConnection(ErrorCode.UNAVAILABLE, "the endpoint does not forward", false);
    }
  }

  @Override
  void handleFrame(int type, ByteReader body) {
    if (type == FrameTypes.DRAIN) {
      draining = true;
      if (owner != null) {
        owner.handleStateChange(this);
      }
    } else if (type == FrameTypes.ROUTE_NOTICE) {
      RouteNotice notice = RouteNotice.decode(body);
      if (watchesByPartition.containsKey(notice.config().partition())) {
        watchesByPartition.remove(notice.config().partition());
        pool.getListener().onRouteNotice(this, notice);
      }
    } else if (type == FrameTypes.NODE_CLOCKS) {
      pool.getOnDemandLinks().addSamples(NodeClocks.decode(body));
    } else if (multiplexer == null || !multiplexer.handleFrame(type, body)) {
      throw new MalformedDataException("unexpected frame type " + type);
    }
  }

  @Override
  void handleDisconnect() {
    multiplexer = null;
    draining = false;
    watchEndNanos = 0;
    if (owner != null) {
      owner.handleDisconnect(this);
    }
  }

  @Override
  public void onWritable() {
    if (multiplexer != null) {
      multiplexer.handleWritable();
    }
  }
}
