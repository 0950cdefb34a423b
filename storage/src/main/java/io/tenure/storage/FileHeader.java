package io.tenure.storage;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The checksummed start of every file: its kind, the format version, the cluster id and a body. */
public final class FileHeader {
  /** The version of new files. Every earlier version is read too. */
  public static final int FORMAT_VERSION = 2;

  private static final int VERSION_OFFSET = 12;

  /** The length of a header with an empty body. */
  public static final int FIXED_BYTES = 32;

  private FileHeader() {}

  public static byte[] encode(int magic, UUID clusterId, ByteWriter body) {
    ByteWriter writer = new ByteWriter(FIXED_BYTES + body.getSize());
    writer.writeInt(0);
    writer.writeInt(FIXED_BYTES + body.getSize());
    writer.writeInt(magic);
    writer.writeInt(FORMAT_VERSION);
    writer.writeUuid(clusterId);
    writer.writeRaw(body.getArray(), 0, body.getSize());
    writer.setInt(0, computeChecksum(writer.getArray(), writer.getSize()));
    return writer.toByteArray();
  }

  /**
   * Returns the body of the header at the start of {@code content}, or null if the header is torn
   * or damaged.
   *
   * @param clusterId null accepts any cluster
   * @throws IOException if an intact header has an unknown format version or another cluster id
   */
  public static @Nullable ByteReader decode(
      String fileName, int magic, @Nullable UUID clusterId, byte[] content) throws IOException {
    if (content.length < FIXED_BYTES) {
      return null;
    }
    ByteReader reader = new ByteReader(content);
    int checksum = reader.readInt();
    int length = reader.readInt();
    if (length < FIXED_BYTES
        || length > content.length
        || reader.readInt() != magic
        || checksum != computeChecksum(content, length)) {
      return null;
    }
    int version = reader.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "file %s has format version %d; this build reads versions 1 to %d"
              .formatted(fileName, version, FORMAT_VERSION));
    }
    UUID fileClusterId = reader.readUuid();
    if (clusterId != null && !fileClusterId.equals(clusterId)) {
      throw new IOException(
          "file %s belongs to cluster %s, not to cluster %s; check the data directory"
              .formatted(fileName, fileClusterId, clusterId));
    }
    return new ByteReader(content, FIXED_BYTES, length - FIXED_BYTES);
  }

  /** Returns the format version of a header that {@link #decode} has accepted. */
  public static int getVersion(byte[] content) {
    return new ByteReader(content, VERSION_OFFSET, Integer.BYTES).readInt();
  }

  /** Returns the cluster id of a header that {@link #decode} has accepted. */
  public static UUID getClusterId(byte[] content) {
    return new ByteReader(content, VERSION_OFFSET + Integer.BYTES, 2 * Long.BYTES).readUuid();
  }

  private static int computeChecksum(byte[] header, int length) {
    return Checksums.computeChecksum(header, Integer.BYTES, length - Integer.BYTES);
  }
}
