package io.tenure.server.process;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's identity file.
 *
 * @param storeId identifies the stored replicas; null while there are none that can be trusted
 * @param hasOwnerFiles whether both stores have been given their {@link StoreOwner}
 */
record NodeIdentity(
    UUID clusterId, String nodeName, @Nullable UUID storeId, boolean hasOwnerFiles) {
  private static final int FORMAT_VERSION = 1;

  NodeIdentity(UUID clusterId, String nodeName, @Nullable UUID storeId) {
    this(clusterId, nodeName, storeId, /* hasOwnerFiles= */ false);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeInt(0);
    writer.writeInt(FORMAT_VERSION);
    writer.writeUuid(clusterId);
    writer.writeString(nodeName);
    writer.writeBoolean(storeId != null);
    if (storeId != null) {
      writer.writeUuid(storeId);
    }
    writer.writeBoolean(hasOwnerFiles);
    writer.setInt(0, computeChecksum(writer.toByteArray()));
    return writer.toByteArray();
  }

  static NodeIdentity readFile(Path file) throws IOException {
    return decode(file, FileOperations.readFile(file));
  }

  static NodeIdentity decode(Path file, byte[] content) throws IOException {
    ByteReader reader = new ByteReader(content);
    if (content.length < 2 * Integer.BYTES || reader.readInt() != computeChecksum(content)) {
      throw new DataDamagedException(file + " fails its checksum");
    }
    int formatVersion = reader.readInt();
    if (formatVersion != FORMAT_VERSION) {
      throw new ConfigurationException(
          "%s has format version %d; this build supports %d"
              .formatted(file, formatVersion, FORMAT_VERSION));
    }
    return new NodeIdentity(
        reader.readUuid(),
        reader.readString(),
        reader.readBoolean() ? reader.readUuid() : null,
        reader.getRemaining() > 0 && reader.readBoolean());
  }

  private static int computeChecksum(byte[] content) {
    return Checksums.computeChecksum(content, Integer.BYTES, content.length - Integer.BYTES);
  }
}
