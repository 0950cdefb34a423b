package io.tenure.verification.simulator;

import io.tenure.core.NodeContext;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.RecoveredLog;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.StateStore;
import io.tenure.server.process.NodeStorage;
import io.tenure.simulation.MemoryStateStore;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedDisk;
import io.tenure.storage.log.DiskLogStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's identity and stores: the real log store on the simulated disk, and state in memory. */
final class SimulatedNodeStorage implements NodeStorage {
  private static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(200);

  private final SimulatedCluster cluster;
  private final SimulatedNode node;
  private final RandomGenerator random;
  private final Map<Integer, LogMirror> logsByPartition = new TreeMap<>();
  private final DiskHistory history = new DiskHistory();
  private MemoryStateStore stateStore = new MemoryStateStore();
  private UUID clusterId = Hello.ANY_CLUSTER;
  private @Nullable UUID storeId;

  /** Whether the disk was replaced after the log mirrors were last read from it. */
  private boolean mirrorsOutdated;

  private boolean flippedBits;
  private boolean stateRolledBack;
  private boolean everDamaged;
  private @Nullable ObservedLogStore logStore;

  /**
   * Stands for the state's disk in the measurements of free space, if that is not the journal's.
   */
  @Nullable SimulatedDirectory stateVolume;

  SimulatedNodeStorage(SimulatedCluster cluster, SimulatedNode node) {
    this.cluster = cluster;
    this.node = node;
    this.random = cluster.getSimulation().getRandom();
    node.getDisk().setExternalBytes(() -> stateStore.getStoredBytes());
  }

  @Override
  public UUID getClusterId() {
    return clusterId;
  }

  @Override
  public @Nullable UUID getStoreId() {
    return storeId;
  }

  @Override
  public UUID assignStoreId(UUID newClusterId) {
    clusterId = newClusterId;
    storeId = new UUID(random.nextLong(), random.nextLong());
    return storeId;
  }

  @Override
  public void recordDamage(DataDamagedException damage) {
    cluster.getCoverage().increment("node.damage_detected");
    storeId = null;
  }

  @Override
  public void resetStores() {
    history.recordLoss(getIncarnation(), /* detectable= */ true);
    everDamaged = true;
    stateRolledBack = false;
    node.getDisk().wipe();
    stateStore = new MemoryStateStore();
    flippedBits = false;
  }

  @Override
  public LogStore openLogStore(NodeContext context, List<Closeable> resources) throws IOException {
    if (flippedBits) {
      // Damage to the journal's last batch cannot be told from a torn write (R16).
      history.recordLoss(getIncarnation(), /* detectable= */ false);
    }
    LogStore store =
        DiskLogStore.open(
            context,
            getLogDirectory(),
            Objects.requireNonNullElse(stateVolume, getLogDirectory()),
            node.getMachine().getBootId());
    logsByPartition.values().forEach(log -> log.reset(0, 0, 0));
    for (RecoveredLog log : store.getRecoveredLogs()) {
      getLog(log.partition()).reset(log.base().index(), log.commitIndex(), log.lastIndex());
    }
    mirrorsOutdated = false;
    for (int partition : List.copyOf(logsByPartition.keySet())) {
      cluster.getMonitor().notifyObservers(observer -> observer.onLogReplaced(node, partition));
    }
    logStore = new ObservedLogStore(store, node, cluster, this::measureArchiveBytes);
    return logStore;
  }

  long getStoredStateBytes() {
    return stateStore.getStoredBytes();
  }

  @Override
  public StateStore openStateStore(NodeContext context) {
    stateStore.simulateCrash(random);
    return new DelayedStateStore(
        stateStore,
        node.getMachine().getDirectory("state"),
        random,
        cluster.getSpec().slowStateProbability);
  }

  LogMirror getLog(int partition) {
    return logsByPartition.computeIfAbsent(partition, _ -> new LogMirror());
  }

  boolean hasLostData(long incarnation) {
    return mirrorsOutdated || history.isLost(incarnation);
  }

  DiskHistory getHistory() {
    return history;
  }

  /** Returns whether an injected fault allows the node to find its stores damaged. */
  boolean mayBeDamaged() {
    return flippedBits || stateRolledBack;
  }

  boolean wasEverDamaged() {
    return everDamaged || flippedBits;
  }

  boolean isStateRolledBack() {
    return stateRolledBack;
  }

  boolean hasFlippedBits() {
    return flippedBits;
  }

  void flipRandomBit() {
    flippedBits |= storeId != null && getLogDirectory().flipRandomBit();
  }

  private long measureArchiveBytes() {
    long byteCount = 0;
    for (String name : getLogDirectory().listFiles()) {
      if (name.startsWith("archive-")) {
        byteCount += measureFileBytes(name);
      }
    }
    return byteCount;
  }

  private long measureFileBytes(String name) {
    try (DiskFile file = getLogDirectory().openFile(name)) {
      return file.getSize();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void flipArchiveBit() {
    List<String> names =
        getLogDirectory().listFiles().stream().filter(name -> name.startsWith("archive-")).toList();
    if (logStore != null && !names.isEmpty()) {
      Map<Integer, Long> lastIndexes = new TreeMap<>();
      logsByPartition.forEach((partition, log) -> lastIndexes.put(partition, log.getLastIndex()));
      flipBitAfterCheckpoint(names.get(random.nextInt(names.size())), logStore, lastIndexes);
    }
  }

  private void flipBitAfterCheckpoint(
      String name, ObservedLogStore store, Map<Integer, Long> lastIndexes) {
    cluster
        .getSimulation()
        .schedule(
            CHECKPOINT_POLL_INTERVAL,
            () -> {
              if (!store.equals(logStore) || !node.isAlive() || node.findReplicas() == null) {
                return;
              }
              if (!store.isCheckpointed(lastIndexes)) {
                flipBitAfterCheckpoint(name, store, lastIndexes);
                return;
              }
              byte[] content = getLogDirectory().copyFiles().get(name);
              if (content != null
                  && content.length > 0
                  && getLogDirectory().listFiles().contains(name)
                  // A rewritten file has another size while its rename is in progress.
                  && measureFileBytes(name) == content.length) {
                cluster.addTraceLine("%s: a bit of %s flips", node, name);
                cluster.getCoverage().increment("node.archive_bits_flipped");
                everDamaged = true;
                getLogDirectory().flipBit(name, random.nextInt(content.length));
              }
            });
  }

  void wipe() {
    clusterId = Hello.ANY_CLUSTER;
    storeId = null;
    resetStores();
  }

  SimulatedServer.Backup takeBackup() {
    // One batch can be written and not yet synced.
    StoreCounter maxCounter =
        logStore == null || mirrorsOutdated
            ? new StoreCounter(getIncarnation(), Long.MAX_VALUE)
            : logStore.getSyncedCounter().advance(getIncarnation());
    return copyStores(history.saveCopy(getIncarnation(), storeId, maxCounter));
  }

  SimulatedServer.Backup unmountVolume() {
    SimulatedServer.Backup volume = copyStores(history.saveVolume(getIncarnation(), storeId));
    wipe();
    return volume;
  }

  /** If the log no longer reaches back to the copy, the node finds its stores damaged. */
  SimulatedServer.Backup takeStateBackup() {
    MemoryStateStore savedState = stateStore.copyStore();
    return () -> {
      stateStore = savedState.copyStore();
      stateRolledBack = true;
    };
  }

  SimulatedServer.Backup takeJournalBackup() {
    Map<String, byte[]> files = getLogDirectory().copyFiles();
    return () -> {
      history.recordLoss(getIncarnation(), /* detectable= */ false);
      mirrorsOutdated = true;
      everDamaged = true;
      getLogDirectory().restoreFiles(files);
    };
  }

  private SimulatedServer.Backup copyStores(DiskHistory.Restoration restoration) {
    boolean savedStateRolledBack = stateRolledBack;
    SimulatedDisk.Image image = node.getDisk().copyImage();
    MemoryStateStore savedState = stateStore.copyStore();
    UUID savedClusterId = clusterId;
    UUID savedStoreId = storeId;
    boolean savedFlippedBits = flippedBits;
    return () -> {
      restoration.restoreHistory(getIncarnation());
      stateRolledBack = savedStateRolledBack;
      mirrorsOutdated = true;
      everDamaged = true;
      node.getDisk().restoreImage(image);
      stateStore = savedState.copyStore();
      clusterId = savedClusterId;
      storeId = savedStoreId;
      flippedBits = savedFlippedBits;
    };
  }

  /** Returns false if the state store has no row of {@code key}. */
  boolean replaceStoredRow(String key, UnaryOperator<byte[]> replacement) {
    Map<byte[], byte[]> rows = findStoredRows(key);
    rows.forEach(
        (rowKey, value) -> {
          byte[] altered = replacement.apply(value);
          stateStore.writeBatch(batch -> batch.put(rowKey, altered, 0, altered.length));
        });
    return !rows.isEmpty();
  }

  /** Returns the values by row key. Relies on a row's key ending with the user's key. */
  Map<byte[], byte[]> findStoredRows(String key) {
    byte[] suffix = key.getBytes(StandardCharsets.UTF_8);
    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    try (StateStore.View view = stateStore.openView()) {
      view.scanRows(
          new byte[0],
          new byte[] {(byte) 0xFF},
          (rowKey, value) -> {
            int offset = rowKey.length - suffix.length;
            if (offset > 0
                && value.length > 0
                && Arrays.equals(rowKey, offset, rowKey.length, suffix, 0, suffix.length)) {
              rows.put(rowKey, value);
            }
            return true;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows;
  }

  private int getIncarnation() {
    NodeInfo info = node.findInfo();
    return info == null ? 0 : Math.toIntExact(info.incarnation());
  }

  private SimulatedDirectory getLogDirectory() {
    return node.getMachine().getDirectory("journal");
  }
}
