package io.tenure.client.internal.route;

import io.tenure.client.internal.link.DelayEstimator;
import io.tenure.client.internal.link.EndpointLink;
import io.tenure.client.internal.link.Link;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.client.internal.link.ProbePriority;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns of new primaries. A stalled partition is watched by itself, at its secondaries. Deltas of
 * the whole map are fetched rarely and from random nodes, because thousands of clients that fetch
 * every version overload the cluster. While calls succeed, only a write confirms the map, once a
 * minute.
 */
public final class MapWatcher {
  /** Spreads the clients' fetches of one delta. */
  private static final long MAX_REFRESH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /**
   * With the longest call timeout, this is the retention of request ids. An attempt on an older
   * route that gets no answer could have an origin below the discard floor (R10).
   */
  private static final long MAX_UNCONFIRMED_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final EventLoop loop;
  private final RouteTable routes;
  private final NodeLinks links;

  /** The links polled since the last tick. */
  private final Set<Link> polledLinks = new LinkedHashSet<>();

  /** The links that got a watch since the last tick. */
  private final Set<NodeLink> watchedLinks = new LinkedHashSet<>();

  private final Set<Address> triedFallbacks = new HashSet<>();
  private @Nullable Link fallbackLink;
  private long fallbackChangeNanos;
  private @Nullable Link standbyLink;
  private long standbyChangeNanos;
  private boolean fallbackPolled;
  private boolean refreshScheduled;
  private @Nullable Link refreshLink;
  private long confirmedNanos;

  public MapWatcher(EventLoop loop, RouteTable routes, NodeLinks links) {
    this.loop = loop;
    this.routes = routes;
    this.links = links;
    confirmedNanos = loop.getNanos();
  }

  /** Returns the map's version if a node must confirm it before a write, or 0. */
  public long findUnconfirmedVersion(long nowNanos) {
    return nowNanos - confirmedNanos > MAX_UNCONFIRMED_NANOS ? routes.getVersion() : 0;
  }

  public void markConfirmed(long nowNanos) {
    confirmedNanos = nowNanos;
  }

  /**
   * Watches the partition at its secondaries, which learn of a promotion first, and polls another
   * node if they are suspected too. A gateway does both for its clients.
   */
  public void watchPartition(int partition, long nowNanos) {
    RouteWatch watch = createWatch(partition);
    EndpointLink gateway = links.findGatewayLink();
    if (gateway != null && gateway.canWatchRoutes()) {
      gateway.watchRoute(watch, nowNanos);
      polledLinks.add(gateway);
      return;
    }
    boolean watched = false;
    for (int nodeId : routes.getSecondaries(partition)) {
      Address address = routes.findAddress(nodeId);
      if (address != null) {
        NodeLink link = links.getLink(nodeId, address);
        link.watchRoute(watch, nowNanos);
        watchedLinks.add(link);
        watched |= !link.isSuspected();
      }
    }
    if (!watched) {
      watchAnyNode(nowNanos);
    }
  }

  /** Returns whether the gateway or a secondary has the partition's watch already. */
  public boolean isWatching(int partition) {
    RouteWatch watch = createWatch(partition);
    EndpointLink gateway = links.findGatewayLink();
    if (gateway != null && gateway.isWatching(watch)) {
      return true;
    }
    for (int nodeId : routes.getSecondaries(partition)) {
      NodeLink link = links.findLink(nodeId);
      if (link != null && link.isWatching(watch)) {
        return true;
      }
    }
    return false;
  }

  private RouteWatch createWatch(int partition) {
    // A redirect has no address, so the notice of its epoch is needed for a new or restarted node.
    boolean addressKnown = routes.hasCurrentAddress(routes.getPrimary(partition));
    return new RouteWatch(
        partition, Math.max(0, routes.getPrimaryEpoch(partition) - (addressKnown ? 0 : 1)));
  }

  /**
   * Polls the gateway, or one node or endpoint, once. For a token it moves on: soon if that one is
   * suspected, and otherwise slowly, because the node may be cut off from the managers.
   */
  public void watchAnyNode(long nowNanos) {
    Link link = links.findGatewayLink();
    if (link == null) {
      watchStandby(nowNanos);
      link =
          fallbackLink == null
                  || (nowNanos - fallbackChangeNanos >= getFallbackNanos(fallbackLink)
                      && links.getSearchTokens().tryAcquire(nowNanos))
              ? selectFallback(nowNanos)
              : fallbackLink;
    } else if (!link.equals(fallbackLink)
        || nowNanos - fallbackChangeNanos >= DelayEstimator.MAX_TIMEOUT_NANOS) {
      setFallback(link, nowNanos);
    }
    if (!fallbackPolled) {
      link.requestMap(routes.getVersion(), nowNanos);
      fallbackPolled = link.isMapRequested();
    }
    if (link.isMapRequested()) {
      polledLinks.add(link);
    }
  }

  /**
   * Leaves one long poll at the standby, which answers after its promotion. It needs no token,
   * because the failure of a whole site spends them all.
   */
  private void watchStandby(long nowNanos) {
    if (standbyLink == null
        || (standbyLink.isSuspected()
            && nowNanos - standbyChangeNanos >= DelayEstimator.MAX_TIMEOUT_NANOS)) {
      List<Address> candidates = listStandbyCandidates();
      if (candidates.isEmpty()) {
        standbyLink = null;
        return;
      }
      int index =
          standbyLink == null
              ? loop.getRandom().nextInt(candidates.size())
              : candidates.indexOf(standbyLink.getAddress()) + 1;
      standbyLink = links.getEndpointLink(candidates.get(index % candidates.size()));
      standbyChangeNanos = nowNanos;
    }
    standbyLink.requestMap(routes.getVersion(), nowNanos);
    if (standbyLink.isMapRequested()) {
      polledLinks.add(standbyLink);
    }
  }

  /** The map may be older than the standby, which is then among the endpoints that it lacks. */
  private List<Address> listStandbyCandidates() {
    if (!routes.getStandbyEndpoints().isEmpty() || !links.listHealthyLinks().isEmpty()) {
      return routes.getStandbyEndpoints();
    }
    List<Address> nodeAddresses = routes.getAddresses();
    return links.getEndpoints().stream()
        .filter(address -> !nodeAddresses.contains(address))
        .toList();
  }

  /** Selects a random address, and none a second time until all have been tried. */
  private Link selectFallback(long nowNanos) {
    List<Address> candidates =
        Stream.concat(links.getEndpoints().stream(), routes.getAddresses().stream())
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    if (triedFallbacks.containsAll(candidates)) {
      triedFallbacks.clear();
      if (fallbackLink != null && candidates.size() > 1) {
        candidates.remove(fallbackLink.getAddress());
      }
    }
    candidates.removeAll(triedFallbacks);
    Address address = candidates.get(loop.getRandom().nextInt(candidates.size()));
    triedFallbacks.add(address);
    int nodeId = routes.getAddressesByNodeId().lastIndexOf(address);
    Link link =
        nodeId == PartitionConfig.NO_NODE
            ? links.getEndpointLink(address)
            : links.getLink(nodeId, address);
    setFallback(link, nowNanos);
    return link;
  }

  private void setFallback(Link link, long nowNanos) {
    fallbackLink = link;
    fallbackChangeNanos = nowNanos;
    fallbackPolled = false;
  }

  private static long getFallbackNanos(Link link) {
    return link.isSuspected() ? DelayEstimator.TICK_NANOS : DelayEstimator.MAX_TIMEOUT_NANOS;
  }

  /** Like {@link #watchAnyNode}, but also polls a node that has answered. */
  public void refreshMap(long nowNanos) {
    fallbackPolled = false;
    watchAnyNode(nowNanos);
  }

  /** Fetches the map at once from {@code link}, which has named a configuration of a later term. */
  public void fetchNextTerm(Link link, long nowNanos) {
    Link gateway = links.findGatewayLink();
    (gateway == null ? link : gateway).requestMap(routes.getVersion(), nowNanos);
  }

  /** Forgets the links of the site that the client has left. */
  public void leaveSite() {
    fallbackLink = null;
    standbyLink = null;
    refreshLink = null;
    polledLinks.clear();
    watchedLinks.clear();
  }

  /** Fetches one delta soon, which saves a redirect for every other partition that has moved. */
  public void scheduleRefresh() {
    if (!refreshScheduled) {
      refreshScheduled = true;
      loop.schedule(
          loop.getRandom().nextLong(MAX_REFRESH_DELAY_NANOS / 8, MAX_REFRESH_DELAY_NANOS),
          this::fetchDelta);
    }
  }

  private void fetchDelta() {
    refreshScheduled = false;
    long nowNanos = loop.getNanos();
    // An unanswered poll's delta may be queued in a congested network.
    if (refreshLink != null
        && refreshLink.isMapRequested()
        && !links.getSearchTokens().tryAcquire(nowNanos)) {
      return;
    }
    Link gateway = links.findGatewayLink();
    List<? extends Link> candidates =
        gateway == null
            ? links.listHealthyLinks()
            : gateway.isHealthy() ? List.of(gateway) : List.of();
    if (!candidates.isEmpty()) {
      refreshLink = candidates.get(loop.getRandom().nextInt(candidates.size()));
      refreshLink.requestMap(routes.getVersion(), nowNanos);
    }
  }

  public void checkPolledLinks(long tick, long nowNanos) {
    if (polledLinks.isEmpty() && watchedLinks.isEmpty()) {
      return;
    }
    List<Link> polled = List.copyOf(polledLinks);
    List<NodeLink> watched = List.copyOf(watchedLinks);
    polledLinks.clear();
    watchedLinks.clear();
    polled.forEach(link -> links.checkPolledLink(link, tick, nowNanos));
    watched.forEach(link -> link.checkLiveness(tick, nowNanos, ProbePriority.LOW));
  }
}
