package io.tenure.core.node;

import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.RouteNotice;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.runtime.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The clients that wait for a partition's next primary. */
final class RouteWatches {

  private record Watcher(Connection connection, int partition) {}

  /** Every client may watch a hot partition, and each notice costs a packet. */
  private final LoopScheduler.Job sender;

  private final ClusterMap map;
  private final Map<Integer, Map<Connection, RouteWatch>> watchesByPartition = new TreeMap<>();
  private final SequencedMap<Watcher, RouteNotice> unsentNotices = new LinkedHashMap<>();

  RouteWatches(LoopScheduler scheduler, ClusterMap map) {
    this.sender = scheduler.createJob(WorkClass.CALLS, this::sendNotice);
    this.map = map;
  }

  void addWatch(Connection connection, RouteWatch watch) {
    RouteNotice notice = watch.findNotice(map);
    if (notice != null) {
      connection.send(notice);
    } else {
      watchesByPartition
          .computeIfAbsent(watch.partition(), _ -> new LinkedHashMap<>())
          .put(connection, watch);
    }
  }

  void removeWatches(Connection connection) {
    watchesByPartition
        .values()
        .removeIf(watches -> watches.remove(connection) != null && watches.isEmpty());
  }

  void handleConfigChange(int partition) {
    Map<Connection, RouteWatch> watches = watchesByPartition.get(partition);
    if (watches != null) {
      watches.entrySet().removeIf(entry -> tryQueueNotice(entry.getKey(), entry.getValue()));
    }
  }

  private boolean tryQueueNotice(Connection connection, RouteWatch watch) {
    RouteNotice notice = watch.findNotice(map);
    if (notice == null) {
      return false;
    }
    sender.wake();
    unsentNotices.put(new Watcher(connection, watch.partition()), notice);
    return true;
  }

  private boolean sendNotice() {
    Map.Entry<Watcher, RouteNotice> entry = Objects.requireNonNull(unsentNotices.pollFirstEntry());
    entry.getKey().connection().send(entry.getValue());
    return !unsentNotices.isEmpty();
  }
}
