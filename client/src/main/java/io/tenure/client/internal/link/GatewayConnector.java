package io.tenure.client.internal.link;

import io.tenure.protocol.Role;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.handshake.Hello;
import io.tenure.runtime.Address;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens channels to nodes through one of several gateways, and moves to another when that one
 * fails, falls silent or drains. The next connection is established before the last is given up, so
 * a gateway that was only slow keeps its clients.
 *
 * <p>A move is a disconnection of every node link. Their calls are sent again under the same
 * request ids (R10), so nothing depends on what the old gateway still forwards.
 */
final class GatewayConnector {
  private static final int MAX_DOUBLINGS = 3;

  /** Spreads the standby connections of clients that start or move together. */
  private static final long MAX_STANDBY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final NodeLinks pool;
  private final List<EndpointLink> gateways = new ArrayList<>();

  /** The links that have a channel on {@link #current}, or wait for one. */
  private final Set<NodeLink> users = new LinkedHashSet<>();

  private final Map<Connection, ConnectionHandler> splicedStreams = new LinkedHashMap<>();
  private @Nullable GatewayReturn gatewayReturn;
  private EndpointLink current;
  private int candidateIndex;
  private int doublingCount;
  private boolean bypassed;
  private boolean closed;
  private long standbyNanos = Long.MAX_VALUE;
  private long lastTick;
  private long lastResponseNanos;

  /** Starts with the first of {@code addresses}. */
  GatewayConnector(NodeLinks pool, List<Address> addresses, Role role) {
    this.pool = pool;
    addresses.forEach(address -> gateways.add(new EndpointLink(pool, address, role, this)));
    if (addresses.size() == 1
        && role == Role.CLIENT) { // The address may be that of a load balancer.
      gateways.add(new EndpointLink(pool, addresses.get(0), role, this));
    }
    current = gateways.get(0);
  }

  /** Makes the client return to {@code address}, one of the gateways, whenever that one works. */
  void preferGateway(Address address) {
    EndpointLink preferred =
        gateways.stream()
            .filter(link -> link.getAddress().equals(address))
            .findFirst()
            .orElseThrow();
    gatewayReturn =
        new GatewayReturn(
            pool,
            preferred,
            () -> {
              if (current != preferred && preferred.getMultiplexer() != null) {
                moveTo(preferred, pool.getLoop().getNanos());
              }
            });
  }

  /**
   * Keeps a connection to another gateway, if there is one, so that the clients of a failed gateway
   * do not all wait for handshakes.
   */
  void enableStandby() {
    if (listAddresses().size() > 1) {
      scheduleStandby(pool.getLoop().getNanos());
    }
  }

  EndpointLink getCurrent() {
    return current;
  }

  List<EndpointLink> getGateways() {
    return gateways;
  }

  /** Returns every address once, from the current one. */
  List<Address> listAddresses() {
    List<EndpointLink> rotated = new ArrayList<>(gateways);
    Collections.rotate(rotated, -gateways.indexOf(current));
    return rotated.stream().map(Link::getAddress).distinct().toList();
  }

  /**
   * Returns how often the silence timeout is doubled: once for each move without a response in
   * between, because a slow network is silent while it carries a large frame.
   */
  int getDoublingCount() {
    return doublingCount;
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  void recordResponse(long nowNanos) {
    lastResponseNanos = nowNanos;
    current.lastUseNanos = nowNanos;
    doublingCount = 0;
    bypassed = false;
    current.recordResponse();
    if (nowNanos >= standbyNanos) { // A client with few calls has hardly any in flight at a tick.
      checkStandby(nowNanos);
    }
  }

  /** Starts a move, because this gateway fails in a way that its own connection does not show. */
  void markBypassed() {
    bypassed = true;
  }

  /** Returns the gateway to which a move would need no handshake, or null. */
  @Nullable EndpointLink findStandby() {
    for (EndpointLink gateway : gateways) {
      if (gateway != current && isReady(gateway)) {
        return gateway;
      }
    }
    return null;
  }

  private static boolean isReady(EndpointLink gateway) {
    return gateway.getMultiplexer() != null && !gateway.isSuspected() && !gateway.isDraining();
  }

  /** Returns a channel, or null. Then {@code link} is opened when a gateway is ready. */
  @Nullable Connection openChannel(NodeLink link, long nowNanos) {
    Multiplexer multiplexer = addUser(link, nowNanos);
    return multiplexer == null
        ? null
        : multiplexer.openChannel(link.getNodeId(), 0, link.isUrgent(), link);
  }

  /** Returns the multiplexer for the next channel of {@code link}, or null like the above. */
  @Nullable Multiplexer addUser(NodeLink link, long nowNanos) {
    users.add(link);
    current.openConnection(nowNanos, false);
    return current.getMultiplexer();
  }

  void removeUser(NodeLink link) {
    users.remove(link);
  }

  /** Opens a connection that the gateway splices to a node. It is closed by a move. */
  Connection openSplicedStream(Hello hello, ConnectionHandler handler) {
    Connection connection = pool.getNetwork().connect(current.getAddress(), handler);
    connection.send(hello);
    splicedStreams.put(connection, handler);
    return connection;
  }

  boolean hasSplicedStreams() {
    if (!splicedStreams.isEmpty()) {
      splicedStreams.keySet().removeIf(connection -> !connection.isOpen());
    }
    return !splicedStreams.isEmpty();
  }

  /** Checks the current gateway, and looks for another if it is unfit. */
  void checkLiveness(long tick, long nowNanos, ProbePriority priority) {
    if (tick != lastTick) {
      lastTick = tick;
      current.checkLiveness(tick, nowNanos, priority);
      if (isMoveNeeded()) {
        selectGateway(nowNanos);
        for (EndpointLink gateway : gateways) {
          if (gateway.isOpen()) {
            gateway.checkLiveness(tick, nowNanos, priority);
          }
        }
      } else {
        checkStandby(nowNanos);
        if (gatewayReturn != null
            && !gatewayReturn.getPreferred().getAddress().equals(current.getAddress())) {
          gatewayReturn.runStep(users, tick, nowNanos);
        }
      }
    }
  }

  /** Opens a standby connection, or probes it if it may be needed at the next tick. */
  private void checkStandby(long nowNanos) {
    boolean due = nowNanos >= standbyNanos;
    if (due) {
      scheduleStandby(nowNanos);
    }
    for (EndpointLink gateway : gateways) {
      if (gateway != current
          && gateway.isOpen()
          && !gateway.isSuspected()
          && !gateway.isDraining()) {
        gateway.lastUseNanos = nowNanos;
        if (current.isProbeOverdue()) {
          gateway.sendProbe(nowNanos);
        }
        return;
      }
    }
    if (due) {
      openNextGateway(nowNanos);
    }
  }

  private void scheduleStandby(long nowNanos) {
    standbyNanos =
        nowNanos
            + pool.getLoop()
                .getRandom()
                .nextLong(MAX_STANDBY_DELAY_NANOS / 4, MAX_STANDBY_DELAY_NANOS);
  }

  /** Handles a completed handshake or a drain. */
  void handleStateChange(EndpointLink gateway) {
    long nowNanos = pool.getLoop().getNanos();
    if (gateway != current && gateway.isDraining()) {
      gateway.closeConnection();
    } else if (isMoveNeeded()) {
      selectGateway(nowNanos);
    } else if (gateway == current) {
      List.copyOf(users).forEach(link -> link.openIfAwaited(nowNanos));
    }
  }

  void handleDisconnect(EndpointLink gateway) {
    if (gateway == current) {
      disconnectUsers();
    }
    long nowNanos = pool.getLoop().getNanos();
    if (isMoveNeeded()
        && (!users.isEmpty() || hasSplicedStreams() || (gateway == current && isInUse(nowNanos)))) {
      selectGateway(nowNanos);
    }
  }

  /** A client has no channel between its calls, and its next call should find a gateway ready. */
  private boolean isInUse(long nowNanos) {
    return lastResponseNanos != 0 && nowNanos - lastResponseNanos < pool.getIdleTimeoutNanos();
  }

  void close() {
    closed = true;
    gateways.forEach(Link::closeConnection);
  }

  private boolean isMoveNeeded() {
    return (current.isSuspected() || current.isDraining() || bypassed) && !closed;
  }

  /** Moves to a ready gateway. Otherwise connects to the next, unless one is on its way. */
  private void selectGateway(long nowNanos) {
    for (EndpointLink gateway : gateways) {
      if (gateway != current && isReady(gateway) && !gateway.isProbePending()) {
        moveTo(gateway, nowNanos);
        return;
      }
    }
    if (gateways.stream()
        .noneMatch(
            link ->
                link != current && link.isOpen() && !link.isSuspected() && !link.isDraining())) {
      openNextGateway(nowNanos);
    }
  }

  private void openNextGateway(long nowNanos) {
    for (int count = 0; count < gateways.size(); count++) {
      candidateIndex = (candidateIndex + 1) % gateways.size();
      EndpointLink candidate = gateways.get(candidateIndex);
      if (candidate != current
          && !candidate.isOpen()
          && candidate.openConnection(nowNanos, false)) {
        return;
      }
    }
  }

  private void moveTo(EndpointLink gateway, long nowNanos) {
    EndpointLink previous = current;
    current = gateway;
    bypassed = false;
    gateway.lastUseNanos = nowNanos;
    if (previous.isOpen() && previous.isSuspected()) {
      doublingCount = Math.min(doublingCount + 1, MAX_DOUBLINGS);
    }
    if (gatewayReturn != null && gatewayReturn.getPreferred() == previous) {
      gatewayReturn.recordDeparture(nowNanos);
    }
    if (standbyNanos != Long.MAX_VALUE) {
      scheduleStandby(nowNanos);
    }
    previous.closeConnection();
    disconnectUsers();
    Map<Connection, ConnectionHandler> streams = new LinkedHashMap<>(splicedStreams);
    splicedStreams.clear();
    streams.forEach(
        (connection, handler) -> {
          if (connection.isOpen()) {
            connection.close();
            handler.onClose(CloseReason.RESET, "the client has moved to another gateway");
          }
        });
  }

  /** The gateway's failure is not the nodes', so their links get no backoff. */
  private void disconnectUsers() {
    List<NodeLink> links = List.copyOf(users);
    users.clear();
    links.forEach(NodeLink::closeConnection);
  }
}
