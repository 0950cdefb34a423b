package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The clients that wait for a newer map. A passive site gives them the active site's. */
final class MapRequests {
  /** How long a client without a map waits at a passive site before it is told why. */
  private static final long FIRST_MAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClusterMap map;
  private final MapUpdateCache updates;
  private final ActiveMapFollower activeMap;
  private final Map<Connection, MapRequest> requests = new LinkedHashMap<>();

  MapRequests(NodeContext context, ClusterMap map) {
    this.loop = context.loop();
    this.map = map;
    this.updates = new MapUpdateCache(map);
    this.activeMap = new ActiveMapFollower(context, map, this::answerRequests);
  }

  void addRequest(Connection connection, MapRequest request) {
    MapUpdateCache source = selectSource(request);
    // One read can hold thousands of requests, each for the whole map.
    if (request.knownVersion() < source.getVersion() && connection.isWritable()) {
      requests.remove(connection);
      connection.send(source.getUpdate(request));
    } else if (requests.put(connection, request) == null
        && isPassive()
        && request.knownVersion() == 0) {
      loop.schedule(FIRST_MAP_TIMEOUT_NANOS, () -> refuseIfWaiting(connection, request));
    }
  }

  /** Does nothing if {@code knownVersion} is 0 or current. */
  void sendNewerRoutes(Connection connection, long knownVersion) {
    MapRequest request = new MapRequest(knownVersion, /* routesOnly= */ true);
    if (knownVersion > 0 && knownVersion < selectSource(request).getVersion()) {
      addRequest(connection, request);
    }
  }

  /** Sends all routes once a site serves in a later term than that of {@code watch}. */
  void awaitNextTerm(Connection connection, RouteWatch watch) {
    if (!requests.containsKey(connection)) {
      addRequest(
          connection,
          MapRequest.forTermAfter(
              SiteState.getTermOf(watch.primaryEpoch()), /* routesOnly= */ true));
    }
  }

  void retryRequest(Connection connection) {
    MapRequest request = requests.get(connection);
    if (request != null) {
      addRequest(connection, request);
    }
  }

  void removeRequest(Connection connection) {
    requests.remove(connection);
  }

  void answerRequests() {
    new LinkedHashMap<>(requests).forEach(this::addRequest);
  }

  void handleTick() {
    if (isPassive() && !requests.isEmpty()) {
      activeMap.pollIfDue();
    } else {
      activeMap.stopIfDue();
    }
  }

  private boolean isPassive() {
    return map.getMode().site().isPassive();
  }

  private MapUpdateCache selectSource(MapRequest request) {
    return isPassive() && !request.local() ? activeMap.getUpdates() : updates;
  }

  private void refuseIfWaiting(Connection connection, MapRequest request) {
    if (request.equals(requests.get(connection)) && selectSource(request).getVersion() == 0) {
      connection.send(
          new Refusal(
              ErrorCode.UNAVAILABLE,
              "this site is not active, and the other one does not answer at %s; see `tenure site status`"
                  .formatted(map.getMode().site().peerEndpoints())));
      requests.remove(connection);
    }
  }
}
