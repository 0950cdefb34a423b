package io.tenure.storage.log;

import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.FileHeader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;
import org.jspecify.annotations.Nullable;

/**
 * Replaces blocks of an archive file at their offsets, so that its index, the manifest and the
 * links between blocks stay valid. It writes a new file, because a bad sector cannot be written in
 * part.
 */
final class ArchiveRewriter {
  /** No file has id 0, so recovery deletes this one. */
  private static final String TEMPORARY_NAME = ArchiveFile.formatName(0);

  private ArchiveRewriter() {}

  /**
   * Returns {@code block} with its first {@code records}, padded to {@code maxBytes}. Returns null
   * if they are not that block's, or take more than {@code maxBytes}.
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
      payload = compressPayload(payload);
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
    return Arrays.copyOf(output.toByteArray(), maxBytes);
  }

  /** Returns the shorter result of this release's compressor and that of release 0.2.0. */
  private static byte[] compressPayload(byte[] raw) {
    try (LZ4JNIFastResetCompressor current = ArchiveWriter.createCompressor()) {
      return Stream.of(current, LZ4Factory.nativeInstance().fastCompressor())
          .map(compressor -> compressor.compress(raw))
          .min(Comparator.comparingInt(payload -> payload.length))
          .orElseThrow();
    }
  }

  /**
   * Replaces the end of {@code file} from {@code offset} by the index {@code blocks}, and returns
   * its new description. Blocks.
   */
  static ArchiveFile replaceIndex(
      LogDirectory directory, ArchiveFile file, int offset, List<ArchiveBlock> blocks)
      throws IOException {
    ByteWriter writer = new ByteWriter();
    writer.writeList(blocks, ArchiveBlock::encode);
    byte[] index = writer.toByteArray();
    ArchiveFile repaired = file.withIndex(offset, index);
    long location = ArchiveBlock.toLocation(file.id(), offset);
    replaceBlocks(directory, repaired, new TreeMap<>(Map.of(location, index)));
    return repaired;
  }

  /** Replaces {@code file} atomically and durably. It fails unless all else is readable. Blocks. */
  static void replaceBlocks(
      LogDirectory directory, ArchiveFile file, NavigableMap<Long, byte[]> blocksByLocation)
      throws IOException {
    String name = ArchiveFile.formatName(file.id());
    try {
      try (DiskFile source = directory.openFile(name);
          DiskFile target = directory.openFile(TEMPORARY_NAME)) {
        byte[] header =
            FileHeader.encode(ArchiveFile.MAGIC, directory.clusterId(), new ByteWriter(0));
        directory.writeBytes(target, 0, header, header.length);
        int offset = header.length;
        for (Map.Entry<Long, byte[]> block : blocksByLocation.entrySet()) {
          int blockOffset = ArchiveBlock.toOffset(block.getKey());
          copyRange(directory, name, source, target, offset, blockOffset);
          byte[] bytes = block.getValue();
          directory.writeBytes(target, blockOffset, bytes, bytes.length);
          offset = blockOffset + bytes.length;
        }
        copyRange(directory, name, source, target, offset, file.fileBytes());
        target.sync();
      }
      directory.renameFile(TEMPORARY_NAME, name);
    } catch (DiskFullException failure) {
      directory.directory().deleteFile(TEMPORARY_NAME);
      throw failure;
    }
    directory.directory().sync();
  }

  private static void copyRange(
      LogDirectory directory,
      String name,
      DiskFile source,
      DiskFile target,
      int startOffset,
      int endOffset)
      throws IOException {
    for (int offset = startOffset; offset < endOffset; offset += LogDirectory.BULK_SYNC_BYTES) {
      int length = Math.min(LogDirectory.BULK_SYNC_BYTES, endOffset - offset);
      directory.writeBytes(
          target, offset, LogDirectory.readBytes(source, name, offset, length), length);
      if (length == LogDirectory.BULK_SYNC_BYTES) {
        target.sync();
      }
    }
  }
}
