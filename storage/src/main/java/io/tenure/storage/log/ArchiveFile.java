package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The manifest's description of an immutable archive file: a header, blocks, and an index from
 * {@code indexOffset} to {@code fileBytes}.
 *
 * @param prepended whether it holds history copied from a peer, and not the records of a journal
 *     segment
 * @param newestRecordNanos the time of its newest record on the {@link StoreClock}, negative if
 *     that is older than the store
 */
record ArchiveFile(
    int id,
    boolean prepended,
    long newestRecordNanos,
    int fileBytes,
    int indexOffset,
    int indexChecksum) {
  static final String NAME_PREFIX = "archive-";
  static final int MAGIC = 0x544E4152; // "TNAR"

  static String formatName(int id) {
    return LogDirectory.formatName(NAME_PREFIX, id);
  }

  /**
   * The entries of a file's index.
   *
   * @param failure why the stored index is unusable, if {@code blocks} were rebuilt and so lack
   *     their reset counts
   */
  record Index(List<ArchiveBlock> blocks, @Nullable IOException failure) {}

  /**
   * Reads the index, or else rebuilds it from the blocks. Blocks.
   *
   * @throws DataDamagedException if both the index and a block are damaged
   */
  Index readIndex(LogDirectory directory) throws IOException {
    try {
      return new Index(readStoredIndex(directory), null);
    } catch (DataDamagedException | UnreadableDataException failure) {
      try {
        return new Index(ArchiveReader.rebuildIndex(directory, this), failure);
      } catch (DataDamagedException blockDamage) {
        failure.addSuppressed(blockDamage);
        throw failure;
      }
    }
  }

  /** Returns the description of this file with {@code index} as its encoded index. */
  ArchiveFile withIndex(byte[] index) {
    return new ArchiveFile(
        id,
        prepended,
        newestRecordNanos,
        indexOffset + index.length,
        indexOffset,
        Checksums.computeChecksum(index, 0, index.length));
  }

  private List<ArchiveBlock> readStoredIndex(LogDirectory directory) throws IOException {
    String name = formatName(id);
    try (DiskFile file = directory.openFile(name)) {
      byte[] index = LogDirectory.readBytes(file, name, indexOffset, fileBytes - indexOffset);
      if (Checksums.computeChecksum(index, 0, index.length) != indexChecksum) {
        throw new DataDamagedException(
            "file %s: the index at offset %d fails its checksum".formatted(name, indexOffset));
      }
      return new ByteReader(index).readList(reader -> ArchiveBlock.decode(id, reader));
    }
  }

  void encode(ByteWriter writer) {
    writer.writeVarInt(id);
    writer.writeBoolean(prepended);
    writer.writeVarLong(newestRecordNanos);
    writer.writeVarInt(fileBytes);
    writer.writeVarInt(indexOffset);
    writer.writeInt(indexChecksum);
  }

  static ArchiveFile decode(ByteReader reader) {
    return new ArchiveFile(
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readInt());
  }
}
