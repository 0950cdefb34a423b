package io.tenure.core.history;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.replication.Replica;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Connection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Passes {@link HistoryRequest}s between the replicas of this node and those of others (R23). */
public final class HistoryService {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits a node to 100 polls and floor records per second, unless a reader or store waits. */
  private static final long POLL_NANOS_PER_REPLICA = TimeUnit.MILLISECONDS.toNanos(10);

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final LogStore store;
  private final Predicate<Member> isReachable;
  private final HistoryLinks links;
  private final Map<Integer, ReplicaHistory> historiesByPartition = new HashMap<>();

  public HistoryService(
      NodeContext node,
      Member self,
      ClusterMap map,
      LogStore store,
      Predicate<Member> isReachable) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.store = store;
    this.isReachable = isReachable;
    this.links = new HistoryLinks(node, self);
  }

  public ReplicaHistory addReplica(Replica replica) {
    ReplicaHistory history = new ReplicaHistory(this, store, replica);
    historiesByPartition.put(replica.getLog().getPartition(), history);
    return history;
  }

  /** Returns the {@link ReplicaHistory#listUnassignedSources} of this node's replica. */
  public List<Member> listUnassignedSources(int partition) {
    ReplicaHistory history = historiesByPartition.get(partition);
    return history == null ? List.of() : history.listUnassignedSources();
  }

  /** Runs a few times per second. */
  public void closeExpiredLinks() {
    links.closeExpiredLinks(getNanos());
  }

  /**
   * Asks the primary of {@code config} to raise the floor past every gap. {@code callback} gets the
   * primary's report once that has committed, or nothing.
   */
  public void declareLoss(PartitionConfig config, Consumer<Optional<HistoryReport>> callback) {
    sendRequest(
        config.primary().nodeId(),
        config.partition(),
        HistoryRequest.Kind.DECLARE_LOSS,
        List.of(),
        callback);
  }

  /** Answers {@code request} on {@code connection}, at once or later. */
  public void answerRequest(HistoryRequest request, Connection connection) {
    handleRequest(
        request.partition(),
        request.kind(),
        request.unassignedStores(),
        report -> connection.send(new HistoryReply(request.id(), report.orElse(null))));
  }

  /** {@code callback} may run during this call, and gets nothing from a node that seems down. */
  void queryNode(
      int nodeId,
      int partition,
      List<HistoryReport> unassignedStores,
      Consumer<Optional<HistoryReport>> callback) {
    Member member = map.getNode(nodeId).toMember();
    if (nodeId == self.nodeId() || isReachable.test(member)) {
      sendRequest(nodeId, partition, HistoryRequest.Kind.QUERY, unassignedStores, callback);
    } else {
      callback.accept(Optional.empty());
    }
  }

  void sendRequest(
      int nodeId,
      int partition,
      HistoryRequest.Kind kind,
      List<HistoryReport> unassignedStores,
      Consumer<Optional<HistoryReport>> callback) {
    NodeInfo target = map.getNode(nodeId);
    if (nodeId == self.nodeId()) {
      handleRequest(partition, kind, unassignedStores, callback);
    } else {
      links.sendRequest(target, partition, kind, unassignedStores, callback);
    }
  }

  private void handleRequest(
      int partition,
      HistoryRequest.Kind kind,
      List<HistoryReport> unassignedStores,
      Consumer<Optional<HistoryReport>> callback) {
    ReplicaHistory history = historiesByPartition.get(partition);
    if (history == null) {
      callback.accept(Optional.empty());
    } else {
      history.handleRequest(kind, unassignedStores, callback);
    }
  }

  long getPollIntervalNanos() {
    return Math.max(MIN_POLL_INTERVAL_NANOS, historiesByPartition.size() * POLL_NANOS_PER_REPLICA);
  }

  long getNanos() {
    return node.loop().getNanos();
  }

  Duration getRetention() {
    return node.settings().retention;
  }

  Counters getCounters() {
    return node.counters();
  }

  Member getSelf() {
    return self;
  }

  ClusterMap getMap() {
    return map;
  }
}
