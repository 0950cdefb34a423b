package io.tenure.core.state.machine;

import io.tenure.core.state.PartitionState;
import io.tenure.core.state.committed.CommittedState;
import io.tenure.core.state.committed.StoreWriter;
import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.StateStore;

/**
 * Stages the chunks of a {@link SnapshotReader} in an unused keyspace. A staging row marks the
 * keyspace for deletion after a crash.
 */
final class SnapshotInstaller implements PartitionState.SnapshotSink {
  private final StoreWriter writer;
  private final ReplicaState replica;
  private final CommittedState staged;
  private final Keyspace keyspace;
  private boolean hasHeader;
  private boolean finished;

  SnapshotInstaller(StoreWriter writer, ReplicaState replica, CommittedState staged) {
    this.writer = writer;
    this.replica = replica;
    this.staged = staged;
    this.keyspace = staged.keyspace;
    writer.submitChange(
        batch -> batch.put(keyspace.getStagingKey(), new byte[] {keyspace.number()}, 0, 1),
        () -> {});
  }

  Keyspace getKeyspace() {
    return keyspace;
  }

  @Override
  public void writeChunk(byte[] chunk, Runnable onWritten) {
    Invariants.checkInvariant(
        !finished, "partition %d: chunk for a finished snapshot", keyspace.partition());
    ByteReader reader = new ByteReader(chunk);
    if (!hasHeader) {
      hasHeader = true;
      staged.restoreHeader(reader);
    }
    ByteReader rows = new ByteReader(chunk, reader.getOffset(), reader.getRemaining());
    while (reader.getRemaining() > 0) {
      if (Keyspace.isInMemory(chunk[reader.getOffset()])) {
        staged.restoreRow(readStoreKey(reader), new ByteReader(reader.readBytes()));
      } else {
        reader.skip(1);
        reader.skip(reader.readVarInt());
        reader.skip(reader.readVarInt());
      }
    }
    writer.submitChange(batch -> writeRows(rows, batch), onWritten);
  }

  @Override
  public void commit(Runnable onDurable) {
    Invariants.checkInvariant(
        hasHeader && !finished,
        "partition %d: commit of an empty or finished snapshot",
        keyspace.partition());
    finished = true;
    staged.finishRestore();
    byte[] headerRow = staged.encodeHeaderRow();
    replica.replaceState(
        staged,
        batch -> {
          batch.put(keyspace.getHeaderKey(), headerRow, 0, headerRow.length);
          batch.delete(keyspace.getStagingKey());
        },
        onDurable);
  }

  @Override
  public void abort() {
    if (!finished) {
      finished = true;
      staged.discardState();
      writer.submitChange(keyspace::deleteStagedRows, () -> {});
    }
  }

  private void writeRows(ByteReader rows, StateStore.Batch batch) {
    batch.setCold(true);
    while (rows.getRemaining() > 0) {
      byte[] storeKey = readStoreKey(rows);
      int valueLength = rows.readVarInt();
      rows.skip(valueLength);
      batch.put(storeKey, rows.getArray(), rows.getOffset() - valueLength, valueLength);
    }
  }

  private byte[] readStoreKey(ByteReader reader) {
    return keyspace.createKey(reader.readByte(), reader.readBytes());
  }
}
