package io.tenure.core.node;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdateCache;
import io.tenure.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The clients that wait for a newer map. */
final class MapRequests {
  private final ClusterMap map;
  private final MapUpdateCache updates;
  private final Map<Connection, MapRequest> requests = new LinkedHashMap<>();

  MapRequests(ClusterMap map) {
    this.map = map;
    this.updates = new MapUpdateCache(map);
  }

  void addRequest(Connection connection, MapRequest request) {
    // One read can hold thousands of requests, each for the whole map.
    if (request.knownVersion() < map.getVersion() && connection.isWritable()) {
      requests.remove(connection);
      connection.send(updates.getUpdate(request));
    } else {
      requests.put(connection, request);
    }
  }

  /** Does nothing if {@code knownVersion} is 0 or current. */
  void sendNewerRoutes(Connection connection, long knownVersion) {
    if (knownVersion > 0 && knownVersion < map.getVersion()) {
      addRequest(connection, new MapRequest(knownVersion, /* routesOnly= */ true));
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
}
