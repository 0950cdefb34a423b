package io.tenure.core.node;

import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.MemoryAccount;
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
import org.jspecify.annotations.Nullable;

/** The clients that wait for a partition's next primary. */
final class RouteWatches {

  /** The approximate heap of one watch. */
  private static final int WATCH_BYTES = 96;

  private record ChargedWatch(RouteWatch watch, MemoryAccount account) {}

  private record Watcher(Connection connection, int partition) {}

  /** Every client may watch a hot partition, and each notice costs a packet. */
  private final LoopScheduler.Job sender;

  private final ClusterMap map;
  private final MapRequests mapRequests;
  private final Map<Integer, Map<Connection, ChargedWatch>> watchesByPartition = new TreeMap<>();
  private final SequencedMap<Watcher, RouteNotice> unsentNotices = new LinkedHashMap<>();

  RouteWatches(LoopScheduler scheduler, ClusterMap map, MapRequests mapRequests) {
    this.mapRequests = mapRequests;
    this.sender = scheduler.createJob(WorkClass.CALLS, this::sendNotice);
    this.map = map;
  }

  /** Ignores a watch beyond the caller's share. The caller then learns of a change from the map. */
  void addWatch(Connection connection, MemoryAccount account, RouteWatch watch) {
    RouteNotice notice = watch.findNotice(map);
    if (notice != null) {
      connection.send(notice);
    } else if (map.getMode().site().isPassive()) {
      mapRequests.awaitNextTerm(connection, watch);
    } else if (account.tryCharge(WATCH_BYTES)) {
      releaseWatch(
          watchesByPartition
              .computeIfAbsent(watch.partition(), _ -> new LinkedHashMap<>())
              .put(connection, new ChargedWatch(watch, account)));
    }
  }

  void removeWatches(Connection connection) {
    watchesByPartition
        .values()
        .removeIf(
            watches -> {
              releaseWatch(watches.remove(connection));
              return watches.isEmpty();
            });
  }

  private static void releaseWatch(@Nullable ChargedWatch watch) {
    if (watch != null) {
      watch.account.release(WATCH_BYTES);
    }
  }

  /** The next primaries of a site that has become passive are those of the other site. */
  void handleSiteChange() {
    if (map.getMode().site().isPassive()) {
      for (Map<Connection, ChargedWatch> watches : watchesByPartition.values()) {
        watches.forEach(
            (connection, charged) -> {
              releaseWatch(charged);
              mapRequests.awaitNextTerm(connection, charged.watch);
            });
      }
      watchesByPartition.clear();
    }
  }

  void handleConfigChange(int partition) {
    Map<Connection, ChargedWatch> watches = watchesByPartition.get(partition);
    if (watches != null) {
      watches.entrySet().removeIf(entry -> tryQueueNotice(entry.getKey(), entry.getValue()));
    }
  }

  private boolean tryQueueNotice(Connection connection, ChargedWatch charged) {
    RouteWatch watch = charged.watch;
    RouteNotice notice = watch.findNotice(map);
    if (notice == null) {
      return false;
    }
    releaseWatch(charged);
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
