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
   * @param endOffset where {@code blocks} end, which is before the index if a block is damaged too
   */
  record Index(List<ArchiveBlock> blocks, @Nullable IOException failure, int endOffset) {
    boolean lacksBlocksOf(ArchiveFile file) {
      return endOffset < file.indexOffset;
    }
  }

  /** Reads the index, or else rebuilds it from the blocks up to the first damaged one. Blocks. */
  Index readIndex(LogDirectory directory) throws IOException {
    try {
      return new Index(readStoredIndex(directory), null, indexOffset);
    } catch (DataDamagedException | UnreadableDataException failure) {
      Index index = ArchiveReader.rebuildIndex(directory, this, failure);
      if (index.lacksBlocksOf(this) && failure instanceof UnreadableDataException) {
        throw failure;
      }
      return index;
    }
  }

  /** Returns the description of this file with the encoded {@code index} at {@code offset}. */
  ArchiveFile withIndex(int offset, byte[] index) {
    return new ArchiveFile(
        id,
        prepended,
        newestRecordNanos,
        offset + index.length,
        offset,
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
