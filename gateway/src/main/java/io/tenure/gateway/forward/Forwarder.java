package io.tenure.gateway.forward;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.node.Node;
import io.tenure.gateway.relay.FeedRelay;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.channel.Drain;
import io.tenure.protocol.channel.RawFrame;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.EndpointKind;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Forwards clients' channels and feed streams to the nodes. A standalone {@link Gateway} runs it,
 * and so does each node, for clients that cannot reach a primary. It performs no I/O of its own,
 * and every method runs on its event loop.
 */
public final class Forwarder {

  private static final int RENEWAL_CHECK_TICKS = 50;

  private final EventLoop loop;
  private final NodeConnections nodes;
  private final MapCache maps;
  private final NodeClockCache clocks;
  private final SharedRouteWatches routeWatches;
  private final CredentialTable credentials;
  private final MemoryBudget memory;
  private final boolean insideNode;
  private final SharedWatches watches = new SharedWatches(this);
  private final FeedRelay relay;
  private final RawFrame rawFrame = new RawFrame();
  private final Set<CallerConnection> callers = new LinkedHashSet<>();
  private final Set<WorkerSession> chargedSessions = new LinkedHashSet<>();
  private int clientCount;
  private long lastCallerId;
  private long tickCount;
  private boolean tickScheduled;
  private @Nullable Runnable onDrained;
  private boolean draining;

  /** The size of a forwarder's tables. */
  public record Usage(
      int clientCount,
      int feedStreamCount,
      int nodeConnectionCount,
      int channelCount,
      int credentialCount,
      int sharedWatchCount,
      int sharedFeedCount,
      long queuedBytes) {}

  Forwarder(
      EventLoop loop,
      NodeConnections nodes,
      ClusterMap map,
      MemoryBudget memory,
      boolean insideNode) {
    this.loop = loop;
    this.nodes = nodes;
    this.maps = new MapCache(map);
    this.clocks = new NodeClockCache(loop, nodes, map);
    this.routeWatches = new SharedRouteWatches(loop, nodes, map);
    this.credentials = new CredentialTable(loop, nodes);
    this.memory = memory;
    this.insideNode = insideNode;
    this.relay =
        new FeedRelay(
            memory.getOwnCaller().buffers(),
            () -> nodes.getCounters().increment(GatewayCounters.Event.RELAYED_FEED_FRAMES));
  }

  /** Makes a node forward for its clients, from its registration on. Call it on the node's loop. */
  public static void attachToNode(Node node, NodeContext context) {
    AtomicReference<@Nullable Forwarder> shared = new AtomicReference<>();
    Function<ClusterMap, Forwarder> factory =
        map -> {
          if (shared.get() == null) {
            NodeConnections nodes =
                new NodeConnections(context.loop(), context.network(), new GatewayCounters());
            nodes.setClusterId(context.clusterId());
            shared.set(
                new Forwarder(
                    context.loop(),
                    nodes,
                    map,
                    context.admission().memory(),
                    /* insideNode= */ true));
          }
          return Objects.requireNonNull(shared.get());
        };
    node.addService(Role.FORWARDING, factory.andThen(Forwarder::createRequestService));
    node.addService(Role.FORWARDED_FEED, factory.andThen(Forwarder::createFeedService));
  }

  /** Returns the service for connections that carry channels. */
  Acceptor.Service createRequestService() {
    return new ForwardingService() {
      @Override
      public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
        return new WorkerSession(Forwarder.this, connection, hello).start();
      }
    };
  }

  Acceptor.Service createFeedService() {
    return new ForwardingService() {
      @Override
      public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
        return new SplicedStream(Forwarder.this, connection, hello).start();
      }

      @Override
      public boolean forwardsHandshake() {
        return true;
      }
    };
  }

  /**
   * Refuses new clients and asks the others to move. Runs {@code callback} once the last has left,
   * or after {@code timeoutNanos}.
   */
  void drain(long timeoutNanos, Runnable callback) {
    draining = true;
    onDrained = callback;
    askClientsToMove(TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    loop.schedule(timeoutNanos, () -> List.copyOf(callers).forEach(CallerConnection::close));
    checkDrained();
  }

  /** {@code timeoutMillis} is 0 if their connections stay open. */
  void askClientsToMove(long timeoutMillis) {
    callers.stream()
        .filter(WorkerSession.class::isInstance)
        .forEach(caller -> caller.connection.send(new Drain(timeoutMillis)));
  }

  boolean isDraining() {
    return draining;
  }

  Usage measureUsage() {
    return new Usage(
        clientCount,
        callers.size() - clientCount,
        (int) nodes.streamConnections().filter(node -> node.findClock() != null).count(),
        nodes.streamConnections().mapToInt(NodeConnection::getChannelCount).sum(),
        credentials.getSize(),
        watches.getSize(),
        relay.countSharedStreams(),
        memory.getBuffers().getUsedBytes());
  }

  EventLoop getLoop() {
    return loop;
  }

  NodeConnections getNodes() {
    return nodes;
  }

  MapCache getMaps() {
    return maps;
  }

  NodeClockCache getClocks() {
    return clocks;
  }

  SharedRouteWatches getRouteWatches() {
    return routeWatches;
  }

  SharedWatches getWatches() {
    return watches;
  }

  FeedRelay getRelay() {
    return relay;
  }

  CredentialTable getCredentials() {
    return credentials;
  }

  GatewayCounters getCounters() {
    return nodes.getCounters();
  }

  RawFrame getRawFrame() {
    return rawFrame;
  }

  boolean isInsideNode() {
    return insideNode;
  }

  @Nullable NodeInfo findNode(int nodeId) {
    return maps.getMap().findNode(nodeId);
  }

  static String describeUnknownNode(int nodeId) {
    return "target node id is %d; the gateway's map has no such node".formatted(nodeId);
  }

  MemoryAccount createAccount(Principal principal) {
    return memory.createCaller(principal.getName(), ++lastCallerId).buffers();
  }

  /** Each tick measures the backlog of the charged sessions again. */
  void setCharged(WorkerSession session, boolean charged) {
    if (charged) {
      chargedSessions.add(session);
    } else {
      chargedSessions.remove(session);
    }
  }

  void addCaller(CallerConnection caller) {
    clientCount += callers.add(caller) && caller instanceof WorkerSession ? 1 : 0;
    scheduleTick();
  }

  void removeCaller(CallerConnection caller) {
    clientCount -= callers.remove(caller) && caller instanceof WorkerSession ? 1 : 0;
    checkDrained();
  }

  /** Closes the connections that hold {@code credential}, which discards its delegation. */
  void closeHolders(CallerCredential credential) {
    callers.stream()
        .filter(caller -> credential.holders.contains(caller.connection))
        .toList()
        .forEach(CallerConnection::close);
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(NodeConnections.TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    tickScheduled = false;

    List.copyOf(chargedSessions).forEach(WorkerSession::updateCharge);
    maps.answerRequests();
    routeWatches.handleTick();
    relay.handleTick();
    if (clientCount > 0 && !insideNode) {
      clocks.refreshIfDue();
    }
    if (++tickCount % RENEWAL_CHECK_TICKS == 0) {
      credentials.requestRenewals();
    }
    if (!callers.isEmpty() || !routeWatches.isEmpty()) {
      scheduleTick();
    }
  }

  private String describeStandby() {
    SiteState site = maps.getMap().getMode().site();
    return site.isPaired()
        ? "; run `tenure site` commands against the standby's nodes " + site.peerEndpoints()
        : "";
  }

  private void checkDrained() {
    Runnable callback = onDrained;
    if (callback != null && callers.isEmpty()) {
      onDrained = null;
      callback.run();
    }
  }

  private abstract class ForwardingService implements Acceptor.Service {
    @Override
    public EndpointKind getEndpointKind() {
      return EndpointKind.GATEWAY;
    }

    @Override
    public @Nullable Refusal findRefusal() {
      if (draining) {
        return new Refusal(ErrorCode.UNAVAILABLE, "this gateway is stopping");
      }
      // A node has no poll that would end the state.
      return nodes.isCutOff() && !insideNode
          ? new Refusal(
              ErrorCode.UNAVAILABLE,
              "this gateway reaches no node that is connected to the cluster" + describeStandby())
          : null;
    }
  }
}
