package io.tenure.client.internal.link;

import io.tenure.client.ClientOptions;
import io.tenure.client.internal.support.ClientCounters;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.protocol.channel.StartedChannel;
import io.tenure.protocol.handshake.EndpointKind;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.UnslewedTime;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's links, and the choice of a call's path to its node: a socket, or a channel through a
 * gateway. Pins the cluster id and closes idle connections.
 */
public final class NodeLinks {
  /** With more than this ahead of it in either direction, a renewal takes a second connection. */
  private static final long BULK_BYTES = 64 << 10;

  /** While a primary is down, no forwarder reaches it, and each change costs a handshake. */
  private static final long FORWARDER_CHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClientRuntime runtime;
  private final EventLoop loop;
  private final @Nullable UnslewedTime unslewedTime;
  private final ClientCounters counters;
  private final LinkListener listener;
  private final @Nullable ChannelProvider channels;
  private final long idleTimeoutNanos;
  private final List<Address> endpoints;
  private final DelayEstimator delayEstimator = new DelayEstimator();
  private final RetryTokens retryTokens = new RetryTokens();
  private final RetryTokens searchTokens = new RetryTokens();
  private final OnDemandLinks onDemandLinks;
  private final Map<Address, EndpointLink> endpointLinks = new LinkedHashMap<>();
  private final Set<NodeLink> retainedLinks = new LinkedHashSet<>();
  private @Nullable NodeLink[] linksByNodeId = new NodeLink[0];

  /** Null for a direct client. */
  private @Nullable GatewayConnector gateway;

  /** The second connection to the gateway. Null until its first need. */
  private @Nullable GatewayConnector urgentGateway;

  /** The node or other gateway through which suspected nodes are tried. Null until then. */
  private @Nullable GatewayConnector forwarder;

  /** Null until a renewal through a gateway is late. */
  private @Nullable GatewayComparison gatewayComparison;

  private @Nullable PushListener pushListener;
  private @Nullable Supplier<List<Address>> endpointSupplier;
  private volatile UUID clusterId = Hello.ANY_CLUSTER;
  private @Nullable ScheduledTask idleTimer;
  private long bytesInFlight;
  private long receivedBytes;
  private long slowFrameNanos = Long.MIN_VALUE;

  /** When a slow frame was last seen on a socket on which a snapshot's scan waited. */
  private long slowPageNanos = Long.MIN_VALUE;

  private long lastHandshakeNanos;
  private long restoreId;
  private long nextForwarderChangeNanos = Long.MIN_VALUE;
  private boolean closed;

  /** With {@code channels}, the node links use those instead of sockets. */
  public NodeLinks(
      ClientRuntime runtime,
      ClientOptions options,
      ClientCounters counters,
      LinkListener listener,
      @Nullable ChannelProvider channels) {
    this.channels = channels;
    this.runtime = runtime;
    this.loop = runtime.loop();
    LongSupplier unslewedClock = runtime.unslewedClock();
    this.unslewedTime = unslewedClock == null ? null : new UnslewedTime(loop, unslewedClock);
    this.onDemandLinks = new OnDemandLinks(loop);
    this.lastHandshakeNanos = loop.getNanos();
    this.counters = counters;
    this.listener = listener;
    this.idleTimeoutNanos = options.getIdleTimeout().toNanos();
    this.endpoints = options.getEndpoints().stream().map(Address::parse).toList();
  }

  public List<Address> getEndpoints() {
    return endpointSupplier == null ? endpoints : endpointSupplier.get();
  }

  public void setEndpointSupplier(Supplier<List<Address>> endpointSupplier) {
    this.endpointSupplier = endpointSupplier;
  }

  public DelayEstimator getDelayEstimator() {
    return delayEstimator;
  }

  /** Returns the budget of retries and reconnects. */
  public RetryTokens getRetryTokens() {
    return retryTokens;
  }

  /** Returns the budget of route watches, map polls and probes. */
  public RetryTokens getSearchTokens() {
    return searchTokens;
  }

  public UUID getClusterId() {
    return clusterId;
  }

  public void setRestoreId(long restoreId) {
    this.restoreId = restoreId;
  }

  public void setPushListener(PushListener pushListener) {
    this.pushListener = pushListener;
  }

  public EndpointLink getEndpointLink(Address address) {
    return endpointLinks.computeIfAbsent(
        address, unused -> new EndpointLink(this, address, Role.CLIENT, null));
  }

  /** Closes the links of a failed bootstrap, so that the next one starts without their failures. */
  public void discardEndpointLinks() {
    List.copyOf(endpointLinks.values()).forEach(Link::closeConnection);
    endpointLinks.clear();
  }

  /** Returns the link to the current gateway, or null for a direct client. */
  public @Nullable EndpointLink findGatewayLink() {
    return gateway == null ? null : gateway.getCurrent();
  }

  /** Returns the node's link. One to an earlier address of the node is closed. */
  public NodeLink getLink(int nodeId, Address address) {
    if (nodeId >= linksByNodeId.length) {
      linksByNodeId = Arrays.copyOf(linksByNodeId, Math.max(nodeId + 1, 2 * linksByNodeId.length));
    }
    NodeLink link = linksByNodeId[nodeId];
    if (link != null && link.getAddress().equals(address)) {
      return link;
    }
    NodeLink newLink = new NodeLink(this, nodeId, address, false, false);
    linksByNodeId[nodeId] = newLink;
    if (link != null) {
      // Deferred, because the disconnection dispatches calls.
      loop.defer(() -> streamWithAlternatives(link).toList().forEach(Link::closeConnection));
    }
    return newLink;
  }

  /** Forgets a closed link, unless it has an alternative or remembers a failure. */
  void removeLink(NodeLink link) {
    NodeLink first = findLink(link.getNodeId());
    if (first != null && first.urgentLink == link && isDisposable(link)) {
      first.urgentLink = null;
    }
    if (first != null && isDisposable(first)) {
      linksByNodeId[link.getNodeId()] = null;
    }
  }

  private static boolean isDisposable(NodeLink link) {
    return !link.isOpen()
        && link.isUnused()
        && !link.isSuspected()
        && link.urgentLink == null
        && link.forwardedLink == null;
  }

  /** Returns the node's link, or null if it has none. */
  public @Nullable NodeLink findLink(int nodeId) {
    return nodeId >= 0 && nodeId < linksByNodeId.length ? linksByNodeId[nodeId] : null;
  }

  /** Notes that the map shows the node as down. */
  public void markDown(int nodeId) {
    streamWithAlternatives(findLink(nodeId)).forEach(NodeLink::markDown);
  }

  /** Returns the link on which {@code call} reaches the node. */
  public NodeLink selectLink(int nodeId, Address address, Call call, long nowNanos) {
    NodeLink link = getLink(nodeId, address);
    if (call.isRenewal()
        && (gateway != null || link.urgentLink != null || link.getBytesInFlight() > BULK_BYTES)) {
      link = getUrgentLink(link);
    } else if (startsLease(call.operation) && link.getBytesInFlight() > BULK_BYTES) {
      // The grant will be slow, so its first renewal has no time for a handshake.
      getUrgentLink(link).openConnection(nowNanos, false);
    }
    NodeLink forwardedLink = link.forwardedLink;
    if (forwardedLink != null && link.isSuspected() && forwardedLink.isHealthy()) {
      link.openConnection(nowNanos, false); // Its first frame ends the forwarding.
      return forwardedLink;
    }
    link.closeIfBackedOff(nowNanos);
    return link;
  }

  private static boolean startsLease(Operation operation) {
    return operation instanceof Mutation.Acquire
        || operation instanceof Operation.GrantLease
        || operation instanceof Operation.ClaimNext;
  }

  /**
   * Opens the second connection if {@code call} is a renewal whose response may wait behind bulk
   * data. Its link's disconnection, or a true result, asks for another attempt.
   */
  public boolean tryBypassBulkData(Call call) {
    NodeLink link = call.link;
    if (link == null
        || !call.isRenewal()
        || !link.isOpen()
        || link.isForwarded()
        || receivedBytes - call.receivedBytesAtSend <= BULK_BYTES) {
      return false;
    }
    if (gateway != null) {
      getUrgentGateway(gateway);
    } else if (!link.isUrgent()) {
      getUrgentLink(link);
    }
    return !link.isUrgent();
  }

  /**
   * Tries to reach the node of a suspected link through another node or gateway, and returns
   * whether that works now.
   */
  public boolean tryForwarding(NodeLink link, long tick, long nowNanos) {
    if (channels != null
        || link.isForwarded()
        || link.isGatewayDown()
        || !prepareForwarder(nowNanos)) {
      return false;
    }
    NodeLink forwardedLink = link.forwardedLink;
    if (forwardedLink == null) {
      forwardedLink =
          new NodeLink(this, link.getNodeId(), link.getAddress(), link.isUrgent(), true);
      link.forwardedLink = forwardedLink;
    }
    if (forwardedLink.getConnector() != forwarder) { // The link is new, or its forwarder is.
      forwardedLink.openConnection(nowNanos, false);
    }
    if (gateway == null && !forwardedLink.isOpen() && forwardedLink.getFailureCount() > 0) {
      tryOtherForwarder(nowNanos);
    }
    forwardedLink.checkLiveness(tick, nowNanos, ProbePriority.NORMAL);
    if (forwardedLink.isHealthy()
        && gateway != null
        && nowNanos - gateway.getLastResponseNanos() >= delayEstimator.getTimeoutNanos()) {
      gateway.markBypassed();
    }
    return forwardedLink.isHealthy();
  }

  /** Moves to the standby gateway if the late renewal on {@code link} waits for its own gateway. */
  public void checkLateRenewal(NodeLink link, long tick, long nowNanos) {
    GatewayConnector connector = link.getConnector();
    if (gateway == null || connector == null || link.isForwarded()) {
      return;
    }
    if (gatewayComparison == null) {
      gatewayComparison = new GatewayComparison();
    }
    EndpointLink slowGateway = connector.getCurrent();
    if (gatewayComparison.isBehind(slowGateway, gateway.findStandby(), tick, nowNanos)) {
      Stream.of(gateway, urgentGateway)
          .filter(Objects::nonNull)
          .filter(user -> user.getCurrent().getAddress().equals(slowGateway.getAddress()))
          .forEach(GatewayConnector::markBypassed);
    }
  }

  /** Returns the link on which a stream reaches the node of {@code link}, forwarded if need be. */
  public NodeLink selectStreamLink(NodeLink link, long tick, long nowNanos) {
    return link.isSuspected() && tryForwarding(link, tick, nowNanos)
        ? Objects.requireNonNull(link.forwardedLink)
        : link;
  }

  /**
   * Moves to another gateway if {@code failedGateway} is still the current one. Returns false if
   * there is no other.
   */
  public boolean leaveGateway(Link failedGateway) {
    if (gateway == null || gateway.listAddresses().size() == 1) {
      return false;
    }
    if (gateway.getCurrent() == failedGateway) {
      gateway.markBypassed();
      gateway.handleStateChange(gateway.getCurrent());
    }
    return true;
  }

  /** Opens a connection of {@code role} to the node, which a gateway splices. */
  public Connection openStream(int nodeId, Address address, Role role, ConnectionHandler handler) {
    Hello hello = new Hello(clusterId, role, Member.NONE).withTargetNodeId(nodeId);
    if (gateway != null) {
      listener.onTicksNeeded();
      return gateway.openSplicedStream(hello, handler);
    }
    Connection connection = getNetwork().connect(address, handler);
    connection.send(hello);
    return connection;
  }

  /** Opens a direct client's feed stream through a node that answers it, or else an endpoint. */
  public Connection openForwardedStream(int nodeId, ConnectionHandler handler) {
    List<Address> reachable = listHealthyLinks().stream().map(Link::getSocketAddress).toList();
    List<Address> addresses = reachable.isEmpty() ? getEndpoints() : reachable;
    Connection connection =
        getNetwork().connect(addresses.get(loop.getRandom().nextInt(addresses.size())), handler);
    connection.send(
        new Hello(clusterId, Role.FORWARDED_FEED, Member.NONE).withTargetNodeId(nodeId));
    return connection;
  }

  /** Returns whether streams depend on links, so that those need checks also without calls. */
  public boolean needsTicks() {
    return !retainedLinks.isEmpty() || (gateway != null && gateway.hasSplicedStreams());
  }

  /** Checks the links that streams depend on. */
  public void checkStreamLinks(long tick, long nowNanos) {
    if (gateway != null && needsTicks()) {
      gateway.checkLiveness(tick, nowNanos, ProbePriority.STREAM);
    }
    if (retainedLinks.isEmpty()) {
      return;
    }
    for (NodeLink link : List.copyOf(retainedLinks)) {
      link.checkLiveness(tick, nowNanos, ProbePriority.NORMAL);
      if (link.isSuspected() && pushListener != null) {
        pushListener.onSuspicion(link);
      }
    }
  }

  /** Checks a link that was polled for a map. */
  public void checkPolledLink(Link link, long tick, long nowNanos) {
    if (gateway != null) {
      checkGateway(gateway, tick, nowNanos, ProbePriority.HIGH);
    } else {
      link.checkLiveness(tick, nowNanos, ProbePriority.HIGH);
    }
  }

  /**
   * Ends the bootstrap, in which {@code source} sent the first map. The connections to endpoints
   * continue as those to gateways or nodes, so that no handshake is wasted.
   *
   * @param nodeAddresses the map's addresses by node id
   * @param term the map's term. An endpoint with another one is a node of the other site
   */
  public void completeBootstrap(Link source, List<@Nullable Address> nodeAddresses, long term) {
    Welcome welcome = Objects.requireNonNull(source.getWelcome());
    if (welcome.endpointKind() == EndpointKind.GATEWAY) {
      List<Address> addresses = new ArrayList<>(endpoints);
      addresses.remove(source.getAddress());
      // A failed gateway's clients spread over the others.
      for (int index = addresses.size() - 1; index > 0; index--) {
        Collections.swap(addresses, index, loop.getRandom().nextInt(index + 1));
      }
      addresses.add(0, source.getAddress());
      gateway = new GatewayConnector(this, addresses, Role.CLIENT);
      gateway.preferGateway(endpoints.get(0));
      gateway.enableStandby();
      for (EndpointLink link : gateway.getGateways()) {
        link.adoptConnection(getEndpointLink(link.getAddress()));
      }
    } else {
      for (EndpointLink link : List.copyOf(endpointLinks.values())) {
        Welcome peer = link.getWelcome();
        int nodeId =
            peer != null ? peer.sender().nodeId() : nodeAddresses.indexOf(link.getAddress());
        Address address =
            nodeId >= 0 && nodeId < nodeAddresses.size() ? nodeAddresses.get(nodeId) : null;
        if (address != null
            && (peer == null || peer.siteTerm() == term)
            && !getLink(nodeId, address).isOpen()) {
          getLink(nodeId, address).adoptConnection(link);
        }
      }
    }
    List.copyOf(endpointLinks.values()).forEach(Link::closeConnection);
    endpointLinks.clear();
  }

  /** Replaces the links to nodes, with their failures, because the other site has become active. */
  public void leaveSite() {
    List<NodeLink> links = streamNodeLinks().toList();
    linksByNodeId = new NodeLink[0];
    GatewayConnector previousForwarder = forwarder;
    forwarder = null;
    // Deferred, because the disconnection dispatches calls.
    loop.defer(
        () -> {
          links.forEach(Link::closeConnection);
          if (previousForwarder != null) {
            previousForwarder.close();
          }
        });
  }

  public void closeLinks() {
    closed = true;
    retainedLinks.clear();
    streamConnectors().forEach(GatewayConnector::close);
    listLinks().forEach(Link::closeConnection);
    if (idleTimer != null) {
      idleTimer.cancel();
    }
    if (channels != null) {
      channels.close();
    }
  }

  public List<NodeLink> listHealthyLinks() {
    return Arrays.stream(linksByNodeId).filter(link -> link != null && link.isHealthy()).toList();
  }

  /**
   * Checks the gateway for a link that waits with {@code priority}. Behind bulk data a probe would
   * be late, so the second connection is probed instead.
   */
  void checkGateway(GatewayConnector connector, long tick, long nowNanos, ProbePriority priority) {
    ProbePriority gatewayPriority = connector == forwarder ? priority : ProbePriority.HIGH;
    if (connector == gateway && bytesInFlight > BULK_BYTES) {
      GatewayConnector second = getUrgentGateway(connector);
      second.checkLiveness(tick, nowNanos, ProbePriority.HIGH);
      if (!second.getCurrent().isSuspected()
          && second.getCurrent().getAddress().equals(connector.getCurrent().getAddress())) {
        gatewayPriority = ProbePriority.NORMAL;
      }
    }
    connector.checkLiveness(tick, nowNanos, gatewayPriority);
    if (connector == forwarder && gateway == null) {
      prepareForwarder(nowNanos); // Its connector has one address, so it cannot move by itself.
    }
  }

  /** Returns the connector for the next channel of {@code link}, or null for a socket. */
  @Nullable GatewayConnector selectConnector(NodeLink link) {
    if (link.isForwarded()) {
      return forwarder;
    }
    return link.isUrgent() && urgentGateway != null ? urgentGateway : gateway;
  }

  /** Returns whether the path of {@code link} allows channels without a handshake. */
  boolean canStartChannels(NodeLink link) {
    GatewayConnector connector = link.getConnector();
    return restoreId == 0 // Only a handshake names a restore.
        && (connector == null
            ? channels != null
            : OnDemandLinks.isSupported(connector.getCurrent().getWelcome()));
  }

  /** Returns null if {@code link} needs a handshake. */
  @Nullable StartedChannel tryStartChannel(NodeLink link, long nowNanos) {
    if (!canStartChannels(link)) {
      return null;
    }
    GatewayConnector connector = link.getConnector();
    return connector != null
        ? onDemandLinks.tryStartChannel(link, connector, nowNanos)
        : onDemandLinks.tryStartChannel(link, Objects.requireNonNull(channels), nowNanos);
  }

  OnDemandLinks getOnDemandLinks() {
    return onDemandLinks;
  }

  /** Returns when the latest socket was established, or else when the client was created. */
  long getLastHandshakeNanos() {
    return lastHandshakeNanos;
  }

  long getIdleTimeoutNanos() {
    return idleTimeoutNanos;
  }

  Hello createHello(Role role, int targetNodeId) {
    return new Hello(clusterId, role, Member.NONE)
        .withRestoreId(restoreId)
        .withTargetNodeId(targetNodeId);
  }

  Connection openSocket(Address address, Hello hello, Link link) {
    counters.connectionAttempts.incrementAndGet();
    Connection connection =
        channels != null && link instanceof NodeLink nodeLink
            ? channels.openChannel(nodeLink.getNodeId(), address, nodeLink.isUrgent(), link)
            : getNetwork().connect(address, link);
    connection.send(hello);
    connection.prioritizeInput(); // Responses go ahead of the feed streams on the same loop.
    scheduleIdleCheck(idleTimeoutNanos);
    return connection;
  }

  void countConnection(Address address, boolean reopened) {
    lastHandshakeNanos = loop.getNanos();
    counters.countConnection(address);
    if (reopened) {
      counters.connectionsReopened.incrementAndGet();
    }
  }

  /** Returns whether {@code peerClusterId} is the id from the first handshake. */
  public boolean pinClusterId(UUID peerClusterId) {
    if (clusterId.equals(Hello.ANY_CLUSTER)) {
      clusterId = peerClusterId;
    }
    return clusterId.equals(peerClusterId);
  }

  void addBytesInFlight(int byteCount) {
    bytesInFlight += byteCount;
  }

  void addRetainedLink(NodeLink link) {
    retainedLinks.add(link);
    listener.onTicksNeeded();
  }

  void removeRetainedLink(NodeLink link) {
    retainedLinks.remove(link);
  }

  void recordSlowFrame(long nowNanos) {
    slowFrameNanos = nowNanos;
  }

  /** Returns when a frame was last seen to take more than a tick to arrive. */
  public long getSlowFrameNanos() {
    return slowFrameNanos;
  }

  /** Restarts the timeout of {@code call}, on {@code link}, if it may wait behind a slow page. */
  public void extendDeadline(Call call, NodeLink link, long nowNanos) {
    if (call.waitsBehindSlowFrames && link.isSocketReceivingSlowly()) {
      slowPageNanos = nowNanos;
    }
    call.extendDeadline(slowPageNanos);
  }

  void addReceivedBytes(int byteCount) {
    receivedBytes += byteCount;
  }

  /** Returns the bytes received from nodes. Those of a frame that outlasts a tick count twice. */
  long getReceivedBytes() {
    return receivedBytes;
  }

  @Nullable UnslewedTime getUnslewedTime() {
    return unslewedTime;
  }

  EventLoop getLoop() {
    return loop;
  }

  Network getNetwork() {
    return runtime.network();
  }

  LinkListener getListener() {
    return listener;
  }

  public @Nullable PushListener getPushListener() {
    return pushListener;
  }

  private NodeLink getUrgentLink(NodeLink link) {
    if (link.urgentLink == null) {
      link.urgentLink = new NodeLink(this, link.getNodeId(), link.getAddress(), true, false);
    }
    NodeLink urgentLink = link.urgentLink;
    if (gateway != null && bytesInFlight > BULK_BYTES) {
      getUrgentGateway(gateway);
    }
    return urgentLink;
  }

  /** The renewals' channels move to the second connection when it is created. */
  private GatewayConnector getUrgentGateway(GatewayConnector first) {
    if (urgentGateway == null) {
      urgentGateway = new GatewayConnector(this, first.listAddresses(), Role.CLIENT);
      urgentGateway.preferGateway(endpoints.get(0));
      loop.defer(
          () ->
              streamNodeLinks()
                  .filter(link -> link.isUrgent() && link.getConnector() == first)
                  .toList()
                  .forEach(Link::closeConnection));
    }
    return urgentGateway;
  }

  /** A direct client forwards through the nodes that answer it, so not if none does. */
  private boolean prepareForwarder(long nowNanos) {
    if (forwarder != null && !forwarder.getCurrent().isSuspected()) {
      return true;
    }
    // A forwarder without a failure is suspected for its silence, and not for a refusal.
    if (gateway == null
        && forwarder != null
        && forwarder.getCurrent().getFailureCount() == 0
        && replaceForwarder(listOtherForwarders(), nowNanos)) {
      return true;
    }
    List<Address> addresses =
        gateway != null
            ? gateway.listAddresses().stream().skip(1).toList()
            : listHealthyLinks().stream().map(Link::getSocketAddress).toList();
    if (forwarder != null && forwarder.listAddresses().stream().anyMatch(addresses::contains)) {
      return true;
    }
    return replaceForwarder(addresses, nowNanos);
  }

  /**
   * Leaves a forwarder that answers but reaches no node for this client. Like this client, it may
   * have cached the old address of a node's name.
   */
  private void tryOtherForwarder(long nowNanos) {
    Link current = Objects.requireNonNull(forwarder).getCurrent();
    if (nowNanos >= nextForwarderChangeNanos
        && current.isHealthy()
        && streamNodeLinks().noneMatch(link -> link.isForwarded() && link.isHealthy())
        && replaceForwarder(listOtherForwarders(), nowNanos)) {
      nextForwarderChangeNanos = nowNanos + FORWARDER_CHANGE_INTERVAL_NANOS;
    }
  }

  /** An idle link to the current forwarder's node still looks healthy after that node's failure. */
  private List<Address> listOtherForwarders() {
    return listHealthyLinks().stream()
        .map(Link::getSocketAddress)
        .filter(
            address -> forwarder == null || !address.equals(forwarder.getCurrent().getAddress()))
        .toList();
  }

  private boolean replaceForwarder(List<Address> addresses, long nowNanos) {
    if (addresses.isEmpty() || (forwarder != null && !retryTokens.tryAcquire(nowNanos))) {
      return false;
    }
    GatewayConnector previous = forwarder;
    List<Address> rotated = new ArrayList<>(addresses);
    Collections.rotate(rotated, loop.getRandom().nextInt(rotated.size()));
    forwarder =
        gateway != null
            ? new GatewayConnector(this, rotated, Role.CLIENT)
            : new GatewayConnector(this, rotated.subList(0, 1), Role.FORWARDING);
    if (previous != null) {
      loop.defer(previous::close);
    }
    return true;
  }

  private Stream<NodeLink> streamNodeLinks() {
    return Arrays.stream(linksByNodeId).flatMap(NodeLinks::streamWithAlternatives);
  }

  private static Stream<NodeLink> streamWithAlternatives(@Nullable NodeLink link) {
    return link == null
        ? Stream.empty()
        : Stream.concat(
            Stream.of(link),
            Stream.concat(
                streamWithAlternatives(link.urgentLink),
                streamWithAlternatives(link.forwardedLink)));
  }

  /** Returns the channels before the connections that carry them. */
  private List<Link> listLinks() {
    List<Link> links = new ArrayList<>(streamNodeLinks().toList());
    links.addAll(endpointLinks.values());
    streamConnectors().forEach(connector -> links.addAll(connector.getGateways()));
    return links;
  }

  private Stream<GatewayConnector> streamConnectors() {
    return Stream.of(gateway, urgentGateway, forwarder).filter(Objects::nonNull);
  }

  private void scheduleIdleCheck(long delayNanos) {
    if (idleTimer == null && !closed) {
      idleTimer = loop.schedule(delayNanos, this::closeIdleConnections);
    }
  }

  private void closeIdleConnections() {
    idleTimer = null;
    long nowNanos = loop.getNanos();
    for (Link link : listLinks()) {
      if (link.isOpen() && link.isIdleSince(nowNanos - idleTimeoutNanos)) {
        link.closeConnection();
      } else if (link.isOpen()) {
        scheduleIdleCheck(idleTimeoutNanos / 2);
      }
    }
  }
}
