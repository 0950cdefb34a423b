package io.tenure.core.state.committed;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.core.state.leases.LeaseTable;
import io.tenure.core.state.requests.RequestTable;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.core.state.rows.Row;
import io.tenure.core.state.rows.RowTable;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * The result of a partition's applied records, in one keyspace. A snapshot or a deletion replaces
 * the whole object.
 */
public final class CommittedState {
  /** A blocking read of a view. */
  public interface ViewReader<T> {
    T readView(StateStore.View view) throws IOException;
  }

  public final Keyspace keyspace;
  public final PartitionHeader header = new PartitionHeader();
  public final LeaseTable leases;
  public final RequestTable requests = new RequestTable(header);
  public final RowTable rows;

  /** Only a primary queues tasks, but a load can outlast the period of serving that started it. */
  public final LoadQueue loads;

  /** Whether the {@link StoreWriter} has changes of this state to write. */
  boolean dirty;

  private final StateResources resources;
  private boolean serving;
  private long storedSweptMicros;
  private long reportedLeaseBytes;
  private long reportedRequestBytes;

  public CommittedState(StateResources resources, Keyspace keyspace) {
    this.resources = resources;
    this.keyspace = keyspace;
    this.leases = new LeaseTable(resources.cache.hashSeed, /* persistent= */ true);
    this.rows = new RowTable(keyspace, resources.cache, resources.store);
    this.loads = new LoadQueue(rows, resources.loader);
  }

  /** Notes whether this is a serving primary's state, whose stored rows are about to be read. */
  public void setServing(boolean serving) {
    this.serving = serving;
    if (serving) {
      resources.store.prefetchRows(
          keyspace.getSectionStart(Keyspace.KEYS),
          keyspace.getSectionStart(Keyspace.SECTION_COUNT));
    }
  }

  /**
   * Applies the next record, and returns the earliest TTL deadline that it sets, or {@code
   * Long.MAX_VALUE}.
   */
  public long applyRecord(LogRecord record) {
    long index = record.getIndex();
    if (record.getPreviousIndex() != header.appliedIndex) {
      throw new IllegalStateException(
          "partition %d: index %d does not follow appliedIndex %d"
              .formatted(keyspace.partition(), index, header.appliedIndex));
    }
    long previousDirtyBytes = rows.getDirtyBytes();
    advancePosition(record.getPrimaryEpoch(), index, record.getTimeMicros());
    long firstDeadlineMicros =
        record.getKind() == LogRecord.Kind.EFFECTS
            ? applyBody(record.openBody(), index)
            : Long.MAX_VALUE;
    finishChange(previousDirtyBytes);
    return firstDeadlineMicros;
  }

  /** Moves to {@code position} and ends all leases with their keys and locks (R15). */
  public void rebaseState(LogPosition position, long timeMicros, long lockHoldoffEndMicros) {
    long previousDirtyBytes = rows.getDirtyBytes();
    advancePosition(position.primaryEpoch(), position.index(), timeMicros);

    header.lockHoldoffEndMicros = lockHoldoffEndMicros;
    leases
        .getAttachedKeys()
        .forEach(key -> rows.commitRow(key, Row.createAbsent(position.index())));
    leases.removeAllLeases();
    finishChange(previousDirtyBytes);
  }

  /** Deletes {@code key} without a record, at the {@code index} of a rebase. */
  public void removeKey(Key key, long index) {
    long previousDirtyBytes = rows.getDirtyBytes();
    rows.commitRow(key, Row.createAbsent(index));
    finishChange(previousDirtyBytes);
  }

  /**
   * Runs {@code reader} on the scanner, with a view of this state at its current applied position.
   */
  public <T> void readStoredState(ViewReader<T> reader, Consumer<T> callback) {
    resources.writer.openView(
        this,
        view ->
            resources.scanner.submit(
                () -> {
                  try (view) {
                    return reader.readView(view);
                  }
                },
                callback));
  }

  /**
   * Adds everything that changed since the last call, with the applied position, to {@code batch}.
   */
  void drainChanges(StoreBatch batch) {
    batch.putRow(keyspace.getHeaderKey(), encodeHeaderRow());
    leases.drainChanges(keyspace, batch);
    requests.drainChanges(keyspace, batch);
    boolean cold = !serving;
    batch.addChange(target -> target.setCold(cold));
    rows.drainChanges(batch, header.deadlineLimitMicros > storedSweptMicros);
    if (header.sweptMicros > storedSweptMicros) {
      byte[] fromKey = keyspace.createOrderedKey(Keyspace.DEADLINES, storedSweptMicros);
      byte[] toKey = keyspace.createOrderedKey(Keyspace.DEADLINES, header.sweptMicros);
      batch.addChange(target -> target.deleteRange(fromKey, toKey));
      storedSweptMicros = header.sweptMicros;
    }
  }

  public byte[] encodeHeaderRow() {
    byte[] fields = header.toByteArray();
    return ByteBuffer.allocate(1 + fields.length).put(keyspace.number()).put(fields).array();
  }

  public void restoreHeader(ByteReader reader) {
    header.readFields(reader);
    storedSweptMicros = header.sweptMicros;
  }

  /** Restores the next row, in key order, of the sections before {@link Keyspace#DEADLINES}. */
  public void restoreRow(byte[] storeKey, ByteReader value) {
    switch (storeKey[Keyspace.SECTION_OFFSET]) {
      case Keyspace.REQUESTS -> requests.restoreSegment(storeKey, value);
      case Keyspace.CLAIMS ->
          leases.applyEffect(Effect.decode(value), Keyspace.decodeOrder(storeKey));
      default -> leases.applyEffect(Effect.decode(value), 0);
    }
  }

  public void finishRestore() {
    leases.markAllStored();
    requests.expireSessions(header.appliedTimeMicros);
    reportTableBytes(leases.getEstimatedBytes(), requests.getEstimatedBytes());
  }

  /**
   * Releases this state's share of the node's memory. Its cached rows are evicted in due course.
   */
  public void discardState() {
    resources.writer.discardState(this);
    reportTableBytes(0, 0);
  }

  private void advancePosition(long primaryEpoch, long index, long timeMicros) {
    header.appliedPrimaryEpoch = primaryEpoch;
    header.appliedIndex = index;
    header.appliedTimeMicros = Math.max(header.appliedTimeMicros, timeMicros);
    requests.expireSessions(header.appliedTimeMicros);
  }

  private long applyBody(ByteReader body, long index) {
    switch (RecordBody.Cause.decode(body)) {
      case RecordBody.Call call -> requests.addCall(call);
      case RecordBody.Expiry expiry ->
          header.sweptMicros = Math.max(header.sweptMicros, expiry.sweptMicros());
    }
    long firstDeadlineMicros = Long.MAX_VALUE;
    for (EffectReader effects = new EffectReader(body); effects.readNext(); ) {
      if (!Row.isKeyEffect(effects.getKind())) {
        leases.applyEffect(effects.toEffect(), index);
        continue;
      }
      Key key = new Key(effects.copyKey());
      Row row = Row.fromEffect(effects, index);
      rows.commitRow(key, row);
      leases.setKeyLease(key.bytes, row.leaseId());
      if (row.deadlineMicros() != 0) {
        firstDeadlineMicros = Math.min(firstDeadlineMicros, row.deadlineMicros());
        header.deadlineLimitMicros = Math.max(header.deadlineLimitMicros, row.deadlineMicros() + 1);
      }
    }
    return firstDeadlineMicros;
  }

  private void finishChange(long previousDirtyBytes) {
    reportTableBytes(leases.getEstimatedBytes(), requests.getEstimatedBytes());
    resources.writer.markDirty(this, rows.getDirtyBytes() - previousDirtyBytes);
  }

  private void reportTableBytes(long leaseBytes, long requestBytes) {
    resources.leaseTableBytes += leaseBytes - reportedLeaseBytes;
    resources.requestTableBytes += requestBytes - reportedRequestBytes;
    reportedLeaseBytes = leaseBytes;
    reportedRequestBytes = requestBytes;
  }
}
