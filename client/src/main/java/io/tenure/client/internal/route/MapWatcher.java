package io.tenure.client.internal.route;

import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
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
 * every version overload the cluster. Nothing is requested while calls succeed.
 */
public final class MapWatcher {
  private static final long MIN_REFRESH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_REFRESH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SUSPECTED_FALLBACK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a poll is not repeated while its delta may be queued in a congested network. */
  private static final long CONGESTED_POLL_NANOS = TimeUnit.SECONDS.toNanos(8);

  /**
   * The ticks between checks of a secondary that holds a watch. Every client may watch a hot
   * partition, so frequent probes would overload the replicas that its writes wait for.
   */
  private static final int WATCH_CHECK_TICKS = 16;

  private final EventLoop loop;
  private final RouteTable routes;
  private final NodeLinks links;
  private final List<Address> endpoints;

  /** The links polled since the last tick. */
  private final Set<NodeLink> polledLinks = new LinkedHashSet<>();

  /** The links that got a watch since the last tick. */
  private final Set<NodeLink> watchedLinks = new LinkedHashSet<>();

  private final Set<Address> triedFallbacks = new HashSet<>();
  private @Nullable NodeLink fallbackLink;
  private long fallbackChangeNanos;
  private boolean fallbackPolled;
  private boolean refreshScheduled;
  private long refreshBaseVersion;
  private long refreshNanos;

  public MapWatcher(EventLoop loop, RouteTable routes, NodeLinks links, List<Address> endpoints) {
    this.loop = loop;
    this.routes = routes;
    this.links = links;
    this.endpoints = endpoints;
  }

  /**
   * Watches the partition at its secondaries, which learn of a promotion first, and polls another
   * node if they are suspected too.
   */
  public void watchPartition(int partition, long nowNanos) {
    // A redirect has no address, so the notice of its epoch is needed for a new node.
    boolean addressKnown = routes.findAddress(routes.getPrimary(partition)) != null;
    RouteWatch watch =
        new RouteWatch(
            partition, Math.max(0, routes.getPrimaryEpoch(partition) - (addressKnown ? 0 : 1)));
    boolean watched = false;
    for (int nodeId : routes.getSecondaries(partition)) {
      Address address = routes.findAddress(nodeId);
      if (address != null) {
        NodeLink link = links.getLink(address);
        link.watchRoute(watch, nowNanos);
        watchedLinks.add(link);
        watched |= !link.isSuspected();
      }
    }
    if (!watched) {
      watchAnyNode(nowNanos);
    }
  }

  /**
   * Polls one node or endpoint, once. It moves on soon if that one is suspected, and otherwise
   * slowly, because the node may be cut off from the managers.
   */
  public void watchAnyNode(long nowNanos) {
    if (fallbackLink == null || nowNanos - fallbackChangeNanos >= getFallbackNanos(fallbackLink)) {
      fallbackLink = links.getLink(selectFallback());
      fallbackChangeNanos = nowNanos;
      fallbackPolled = false;
    }
    if (!fallbackPolled) {
      fallbackLink.requestMap(routes.getVersion(), nowNanos);
      fallbackPolled = fallbackLink.isMapRequested();
    }
    if (fallbackLink.isMapRequested()) {
      polledLinks.add(fallbackLink);
    }
  }

  /** Returns a random address, and none a second time until all have been tried. */
  private Address selectFallback() {
    List<Address> candidates =
        Stream.concat(endpoints.stream(), routes.getAddresses().stream())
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
    return address;
  }

  private long getFallbackNanos(NodeLink link) {
    if (link.isMapRequested() && !links.getBudget().watches.isAvailable()) {
      return CONGESTED_POLL_NANOS;
    }
    return link.isSuspected() ? SUSPECTED_FALLBACK_NANOS : FALLBACK_NANOS;
  }

  /** Like {@link #watchAnyNode}, but also polls a node that has answered. */
  public void refreshMap(long nowNanos) {
    fallbackPolled = false;
    watchAnyNode(nowNanos);
  }

  /** Fetches one delta soon, which saves a redirect for every other partition that has moved. */
  public void scheduleRefresh() {
    if (!refreshScheduled) {
      refreshScheduled = true;
      loop.schedule(
          loop.getRandom().nextLong(MIN_REFRESH_DELAY_NANOS, MAX_REFRESH_DELAY_NANOS),
          this::fetchDelta);
    }
  }

  private void fetchDelta() {
    refreshScheduled = false;
    long nowNanos = loop.getNanos();
    if (routes.getVersion() == refreshBaseVersion
        && nowNanos - refreshNanos < CONGESTED_POLL_NANOS
        && !links.getBudget().watches.isAvailable()) {
      return;
    }
    List<NodeLink> candidates = links.listHealthyLinks();
    if (!candidates.isEmpty()) {
      refreshBaseVersion = routes.getVersion();
      refreshNanos = nowNanos;
      candidates
          .get(loop.getRandom().nextInt(candidates.size()))
          .requestMap(refreshBaseVersion, nowNanos);
    }
  }

  public void checkPolledLinks(long tick, long nowNanos) {
    if (tick % WATCH_CHECK_TICKS == 0) {
      polledLinks.addAll(watchedLinks);
    }
    watchedLinks.clear();
    List<NodeLink> checkedLinks = List.copyOf(polledLinks);
    polledLinks.clear();
    checkedLinks.forEach(link -> link.checkLiveness(tick, nowNanos));
  }
}
