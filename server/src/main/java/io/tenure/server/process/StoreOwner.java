package io.tenure.server.process;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.storage.FileHeader;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The content of the file that ties a store's directory to one node and one store id.
 *
 * @param storeName {@code journal} or {@code state}
 */
record StoreOwner(UUID clusterId, String nodeName, String storeName, UUID storeId) {
  static final String FILE_NAME = "owner";
  private static final int MAGIC = 0x544E4F57; // "TNOW"

  static StoreOwner decode(Path file, byte[] content) throws IOException {
    ByteReader body = FileHeader.decode(file.toString(), MAGIC, null, content);
    if (body == null) {
      throw new DataDamagedException(file + " fails its checksum");
    }
    return new StoreOwner(
        FileHeader.getClusterId(content), body.readString(), body.readString(), body.readUuid());
  }

  void writeFile(Path directory) throws IOException {
    ByteWriter body = new ByteWriter();
    body.writeString(nodeName);
    body.writeString(storeName);
    body.writeUuid(storeId);
    FileOperations.replaceFile(
        directory.resolve(FILE_NAME),
        FILE_NAME + ".tmp",
        FileHeader.encode(MAGIC, clusterId, body));
  }

  @Override
  public String toString() {
    return "the %s of node '%s' (cluster %s, store id %s)"
        .formatted(storeName, nodeName, clusterId, storeId);
  }
}
