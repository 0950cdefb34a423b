package io.tenure.cli.admin;

import io.tenure.client.TenureException;
import io.tenure.client.system.Conversions;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Asks all endpoints for their maps at once. It fails only if none of them answers. */
final class NodeSelection {
  /** How long the other endpoints may take to offer a newer map than the first. */
  private static final Duration MAP_COMPARISON_TIMEOUT = Duration.ofMillis(200);

  /** The same for the other site, while only the site that is not preferred has answered. */
  private static final Duration SITE_COMPARISON_TIMEOUT = Duration.ofSeconds(2);

  /** After this much silence, an endpoint's next IP address is asked too. */
  private static final Duration ADDRESS_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Network network;
  private final Predicate<SiteState> isPreferred;
  private final Map<NodeConnection, CompletableFuture<MapUpdate>> replies = new LinkedHashMap<>();
  private final Semaphore completions = new Semaphore(0);

  private NodeSelection(EventLoop loop, Network network, Predicate<SiteState> isPreferred) {
    this.isPreferred = isPreferred;
    this.loop = loop;
    this.network = network;
  }

  /**
   * Returns the nodes of one site that answered, newest map first, because an isolated node's is
   * outdated.
   */
  static List<NodeConnection> selectNodes(
      EventLoop loop,
      Network network,
      List<Address> endpoints,
      Duration timeout,
      Predicate<SiteState> isPreferred)
      throws InterruptedException {
    NodeSelection selection = new NodeSelection(loop, network, isPreferred);
    endpoints.forEach(selection::requestMap);
    selection.awaitReplies(timeout);

    List<NodeConnection> nodes = new ArrayList<>(selection.listNodes(Future.State.SUCCESS));
    if (nodes.isEmpty()) {
      throw selection.createFailure(timeout);
    }
    Set<UUID> clusterIds = new TreeSet<>();
    nodes.forEach(node -> clusterIds.add(node.getWelcome().resultNow().clusterId()));
    if (clusterIds.size() > 1) {
      throw Conversions.toException(
          ErrorCode.WRONG_CLUSTER,
          "the endpoints %s belong to different clusters: %s".formatted(endpoints, clusterIds));
    }
    nodes.sort(Comparator.comparingLong(node -> -selection.getReply(node).resultNow().version()));
    long term =
        selection
            .getSite(
                nodes.stream()
                    .filter(selection::isAtPreferredSite)
                    .findFirst()
                    .orElse(nodes.getFirst()))
            .term();
    return nodes.stream().filter(node -> selection.getSite(node).term() == term).toList();
  }

  private SiteState getSite(NodeConnection node) {
    return getReply(node).resultNow().mode().site();
  }

  private boolean isAtPreferredSite(NodeConnection node) {
    return isPreferred.test(getSite(node));
  }

  private void requestMap(Address endpoint) {
    NodeConnection node = NodeConnection.open(loop, network, endpoint, Hello.ANY_CLUSTER);
    CompletableFuture<MapUpdate> reply = node.requestMap();
    replies.put(node, reply);
    var _ = reply.whenComplete((_, _) -> completions.release());
  }

  private void awaitReplies(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (listNodes(Future.State.SUCCESS).isEmpty() && isPendingBefore(deadlineNanos)) {
      if (!awaitCompletion(
          Math.min(deadlineNanos, System.nanoTime() + ADDRESS_TIMEOUT.toNanos()))) {
        listNodes(Future.State.RUNNING).stream()
            .filter(NodeConnection::hasAlternativeAddress)
            .map(NodeConnection::getAddress)
            .distinct()
            .forEach(this::requestMap);
      }
    }

    deadlineNanos = System.nanoTime() + SITE_COMPARISON_TIMEOUT.toNanos();
    while (!listNodes(Future.State.SUCCESS).isEmpty()
        && listNodes(Future.State.SUCCESS).stream().noneMatch(this::isAtPreferredSite)
        && isPendingBefore(deadlineNanos)) {
      awaitCompletion(deadlineNanos);
    }

    deadlineNanos = System.nanoTime() + MAP_COMPARISON_TIMEOUT.toNanos();
    while (isPendingBefore(deadlineNanos)) {
      awaitCompletion(deadlineNanos);
    }
  }

  private boolean isPendingBefore(long deadlineNanos) {
    return deadlineNanos - System.nanoTime() > 0 && !listNodes(Future.State.RUNNING).isEmpty();
  }

  private boolean awaitCompletion(long deadlineNanos) throws InterruptedException {
    return completions.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private List<NodeConnection> listNodes(Future.State state) {
    return replies.keySet().stream().filter(node -> getReply(node).state() == state).toList();
  }

  private CompletableFuture<MapUpdate> getReply(NodeConnection node) {
    return Objects.requireNonNull(replies.get(node));
  }

  /** Prefers a refusal that a retry would not change. */
  private TenureException createFailure(Duration timeout) {
    Set<String> errors = new TreeSet<>();
    for (NodeConnection node : replies.keySet()) {
      if (!getReply(node).isCompletedExceptionally()) {
        errors.add("%s: no reply within %d ms".formatted(node.getAddress(), timeout.toMillis()));
      } else if (getReply(node).exceptionNow() instanceof TenureException refusal
          && refusal.getCode() != TenureException.Code.UNAVAILABLE
          && refusal.getCode() != TenureException.Code.OVERLOADED) {
        return refusal;
      } else {
        errors.add(String.valueOf(getReply(node).exceptionNow().getMessage()));
      }
    }
    return Conversions.toException(
        ErrorCode.UNAVAILABLE, "no node answered: " + String.join("; ", errors));
  }
}
