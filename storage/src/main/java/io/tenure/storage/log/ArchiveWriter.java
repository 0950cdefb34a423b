package io.tenure.storage.log;

import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.YieldPoints;
import io.tenure.storage.FileHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;

/** Writes archive files, partition by partition. Blocks. */
final class ArchiveWriter {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int PACED_SYNC_BYTES = 256 << 10;
  private static final int MAX_SKIPPED_BLOCKS = 63;

  /**
   * Only readers that are far behind read older files, whose pages would displace stored values
   * from the page cache.
   */
  private static final int CACHED_FILE_COUNT = 4;

  /** A shorter block says little about how well the next one compresses. */
  private static final int MIN_SAMPLE_BYTES = 2048;

  /** It takes a third less time than LZ4's default of 1, for 1 to 6% more bytes. */
  private static final int LZ4_ACCELERATION = 3;

  private final LZ4Compressor compressor;
  private final LogDirectory directory;
  private final DiskFile file;
  private final int fileId;
  private final BooleanSupplier isUrgent;
  private final List<ArchiveBlock> blocks = new ArrayList<>();
  private final ByteWriter output = new ByteWriter();
  private final ByteWriter rawBlock = new ByteWriter();
  private byte[] compressedBlock = new byte[0];
  private int writtenBytes;
  private int partition;
  private long resetCount;
  private long previousLocation;
  private long primaryEpoch;
  private long firstIndex;
  private long skippedCount;
  private int recordCount;
  private int backoffBlockCount;
  private int remainingSkipCount;

  /** A durable file and its index. */
  record WrittenFile(ArchiveFile file, List<ArchiveBlock> blocks) {}

  private ArchiveWriter(
      LogDirectory directory,
      DiskFile file,
      int fileId,
      BooleanSupplier isUrgent,
      LZ4Compressor compressor) {
    this.compressor = compressor;
    this.isUrgent = isUrgent;
    this.directory = directory;
    this.file = file;
    this.fileId = fileId;
  }

  /**
   * Durably creates one file for each element of {@code contents}, with consecutive ids. If the
   * disk is full, it leaves no file. While {@code isUrgent} is false, it leaves most of the disk's
   * time to the journal.
   *
   * @param storeNanos the time on the {@link StoreClock} at which the runs' ages were taken
   */
  static List<WrittenFile> writeFiles(
      LogDirectory directory,
      int firstFileId,
      boolean prepended,
      long storeNanos,
      BooleanSupplier isUrgent,
      List<List<RecordRun>> contents)
      throws IOException {
    List<WrittenFile> written = new ArrayList<>();
    for (List<RecordRun> runs : contents) {
      int fileId = Math.addExact(firstFileId, written.size());
      try (DiskFile file = directory.openFile(ArchiveFile.formatName(fileId));
          LZ4JNIFastResetCompressor compressor = createCompressor()) {
        ArchiveWriter writer = new ArchiveWriter(directory, file, fileId, isUrgent, compressor);
        byte[] header =
            FileHeader.encode(ArchiveFile.MAGIC, directory.clusterId(), new ByteWriter(0));
        writer.output.writeRaw(header, 0, header.length);
        for (RecordRun run : runs) {
          writer.addRun(run);
        }
        written.add(writer.finishFile(prepended, storeNanos - AgeSplitter.getNewestAgeNanos(runs)));
        if (fileId > CACHED_FILE_COUNT) {
          directory.directory().evictFile(ArchiveFile.formatName(fileId - CACHED_FILE_COUNT));
        }
      } catch (DiskFullException failure) {
        for (int createdId = firstFileId; createdId <= fileId; createdId++) {
          directory.directory().deleteFile(ArchiveFile.formatName(createdId));
        }
        throw failure;
      }
    }
    return written;
  }

  static LZ4JNIFastResetCompressor createCompressor() {
    return LZ4Factory.nativeInstance().fastResetCompressor(LZ4_ACCELERATION);
  }

  private void addRun(RecordRun run) throws IOException {
    finishBlock();
    partition = run.partition();
    resetCount = run.resetCount();
    previousLocation = run.chainLocation();
    for (int offset = 0; offset < run.count(); offset++) {
      ByteReader record = run.source().openRecord(offset);
      addRecord(record.getArray(), record.getOffset(), record.getRemaining());
    }
  }

  private void addRecord(byte[] array, int offset, int length) throws IOException {
    LogPosition position = LogRecord.decodePosition(new ByteReader(array, offset, length));
    // With one epoch per block, retention finds the epoch of a new base in the file's index.
    if (position.primaryEpoch() != primaryEpoch
        || position.index() != firstIndex + skippedCount + recordCount
        || rawBlock.getSize() + length > BLOCK_BYTES) {
      finishBlock();
    }
    if (recordCount++ == 0) {
      primaryEpoch = position.primaryEpoch();
      firstIndex = LogRecord.decodePreviousIndex(new ByteReader(array, offset, length)) + 1;
      skippedCount = position.index() - firstIndex;
    }
    rawBlock.writeVarInt(length);
    rawBlock.writeRaw(array, offset, length);
  }

  private void finishBlock() throws IOException {
    if (recordCount == 0) {
      return;
    }
    YieldPoints.yieldIfDue();
    int rawBytes = rawBlock.getSize();
    int storedBytes = compressBlock();
    byte[] payload = storedBytes < rawBytes ? compressedBlock : rawBlock.getArray();
    long location = ArchiveBlock.toLocation(fileId, Math.addExact(writtenBytes, output.getSize()));
    new BlockHeader(
            location,
            partition,
            firstIndex,
            previousLocation,
            rawBytes,
            storedBytes,
            Checksums.computeChecksum(payload, 0, storedBytes))
        .encode(output);
    output.writeRaw(payload, 0, storedBytes);
    blocks.add(
        new ArchiveBlock(
            partition,
            resetCount,
            primaryEpoch,
            firstIndex,
            skippedCount,
            recordCount,
            rawBytes,
            location,
            previousLocation));
    previousLocation = location;
    recordCount = 0;
    rawBlock.truncate(0);
    if (output.getSize() >= PACED_SYNC_BYTES && !isUrgent.getAsBoolean()) {
      writeOutput();
      file.syncAndYield();
    } else if (output.getSize() >= LogDirectory.BULK_SYNC_BYTES) {
      writeOutput();
      file.sync();
    }
  }

  /**
   * Returns the size of {@link #compressedBlock}, or the raw size if the block stays raw. Backs off
   * exponentially from incompressible data.
   */
  private int compressBlock() {
    int rawBytes = rawBlock.getSize();
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return rawBytes;
    }
    if (compressedBlock.length < compressor.maxCompressedLength(rawBytes)) {
      compressedBlock = new byte[compressor.maxCompressedLength(rawBlock.getArray().length)];
    }
    int compressedBytes = compressor.compress(rawBlock.getArray(), 0, rawBytes, compressedBlock, 0);
    if (compressedBytes < rawBytes - rawBytes / 8) {
      backoffBlockCount = 0;
      return compressedBytes;
    }
    if (rawBytes >= MIN_SAMPLE_BYTES) {
      remainingSkipCount = backoffBlockCount;
      backoffBlockCount = Math.min(MAX_SKIPPED_BLOCKS, 2 * backoffBlockCount + 1);
    }
    return rawBytes;
  }

  private WrittenFile finishFile(boolean prepended, long newestRecordNanos) throws IOException {
    finishBlock();
    int indexStart = output.getSize();
    int indexOffset = writtenBytes + indexStart;
    output.writeList(blocks, ArchiveBlock::encode);
    int indexChecksum =
        Checksums.computeChecksum(output.getArray(), indexStart, output.getSize() - indexStart);
    writeOutput();
    file.sync();
    directory.directory().sync();
    return new WrittenFile(
        new ArchiveFile(
            fileId, prepended, newestRecordNanos, writtenBytes, indexOffset, indexChecksum),
        blocks);
  }

  private void writeOutput() throws IOException {
    directory.writeBytes(file, writtenBytes, output.getArray(), output.getSize());
    writtenBytes = Math.addExact(writtenBytes, output.getSize());
    output.truncate(0);
  }
}
