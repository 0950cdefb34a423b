package io.tenure.core.state.machine;

import io.tenure.core.NodeContext;
import io.tenure.core.state.GrantChecker;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.StateService;
import io.tenure.core.state.StepSender;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.ChecksummedStateStore;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.leases.LeaseTable;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The states of a node's replicas, over one {@link StateStore}. */
public final class StateMachines implements StateService {
  private static final int FORMAT_VERSION = 2;

  private final StateResources resources;
  private final StateStore store;
  private final Map<Integer, ReplicaState> replicas = new HashMap<>();
  private final List<Integer> recoveredPartitions = new ArrayList<>();

  private StateMachines(StateResources resources, StateStore store) {
    this.store = store;
    this.resources = resources;
  }

  /**
   * Restores the stored states and deletes unfinished snapshots. Blocks. The caller closes {@code
   * store} after the workers have stopped.
   *
   * @throws IOException if the store cannot be read, or has another format version or cluster id
   */
  public static StateMachines open(NodeContext context, StateStore store) throws IOException {
    StateStore rows = new ChecksummedStateStore(store);
    StateMachines machines = new StateMachines(new StateResources(context, rows), store);
    try (StateStore.View view = rows.openView()) {
      checkFormat(store, context.clusterId());
      for (Map.Entry<Keyspace, ByteReader> header :
          readKeyspaceRows(view, Keyspace.HEADER_TAG).entrySet()) {
        machines.restoreState(view, header.getKey(), header.getValue());
      }
      for (Map.Entry<Keyspace, ByteReader> source :
          readKeyspaceRows(view, Keyspace.SOURCE_TAG).entrySet()) {
        ReplicaState replica = machines.replicas.get(source.getKey().partition());
        if (replica != null) {
          replica.restoreSourceNodeId(source.getValue().readInt());
        } else {
          rows.writeBatch(batch -> batch.delete(source.getKey().getSourceKey()));
        }
      }
      for (Keyspace staged : readKeyspaceRows(view, Keyspace.STAGING_TAG).keySet()) {
        rows.writeBatch(staged::deleteStagedRows);
      }
    } catch (MalformedDataException e) {
      throw new DataDamagedException("state store has a malformed row: " + e.getMessage(), e);
    }
    return machines;
  }

  @Override
  public List<Integer> getRecoveredPartitions() {
    return List.copyOf(recoveredPartitions);
  }

  @Override
  public PartitionState getPartitionState(int partition) {
    return replicas.computeIfAbsent(
        partition,
        _ ->
            new ReplicaState(
                resources, new CommittedState(resources, new Keyspace(partition, (byte) 0))));
  }

  @Override
  public void announceOperation(int partition, Operation operation) {
    if (operation instanceof Mutation.Release release) {
      announceLock(partition, release.name());
    } else if (operation instanceof Mutation.Acquire acquire) {
      announceLock(partition, acquire.name());
    } else {
      resources.prefetcher.addOperation(partition, operation);
    }
  }

  private void announceLock(int partition, byte[] name) {
    ReplicaState replica = replicas.get(partition);
    LeaseTable leases = replica == null ? null : replica.findServedLeases();
    if (leases != null) {
      resources.grantPrefetcher.addName(leases, name);
    }
  }

  @Override
  public void setGrantChecker(GrantChecker checker) {
    resources.grantChecker = checker;
  }

  @Override
  public void setStepSender(StepSender sender) {
    resources.stepSender = sender;
  }

  @Override
  public void startCheckpoint(Runnable onDurable) {
    resources.writer.startCheckpoint(onDurable);
  }

  @Override
  public void advanceCheckpoint(double fraction) {
    resources.writer.advanceCheckpoint(fraction);
  }

  /** Makes every record applied so far durable, as fast as the store allows. */
  public void checkpoint(Runnable onDurable) {
    startCheckpoint(onDurable);
    advanceCheckpoint(1);
  }

  @Override
  public long getOldestRowTaskId() {
    return resources.rowTasks.getOldestTaskId();
  }

  @Override
  public long getOldestRangeReadId() {
    return resources.rangeReads.getOldestTaskId();
  }

  @Override
  public boolean isBacklogged() {
    return resources.writer.isBacklogged();
  }

  /** Returns the estimated heap memory of the row cache. */
  public long getCacheBytes() {
    return resources.cache.getUsedBytes();
  }

  private static void checkFormat(StateStore store, UUID clusterId) throws IOException {
    byte[] key = {Keyspace.FORMAT_TAG};
    byte[] stored = store.getValues(List.of(key)).getFirst();
    if (stored == null || checkStoredFormat(new ByteReader(stored), clusterId) < FORMAT_VERSION) {
      // Rows of earlier versions stay readable. An earlier release refuses the store from now on.
      ByteWriter value = new ByteWriter();
      value.writeInt(FORMAT_VERSION);
      value.writeUuid(clusterId);
      store.writeBatch(batch -> batch.put(key, value.getArray(), 0, value.getSize()));
    }
  }

  /** Returns the format version of a store that this node can use. */
  private static int checkStoredFormat(ByteReader reader, UUID clusterId) throws IOException {
    int formatVersion = reader.readInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "state store has format version %d; this node supports 1 to %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    UUID storedClusterId = reader.readUuid();
    if (!storedClusterId.equals(clusterId)) {
      throw new IOException(
          "state store belongs to cluster %s; this node belongs to cluster %s"
              .formatted(storedClusterId, clusterId));
    }
    return formatVersion;
  }

  /**
   * Returns the keyspace that each row under {@code tag} names, with the rest of the row's value.
   */
  private static Map<Keyspace, ByteReader> readKeyspaceRows(StateStore.View view, byte tag)
      throws IOException {
    Map<Keyspace, ByteReader> rows = new LinkedHashMap<>();
    view.scanRows(
        new byte[] {tag},
        new byte[] {(byte) (tag + 1)},
        (key, value) -> {
          ByteReader reader = new ByteReader(value);
          rows.put(new Keyspace(Keyspace.decodePartition(key), (byte) reader.readByte()), reader);
          return true;
        });
    return rows;
  }

  private void restoreState(StateStore.View view, Keyspace keyspace, ByteReader header)
      throws IOException {
    CommittedState state = new CommittedState(resources, keyspace);
    state.restoreHeader(header);
    StateStore.RowVisitor restorer =
        (key, value) -> {
          state.restoreRow(key, new ByteReader(value));
          return true;
        };
    view.scanRows(
        keyspace.getSectionStart(0), keyspace.getSectionStart(Keyspace.DEADLINES), restorer);
    view.scanRows(
        keyspace.getSectionStart(Keyspace.TRANSACTIONS),
        keyspace.getSectionStart(Keyspace.SECTION_COUNT),
        restorer);
    state.finishRestore();
    replicas.put(keyspace.partition(), new ReplicaState(resources, state));
    recoveredPartitions.add(keyspace.partition());
  }

  /** Counts the leases of the partitions that this node serves as primary. */
  public long countServedLeases() {
    return replicas.values().stream()
        .map(ReplicaState::findServedLeases)
        .filter(Objects::nonNull)
        .mapToLong(LeaseTable::getLeaseCount)
        .sum();
  }

  /**
   * Measures the keys that have reached the store, in the replicas that serve as primaries or else
   * in the others.
   */
  public List<CompletableFuture<StateStore.RowUsage>> measureKeys(boolean primaries) {
    return replicas.values().stream()
        .filter(replica -> (replica.findServedLeases() != null) == primaries)
        .map(replica -> store.measureKeyRows(replica.getKeySectionStart()))
        .toList();
  }

  /** Counts the held locks of the partitions that this node serves as primary. */
  public long countServedLocks() {
    return replicas.values().stream()
        .map(ReplicaState::findServedLeases)
        .filter(Objects::nonNull)
        .mapToLong(LeaseTable::getLockCount)
        .sum();
  }
}
