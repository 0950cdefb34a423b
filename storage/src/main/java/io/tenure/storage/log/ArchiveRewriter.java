package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Replaces blocks of an archive file at their offsets, so that its index, the manifest and the
 * links between blocks stay valid. It writes a new file, because a bad sector cannot be written in
 * part.
 */
final class ArchiveRewriter {
  /** No file has id 0, so recovery deletes this one. */
  private static final String TEMPORARY_NAME = ArchiveFile.formatName(0);

  private static final int MIN_READ_BYTES = 4096;

  private ArchiveRewriter() {}

  /**
   * Returns the bytes of {@code block} with its first {@code records}. Returns null if they are not
   * that block's, or take more than {@code maxBytes}.
   */
  static byte @Nullable [] encodeBlock(ArchiveBlock block, List<LogRecord> records, int maxBytes) {
    ByteWriter raw = new ByteWriter();
    long previousIndex = block.firstIndex() - 1;
    long index = block.firstIndex() + block.skippedCount();
    for (LogRecord record : records) {
      // A primary epoch and an index identify a record.
      if (record.getPrimaryEpoch() != block.primaryEpoch()
          || record.getPreviousIndex() != previousIndex
          || record.getIndex() != index) {
        return null;
      }
      record.encode(raw);
      previousIndex = index++;
    }
    byte[] payload = raw.toByteArray();
    if (BlockHeader.BYTES + payload.length > maxBytes) {
      payload = LZ4Factory.fastestInstance().fastCompressor().compress(payload);
    }
    if (BlockHeader.BYTES + payload.length > maxBytes) {
      return null;
    }
    ByteWriter output = new ByteWriter();
    new BlockHeader(
            block.location(),
            block.partition(),
            block.firstIndex(),
            block.previousLocation(),
            raw.getSize(),
            payload.length,
            Checksums.computeChecksum(payload, 0, payload.length))
        .encode(output);
    output.writeRaw(payload, 0, payload.length);
    return output.toByteArray();
  }

  /** Replaces {@code file} atomically and durably. Blocks. */
  static void replaceBlocks(
      LogDirectory directory, ArchiveFile file, Map<Long, byte[]> blocksByLocation)
      throws IOException {
    String name = ArchiveFile.formatName(file.id());
    try {
      try (DiskFile source = directory.openFile(name);
          DiskFile target = directory.openFile(TEMPORARY_NAME)) {
        for (int offset = 0; offset < file.fileBytes(); offset += LogDirectory.BULK_SYNC_BYTES) {
          int length = Math.min(LogDirectory.BULK_SYNC_BYTES, file.fileBytes() - offset);
          directory.writeBytes(target, offset, readAvailable(source, name, offset, length), length);
          target.sync();
        }
        for (Map.Entry<Long, byte[]> block : blocksByLocation.entrySet()) {
          byte[] bytes = block.getValue();
          directory.writeBytes(target, ArchiveBlock.toOffset(block.getKey()), bytes, bytes.length);
        }
        target.sync();
      }
      directory.renameFile(TEMPORARY_NAME, name);
    } catch (DiskFullException failure) {
      directory.directory().deleteFile(TEMPORARY_NAME);
      throw failure;
    }
    directory.directory().sync();
  }

  /** Returns zeros for an unreadable sector, whose blocks then fail their checksums. */
  private static byte[] readAvailable(DiskFile file, String name, int offset, int length)
      throws IOException {
    try {
      return LogDirectory.readBytes(file, name, offset, length);
    } catch (DataDamagedException _) {
      byte[] bytes = new byte[length];
      for (int start = 0; length > MIN_READ_BYTES && start < length; start += MIN_READ_BYTES) {
        int partBytes = Math.min(MIN_READ_BYTES, length - start);
        System.arraycopy(
            readAvailable(file, name, offset + start, partBytes), 0, bytes, start, partBytes);
      }
      return bytes;
    }
  }
}
