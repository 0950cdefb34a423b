package io.tenure.cli.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.admin.ClockIndex;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Describes a complete backup. It is written last.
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

  private static final String CHECKSUM_FIELD = "crc32c";

  private static final int SKIPPED_GENERATIONS = 16;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** One file of changes. Its name follows from its position in the list. */
  record Part(long bytes, long changes, String sha256) {}

  static Manifest readManifest(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IllegalArgumentException(
          "%s is not a complete backup: it has no %s".formatted(directory, FILE_NAME));
    }
    try {
      JsonNode json = MAPPER.readTree(file.toFile());
      int formatVersion = json.path("format_version").asInt();
      if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
        throw new MalformedDataException(
            "%s has format_version '%s'; this release reads 1 to %d"
                .formatted(file, json.path("format_version"), FORMAT_VERSION));
      }
      JsonNode checksum = ((ObjectNode) json).remove(CHECKSUM_FIELD);
      if (checksum == null || checksum.asLong() != computeChecksum(json)) {
        throw new MalformedDataException(file + " is damaged: its checksum does not match");
      }
      return MAPPER.treeToValue(json, Manifest.class);
    } catch (JsonProcessingException exception) {
      throw new MalformedDataException(
          "%s is damaged: %s".formatted(file, exception.getOriginalMessage()));
    }
  }

  byte[] toBytes() throws IOException {
    ObjectNode json = MAPPER.valueToTree(this);
    return MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValueAsBytes(json.put(CHECKSUM_FIELD, computeChecksum(json)));
  }

  long countChanges() {
    return parts.stream().mapToLong(Part::changes).sum();
  }

  long countBytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  /**
   * Returns a base index above whatever the source, or an earlier restore of it, can have issued
   * (R15).
   *
   * <p>Clusters that were restored from the same backups know nothing of each other, so only time
   * can order them. If the source's index was ahead of the {@link ClockIndex}, or the clock is
   * behind the backup's, whole generations are skipped instead.
   */
  long selectBaseIndex(Instant now) {
    long indexAtBackup = ClockIndex.toIndex(Instant.parse(createdAt));
    long indexNow = ClockIndex.toIndex(now);
    if (highestIndex < indexAtBackup && indexAtBackup <= indexNow) {
      return indexNow;
    }
    return highestIndex
        + SKIPPED_GENERATIONS * PartitionConfig.GENERATION_INDEX_COUNT
        + Math.max(0, indexNow - indexAtBackup);
  }

  private static long computeChecksum(JsonNode json) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(json);
    return Integer.toUnsignedLong(Checksums.computeChecksum(bytes, 0, bytes.length));
  }
}
