package io.tenure.client.internal.route;

import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.RelayHint;
import io.tenure.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that relay this client's gets of hot keys. A route expires, and the primary sends
 * another hint if the key is still hot.
 */
public final class RelayRoutes {
  private static final long MIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long MAX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final int MAX_ROUTE_COUNT = 64;

  private record Route(int nodeId, long expiryNanos) {}

  private final EventLoop loop;
  private final Map<ByteBuffer, Route> routesByKey = new HashMap<>();

  public RelayRoutes(EventLoop loop) {
    this.loop = loop;
  }

  public void addRoute(RelayHint hint) {
    long nowNanos = loop.getNanos();
    routesByKey.values().removeIf(route -> nowNanos >= route.expiryNanos());
    if (routesByKey.size() < MAX_ROUTE_COUNT) {
      long lifetimeNanos = loop.getRandom().nextLong(MIN_LIFETIME_NANOS, MAX_LIFETIME_NANOS);
      routesByKey.put(
          ByteBuffer.wrap(hint.key()), new Route(hint.nodeId(), nowNanos + lifetimeNanos));
    }
  }

  /** Returns the id of the relay for {@code operation}, or {@link PartitionConfig#NO_NODE}. */
  public int findRelay(Operation operation, long nowNanos) {
    Route route =
        !routesByKey.isEmpty() && operation instanceof Operation.Get get
            ? routesByKey.get(ByteBuffer.wrap(get.key()))
            : null;
    return route != null && nowNanos < route.expiryNanos()
        ? route.nodeId()
        : PartitionConfig.NO_NODE;
  }

  public void removeRoute(Operation operation) {
    if (operation instanceof Operation.Get get) {
      routesByKey.remove(ByteBuffer.wrap(get.key()));
    }
  }
}
