package io.tenure.cli.admin;

import io.tenure.cli.common.ClientArguments;
import io.tenure.client.Credentials;
import io.tenure.client.TenureException;
import io.tenure.client.system.ClientNetworks;
import io.tenure.client.system.Conversions;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.http.monitor.NodeProbes;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.handshake.EndpointKind;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the map from a node, and sends operators' requests to the manager leader through that node.
 */
public final class AdminClient implements AutoCloseable {
  private static final int MAX_ALTERNATIVE_NODES = 3;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final NettyEventLoop loop;
  private final Network network;
  private final Duration timeout;
  private NodeConnection node;

  /** The other endpoints that answered. */
  private final Deque<NodeConnection> alternativeNodes;

  private AdminClient(
      NettyEventLoop loop, Network network, Duration timeout, List<NodeConnection> nodes) {
    this.network = network;
    this.loop = loop;
    this.timeout = timeout;
    this.alternativeNodes = new ArrayDeque<>(nodes);
    this.node = alternativeNodes.remove();
  }

  /** Connects to the endpoint with the newest map, because an isolated node's map is outdated. */
  public static AdminClient connect(ClientArguments arguments) throws InterruptedException {
    return connect(arguments, site -> !site.isPassive());
  }

  /** Connects to the site that {@code isPreferred} accepts, if the endpoints list two. */
  static AdminClient connect(ClientArguments arguments, Predicate<SiteState> isPreferred)
      throws InterruptedException {
    return connect(
        arguments.getEndpoints(), arguments.getTimeout(), arguments.loadCredentials(), isPreferred);
  }

  public static AdminClient connect(
      String endpointList, Duration timeout, @Nullable Credentials credentials)
      throws InterruptedException {
    return connect(endpointList, timeout, credentials, site -> !site.isPassive());
  }

  private static AdminClient connect(
      String endpointList,
      Duration timeout,
      @Nullable Credentials credentials,
      Predicate<SiteState> isPreferred)
      throws InterruptedException {
    List<Address> endpoints = Address.parseList(endpointList);
    Limits.checkRange("--timeout in ms", timeout.toMillis(), 1, Limits.MAX_CALL_TIMEOUT_MILLIS);
    NettyEventLoop loop = NettyEventLoop.start("tenure-admin");
    try {
      Network network = ClientNetworks.createNetwork(loop, credentials);
      return new AdminClient(
          loop,
          network,
          timeout,
          NodeSelection.selectNodes(loop, network, endpoints, timeout, isPreferred));
    } catch (InterruptedException | RuntimeException e) {
      loop.close();
      throw e;
    }
  }

  public UUID getClusterId() {
    return node.getWelcome().join().clusterId();
  }

  boolean isAtGateway() {
    return node.getWelcome().join().endpointKind() == EndpointKind.GATEWAY;
  }

  public ClusterMap fetchMap() throws InterruptedException {
    MapUpdate update = awaitReply(node.requestMap(), ErrorCode.UNAVAILABLE);
    ClusterMap map = new ClusterMap(update.partitionCount());
    map.applyUpdate(update);
    return map;
  }

  /**
   * Like {@link #sendRequest} for a query, but on a new connection after a failure. Through a
   * gateway, that may reach the other site.
   */
  AdminReply sendQuery(AdminRequest.Builder query) throws InterruptedException {
    try {
      return attemptRequest(query);
    } catch (TenureException e) {
      if (isAtGateway()) {
        node =
            NodeSelection.selectNodes(loop, network, List.of(node.getAddress()), timeout, _ -> true)
                .getFirst();
      }
      return sendRequest(query);
    }
  }

  private AdminReply attemptRequest(AdminRequest.Builder request) throws InterruptedException {
    AdminReply reply = exchangeMessages(request);
    if (reply.getError().getCode().equals(ErrorCode.UNAVAILABLE.name())
        && !alternativeNodes.isEmpty()) {
      // The request had no effect, and only this node may be cut off from the managers.
      switchNode();
      reply = exchangeMessages(request);
    }
    if (reply.hasError()) {
      throw Conversions.toException(
          ErrorCode.valueOf(reply.getError().getCode()), reply.getError().getMessage());
    }
    return reply;
  }

  /**
   * Returns the leader's reply, or throws the {@link TenureException} for its error. Every request
   * is idempotent or a compare-and-set, so it is repeated within the timeout while no leader
   * answers. After an attempt that may have taken effect, any error is an unknown outcome.
   */
  public AdminReply sendRequest(AdminRequest.Builder request) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean mayHaveEffect = false;
    while (true) {
      try {
        return attemptRequest(request);
      } catch (TenureException e) {
        boolean unknown = e.getCode() == TenureException.Code.OUTCOME_UNKNOWN;
        if (!(unknown || e.getCode() == TenureException.Code.UNAVAILABLE)
            || System.nanoTime() > deadlineNanos) {
          throw mayHaveEffect && !unknown
              ? Conversions.toException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "an attempt got no answer, and its repetition failed: " + e.getMessage())
              : e;
        }
        mayHaveEffect |= unknown;
      }
      switchNode();
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private void switchNode() {
    alternativeNodes.add(node);
    node = alternativeNodes.remove();
  }

  /** Fetches the map and the leader's status, and probes the nodes that no leader has a link to. */
  public ClusterHealth fetchHealth() throws InterruptedException {
    ManagerStatus status = fetchManagerStatus();
    return new NodeProbes(loop, network, getClusterId()).probeHealth(fetchMap(), status, _ -> true);
  }

  /**
   * Sends later requests through another node if this client is connected to {@code nodeName}. A
   * gateway avoids a drained node by itself.
   */
  void avoidNode(String nodeName) throws InterruptedException {
    if (isAtGateway()) {
      return;
    }
    ClusterMap map = fetchMap();
    List<Address> otherAddresses =
        map.getNodes().stream()
            .filter(other -> other.up() && !other.name().equals(nodeName))
            .map(NodeInfo::address)
            .limit(MAX_ALTERNATIVE_NODES)
            .toList();
    if (map.getNode(node.getWelcome().join().sender().nodeId()).name().equals(nodeName)
        && !otherAddresses.isEmpty()) {
      alternativeNodes.clear();
      alternativeNodes.addAll(
          NodeSelection.selectNodes(loop, network, otherAddresses, timeout, _ -> true));
      node = alternativeNodes.remove();
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private @Nullable ManagerStatus fetchManagerStatus() throws InterruptedException {
    try {
      return attemptRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
          .getStatus();
    } catch (TenureException e) {
      if (e.getCode() == TenureException.Code.UNAVAILABLE
          || e.getCode() == TenureException.Code.OUTCOME_UNKNOWN) {
        return null;
      }
      throw e;
    }
  }

  private AdminReply exchangeMessages(AdminRequest.Builder request) throws InterruptedException {
    return ManagerMessages.parseMessage(
        AdminReply.parser(),
        awaitReply(
            node.sendAdminRequest(request.build().toByteArray()), ErrorCode.OUTCOME_UNKNOWN));
  }

  private <T> T awaitReply(CompletableFuture<T> reply, ErrorCode timeoutCode)
      throws InterruptedException {
    try {
      return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw Conversions.toException(
          timeoutCode,
          "%s: no reply within %d ms".formatted(node.getAddress(), timeout.toMillis()));
    }
  }
}
