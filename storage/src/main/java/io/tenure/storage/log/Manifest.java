package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.storage.FileHeader;
import java.util.List;
import java.util.Objects;

/**
 * The root of the store.
 *
 * @param firstGeneration the oldest journal segment that is not archived
 * @param files the archive's files in order of id
 * @param marker identifies the journal entry at which {@code snapshot} was taken
 * @param snapshot the encoded {@link LogTable}
 * @param snapshotVersion the format version of {@code snapshot}, which an upgrade does not
 *     re-encode
 * @param epochs each log's {@link EpochRanges} at the snapshot; empty if an earlier build wrote it
 * @param historyMarks those of the logs that have any, at the snapshot
 */
@SuppressWarnings("ArrayRecordComponent") // Manifests are never compared.
record Manifest(
    int firstGeneration,
    List<ArchiveFile> files,
    long marker,
    byte[] snapshot,
    int snapshotVersion,
    byte[] epochs,
    List<HistoryMarks> historyMarks) {
  private static final int HISTORY_MARKS_TAG = 10;

  /** The manifest of a new store, which has no snapshot. */
  static final Manifest INITIAL =
      new Manifest(1, List.of(), 0, new byte[0], FileHeader.FORMAT_VERSION, new byte[0], List.of());

  /** The fields of the same names in a {@link PartitionLog}. */
  record HistoryMarks(int partition, long trimIndex, long keptIndex) {
    private void encode(ByteWriter writer) {
      writer.writeVarInt(partition);
      writer.writeVarLong(trimIndex);
      writer.writeVarLong(keptIndex);
    }

    private static HistoryMarks decode(ByteReader reader) {
      return new HistoryMarks(
          LogTable.decodePartition(reader), reader.readVarLong(), reader.readVarLong());
    }
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(firstGeneration);
    writer.writeList(files, ArchiveFile::encode);
    writer.writeLong(marker);
    writer.writeBytes(snapshot);
    writer.writeVarInt(snapshotVersion);
    writer.writeBytes(epochs);
    Extensions.writeValue(
        writer,
        HISTORY_MARKS_TAG,
        historyMarks.isEmpty() ? null : historyMarks,
        (marks, target) -> target.writeList(marks, HistoryMarks::encode));
  }

  static Manifest decode(ByteReader reader, int formatVersion) {
    return new Manifest(
        reader.readVarInt(),
        reader.readList(ArchiveFile::decode),
        reader.readLong(),
        reader.readBytes(),
        formatVersion == 1 ? 1 : reader.readVarInt(),
        reader.getRemaining() == 0 ? new byte[0] : reader.readBytes(),
        Objects.requireNonNullElse(
            Extensions.decode(reader)
                .findValue(HISTORY_MARKS_TAG, content -> content.readList(HistoryMarks::decode)),
            List.of()));
  }
}
