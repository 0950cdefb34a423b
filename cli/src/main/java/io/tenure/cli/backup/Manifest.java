package io.tenure.cli.backup;

import io.tenure.cli.admin.ClockIndex;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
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

  private static final int SKIPPED_GENERATIONS = 16;

  /** One file of changes. Its name follows from its position in the list. */
  record Part(long bytes, long changes, String sha256) {}

  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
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

  /**
   * Returns a base index above whatever the source, or an earlier restore of it, can have issued
   * (R15), if it had reached {@code highestIndex} at {@code backupTime}.
   *
   * <p>Clusters that were restored from the same backups know nothing of each other, so only time
   * can order them. If the source's index was ahead of the {@link ClockIndex}, or the clock is
   * behind the backup's, whole generations are skipped instead.
   */
  static long selectBaseIndex(long highestIndex, Instant backupTime, Instant now) {
    long indexAtBackup = ClockIndex.toIndex(backupTime);
    long indexNow = ClockIndex.toIndex(now);
    if (highestIndex < indexAtBackup && indexAtBackup <= indexNow) {
      return indexNow;
    }
    return highestIndex
        + SKIPPED_GENERATIONS * PartitionConfig.GENERATION_INDEX_COUNT
        + Math.max(0, indexNow - indexAtBackup);
  }
}
