package io.tenure.cli.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.MalformedDataException;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stores a record as JSON with a format version and a checksum. */
final class ChecksummedJson {
  private static final String CHECKSUM_FIELD = "crc32c";
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private ChecksummedJson() {}

  static <T> T readFile(Path file, Class<T> type, int maxFormatVersion) throws IOException {
    return parseBytes(file.toString(), Files.readAllBytes(file), type, maxFormatVersion);
  }

  static <T> T parseBytes(String file, byte[] bytes, Class<T> type, int maxFormatVersion)
      throws IOException {
    try {
      if (!(MAPPER.readTree(bytes) instanceof ObjectNode json)) {
        throw new MalformedDataException(file + " is damaged: it holds no JSON object");
      }
      int formatVersion = json.path("format_version").asInt();
      if (formatVersion < 1 || formatVersion > maxFormatVersion) {
        throw new MalformedDataException(
            "%s has format_version '%s'; this release reads 1 to %d"
                .formatted(file, json.path("format_version"), maxFormatVersion));
      }
      JsonNode checksum = json.remove(CHECKSUM_FIELD);
      if (checksum == null || checksum.asLong() != computeChecksum(json)) {
        throw new MalformedDataException(file + " is damaged: its checksum does not match");
      }
      return MAPPER.treeToValue(json, type);
    } catch (JsonProcessingException | CharConversionException exception) {
      throw new MalformedDataException(
          "%s is damaged: %s"
              .formatted(
                  file,
                  exception instanceof JsonProcessingException syntaxError
                      ? syntaxError.getOriginalMessage()
                      : exception.getMessage()));
    }
  }

  static byte[] toBytes(Record value) throws IOException {
    ObjectNode json = MAPPER.valueToTree(value);
    return MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValueAsBytes(json.put(CHECKSUM_FIELD, computeChecksum(json)));
  }

  private static long computeChecksum(JsonNode json) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(json);
    return Integer.toUnsignedLong(Checksums.computeChecksum(bytes, 0, bytes.length));
  }
}
