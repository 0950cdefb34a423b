package io.tenure.verification.simulator;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.Simulation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final List<ClusterObserver> observers = new ArrayList<>();
  private final List<ClusterObserver.EventObserver> eventObservers = new ArrayList<>();

  ClusterMonitor(Simulation simulation, int partitionCount) {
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
    return map;
  }

  @Nullable NodeInfo findNodeInfo(String name) {
    return nodesByName.get(name);
  }

  CommittedLog getCommittedLog(int partition) {
    return committedLogs.get(partition);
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
      getCommittedLog(config.partition()).raiseFloor(config.generationIndex() + 1);
      getCommittedLog(config.partition()).recordMembers(config);
      notifications.add(observer -> observer.onConfigChanged(previous, config));
    }
    map.applyUpdate(update);
    update.nodes().forEach(node -> nodesByName.put(node.name(), node));
    notifications.forEach(this::notifyObservers);
  }

  void reportAppend(SimulatedNode node, int partition, LogRecord record) {
    getCommittedLog(partition).recordCreation(record, simulation.getNanos());
    notifyObservers(observer -> observer.onAppended(node, partition, record));
  }

  void reportCommittedRecord(SimulatedNode node, int partition, LogRecord record) {
    CommittedLog log = getCommittedLog(partition);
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
      PartitionConfig config = map.findConfig(partition);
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
    PartitionConfig config = map.findConfig(partition);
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
