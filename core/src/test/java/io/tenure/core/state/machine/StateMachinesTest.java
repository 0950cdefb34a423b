package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.admission.CommitWindow;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.format.ChecksummedStateStore;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.StateStore;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StateMachinesTest {
  private static final long ROW_CACHE_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final StateFixture node = new StateFixture(simulation, "node", ROW_CACHE_BYTES);
  private final StateFixture learner = new StateFixture(simulation, "learner", ROW_CACHE_BYTES);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @Test
  void reportsBacklogUntilStoreCatchesUp() {
    putLargeValues();
    assertThat(node.machines.isBacklogged()).isTrue();
    CommitWindow window = node.context.admission().commitWindow();
    window.handleTick(0);
    assertThat(window.isClosed()).isTrue();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(node.machines.isBacklogged()).isFalse();
    window.handleTick(1);
    assertThat(window.isClosed()).isFalse();
    assertThat(node.machines.getCacheBytes()).isLessThanOrEqualTo(ROW_CACHE_BYTES);
  }

  @Test
  void installsSnapshotOfSeveralChunksAfterSourceIsCleared() {
    putLargeValues();
    long expectedDigest = node.computeDigest();
    PartitionState.SnapshotSource source = node.state.openSnapshot();
    node.stopServing();
    node.awaitCompletion(node.state::clear);

    learner.awaitCompletion(learner.stageSnapshot(source)::commit);
    learner.crashAndRestart(StateFixture.CLUSTER_ID);
    node.crashAndRestart(StateFixture.CLUSTER_ID);

    assertThat(learner.machines.getRecoveredPartitions()).containsExactly(0);
    assertThat(learner.computeDigest()).isEqualTo(expectedDigest);
    assertThat(node.machines.getRecoveredPartitions()).isEmpty();
    assertThat(node.store.getRowCount()).as("format row").isEqualTo(1);
  }

  @Test
  void deletesStagedSnapshotAtStartup() {
    putLargeValues();
    learner.stageSnapshot(node.state.openSnapshot());
    learner.store.flush();
    assertThat(learner.store.getRowCount()).isGreaterThan(100);

    learner.crashAndRestart(StateFixture.CLUSTER_ID);
    assertThat(learner.store.getRowCount()).as("format row").isEqualTo(1);
  }

  @Test
  void checkpointsEveryPartition() {
    node.runOperation(new Mutation.Put(toBytes("key"), new byte[100]));
    for (int partition = 0; partition < 4096; partition++) {
      learner.machines.getPartitionState(partition).applyRecord(node.committedRecords.getFirst());
    }
    learner.awaitCompletion(learner.machines::checkpoint);
    learner.crashAndRestart(StateFixture.CLUSTER_ID);

    assertThat(learner.machines.getRecoveredPartitions()).hasSize(4096).isSorted().endsWith(4095);
    assertThat(learner.computeDigest()).isEqualTo(node.computeDigest());
  }

  @Test
  void writesPartitionsInProportionToTheCheckpointsProgress() {
    node.runOperation(new Mutation.Put(toBytes("key"), new byte[100]));
    for (int partition = 0; partition < 8; partition++) {
      learner.machines.getPartitionState(partition).applyRecord(node.committedRecords.getFirst());
    }
    List<Integer> durableQuarters = new ArrayList<>();
    int[] quarter = {0};

    learner.machines.startCheckpoint(() -> durableQuarters.add(quarter[0]));
    for (; quarter[0] <= 4; quarter[0]++) {
      learner.machines.advanceCheckpoint(quarter[0] / 4.0);
      simulation.runFor(Duration.ofSeconds(1));
      // Each partition has a header, a request and a key row.
      assertThat(learner.store.getRowCount()).isEqualTo(1 + 3 * 2 * quarter[0]);
    }

    assertThat(durableQuarters).containsExactly(4);
  }

  @Test
  void changesDigestWhenStoredValueDiffers() throws IOException {
    node.runOperation(new Mutation.Put(toBytes("key"), toBytes("value")));
    long digest = node.computeDigest();
    byte[] storeKey = new Keyspace(0, (byte) 0).createKey(Keyspace.KEYS, toBytes("key"));
    StateStore rows = new ChecksummedStateStore(node.store);
    byte[] row = rows.getValues(List.of(storeKey)).getFirst();
    row[row.length - 1]++;
    rows.writeBatch(batch -> batch.put(storeKey, row, 0, row.length));

    assertThat(node.computeDigest()).isNotEqualTo(digest);
  }

  @Test
  void refusesRowThatChangedBelowItsChecksum() throws IOException {
    StateStore rows = new ChecksummedStateStore(node.store);
    byte[] key = toBytes("key");
    rows.writeBatch(batch -> batch.put(key, toBytes("value"), 0, 5));
    assertThat(rows.getValues(List.of(key))).containsExactly(toBytes("value"));
    byte[] stored = node.store.getValues(List.of(key)).getFirst().clone();
    stored[0]++;
    node.store.writeBatch(batch -> batch.put(key, stored, 0, stored.length));

    assertThatThrownBy(() -> rows.getValues(List.of(key))).isInstanceOf(DataDamagedException.class);
    try (StateStore.View view = rows.openView()) {
      assertThatThrownBy(() -> view.scanRows(key, toBytes("kez"), (_, _) -> true))
          .isInstanceOf(DataDamagedException.class);
    }
  }

  @Test
  void endsLeasesAndHoldsOffLocksAfterRebase() {
    Operation acquire = new Mutation.Acquire(toBytes("lock"), 0, 60_000, "worker", false);
    long leaseId = ((Result.LockGranted) node.runOperation(acquire)).leaseId();
    node.runOperation(new Mutation.Put(toBytes("attached"), toBytes("value"), 0, leaseId));
    node.runOperation(new Mutation.Put(toBytes("plain"), toBytes("value")));
    node.awaitCompletion(node.machines::checkpoint);
    node.stopServing();
    long baseIndex = 1L << 40;
    node.awaitCompletion(
        onDurable ->
            node.state.rebase(new LogPosition(1, baseIndex), 1_000_000, 5_000_000, onDurable));
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());

    assertThat(node.runOperation(new Operation.Get(toBytes("attached"))))
        .isEqualTo(new Result.NotFound(baseIndex));
    assertThat(node.runOperation(new Operation.Get(toBytes("plain"))))
        .isInstanceOf(Result.Found.class);

    assertThat(((Result.Failure) node.runOperation(new Operation.RenewLease(leaseId))).code())
        .isEqualTo(ErrorCode.LEASE_NOT_FOUND);
    assertThat(((Result.Failure) node.runOperation(acquire)).message())
        .contains("no lock for another 4 s");
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(((Result.LockGranted) node.runOperation(acquire)).token()).isEqualTo(baseIndex + 1);
  }

  @Test
  void refusesStoreOfAnotherCluster() {
    node.store.flush();

    assertThatThrownBy(() -> node.crashAndRestart(new UUID(3, 4)))
        .hasMessageContaining("state store belongs to cluster " + StateFixture.CLUSTER_ID);
  }

  @Test
  void refusesStoreOfAnotherFormatVersion() {
    node.store.writeBatch(
        batch -> batch.put(new byte[] {Keyspace.FORMAT_TAG}, new byte[] {0, 0, 0, 9}, 0, 4));
    node.store.flush();

    assertThatThrownBy(() -> node.crashAndRestart(StateFixture.CLUSTER_ID))
        .hasMessageContaining("format version 9");
  }

  /** Applies five times the cache's capacity, without letting the workers run. */
  private void putLargeValues() {
    for (int i = 0; i < 100; i++) {
      node.startCall(new Mutation.Put(toBytes("k" + i), new byte[50_000]));
    }
    node.commitRecords();
  }
}
