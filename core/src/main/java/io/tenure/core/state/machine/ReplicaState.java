package io.tenure.core.state.machine;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.leases.LeaseTable;
import io.tenure.core.state.serving.PrimaryState;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.ReplicaSize;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One replica's committed state and, while it serves, its {@link PrimaryState}. */
final class ReplicaState implements PartitionState {
  private static final long LEASE_OR_LOCK_BYTES = 200;

  private final StateResources resources;
  private Consumer<DataDamagedException> onDamage =
      damage -> {
        throw new UncheckedIOException(damage);
      };
  private final int partition;
  private CommittedState committed;
  private @Nullable PrimaryState primary;
  private @Nullable SnapshotInstaller installer;
  private byte lastKeyspaceNumber;
  private int sourceNodeId = PartitionConfig.NO_NODE;

  ReplicaState(StateResources resources, CommittedState committed) {
    this.resources = resources;
    this.partition = committed.keyspace.partition();
    this.committed = committed;
    this.lastKeyspaceNumber = committed.keyspace.number();
  }

  byte[] getKeySectionStart() {
    return committed.keyspace.getSectionStart(Keyspace.KEYS);
  }

  /** Returns the committed leases if this replica is the serving primary. */
  @Nullable LeaseTable findServedLeases() {
    return primary == null ? null : committed.leases;
  }

  @Override
  public LogPosition getAppliedPosition() {
    return new LogPosition(committed.header.appliedPrimaryEpoch, committed.header.appliedIndex);
  }

  @Override
  public long getAppliedTimeMicros() {
    return committed.header.appliedTimeMicros;
  }

  @Override
  public long getAgesIndex() {
    return committed.header.agesIndex;
  }

  @Override
  public long getDeadlineLimitMicros() {
    return Math.max(
        committed.header.deadlineLimitMicros, committed.leases.getDeadlineLimitMicros());
  }

  @Override
  public long getHistoryFloor() {
    return committed.header.historyFloor;
  }

  @Override
  public long getSealId() {
    return committed.header.sealId;
  }

  @Override
  public SiteHoldoff getSiteHoldoff() {
    return committed.header.siteHoldoff;
  }

  @Override
  public long findMaxLeasePeriodMillis() {
    return committed.leases.findMaxPeriodMillis();
  }

  @Override
  public @Nullable LogPosition findChangelessEnd(LogPosition position) {
    return committed.header.changelessRuns.findEnd(position);
  }

  @Override
  public boolean includesPosition(LogPosition position) {
    return position.primaryEpoch() == committed.header.appliedPrimaryEpoch
        ? position.index() <= committed.header.appliedIndex
        : committed.header.changelessRuns.reachesPosition(position)
            || committed.header.epochEnds.reachesPosition(position);
  }

  @Override
  public void applyRecord(LogRecord record) {
    if (primary == null) {
      committed.applyRecord(record, resources.replicaAccount, null);
      return;
    }
    long index = record.getIndex();
    primary.onRecordApplied(
        index,
        committed.applyRecord(record, primary.getAccount(index), primary.findHoldCause(index)));
  }

  @Override
  public void prefetchRows(LogRecord[] records) {
    resources.prefetcher.prefetchRecords(committed.rows, records);
  }

  @Override
  public void startServing(PrimaryLog log) {
    checkNotServing();
    committed.leases.startServing();
    committed.rows.setServing(true);
    primary = new PrimaryState(resources, committed, log);
  }

  @Override
  public boolean hasCurrentGrant(byte[] lockName, long token) {
    return Objects.requireNonNull(primary, "query to a replica that is not serving")
        .hasCurrentGrant(lockName, token);
  }

  @Override
  public void handleCall(ClientCall call) {
    resources.prefetcher.prefetchPendingRows();
    resources.grantPrefetcher.prefetchPendingGrants();
    Objects.requireNonNull(primary, "call to a replica that is not serving").handleCall(call);
    resources.cache.evictRows();
  }

  @Override
  public void awaitIntents(Consumer<Boolean> callback) {
    Objects.requireNonNull(primary, "the replica is not serving").awaitIntents(callback);
  }

  @Override
  public List<ClientCall> stopServing() {
    PrimaryState stopped = primary;
    primary = null;
    committed.leases.stopServing();
    List<ClientCall> unansweredCalls = stopped == null ? List.of() : stopped.stopServing();
    committed.rows.setServing(false);
    return unansweredCalls;
  }

  @Override
  public void setDamageListener(Consumer<DataDamagedException> listener) {
    onDamage = listener;
    committed.setDamageListener(listener);
  }

  @Override
  public ReplicaSize estimateSize() {
    return new ReplicaSize(
        estimateKeyBytes(committed.keyspace) + committed.rows.getDirtyBytes(),
        committed.requests.getEstimatedBytes()
            + LEASE_OR_LOCK_BYTES
                * ((long) committed.leases.getLeaseCount() + committed.leases.getLockCount()));
  }

  @Override
  public long estimateStoredBytes() {
    return estimateKeyBytes(committed.keyspace)
        + (installer == null ? 0 : estimateKeyBytes(installer.getKeyspace()));
  }

  private long estimateKeyBytes(Keyspace keyspace) {
    return resources.store.estimateKeyBytes(keyspace.getSectionStart(Keyspace.KEYS));
  }

  @Override
  public SnapshotSource openSnapshot() {
    return new SnapshotReader(resources, committed, onDamage);
  }

  @Override
  public SnapshotSink beginInstall() {
    abortInstall();
    installer = new SnapshotInstaller(resources.writer, this, createEmptyState());
    return installer;
  }

  @Override
  public void computeDigest(LongConsumer callback) {
    StateDigest.computeDigest(resources, committed, callback, onDamage);
  }

  @Override
  public void checkRows(Consumer<Boolean> callback) {
    DamagedRows.checkRows(resources, committed, callback);
  }

  @Override
  public int getSourceNodeId() {
    return sourceNodeId;
  }

  @Override
  public void setSourceNodeId(int nodeId) {
    if (nodeId == sourceNodeId) {
      return;
    }
    sourceNodeId = nodeId;
    byte[] key = committed.keyspace.getSourceKey();
    byte[] value =
        ByteBuffer.allocate(1 + Integer.BYTES)
            .put(committed.keyspace.number())
            .putInt(nodeId)
            .array();
    resources.writer.submitChange(
        nodeId == PartitionConfig.NO_NODE
            ? batch -> batch.delete(key)
            : batch -> batch.put(key, value, 0, value.length),
        () -> {});
  }

  void restoreSourceNodeId(int nodeId) {
    sourceNodeId = nodeId;
  }

  @Override
  public void rebase(
      LogPosition position, long timeMicros, long lockHoldoffEndMicros, Runnable onDurable) {
    checkNotServing();
    DamagedRows.deleteDamagedRows(
        resources,
        committed,
        position.index(),
        () -> {
          committed.rebaseState(position, timeMicros, lockHoldoffEndMicros);
          resources.writer.writeState(committed);
          resources.writer.flushStore(onDurable);
        });
  }

  @Override
  public void clear(Runnable onDurable) {
    byte[] headerKey = committed.keyspace.getHeaderKey();
    replaceState(createEmptyState(), batch -> batch.delete(headerKey), onDurable);
    setSourceNodeId(PartitionConfig.NO_NODE);
  }

  /**
   * Switches to {@code replacement}. One batch makes {@code headerChange} and deletes the previous
   * keyspace.
   */
  void replaceState(
      CommittedState replacement, Consumer<StateStore.Batch> headerChange, Runnable onDurable) {
    checkNotServing();
    abortInstall();
    Keyspace previous = committed.keyspace;
    committed.discardState();
    committed = replacement;
    committed.setDamageListener(onDamage);
    resources.writer.submitChange(headerChange.andThen(previous::deleteRows), () -> {});
    resources.writer.flushStore(onDurable);
  }

  private void abortInstall() {
    if (installer != null) {
      installer.abort();
      installer = null;
    }
  }

  private CommittedState createEmptyState() {
    do {
      lastKeyspaceNumber++;
    } while (lastKeyspaceNumber == committed.keyspace.number());
    return new CommittedState(resources, new Keyspace(partition, lastKeyspaceNumber));
  }

  private void checkNotServing() {
    Invariants.checkInvariant(primary == null, "partition %d is still serving", partition);
  }
}
