package io.tenure.cli.backup;

import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Describes a complete snapshot. It is written last.
 *
 * @param highestIndex the highest log index that the backup saw in any partition
 * @param consumers the definition of each named consumer
 */
record Manifest(
    int formatVersion,
    UUID clusterId,
    String createdAt,
    long highestIndex,
    List<Part> parts,
    Map<String, String> consumers) {
  static final int FORMAT_VERSION = 2;
  static final String FILE_NAME = "manifest.json";

  /** One file of changes. Its name follows from its position in the list. */
  record Part(long bytes, long changes, String sha256) {}

  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!FileStatus.exists(file)) {
      throw new IllegalArgumentException(
          "%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
    }
    return ChecksummedJson.readFile(file, Manifest.class, FORMAT_VERSION);
  }

  void writeFile(Path directory) throws IOException {
    FileOperations.replaceFile(
        directory.resolve(FILE_NAME), FILE_NAME + ".tmp", ChecksummedJson.toBytes(this));
  }

  long countChanges() {
    return parts.stream().mapToLong(Part::changes).sum();
  }

  long countBytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
