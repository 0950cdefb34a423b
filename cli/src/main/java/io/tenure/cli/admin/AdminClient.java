package io.tenure.cli.admin;

import io.tenure.cli.common.ClientArguments;
import io.tenure.client.Credentials;
import io.tenure.client.TenureException;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.NodeProbes;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Address;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the map from a node, and sends operators' requests to the manager leader through that node.
 */
public final class AdminClient implements AutoCloseable {
  /** How long the other endpoints may take to offer a newer map than the first. */
  private static final Duration MAP_COMPARISON_TIMEOUT = Duration.ofMillis(200);

  private static final int MAX_ALTERNATIVE_NODES = 3;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final NettyEventLoop loop;
  private final Network network;
  private final Duration timeout;
  private NodeConnection node;

  private AdminClient(NettyEventLoop loop, Network network, Duration timeout, NodeConnection node) {
    this.network = network;
    this.loop = loop;
    this.timeout = timeout;
    this.node = node;
  }

  /** Connects to the endpoint with the newest map, because an isolated node's map is outdated. */
  public static AdminClient connect(ClientArguments arguments) throws InterruptedException {
    return connect(arguments.getEndpoints(), arguments.getTimeout(), arguments.loadCredentials());
  }

  public static AdminClient connect(
      String endpointList, Duration timeout, @Nullable Credentials credentials)
      throws InterruptedException {
    List<Address> endpoints = Address.parseList(endpointList);
    Limits.checkRange("--timeout in ms", timeout.toMillis(), 1, Limits.MAX_CALL_TIMEOUT_MILLIS);
    NettyEventLoop loop = NettyEventLoop.start("tenure-admin");
    try {
      Network network = TlsCredentials.createNetwork(loop, credentials);
      return new AdminClient(loop, network, timeout, selectNode(loop, network, endpoints, timeout));
    } catch (InterruptedException | RuntimeException e) {
      loop.close();
      throw e;
    }
  }

  public UUID getClusterId() {
    return node.getWelcome().join().clusterId();
  }

  public ClusterMap fetchMap() throws InterruptedException {
    MapUpdate update = awaitReply(node.requestMap(), ErrorCode.UNAVAILABLE);
    ClusterMap map = new ClusterMap(update.partitionCount());
    map.applyUpdate(update);
    return map;
  }

  /** Returns the leader's reply, or throws the {@link TenureException} for its error. */
  public AdminReply sendRequest(AdminRequest.Builder request) throws InterruptedException {
    AdminReply reply =
        ManagerMessages.parseMessage(
            AdminReply.parser(),
            awaitReply(
                node.sendAdminRequest(request.build().toByteArray()), ErrorCode.OUTCOME_UNKNOWN));
    if (reply.hasError()) {
      throw Errors.toException(
          ErrorCode.valueOf(reply.getError().getCode()), reply.getError().getMessage());
    }
    return reply;
  }

  /**
   * Sends a request that changes nothing, and repeats it within the timeout while the leader is
   * unavailable.
   */
  public AdminReply sendQuery(AdminRequest.Builder request) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return sendRequest(request);
      } catch (TenureException e) {
        if (e.getCode() != TenureException.Code.UNAVAILABLE || System.nanoTime() > deadlineNanos) {
          throw e;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** Fetches the map and the leader's status, and probes the nodes that no leader has a link to. */
  public ClusterHealth fetchHealth() throws InterruptedException {
    ManagerStatus status = fetchManagerStatus();
    return new NodeProbes(loop, network, getClusterId()).probeHealth(fetchMap(), status, _ -> true);
  }

  /** Sends later requests through another node if this client is connected to {@code nodeName}. */
  void avoidNode(String nodeName) throws InterruptedException {
    ClusterMap map = fetchMap();
    List<Address> otherAddresses =
        map.getNodes().stream()
            .filter(other -> other.up() && !other.name().equals(nodeName))
            .map(NodeInfo::address)
            .limit(MAX_ALTERNATIVE_NODES)
            .toList();
    if (map.getNode(node.getWelcome().join().sender().nodeId()).name().equals(nodeName)
        && !otherAddresses.isEmpty()) {
      node = selectNode(loop, network, otherAddresses, timeout);
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private @Nullable ManagerStatus fetchManagerStatus() throws InterruptedException {
    try {
      return sendRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
          .getStatus();
    } catch (TenureException e) {
      if (e.getCode() == TenureException.Code.UNAVAILABLE
          || e.getCode() == TenureException.Code.OUTCOME_UNKNOWN) {
        return null;
      }
      throw e;
    }
  }

  private static NodeConnection selectNode(
      NettyEventLoop loop, Network network, List<Address> endpoints, Duration timeout)
      throws InterruptedException {
    Map<NodeConnection, CompletableFuture<MapUpdate>> replies = new LinkedHashMap<>();
    for (Address endpoint : endpoints) {
      NodeConnection node = NodeConnection.open(loop, network, endpoint, Hello.ANY_CLUSTER);
      replies.put(node, node.requestMap());
    }
    CompletableFuture<Boolean> answeredOrAllFailed = new CompletableFuture<>();
    for (CompletableFuture<MapUpdate> reply : replies.values()) {
      var _ =
          reply.whenComplete(
              (update, _) -> {
                if (update != null
                    || replies.values().stream().allMatch(CompletableFuture::isDone)) {
                  answeredOrAllFailed.complete(true);
                }
              });
    }
    findResult(answeredOrAllFailed, System.nanoTime() + timeout.toNanos());
    long deadlineNanos = System.nanoTime() + MAP_COMPARISON_TIMEOUT.toNanos();
    NavigableMap<Long, NodeConnection> nodesByVersion = new TreeMap<>();
    Set<UUID> clusterIds = new TreeSet<>();
    List<String> errors = new ArrayList<>();
    for (Map.Entry<NodeConnection, CompletableFuture<MapUpdate>> entry : replies.entrySet()) {
      MapUpdate update = findResult(entry.getValue(), deadlineNanos);
      if (update != null) {
        nodesByVersion.putIfAbsent(update.version(), entry.getKey());
        clusterIds.add(entry.getKey().getWelcome().resultNow().clusterId());
      } else if (!entry.getValue().isCompletedExceptionally()) {
        errors.add(
            "%s: no reply within %d ms".formatted(entry.getKey().getAddress(), timeout.toMillis()));
      } else if (entry.getValue().exceptionNow() instanceof TenureException e
          && e.getCode() != TenureException.Code.UNAVAILABLE
          && e.getCode() != TenureException.Code.OVERLOADED) {
        throw e;
      } else {
        errors.add(entry.getValue().exceptionNow().getMessage());
      }
    }
    if (clusterIds.size() > 1) {
      throw Errors.toException(
          ErrorCode.WRONG_CLUSTER,
          "the endpoints %s belong to different clusters: %s".formatted(endpoints, clusterIds));
    }
    if (nodesByVersion.isEmpty()) {
      throw Errors.toException(
          ErrorCode.UNAVAILABLE, "no node answered: " + String.join("; ", errors));
    }
    return nodesByVersion.lastEntry().getValue();
  }

  private <T> T awaitReply(CompletableFuture<T> reply, ErrorCode timeoutCode)
      throws InterruptedException {
    try {
      return reply.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw Errors.toException(
          timeoutCode,
          "%s: no reply within %d ms".formatted(node.getAddress(), timeout.toMillis()));
    }
  }

  /** Returns the result, or null if {@code future} fails or is not complete at the deadline. */
  private static <T> @Nullable T findResult(CompletableFuture<T> future, long deadlineNanos)
      throws InterruptedException {
    try {
      return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return null;
    }
  }
}
