package io.tenure.verification.simulator;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.simulation.Simulation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The global view that no process has: the newest map and the committed logs. It passes every
 * observation to the observers.
 */
public final class ClusterMonitor {
  private final Simulation simulation;
  private final ClusterMap map;
  private final Map<String, NodeInfo> nodesByName = new HashMap<>();
  private final List<CommittedLog> committedLogs = new ArrayList<>();

  /**
   * The partitions whose reference ends in records that a forced recovery put in place of others.
   */
  private final BitSet divergedPartitions = new BitSet();

  private final Map<Integer, NavigableMap<Long, LogRecord>> siteRecordsByPartition =
      new HashMap<>();

  private final List<ClusterObserver> observers = new ArrayList<>();
  private final List<ClusterObserver.EventObserver> eventObservers = new ArrayList<>();

  /** The pair that this monitor observes as a whole or in one site, or null. */
  private final @Nullable SitePair pair;

  /** The one site, whose records go to the pair's monitor, or null. */
  private final @Nullable SimulatedCluster site;

  /** Creates the monitor of one site of a pair. */
  ClusterMonitor(ClusterMonitor pairMonitor, SimulatedCluster site) {
    this.simulation = pairMonitor.simulation;
    this.pair = pairMonitor.pair;
    this.site = site;
    this.map = new ClusterMap(pairMonitor.committedLogs.size());
    committedLogs.addAll(pairMonitor.committedLogs);
  }

  ClusterMonitor(Simulation simulation, int partitionCount, @Nullable SitePair pair) {
    this.pair = pair;
    this.site = null;
    this.simulation = simulation;
    this.map = new ClusterMap(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      committedLogs.add(new CommittedLog());
    }
  }

  /** Adds {@code observer}, which is called after the earlier ones, and returns it. */
  public <T extends ClusterObserver> T addObserver(T observer) {
    observers.add(observer);
    if (observer instanceof ClusterObserver.EventObserver eventObserver) {
      eventObservers.add(eventObserver);
    }
    return observer;
  }

  /** Returns the first observer of {@code type}, which must exist. */
  public <T extends ClusterObserver> T getObserver(Class<T> type) {
    return observers.stream().filter(type::isInstance).map(type::cast).findFirst().orElseThrow();
  }

  ClusterMap getMap() {
    return pair != null && site == null ? pair.getActive().getMap() : map;
  }

  @Nullable NodeInfo findNodeInfo(String name) {
    return nodesByName.get(name);
  }

  CommittedLog getCommittedLog(int partition) {
    return committedLogs.get(partition);
  }

  /**
   * Returns the records that this site of a pair has committed, by index. They include those that a
   * forced promotion has lost, which the {@link CommittedLog} omits (S6). Empty without a pair.
   */
  public NavigableMap<Long, LogRecord> getSiteRecords(int partition) {
    return Collections.unmodifiableNavigableMap(
        siteRecordsByPartition.getOrDefault(partition, Collections.emptyNavigableMap()));
  }

  void notifyObservers(Consumer<ClusterObserver> notification) {
    observers.forEach(notification);
  }

  void reportEventEnd() {
    eventObservers.forEach(ClusterObserver.EventObserver::onEventEnded);
  }

  void reportMap(SimulatedManager manager, ClusterMap managerMap) {
    notifyObservers(observer -> observer.onMapApplied(manager, managerMap));
    if (managerMap.getVersion() <= map.getVersion()) {
      return;
    }
    MapUpdate update = managerMap.createUpdate(map.getVersion());
    List<Consumer<ClusterObserver>> notifications = new ArrayList<>();
    for (PartitionConfig config : update.configs()) {
      PartitionConfig previous = map.findConfig(config.partition());
      if (pair == null || pair.getActive().equals(site)) {
        recordConfig(config);
      }
      notifications.add(observer -> observer.onConfigChanged(previous, config));
    }
    map.applyUpdate(update);
    update.nodes().forEach(node -> nodesByName.put(node.name(), node));
    if (pair != null && site != null) {
      pair.handleMap(site);
    }
    notifications.forEach(this::notifyObservers);
  }

  private void recordConfig(PartitionConfig config) {
    getCommittedLog(config.partition()).raiseFloor(config.generationIndex() + 1);
    getCommittedLog(config.partition()).recordMembers(config);
  }

  /** Continues the committed logs from the last records of the site that {@code promoted} maps. */
  void reportPromotion(ClusterMap promoted) {
    List<List<LogRecord>> lostRecords = new ArrayList<>();
    for (int partition = 0; partition < committedLogs.size(); partition++) {
      PartitionConfig config = Objects.requireNonNull(promoted.findConfig(partition));
      recordConfig(config);
      long lastIndex = config.window().recoveries().getLast().lastIndex();
      List<LogRecord> records =
          List.copyOf(getCommittedLog(partition).getRecordsFrom(lastIndex + 1));
      lostRecords.add(records);
      if (!records.isEmpty()) {
        getCommittedLog(partition).acceptLossAfter(lastIndex);
        notifyObservers(observer -> observer.onRecordsLost(config.partition(), records));
      }
    }
    notifyObservers(observer -> observer.onPromoted(promoted, lostRecords));
  }

  void reportAppend(SimulatedNode node, int partition, LogRecord record) {
    getCommittedLog(partition).recordCreation(record, simulation.getNanos());
    notifyObservers(observer -> observer.onAppended(node, partition, record));
    if (pair != null && site != null) {
      pair.getCluster().getMonitor().reportAppend(node, partition, record);
    }
  }

  void reportCommittedRecord(SimulatedNode node, int partition, LogRecord record) {
    CommittedLog log = getCommittedLog(partition);
    if (pair != null && site != null) {
      siteRecordsByPartition
          .computeIfAbsent(partition, _ -> new TreeMap<>())
          .put(record.getIndex(), record);
      ClusterMonitor pairMonitor = pair.getCluster().getMonitor();
      pairMonitor.notifyObservers(
          observer -> observer.onSiteCommitted(node, partition, record.getIndex(), record));
      // A site that was replaced by force may still commit records, all of which are lost.
      if (SiteState.getTermOf(record.getPrimaryEpoch())
              >= pairMonitor.getMap().getMode().site().term()
          || record.equals(log.findRecord(record.getIndex()))) {
        pairMonitor.reportCommittedRecord(node, partition, record);
      }
      notifyObservers(
          observer -> observer.onSiteCommitted(node, partition, record.getIndex(), record));
      return;
    }
    if (log.isLost(record)) {
      return;
    }
    if (replacesLostRecord(node, partition, record)) {
      List<LogRecord> lostRecords = List.copyOf(log.getRecordsFrom(record.getPreviousIndex() + 1));
      log.acceptLossAfter(record.getPreviousIndex());
      divergedPartitions.set(partition);
      notifyObservers(observer -> observer.onRecordsLost(partition, lostRecords));
    }
    notifyObservers(observer -> observer.onReplicaCommitted(node, partition, record));
    if (record.getIndex() > log.getLastIndex()) {
      log.appendRecord(record);
      List<Effect> effects = CommittedLog.decodeEffects(record);
      PartitionConfig config = getMap().findConfig(partition);
      if (divergedPartitions.get(partition)
          && config != null
          && record.getIndex() <= config.generationIndex()) {
        notifyObservers(observer -> observer.onRecordRecovered(partition, record, effects));
      } else {
        divergedPartitions.clear(partition);
        notifyObservers(observer -> observer.onCommitted(partition, record, effects));
      }
    }
  }

  /**
   * Returns whether a forced recovery (R15) is committing a deposed primary's {@code record}, at
   * which its history diverges from the reference.
   */
  private boolean replacesLostRecord(SimulatedNode node, int partition, LogRecord record) {
    PartitionConfig config = getMap().findConfig(partition);
    CommittedLog log = getCommittedLog(partition);
    return config != null
        && record.getIndex() <= config.generationIndex()
        && log.getLastIndex() <= config.generationIndex()
        && record.getPreviousIndex() < log.getLastIndex()
        && !record.equals(log.findRecord(record.getIndex()))
        && log.findRecord(record.getPreviousIndex()) != null
        && config.primary().nodeId() == node.getNodeId();
  }
}
