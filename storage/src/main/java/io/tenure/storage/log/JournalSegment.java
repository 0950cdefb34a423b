package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.FileHeader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One journal file: a header sector, a seal sector and sector-aligned batches. Methods that throw
 * {@link IOException} block.
 *
 * <p>A <i>position</i> counts the bytes of all batches since the first segment that this process
 * recovered. An <i>offset</i> is relative to a file.
 */
final class JournalSegment implements Closeable {
  static final String NAME_PREFIX = "journal-";
  static final int BATCH_HEADER_BYTES = 20;
  static final int MIN_SECTOR_BYTES = 512;
  private static final int MAGIC = 0x544E4A4C; // "TNJL"
  private static final int CHECKED_HEADER_BYTES = BATCH_HEADER_BYTES - Integer.BYTES;

  final int generation;
  final String name;
  final DiskFile file;
  final int sectorBytes;

  /** The pre-written size. A batch that ends beyond it extends the file. */
  final int fileBytes;

  /** The position of the first batch. Set once, before any read. */
  long startPosition;

  /** The offset of the next batch. Used on the event loop. */
  int endOffset;

  private final LogDirectory directory;

  /** Random, so that neither a stored value nor an earlier use of the file can imitate a batch. */
  private final long salt;

  private JournalSegment(
      LogDirectory directory,
      DiskFile file,
      int generation,
      long salt,
      int sectorBytes,
      int fileBytes) {
    this.directory = directory;
    this.file = file;
    this.generation = generation;
    this.name = formatName(generation);
    this.salt = salt;
    this.sectorBytes = sectorBytes;
    this.fileBytes = fileBytes;
    this.endOffset = getFirstOffset();
  }

  static String formatName(int generation) {
    return LogDirectory.formatName(NAME_PREFIX, generation);
  }

  /**
   * Durably makes the file of {@code generation} an empty segment for {@code capacityBytes} of
   * batches, or for fewer if the disk is full.
   */
  static JournalSegment create(
      LogDirectory directory, int generation, long salt, int sectorBytes, int capacityBytes)
      throws IOException {
    DiskFile file = directory.openFile(formatName(generation));
    try {
      int targetSize = (2 + capacityBytes / sectorBytes) * sectorBytes;
      file.truncate(targetSize);
      directory.extendFile(file, 2L * sectorBytes, targetSize);
      int fileBytes = (int) file.getSize();
      // After a failed sync, the size of a reused file may not be durable until its end is written.
      directory.writeBytes(file, fileBytes - 1, new byte[1], 1);
      ByteWriter body = new ByteWriter();
      body.writeInt(generation);
      body.writeLong(salt);
      body.writeInt(sectorBytes);
      body.writeInt(fileBytes);
      byte[] header = FileHeader.encode(MAGIC, directory.clusterId(), body);
      directory.writeBytes(file, 0, header, header.length);
      file.sync();
      directory.directory().sync();
      return new JournalSegment(directory, file, generation, salt, sectorBytes, fileBytes);
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  /**
   * Returns the segment in {@code file}, or null if it has no intact header of {@code generation}.
   */
  static @Nullable JournalSegment readHeader(LogDirectory directory, DiskFile file, int generation)
      throws IOException {
    String name = formatName(generation);
    byte[] header =
        LogDirectory.readBytes(file, name, 0, (int) Math.min(file.getSize(), MIN_SECTOR_BYTES));
    ByteReader body = FileHeader.decode(name, MAGIC, directory.clusterId(), header);
    if (body == null || body.readInt() != generation) {
      return null;
    }
    return new JournalSegment(
        directory, file, generation, body.readLong(), body.readInt(), body.readInt());
  }

  int getSealOffset() {
    return sectorBytes;
  }

  int getFirstOffset() {
    return 2 * sectorBytes;
  }

  int getUsedBytes() {
    return endOffset - getFirstOffset();
  }

  long getEndPosition() {
    return startPosition + getUsedBytes();
  }

  int toOffset(long position) {
    return (int) (position - startPosition) + getFirstOffset();
  }

  /** Returns the size of a batch of {@code payloadBytes} with its header and padding. */
  int getBatchBytes(int payloadBytes) {
    return Math.ceilDiv(BATCH_HEADER_BYTES + payloadBytes, sectorBytes) * sectorBytes;
  }

  /** Fills in the header at the start of the padded {@code batch}, then writes and syncs it. */
  void writeBatch(int offset, byte[] batch, int payloadBytes) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(batch).putLong(salt).putInt(payloadBytes);
    header.putInt(Checksums.computeChecksum(batch, BATCH_HEADER_BYTES, payloadBytes));
    header.putInt(computeHeaderChecksum(offset, batch, 0));
    directory.writeBytes(file, offset, batch, getBatchBytes(payloadBytes));
    file.sync();
  }

  /**
   * Durably records that the batches end at {@link #endOffset} and that the next segment exists.
   */
  void writeSeal() throws IOException {
    writeBatch(
        getSealOffset(),
        ByteBuffer.allocate(sectorBytes).putInt(BATCH_HEADER_BYTES, endOffset).array(),
        Integer.BYTES);
  }

  /**
   * Returns whether the write of a batch at {@code offset} of the file's {@code content} had
   * started.
   */
  boolean hasBatchHeader(byte[] content, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    return content.length - offset >= BATCH_HEADER_BYTES
        && buffer.getLong(offset) == salt
        && buffer.getInt(offset + CHECKED_HEADER_BYTES)
            == computeHeaderChecksum(offset, content, offset);
  }

  /**
   * Returns the payload of the batch at {@code offset} of the file's {@code content}, or null if it
   * is not intact.
   */
  @Nullable ByteReader decodeBatch(byte[] content, int offset) {
    if (!hasBatchHeader(content, offset)) {
      return null;
    }
    ByteReader header = new ByteReader(content, offset + Long.BYTES, 2 * Integer.BYTES);
    int payloadOffset = offset + BATCH_HEADER_BYTES;
    int payloadBytes = header.readInt();
    // A write that extended the file may have stopped inside the padding.
    int wholeSectorBytes = content.length - content.length % sectorBytes;
    boolean intact =
        payloadBytes >= 0
            && payloadBytes <= wholeSectorBytes - payloadOffset
            && header.readInt() == Checksums.computeChecksum(content, payloadOffset, payloadBytes);
    return intact ? new ByteReader(content, payloadOffset, payloadBytes) : null;
  }

  /**
   * Writes a range of the file's {@code content} again. After a failed sync its pages are readable
   * but clean, so another sync alone would not make them durable.
   */
  void rewriteRange(byte[] content, int fromOffset, int toOffset) throws IOException {
    directory.writeBytes(
        file, fromOffset, Arrays.copyOfRange(content, fromOffset, toOffset), toOffset - fromOffset);
  }

  private int computeHeaderChecksum(int fileOffset, byte[] bytes, int headerOffset) {
    return Checksums.computeChecksumAt(
        ((long) generation << Integer.SIZE) | fileOffset,
        bytes,
        headerOffset,
        CHECKED_HEADER_BYTES);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
