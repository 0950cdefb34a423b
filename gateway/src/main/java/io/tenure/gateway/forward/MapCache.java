package io.tenure.gateway.forward;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Answers clients' map requests, so that the nodes send each version once per gateway. */
final class MapCache {
  private record Waiter(WorkerSession session, MapRequest request) {}

  private final ClusterMap map;
  private final MapUpdateCache updates;
  private final Map<Connection, Waiter> waiters = new LinkedHashMap<>();
  private long answeredVersion;
  private boolean hasDelayedAnswer;

  MapCache(ClusterMap map) {
    this.map = map;
    this.updates = new MapUpdateCache(map);
  }

  ClusterMap getMap() {
    return map;
  }

  boolean isNewer(MapRequest request) {
    // A node of a passive site has a map that serves no call.
    return map.getVersion() > request.knownVersion() && !map.getMode().site().isPassive();
  }

  /** Answers on {@code connection} once the map is newer and the session has memory for it. */
  void addRequest(WorkerSession session, Connection connection, MapRequest request) {
    Waiter waiter = new Waiter(session, request);
    if (tryAnswer(connection, waiter)) {
      waiters.remove(connection);
    } else {
      waiters.put(connection, waiter);
    }
  }

  void removeRequest(Connection connection) {
    if (!waiters.isEmpty()) {
      waiters.remove(connection);
    }
  }

  void answerRequests() {
    if (answeredVersion != map.getVersion() || hasDelayedAnswer) {
      answeredVersion = map.getVersion();
      hasDelayedAnswer = false;
      waiters.entrySet().removeIf(entry -> tryAnswer(entry.getKey(), entry.getValue()));
    }
  }

  private boolean tryAnswer(Connection connection, Waiter waiter) {
    if (!isNewer(waiter.request)) {
      return false;
    }
    MapUpdateCache.EncodedUpdate update = updates.getUpdate(waiter.request);
    if (!waiter.session.connection.isWritable() || !waiter.session.canQueue(update.getSize())) {
      hasDelayedAnswer = true;
      return false;
    }
    connection.send(update);
    waiter.session.updateCharge();
    return true;
  }
}
