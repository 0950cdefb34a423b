package io.tenure.client.internal.route;

import io.tenure.client.internal.link.Link;
import io.tenure.client.internal.link.NodeLink;
import io.tenure.client.internal.link.NodeLinks;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a direct client's map from outliving all its nodes while no call updates it. An idle client
 * leaves one long poll on an open connection, which costs nothing until the map changes. Without a
 * connection, it opens one every 10 minutes.
 */
public final class IdleMapFollower {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Bounds the deltas that idle clients fetch while the map keeps changing. */
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop loop;
  private final RouteTable routes;
  private final NodeLinks links;
  private final MapWatcher watcher;
  private @Nullable ScheduledTask timer;
  private long timerNanos;
  private long retryDelayNanos = MIN_DELAY_NANOS;
  private long idleThresholdNanos = MIN_DELAY_NANOS;
  private boolean called;
  private boolean stopped;

  public IdleMapFollower(EventLoop loop, RouteTable routes, NodeLinks links, MapWatcher watcher) {
    this.loop = loop;
    this.routes = routes;
    this.links = links;
    this.watcher = watcher;
    schedulePoll(MIN_DELAY_NANOS);
  }

  public void onCall() {
    if (!called) {
      called = true;
      retryDelayNanos = MIN_DELAY_NANOS;
      schedulePoll(idleThresholdNanos);
    }
  }

  public void onMapUpdate() {
    retryDelayNanos = MIN_DELAY_NANOS;
    schedulePoll(UPDATE_INTERVAL_NANOS);
  }

  public void onDisconnect(Link link) {
    schedulePoll(
        link.getFailureCount() > 0
            ? Math.max(retryDelayNanos, idleThresholdNanos)
            : MAX_DELAY_NANOS);
  }

  public void stop() {
    stopped = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  private void schedulePoll(long delayNanos) {
    long dueNanos = loop.getNanos() + delayNanos;
    if (stopped || (timer != null && timerNanos - dueNanos <= 0)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerNanos = dueNanos;
    timer = loop.schedule(delayNanos, this::pollIfIdle);
  }

  private void pollIfIdle() {
    timer = null;
    if (called) {
      called = false;
      schedulePoll(idleThresholdNanos);
      // A client that keeps calling learns of changes from its calls, also across short pauses.
      idleThresholdNanos = Math.min(2 * idleThresholdNanos, UPDATE_INTERVAL_NANOS);
      return;
    }
    List<NodeLink> openLinks = links.listHealthyLinks();
    if (openLinks.isEmpty()) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_DELAY_NANOS);
      watcher.refreshMap(loop.getNanos());
      schedulePoll(MAX_DELAY_NANOS); // The link's backoff may have prevented the attempt.
    } else if (openLinks.stream().noneMatch(Link::isMapRequested)) {
      openLinks
          .get(loop.getRandom().nextInt(openLinks.size()))
          .requestMap(routes.getVersion(), loop.getNanos());
    }
  }
}
