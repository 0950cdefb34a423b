package io.tenure.core.state.committed;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.EpochEnds;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.leases.LeaseTable;
import io.tenure.core.state.requests.RequestTable;
import io.tenure.core.state.rows.LoadQueue;
import io.tenure.core.state.rows.Row;
import io.tenure.core.state.rows.RowTable;
import io.tenure.core.state.transactions.TransactionTable;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
  public final RequestTable requests;
  public final TransactionTable transactions;
  public final RowTable rows;

  /** Only a primary queues tasks, but a load can outlast the period of serving that started it. */
  public final LoadQueue loads;

  /** Whether the {@link StoreWriter} has changes of this state to write. */
  boolean dirty;

  private final StateResources resources;

  private Consumer<DataDamagedException> damageListener =
      damage -> {
        throw new UncheckedIOException(damage);
      };

  private long storedSweptMicros;

  /** The earliest TTL deadline among the rows that no batch has. */
  private long firstDirtyDeadlineMicros = Long.MAX_VALUE;

  public CommittedState(StateResources resources, Keyspace keyspace) {
    this.resources = resources;
    this.keyspace = keyspace;
    this.leases = new LeaseTable(resources.cache.hashSeed);
    this.requests =
        new RequestTable(
            header,
            keyspace.partition(),
            resources.cache.hashSeed,
            resources.replicaAccount,
            resources.loop);
    this.transactions = new TransactionTable(resources.replicaAccount);
    this.rows = new RowTable(keyspace, resources.cache, resources.store);
    rows.setServing(false);
    this.loads = new LoadQueue(rows, resources.loader, damage -> damageListener.accept(damage));
  }

  /** Sets who is told of damage that a read finds. Without a listener, it ends the process. */
  public void setDamageListener(Consumer<DataDamagedException> listener) {
    damageListener = listener;
  }

  /**
   * Applies the next record, and returns the earliest TTL deadline that it sets, or {@code
   * Long.MAX_VALUE}. Its request id is charged to {@code account}.
   *
   * @param holdCause the record's cause, if this serving primary knows that the record changes only
   *     leases and locks. Its body is then not decoded.
   */
  public long applyRecord(
      LogRecord record, MemoryAccount account, RecordBody.@Nullable Call holdCause) {
    long index = record.getIndex();
    if (record.getPreviousIndex() != header.appliedIndex) {
      throw new IllegalStateException(
          "partition %d: index %d does not follow appliedIndex %d"
              .formatted(keyspace.partition(), index, header.appliedIndex));
    }
    long previousDirtyBytes = rows.getDirtyBytes();
    header.historyFloor = Math.max(header.historyFloor, record.findHistoryFloor());
    if (record.getKind() != LogRecord.Kind.EFFECTS && header.historyFloor > 0) {
      header.changelessRuns.addRecord(record, header.appliedPrimaryEpoch, header.historyFloor);
    } else if (record.getPrimaryEpoch() != header.appliedPrimaryEpoch && header.appliedIndex > 0) {
      header.epochEnds.addEnd(new LogPosition(header.appliedPrimaryEpoch, header.appliedIndex));
    }
    advancePosition(record.getPrimaryEpoch(), index, record.getTimeMicros());
    if (record.getKind() == LogRecord.Kind.AGES_START) {
      header.agesIndex = index;
    }
    header.sealId = record.findSealId();
    if (record.getKind() == LogRecord.Kind.SITE_HOLDOFF) {
      header.siteHoldoff = Objects.requireNonNull(record.findSiteHoldoff());
    }
    long firstDeadlineMicros = Long.MAX_VALUE;
    if (holdCause != null) {
      requests.addCall(holdCause, account);
      leases.commitChanges(index);
    } else if (record.getKind() == LogRecord.Kind.EFFECTS) {
      firstDeadlineMicros = applyBody(record, index, account);
    }
    firstDirtyDeadlineMicros = Math.min(firstDirtyDeadlineMicros, firstDeadlineMicros);
    finishChange(previousDirtyBytes);
    return firstDeadlineMicros;
  }

  /** Moves to {@code position} and ends all leases with their keys and locks (R15). */
  public void rebaseState(LogPosition position, long timeMicros, long lockHoldoffEndMicros) {
    long previousDirtyBytes = rows.getDirtyBytes();
    advancePosition(position.primaryEpoch(), position.index(), timeMicros);

    header.lockHoldoffEndMicros = lockHoldoffEndMicros;
    header.sealId = 0;
    header.epochEnds = new EpochEnds();
    leases
        .listAttachedKeys()
        .forEach(key -> rows.commitRow(new Key(key), Row.createAbsent(position.index())));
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
   * Runs {@code reader} on {@code worker}, with a view of this state at its applied position. If it
   * finds damage, {@code onDamage} runs instead of {@code callback}.
   */
  public <T> void readStoredState(
      Worker worker, ViewReader<T> reader, Consumer<T> callback, Runnable onDamage) {
    resources.writer.writeState(this);
    readWrittenState(worker, reader, callback, onDamage);
  }

  /**
   * Like {@link #readStoredState}, for the deadline index up to {@code timeMicros} only, which
   * needs no write-back unless a dirty row is due. After damage, {@code callback} never runs.
   *
   * @return the earliest deadline that the view may lack, or {@code Long.MAX_VALUE}
   */
  public <T> long readDeadlineIndex(long timeMicros, ViewReader<T> reader, Consumer<T> callback) {
    if (firstDirtyDeadlineMicros <= timeMicros) {
      resources.writer.writeState(this);
    }
    readWrittenState(resources.sweeper, reader, callback, () -> {});
    return firstDirtyDeadlineMicros;
  }

  private <T> void readWrittenState(
      Worker worker, ViewReader<T> reader, Consumer<T> callback, Runnable onDamage) {
    resources.writer.openWrittenView(
        keyspace,
        view ->
            worker.<Runnable>submit(
                () -> {
                  try (view) {
                    T result = reader.readView(view);
                    return () -> callback.accept(result);
                  } catch (DataDamagedException damage) {
                    return () -> {
                      onDamage.run();
                      damageListener.accept(damage);
                    };
                  }
                },
                Runnable::run));
  }

  /**
   * Adds everything that changed since the last call, with the applied position, to {@code batch}.
   */
  void drainChanges(StoreBatch batch) {
    batch.putRow(keyspace.getHeaderKey(), encodeHeaderRow());
    leases.drainChanges(keyspace, header.agesIndex, batch);
    requests.drainChanges(keyspace, batch);
    transactions.drainChanges(keyspace, batch);
    firstDirtyDeadlineMicros = Long.MAX_VALUE;
    boolean cold = !leases.isServing();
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
    byte[] fields = header.toStoredBytes();
    return ByteBuffer.allocate(1 + fields.length).put(keyspace.number()).put(fields).array();
  }

  public void restoreHeader(ByteReader reader) {
    header.readFields(reader);
    storedSweptMicros = header.sweptMicros;
  }

  /** Restores the next row, in key order, of a section that {@link Keyspace#isInMemory}. */
  public void restoreRow(byte[] storeKey, ByteReader value) {
    switch (storeKey[Keyspace.SECTION_OFFSET]) {
      case Keyspace.TRANSACTIONS -> transactions.restoreRow(storeKey, value);
      case Keyspace.REQUESTS -> requests.restoreSegment(storeKey, value);
      case Keyspace.CLAIMS ->
          leases.applyEffect(
              Effect.decode(value), Keyspace.decodeOrder(storeKey), resources.replicaAccount);
      default ->
          leases.applyEffect(
              Effect.decode(value), Lease.decodeDeadlineIndex(value), resources.replicaAccount);
    }
  }

  public void finishRestore() {
    leases.markAllStored();
    requests.expireSessions(header.appliedTimeMicros);
  }

  /**
   * Releases this state's share of the node's memory. Its cached rows are evicted in due course.
   */
  public void discardState() {
    damageListener = _ -> {};
    resources.writer.discardState(this);
    leases.removeAllLeases();
    requests.discardSessions();
    transactions.discardEntries();
  }

  private void advancePosition(long primaryEpoch, long index, long timeMicros) {
    header.appliedPrimaryEpoch = primaryEpoch;
    header.appliedIndex = index;
    header.appliedTimeMicros = Math.max(header.appliedTimeMicros, timeMicros);
    requests.expireSessions(header.appliedTimeMicros);
  }

  private long applyBody(LogRecord record, long index, MemoryAccount account) {
    ByteReader body = resources.bodyReader;
    record.openBody(body);
    TransactionEntry entry = TransactionEntry.readEntry(body);
    if (entry != null) {
      transactions.applyEntry(index, entry);
    }
    switch (RecordBody.Cause.decode(body)) {
      case RecordBody.Call call -> requests.addCall(call, account);
      case RecordBody.Expiry expiry ->
          header.sweptMicros = Math.max(header.sweptMicros, expiry.sweptMicros());
    }
    // A serving primary has applied the record's effects to the leases already.
    leases.commitChanges(index);
    long firstDeadlineMicros = Long.MAX_VALUE;
    for (EffectReader effects = resources.effectReader; effects.readNext(); ) {
      if (!Row.isKeyEffect(effects.getKind())) {
        if (!leases.isServing()) {
          leases.applyCommittedEffect(effects, index, header.appliedTimeMicros, account);
        }
        continue;
      }
      Key key = new Key(effects.copyKey());
      Row row = Row.fromEffect(effects, index);
      rows.commitRow(key, row);
      if (!leases.isServing()) {
        leases.setKeyLease(key.bytes, row.leaseId(), index, account);
      }
      if (row.deadlineMicros() != 0) {
        firstDeadlineMicros = Math.min(firstDeadlineMicros, row.deadlineMicros());
        header.deadlineLimitMicros = Math.max(header.deadlineLimitMicros, row.deadlineMicros() + 1);
      }
    }
    return firstDeadlineMicros;
  }

  private void finishChange(long previousDirtyBytes) {
    resources.writer.markDirty(this, rows.getDirtyBytes() - previousDirtyBytes);
  }
}
