package io.tenure.verification.simulator;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.Admission;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.node.Replicas;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.AgeSample;
import io.tenure.core.store.HistoryBounds;
import io.tenure.core.store.StoreCounter;
import io.tenure.gateway.forward.Forwarder;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.server.process.ClusterDiscovery;
import io.tenure.server.process.NodeAssembly;
import io.tenure.server.process.NodeConfig;
import io.tenure.simulation.SimulatedDisk;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The production node, started as a real process starts it. */
public final class SimulatedNode extends SimulatedServer {
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final SimulatedNodeStorage storage;
  private final Counters counters = new Counters();
  private final Map<String, byte[]> alteredRowsByKey = new TreeMap<>();
  private @Nullable NodeAssembly assembly;
  private @Nullable Admission admission;
  private boolean volumeUnmounted;

  /** The last incarnation before the volume was unmounted. */
  private long unmountIncarnation;

  /** The incarnations of which that volume is a recent copy. */
  private final BitSet recentIncarnationsOfVolume = new BitSet();

  SimulatedNode(SimulatedCluster cluster, String name, String hostLabel, String zone) {
    super(cluster, name);
    config =
        new NodeConfig(
            name,
            Path.of(name),
            getAddress(),
            getAddress(),
            hostLabel,
            zone,
            cluster.getManagerAddresses(),
            cluster.getSpec().nodeSettings);
    storage = new SimulatedNodeStorage(cluster, this);
  }

  public String getHostLabel() {
    return config.host();
  }

  @Override
  public void start() {
    SimulatedProcess process = startProcess();
    assembly = null;
    CompletableFuture<UUID> clusterId =
        new ClusterDiscovery(
                process.getEventLoop(),
                process.getNetwork(),
                config.managers(),
                storage.getClusterId())
            .discoverClusterId();
    var _ =
        clusterId.whenComplete(
            (_, _) ->
                executeOnLoop(
                    () -> {
                      NodeContext context =
                          new NodeContext(
                                  clusterId.join(),
                                  config.settings(),
                                  process.getEventLoop(),
                                  process.getNetwork(),
                                  process,
                                  counters)
                              .withHeartbeatThread(process.startHeartbeatThread());
                      admission = context.admission();
                      assembly =
                          NodeAssembly.startNode(context, config, storage, new ArrayList<>());
                      Forwarder.attachToNode(assembly.node(), context);
                    }));
  }

  /** Acts like SIGTERM: the process hands its primaries over, and then ends. */
  @Override
  public void shutDown() {
    cluster.addTraceLine("%s shuts down", this);
    SimulatedProcess process = getProcess();
    Runnable exit = () -> cluster.getSimulation().schedule(Duration.ZERO, process::kill);
    executeOnLoop(
        () -> {
          if (assembly == null) {
            exit.run();
          } else {
            assembly.node().shutDown(exit);
            process.getEventLoop().schedule(HANDOVER_TIMEOUT.toNanos(), exit);
          }
        });
  }

  /**
   * Returns this node's entry in the managers' newest map, or null before its first registration.
   */
  public @Nullable NodeInfo findInfo() {
    return cluster.getMonitor().findNodeInfo(getName());
  }

  /** Returns the latest incarnation that the managers have issued. */
  public Member getMember() {
    return Objects.requireNonNull(findInfo(), "the node has never registered").toMember();
  }

  /** Returns the id in the map, which depends on the order of registration. */
  public int getNodeId() {
    return getMember().nodeId();
  }

  /** Returns the replicas, or null unless the process is alive and has registered. */
  public @Nullable Replicas findReplicas() {
    return assembly == null || !isAlive() ? null : assembly.node().getReplicas();
  }

  /** Returns the replica's log if the process has registered and the log has started its ages. */
  public @Nullable ReplicaLog findLogWithAges(int partition) {
    Replicas replicas = findReplicas();
    ReplicaLog log = replicas == null ? null : replicas.getLog(partition);
    return log != null && log.getAges().isStarted() ? log : null;
  }

  /**
   * Returns the timestamp plus the age that this replica proves for the record at {@code index}.
   */
  public long getRecordTimeMicros(int partition, long index) {
    ReplicaLog log = Objects.requireNonNull(findLogWithAges(partition));
    return Objects.requireNonNull(findReplicas()).getTimeMicros(partition)
        + AgeSample.findLeadMicros(log.getAges().listSamples(), index);
  }

  /** Returns the shared resources of the last process that found its cluster. */
  public Admission getAdmission() {
    return Objects.requireNonNull(admission, "the node has never started");
  }

  /**
   * Takes buffer memory, as other callers would, until a new caller can hold less than {@code
   * shareBytes}. Returns the action that releases it.
   */
  public Runnable takeBufferMemory(long shareBytes) {
    MemoryBudget memory = getAdmission().memory();
    MemoryAccount other = memory.createCaller("other", 0).buffers();
    MemoryAccount probe = memory.createCaller("", 0).buffers();
    while (probe.canCharge(shareBytes)) {
      other.charge(memory.getBuffers().getCapacityBytes() / 10_000 + 1);
    }
    return () -> other.release(other.getUsedBytes());
  }

  /** Returns the configuration as this node knows it, or null unless it has registered. */
  public @Nullable PartitionConfig findKnownConfig(int partition) {
    Replicas replicas = findReplicas();
    return replicas == null ? null : replicas.getMap().findConfig(partition);
  }

  /** Returns whether this node acts as the serving primary, even if it has been deposed. */
  public boolean isServing(int partition) {
    Replicas replicas = findReplicas();
    PartitionConfig known = findKnownConfig(partition);
    return replicas != null
        && known != null
        && replicas.findServingState(partition, known.primaryEpoch()) != null;
  }

  /** Returns the state of the latest process's replica. */
  public PartitionState getState(int partition) {
    return getAssembly().states().getPartitionState(partition);
  }

  /** Returns the index of the oldest record that the latest process retains. */
  public long getFirstRetainedIndex(int partition) {
    return getAssembly().logStore().getFirstIndex(partition);
  }

  /** Returns the first index for a new reader of the earliest record, and defers deletions. */
  public long reserveEarliestIndex(int partition) {
    return getAssembly().logStore().reserveEarliestIndex(partition);
  }

  public HistoryBounds getHistoryBounds(int partition) {
    return getAssembly().logStore().getHistoryBounds(partition);
  }

  /** Returns whether the cluster started at feature level 3, or this process knows that level. */
  public boolean hasLevel3() {
    Replicas replicas = findReplicas();
    return cluster.getSpec().featureLevel >= 3
        || (replicas != null && replicas.getMap().getMode().hasLevel3());
  }

  /** Returns whether a fault has ever replaced or damaged this node's disk. */
  public boolean mayHaveLostHistory() {
    return storage.wasEverDamaged();
  }

  /** Returns whether a fault has replaced the state store without the log. */
  public boolean hasStateOfAnotherTime() {
    return storage.isStateRolledBack();
  }

  public long getLastIntactIndex(int partition, long maxIndex) {
    return getAssembly().logStore().getLastIntactIndex(partition, maxIndex);
  }

  public boolean mayLackHistory(int partition) {
    return getAssembly().logStore().mayLackHistory(partition);
  }

  /** Returns what was written to the partition's log. It stays readable while the node is down. */
  public LogMirror getLog(int partition) {
    return storage.getLog(partition);
  }

  /** Returns the counts of all of this node's processes together. */
  public Counters getCounters() {
    return counters;
  }

  /**
   * Returns whether an injected fault may have taken data that {@code member} synced from the disk.
   */
  public boolean hasLostData(Member member) {
    return storage.hasLostData(member.incarnation());
  }

  /** Returns whether the disk may lack data of {@code member}, and R19 cannot notice that. */
  public boolean isRecentCopy(Member member) {
    return hasLostData(member) && !storage.getHistory().isDetectable(member.incarnation());
  }

  /** Returns whether the volume that {@link #unmountVolume} took out has yet to be mounted. */
  public boolean hasUnmountedVolume() {
    return volumeUnmounted;
  }

  /** Returns whether {@code sender} ran on a recent copy of {@code member}, since unmounted. */
  public boolean ranOnUnmountedRecentCopy(Member sender, Member member) {
    return volumeUnmounted
        && sender.incarnation() == unmountIncarnation
        && recentIncarnationsOfVolume.get(Math.toIntExact(member.incarnation()));
  }

  void recordIncarnationStart(long incarnation) {
    storage.getHistory().recordStart(incarnation, Objects.requireNonNull(storage.getStoreId()));
  }

  void recordCommittedCounter(StoreCounter counter) {
    storage.getHistory().recordCommittedCounter(counter);
  }

  /** Returns whether the stores may have damage that the node has not detected. */
  public boolean hasFlippedBits() {
    return storage.hasFlippedBits();
  }

  @Override
  public Backup takeBackup() {
    Backup backup = storage.takeBackup();
    return () -> {
      beginDiskReplacement("rolled back");
      backup.restoreDisk();
    };
  }

  /**
   * Leaves this node, which must be down, with an empty directory. The result mounts the volume
   * again, over whatever was stored meanwhile.
   */
  public Backup unmountVolume() {
    beginDiskReplacement("unmounted");
    NodeInfo info = findInfo();
    unmountIncarnation = info == null ? 0 : info.incarnation();
    DiskHistory history = storage.getHistory();
    recentIncarnationsOfVolume.clear();
    for (int incarnation = 1; incarnation <= unmountIncarnation; incarnation++) {
      recentIncarnationsOfVolume.set(
          incarnation, history.isLost(incarnation) && !history.isDetectable(incarnation));
    }
    Backup volume = storage.unmountVolume();
    volumeUnmounted = true;
    return () -> {
      volumeUnmounted = false;
      beginDiskReplacement("mounted");
      volume.restoreDisk();
    };
  }

  /**
   * Copies only the state store. Restoring it loses no data while the log that follows is retained.
   */
  public Backup takeStateBackup() {
    Backup backup = storage.takeStateBackup();
    return () -> {
      beginDiskReplacement("given an old state store");
      backup.restoreDisk();
    };
  }

  /**
   * Copies only the log store. Restoring it leaves the state ahead of the log, as damage to the
   * journal's last batch does.
   */
  public Backup takeJournalBackup() {
    Backup backup = storage.takeJournalBackup();
    return () -> {
      beginDiskReplacement("given an old journal");
      backup.restoreDisk();
    };
  }

  @Override
  public void wipeDisk() {
    beginDiskReplacement("wiped");
    storage.wipe();
  }

  @Override
  public void flipRandomBit() {
    cluster.addTraceLine("%s: a bit flips", this);
    storage.flipRandomBit();
  }

  /**
   * Changes the stored row of {@code key} without an error from the state store. Returns false if
   * that does not hold it yet.
   */
  public boolean alterStoredValue(String key) {
    boolean altered =
        storage.replaceStoredRow(
            key,
            row -> {
              byte[] copy = row.clone();
              copy[copy.length - 1] ^= 1;
              alteredRowsByKey.put(key, copy);
              return copy;
            });
    if (altered) {
      cluster.addTraceLine("%s: the stored value of %s is altered", this, key);
    }
    return altered;
  }

  /** From the next start on, the state counts as being on a disk of its own, which is returned. */
  public SimulatedDisk addStateVolume() {
    SimulatedMachine volume = cluster.getSimulation().addMachine(getName() + "-state");
    storage.stateVolume = volume.getDirectory("state");
    return volume.getDisk();
  }

  /** Returns whether a row of {@code partition} is still as {@link #alterStoredValue} left it. */
  public boolean hasAlteredRow(int partition) {
    return alteredRowsByKey.entrySet().stream()
        .filter(altered -> cluster.getPartition(altered.getKey()) == partition)
        .anyMatch(
            altered ->
                storage.findStoredRows(altered.getKey()).values().stream()
                    .anyMatch(row -> Arrays.equals(row, altered.getValue())));
  }

  /**
   * Returns an action that reverts {@code key} to its present row, which only a comparison of
   * replicas can detect.
   */
  public Runnable prepareRowReversion(String key) {
    byte[] row = storage.findStoredRows(key).values().iterator().next();
    return () -> {
      storage.replaceStoredRow(key, _ -> row);
      cluster.getMonitor().notifyObservers(ClusterObserver::onStateAltered);
    };
  }

  /**
   * Makes reads of the stored row of {@code key} fail their checksum. Returns false if the state
   * store does not hold it yet.
   */
  public boolean damageStoredRow(String key) {
    return storage.replaceStoredRow(key, _ -> DelayedStateStore.DAMAGED_VALUE);
  }

  /** Returns the size of the keys and values in the state store. */
  public long getStoredStateBytes() {
    return storage.getStoredStateBytes();
  }

  /** Returns the stored rows of {@code key}, one for each keyspace that has it. */
  List<byte[]> findStoredRows(String key) {
    return List.copyOf(storage.findStoredRows(key).values());
  }

  /** Like {@link #damageStoredRow}, but scans of the row fail with an I/O error. */
  public boolean makeStoredRowUnreadable(String key) {
    return storage.replaceStoredRow(key, _ -> DelayedStateStore.UNREADABLE_VALUE);
  }

  /**
   * Inverts a random bit of one of the current archive files as soon as flushed state covers it,
   * unless the process ends first. The run fails if this damage ends a process.
   */
  public void flipArchiveBit() {
    storage.flipArchiveBit();
  }

  @Override
  boolean handleFailure(Throwable failure) {
    try {
      if (storage.mayBeDamaged() && NodeAssembly.recordDamage(storage, failure)) {
        start();
        return true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return super.handleFailure(failure);
  }

  private NodeAssembly getAssembly() {
    return Objects.requireNonNull(assembly, "the node has not opened its stores");
  }
}
