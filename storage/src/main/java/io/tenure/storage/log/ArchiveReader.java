package io.tenure.storage.log;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.MalformedDataException;
import io.tenure.storage.FileHeader;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Reads and verifies archive blocks through a bounded cache of open files. Blocks, and belongs to
 * one worker.
 */
final class ArchiveReader implements Closeable {
  private static final int MAX_OPEN_FILES = 128;

  /** A sync can wait for the load of one window, which takes about 0.25 ms. */
  private static final int MAX_WINDOW_BYTES = 256 << 10;

  private static final int MIN_WINDOW_BYTES = 4 << 10;

  /** A short block is probably its partition's only one in the file, so its window is small. */
  private static final int WINDOW_BYTES_PER_BLOCK_BYTE = 16;

  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private final LogDirectory directory;
  private final SequencedMap<Integer, OpenFile> openFilesById =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private int windowBytes = MAX_WINDOW_BYTES;
  private byte[] storedBuffer = new byte[0];
  private byte[] rawBuffer = new byte[0];

  private record ChainBlock(BlockHeader header, long lastIndex) {}

  private static final class OpenFile {
    final String name;
    final DiskFile file;
    private long loadedOffset;
    private long loadedEndOffset;

    OpenFile(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    /** Loads the aligned windows that cover a range, in place of the kernel's read-ahead. */
    void loadWindows(long offset, int length, int windowBytes) {
      if (offset < loadedOffset || offset + length > loadedEndOffset) {
        loadedOffset = offset & -windowBytes;
        loadedEndOffset = (offset + length + windowBytes - 1) & -windowBytes;
        file.loadRange(loadedOffset, loadedEndOffset - loadedOffset);
        if (windowBytes == MAX_WINDOW_BYTES) {
          file.loadRange(loadedEndOffset, windowBytes); // It loads while this one is decoded.
        }
      }
    }
  }

  ArchiveReader(LogDirectory directory) {
    this.directory = directory;
  }

  /**
   * Gives {@code collector} the records of {@code extent} from {@code fromIndex} to {@code
   * toIndex}.
   *
   * @throws DamagedBlockException if a block that the read needs is damaged
   */
  void readChain(
      int partition,
      ArchiveIndex.Extent extent,
      long fromIndex,
      long toIndex,
      RecordCollector collector)
      throws IOException {
    long scaledBytes = (long) WINDOW_BYTES_PER_BLOCK_BYTE * extent.rawBytes() / extent.blockCount();
    windowBytes =
        Integer.highestOneBit(Math.clamp(scaledBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES));
    List<ChainBlock> blocks = new ArrayList<>();
    long location = extent.lastLocation();
    // The last retained index of the block that is being read.
    long lastIndex = extent.lastIndex();
    try {
      while (lastIndex >= fromIndex) {
        BlockHeader header = readHeader(location);
        collector.countDiskRead();
        if (header.partition() != partition) {
          throw new DataDamagedException(
              "%s belongs to partition %d, not to partition %d"
                  .formatted(header.describe(), header.partition(), partition));
        }
        if (header.firstIndex() <= toIndex) {
          blocks.add(new ChainBlock(header, lastIndex));
        }
        location = header.previousLocation();
        lastIndex = Math.min(lastIndex, header.firstIndex() - 1);
      }
    } catch (DataDamagedException | UnreadableDataException failure) {
      if (collector.isBackward()) {
        readBlocks(blocks, fromIndex, toIndex, collector); // They follow the damage.
      }
      throw new DamagedBlockException(location, lastIndex, failure);
    }
    readBlocks(blocks, fromIndex, toIndex, collector);
  }

  private void readBlocks(
      List<ChainBlock> descendingBlocks, long fromIndex, long toIndex, RecordCollector collector)
      throws IOException {
    for (ChainBlock block : collector.toReadOrder(descendingBlocks.reversed())) {
      if (collector.isFull()) {
        return;
      }
      try {
        collector.addRecords(
            decodeRecords(block.header, readPayload(block.header), fromIndex, toIndex));
        collector.countDiskRead();
      } catch (DataDamagedException | UnreadableDataException failure) {
        throw new DamagedBlockException(block.header.location(), block.lastIndex, failure);
      }
    }
  }

  /** Returns those of {@code blocks} that fail a checksum or a read. */
  static Map<ArchiveBlock, IOException> findDamagedBlocks(
      LogDirectory directory, List<ArchiveBlock> blocks) throws IOException {
    Map<ArchiveBlock, IOException> failures = new LinkedHashMap<>();
    try (ArchiveReader reader = new ArchiveReader(directory)) {
      for (ArchiveBlock block : blocks) {
        try {
          reader.readPayload(reader.readHeader(block.location()));
        } catch (DataDamagedException | UnreadableDataException failure) {
          failures.put(block, failure);
        }
      }
    }
    return failures;
  }

  /**
   * Returns the index of {@code file} without reset counts, from its blocks up to the first damaged
   * one.
   *
   * @param failure why the stored index is unusable
   */
  static ArchiveFile.Index rebuildIndex(
      LogDirectory directory, ArchiveFile file, IOException failure) throws IOException {
    List<ArchiveBlock> blocks = new ArrayList<>();
    int offset = FileHeader.FIXED_BYTES;
    try (ArchiveReader reader = new ArchiveReader(directory)) {
      while (offset < file.indexOffset()) {
        BlockHeader header = reader.readHeader(ArchiveBlock.toLocation(file.id(), offset));
        List<LogRecord> records =
            reader.decodeRecords(header, reader.readPayload(header), 0, Long.MAX_VALUE);
        int endOffset = offset + BlockHeader.BYTES + header.storedBytes();
        if (records.isEmpty() || endOffset > file.indexOffset()) {
          throw new DataDamagedException(header.describe() + " is empty or overlaps the index");
        }
        blocks.add(
            new ArchiveBlock(
                header.partition(),
                ArchiveBlock.UNKNOWN_RESET_COUNT,
                records.getFirst().getPrimaryEpoch(),
                header.firstIndex(),
                records.getFirst().getIndex() - header.firstIndex(),
                records.size(),
                header.rawBytes(),
                header.location(),
                header.previousLocation()));
        offset = endOffset;
      }
    } catch (DataDamagedException blockDamage) {
      failure.addSuppressed(blockDamage);
    }
    return new ArchiveFile.Index(blocks, failure, offset);
  }

  void closeFile(int fileId) throws IOException {
    OpenFile openFile = openFilesById.remove(fileId);
    if (openFile != null) {
      openFile.file.close();
    }
  }

  /**
   * Returns those records of a block's {@code payload} that lie from {@code fromIndex} to {@code
   * toIndex}.
   */
  List<LogRecord> decodeRecords(BlockHeader header, byte[] payload, long fromIndex, long toIndex)
      throws DataDamagedException {
    try {
      ByteReader reader =
          header.storedBytes() < header.rawBytes()
              ? decompressPayload(header, payload)
              : new ByteReader(payload, 0, header.storedBytes());
      List<LogRecord> records = new ArrayList<>();
      long index = header.firstIndex();
      while (index <= toIndex && reader.getRemaining() > 0) {
        // Only a block's first record can skip indexes.
        if (index < fromIndex && index > header.firstIndex()) {
          reader.skip(reader.readVarInt());
          index++;
          continue;
        }
        LogRecord record = LogRecord.decode(reader);
        if (record.getPreviousIndex() != index - 1
            || (index > header.firstIndex() && record.getIndex() != index)) {
          throw new DataDamagedException(
              "%s holds index %d where %d is expected"
                  .formatted(header.describe(), record.getIndex(), index));
        }
        if (record.getIndex() >= fromIndex) {
          records.add(record);
        }
        index = record.getIndex() + 1;
      }
      return records;
    } catch (LZ4Exception | MalformedDataException failure) {
      throw new DataDamagedException(header.describe() + " cannot be decoded", failure);
    }
  }

  private ByteReader decompressPayload(BlockHeader header, byte[] payload) {
    rawBuffer = ensureCapacity(rawBuffer, header.rawBytes());
    return new ByteReader(
        rawBuffer,
        0,
        DECOMPRESSOR.decompress(payload, 0, header.storedBytes(), rawBuffer, 0, header.rawBytes()));
  }

  private BlockHeader readHeader(long location) throws IOException {
    return BlockHeader.decode(location, readBytes(location, BlockHeader.BYTES));
  }

  private byte[] readPayload(BlockHeader header) throws IOException {
    byte[] payload = readBytes(header.location() + BlockHeader.BYTES, header.storedBytes());
    if (Checksums.computeChecksum(payload, 0, header.storedBytes()) != header.payloadChecksum()) {
      throw new DataDamagedException(header.describe() + " fails its payload checksum");
    }
    return payload;
  }

  /** Returns a buffer that is valid until the next call. */
  private byte[] readBytes(long location, int length) throws IOException {
    int fileId = ArchiveBlock.toFileId(location);
    OpenFile openFile = openFilesById.get(fileId);
    if (openFile == null) {
      if (openFilesById.size() == MAX_OPEN_FILES) {
        closeFile(openFilesById.firstEntry().getKey());
      }
      String name = ArchiveFile.formatName(fileId);
      openFile = new OpenFile(name, directory.openFile(name));
      openFilesById.put(fileId, openFile);
    }
    openFile.loadWindows(ArchiveBlock.toOffset(location), length, windowBytes);
    storedBuffer = ensureCapacity(storedBuffer, length);
    LogDirectory.readRange(
        openFile.file, openFile.name, ArchiveBlock.toOffset(location), storedBuffer, 0, length);
    return storedBuffer;
  }

  private static byte[] ensureCapacity(byte[] buffer, int length) {
    return buffer.length >= length ? buffer : new byte[Math.max(length, 2 * buffer.length)];
  }

  @Override
  public void close() throws IOException {
    while (!openFilesById.isEmpty()) {
      closeFile(openFilesById.firstEntry().getKey());
    }
  }
}
