package io.tenure.server.raft;

import io.tenure.protocol.handshake.Hello;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A manager's only file: a header, then checksummed batches.
 *
 * <p>The header holds the magic number, format version, cluster id, synced length and its own
 * checksum. The synced length is rewritten after each sync, so it never exceeds what is durable: an
 * invalid batch below it is damage, and one beyond it is a torn tail. Power loss can leave it one
 * batch short. Damage to that batch then acts as a rollback, which {@link StartupRecovery} covers.
 */
final class RaftLogFile implements Closeable {
  static final String NAME = "raft.log";
  static final String DAMAGED_NAME = "raft.log.damaged";
  static final String REMOVED_NAME = "raft.log.removed";
  private static final String TEMPORARY_NAME = "raft.log.tmp";
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLogFile.class);
  private static final int MAGIC = 0x544E5246;
  private static final int FORMAT_VERSION = 2;
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 36;
  private static final int BATCH_OVERHEAD_BYTES = 2 * Integer.BYTES;
  private static final int SPARE_BYTES = 1 << 20;

  private final Directory directory;
  private @Nullable DiskFile file;
  private UUID clusterId = Hello.ANY_CLUSTER;
  private long length;
  private long recoveredSyncedLength;

  RaftLogFile(Directory directory) {
    this.directory = directory;
  }

  /**
   * Returns the batches after making them durable. Returns none if the file is absent or damaged; a
   * damaged file is renamed to {@link #DAMAGED_NAME}.
   */
  List<byte[]> recoverBatches() throws IOException {
    if (!exists()) {
      return List.of();
    }
    byte[] content = readContent();
    DiskFile openedFile = Objects.requireNonNull(file);
    List<byte[]> batches = List.of();
    try {
      batches = decodeContent(content);
      openedFile.truncate(length);
      // After a failed sync these pages are clean, so a sync alone would not write them.
      openedFile.write(
          recoveredSyncedLength,
          ByteBuffer.wrap(
              content, (int) recoveredSyncedLength, (int) (length - recoveredSyncedLength)));
      syncFile(openedFile);
      openedFile.sync(); // The header's format version must be durable before a batch of it.
    } catch (MalformedDataException e) {
      LOGGER.warn(
          "{} is damaged and is renamed to {}; this manager will copy the state from the others:"
              + " {}",
          NAME,
          DAMAGED_NAME,
          e.getMessage());
      renameFile(DAMAGED_NAME);
      return batches;
    }
    directory.sync();
    return batches;
  }

  /**
   * Like {@link #recoverBatches}, but changes no file. The next write must be {@link
   * #replaceContent}.
   */
  List<byte[]> readBatches() throws IOException {
    try {
      return exists() ? decodeContent(readContent()) : List.of();
    } catch (MalformedDataException e) {
      LOGGER.warn("{} is damaged: {}", NAME, e.getMessage());
      return List.of();
    } finally {
      close();
    }
  }

  /** Throws unless the disk takes a rewrite of the file and {@link #SPARE_BYTES} more. */
  void checkDiskSpace() throws IOException {
    long requiredBytes = SPARE_BYTES;
    if (exists()) {
      try (DiskFile logFile = directory.openFile(NAME)) {
        requiredBytes += logFile.getSize();
      }
    }
    // The free space does not show a quota, and zeros may take no space.
    byte[] content = new byte[Math.toIntExact(requiredBytes)];
    new SplittableRandom(0).nextBytes(content);
    try (DiskFile probeFile = directory.openFile(TEMPORARY_NAME)) {
      probeFile.write(0, ByteBuffer.wrap(content));
      probeFile.sync();
    } finally {
      directory.deleteFile(TEMPORARY_NAME);
    }
  }

  /** Durably appends {@code batch}. */
  void appendBatch(byte[] batch) throws IOException {
    DiskFile openedFile = Objects.requireNonNull(file);
    openedFile.write(length, encodeBatch(batch));
    length += BATCH_OVERHEAD_BYTES + batch.length;
    syncFile(openedFile);
  }

  /** Atomically and durably replaces the file by one that holds only {@code batch}. */
  void replaceContent(UUID clusterId, byte[] batch) throws IOException {
    close();
    this.clusterId = clusterId;
    length = (long) HEADER_BYTES + BATCH_OVERHEAD_BYTES + batch.length;
    directory.deleteFile(TEMPORARY_NAME);
    DiskFile newFile = directory.openFile(TEMPORARY_NAME);
    file = newFile;
    newFile.write(0, encodeHeader());
    newFile.write(HEADER_BYTES, encodeBatch(batch));
    newFile.sync();
    directory.renameFile(TEMPORARY_NAME, NAME);
    directory.sync();
  }

  /** Keeps the file as {@code newName}, since it may have entries that the leader lost. */
  void renameFile(String newName) throws IOException {
    close();
    if (exists()) {
      renameEarlierFile(newName);
      directory.renameFile(NAME, newName);
    }
    directory.sync();
  }

  /** Adds an unused number to the file {@code name}, which may hold more than its successor. */
  private void renameEarlierFile(String name) throws IOException {
    List<String> names = directory.listFiles();
    if (names.contains(name)) {
      int number = 1;
      while (names.contains(name + "." + number)) {
        number++;
      }
      directory.renameFile(name, name + "." + number);
      directory.sync();
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private boolean exists() throws IOException {
    return directory.listFiles().contains(NAME);
  }

  private byte[] readContent() throws IOException {
    close();
    file = directory.openFile(NAME);
    byte[] content = new byte[Math.toIntExact(file.getSize())];
    file.read(0, ByteBuffer.wrap(content));
    return content;
  }

  private void syncFile(DiskFile openedFile) throws IOException {
    openedFile.sync();
    openedFile.write(0, encodeHeader());
  }

  private List<byte[]> decodeContent(byte[] content) throws IOException {
    ByteReader reader = new ByteReader(content);
    int magic = reader.readInt();
    int formatVersion = reader.readInt();
    clusterId = reader.readUuid();
    recoveredSyncedLength = reader.readLong();
    verifyChecksum(reader, 0);
    if (magic != MAGIC || formatVersion < OLDEST_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      throw new IOException(
          "%s has magic number %x and format version %d; expected %x and %d to %d"
              .formatted(NAME, magic, formatVersion, MAGIC, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    List<byte[]> batches = new ArrayList<>();
    length = HEADER_BYTES;
    try {
      while (reader.getRemaining() > 0) {
        byte[] batch = reader.readRaw(reader.readInt());
        verifyChecksum(reader, (int) length);
        batches.add(batch);
        length = reader.getOffset();
      }
    } catch (MalformedDataException e) {
      LOGGER.info("{} has no valid batch at offset {}: {}", NAME, length, e.getMessage());
    }
    if (length < recoveredSyncedLength) {
      throw new MalformedDataException(
          "valid data ends at offset %d, below the synced length %d"
              .formatted(length, recoveredSyncedLength));
    }
    return batches;
  }

  private ByteBuffer encodeHeader() {
    ByteWriter writer = new ByteWriter(HEADER_BYTES);
    writer.writeInt(MAGIC);
    writer.writeInt(FORMAT_VERSION);
    writer.writeUuid(clusterId);
    writer.writeLong(length);
    return appendChecksum(writer);
  }

  private static ByteBuffer encodeBatch(byte[] batch) {
    ByteWriter writer = new ByteWriter(BATCH_OVERHEAD_BYTES + batch.length);
    writer.writeInt(batch.length);
    writer.writeRaw(batch, 0, batch.length);
    return appendChecksum(writer);
  }

  private static ByteBuffer appendChecksum(ByteWriter writer) {
    writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getSize()));
    return ByteBuffer.wrap(writer.getArray(), 0, writer.getSize());
  }

  private static void verifyChecksum(ByteReader reader, int startOffset) {
    if (computeChecksum(reader.getArray(), startOffset, reader.getOffset()) != reader.readInt()) {
      throw new MalformedDataException("checksum mismatch in the data from offset " + startOffset);
    }
  }

  private static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    return Checksums.computeChecksum(bytes, startOffset, endOffset - startOffset);
  }
}
