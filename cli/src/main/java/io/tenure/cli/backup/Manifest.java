package io.tenure.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param startIndexes for each partition, the index after which a chain's log starts. Empty without
 *     a log, and below feature level 3
 */
record Manifest(
    int formatVersion,
    UUID clusterId,
    String createdAt,
    long highestIndex,
    List<Part> parts,
    Map<String, String> consumers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> startIndexes) {
  static final int FORMAT_VERSION = 2;
  static final String FILE_NAME = "manifest.json";

  /** One file of changes. Its name follows from its position in the list. */
  record Part(long bytes, long changes, String sha256) {}

  Manifest(
      int formatVersion,
      UUID clusterId,
      String createdAt,
      long highestIndex,
      List<Part> parts,
      Map<String, String> consumers) {
    this(formatVersion, clusterId, createdAt, highestIndex, parts, consumers, List.of());
  }

  Manifest withStartIndexes(List<Long> newStartIndexes) {
    return new Manifest(
        formatVersion, clusterId, createdAt, highestIndex, parts, consumers, newStartIndexes);
  }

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
