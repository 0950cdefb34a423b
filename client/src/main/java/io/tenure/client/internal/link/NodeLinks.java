package io.tenure.client.internal.link;

import io.tenure.client.ClientOptions;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One client's links, one per address. Pins the cluster id and closes idle connections. */
public final class NodeLinks {
  private final EventLoop loop;
  private final Network network;
  private final ClientCounters counters;
  private final NodeLink.Listener listener;
  private final long idleTimeoutNanos;
  private final Map<Address, NodeLink> linksByAddress = new LinkedHashMap<>();
  private final RecoveryBudget budget = new RecoveryBudget();
  private final Set<NodeLink> linksAwaitingHandshake = new LinkedHashSet<>();
  private volatile UUID clusterId = Hello.ANY_CLUSTER;
  private @Nullable ScheduledTask idleTimer;
  private long restoreId;

  public NodeLinks(
      ClientRuntime runtime,
      ClientOptions options,
      ClientCounters counters,
      NodeLink.Listener listener) {
    this.loop = runtime.loop();
    this.network = runtime.network();
    this.counters = counters;
    this.listener = listener;
    this.idleTimeoutNanos = options.getIdleTimeout().toNanos();
  }

  public NodeLink getLink(Address address) {
    NodeLink link = linksByAddress.get(address);
    if (link == null) {
      link = new NodeLink(this, loop, address);
      linksByAddress.put(address, link);
    }
    return link;
  }

  /**
   * Drops every link but {@code link}, which becomes the link of {@code address}. An endpoint's
   * address may differ from the one in the map.
   */
  public void retainLink(NodeLink link, Address address) {
    linksByAddress.remove(link.getAddress());
    closeLinks();
    link.setAddress(address);
    linksByAddress.put(address, link);
    scheduleIdleCheck(idleTimeoutNanos);
  }

  public void closeLinks() {
    List.copyOf(linksByAddress.values()).forEach(NodeLink::closeConnection);
    linksByAddress.clear();
    linksAwaitingHandshake.clear();
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
  }

  NodeLink.Listener getListener() {
    return listener;
  }

  public RecoveryBudget getBudget() {
    return budget;
  }

  /**
   * Ends the links' waits for their turns, because nodes that failed together often return
   * together.
   */
  void clearReconnectTurns() {
    budget.clearReconnectTurns();
    linksByAddress.values().forEach(NodeLink::clearReconnectTurn);
  }

  /**
   * Returns whether {@code link} may connect now. Otherwise it is opened after another handshake.
   */
  boolean tryStartHandshake(NodeLink link, long nowNanos) {
    if (budget.handshakes.tryAcquire(nowNanos)) {
      return true;
    }
    linksAwaitingHandshake.add(link);
    return false;
  }

  void endHandshake() {
    budget.handshakes.release();
    if (!linksAwaitingHandshake.isEmpty()) {
      loop.defer(this::openWaitingLinks);
    }
  }

  private void openWaitingLinks() {
    while (budget.handshakes.isAvailable() && !linksAwaitingHandshake.isEmpty()) {
      NodeLink link = linksAwaitingHandshake.iterator().next();
      linksAwaitingHandshake.remove(link);
      link.openConnectionInTurn(loop.getNanos());
    }
  }

  public List<NodeLink> listHealthyLinks() {
    return linksByAddress.values().stream()
        .filter(link -> link.isOpen() && !link.isSuspected())
        .toList();
  }

  public void setRestoreId(long restoreId) {
    this.restoreId = restoreId;
  }

  public UUID getClusterId() {
    return clusterId;
  }

  /** Returns whether {@code nodeClusterId} is the id from the first handshake. */
  boolean pinClusterId(UUID nodeClusterId) {
    if (clusterId.equals(Hello.ANY_CLUSTER)) {
      clusterId = nodeClusterId;
    }
    return clusterId.equals(nodeClusterId);
  }

  Connection openConnection(NodeLink link) {
    counters.connectionAttempts.incrementAndGet();
    Connection connection = network.connect(link.getAddress(), link);
    connection.send(new Hello(clusterId, Role.CLIENT, Member.NONE).withRestoreId(restoreId));
    scheduleIdleCheck(idleTimeoutNanos);
    return connection;
  }

  void countConnection(Address address, boolean reopened) {
    counters.countConnection(address);
    if (reopened) {
      counters.connectionsReopened.incrementAndGet();
    }
  }

  private void scheduleIdleCheck(long delayNanos) {
    if (idleTimer == null) {
      idleTimer = loop.schedule(delayNanos, this::closeIdleConnections);
    }
  }

  private void closeIdleConnections() {
    idleTimer = null;
    long nowNanos = loop.getNanos();
    for (NodeLink link : List.copyOf(linksByAddress.values())) {
      if (link.isOpen() && nowNanos - link.getLastUseNanos() >= idleTimeoutNanos) {
        link.closeConnection();
      } else if (link.isOpen()) {
        scheduleIdleCheck(idleTimeoutNanos / 2);
      }
    }
  }
}
