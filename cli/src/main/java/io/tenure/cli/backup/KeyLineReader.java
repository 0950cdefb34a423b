package io.tenure.cli.backup;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tenure.cli.common.PlainText;
import io.tenure.client.system.Conversions;
import io.tenure.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and validates the JSON lines of {@code tenure export}. */
final class KeyLineReader {
  /** JSON takes at most six bytes for one byte of text. */
  private static final int MAX_LINE_BYTES = 7 * Limits.MAX_VALUE_BYTES;

  /** {@code version} is ignored. It lets the output of {@code tenure scan --json} be imported. */
  private static final List<String> FIELD_NAMES =
      List.of("key", "value", "value_base64", "ttl_ms", "version", "lease");

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int offset;
  private int length;
  private long lineNumber;
  private long leasedKeyCount;

  KeyLineReader(InputStream input) {
    this.input = input;
  }

  /**
   * Returns the next key, or null at the end of the input. It skips keys that are attached to a
   * lease, which would otherwise become permanent.
   *
   * @throws IllegalArgumentException with the line's number if it is invalid
   */
  @Nullable KeyChange readKey() throws IOException {
    try {
      for (byte[] line = readLine(); line != null; line = readLine()) {
        if (!PlainText.isUtf8(line)) {
          throw new IllegalArgumentException("it is not UTF-8; save the file in that encoding");
        }
        String text = new String(line, StandardCharsets.UTF_8);
        text = text.startsWith("\uFEFF") ? text.substring(1) : text;
        if (!text.isBlank()) {
          JsonNode json = MAPPER.readTree(text);
          KeyChange key = parseKey(json);
          if (!json.hasNonNull("lease")) {
            return key;
          }
          leasedKeyCount++;
        }
      }
      return null;
    } catch (JsonProcessingException exception) {
      JsonLocation location = exception.getLocation();
      throw createError(
          "it is not JSON%s; expected one complete object with unique field names"
              .formatted(location == null ? "" : " near column " + location.getColumnNr()),
          exception);
    } catch (IllegalArgumentException exception) {
      throw createError(String.valueOf(exception.getMessage()), exception);
    }
  }

  long getLeasedKeyCount() {
    return leasedKeyCount;
  }

  private IllegalArgumentException createError(String reason, Exception cause) {
    return new IllegalArgumentException(
        "line %d is invalid: %s".formatted(lineNumber, PlainText.escapeText(reason)), cause);
  }

  /** Unlike a {@code BufferedReader}, this bounds a line, and decodes nothing beyond its end. */
  private byte @Nullable [] readLine() throws IOException {
    lineNumber++;
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    while (true) {
      if (offset == length) {
        offset = 0;
        length = input.readNBytes(buffer, 0, buffer.length);
        if (length == 0) {
          return line.size() == 0 ? null : line.toByteArray();
        }
      }
      int endOffset = offset;
      while (endOffset < length && buffer[endOffset] != '\n') {
        endOffset++;
      }
      line.write(buffer, offset, endOffset - offset);
      if (line.size() > MAX_LINE_BYTES) {
        throw new IllegalArgumentException("it has over %d bytes".formatted(MAX_LINE_BYTES));
      }
      offset = Math.min(endOffset + 1, length);
      if (endOffset < length) {
        return line.toByteArray();
      }
    }
  }

  private static KeyChange parseKey(JsonNode json) {
    if (!json.isObject()) {
      throw new IllegalArgumentException("expected one JSON object per line");
    }
    json.forEachEntry(
        (name, _) -> {
          if (!FIELD_NAMES.contains(name)) {
            throw new IllegalArgumentException(
                "field '%.100s' is unknown; expected %s".formatted(name, FIELD_NAMES));
          }
        });
    String key = getText(json, "key");
    Limits.checkRange(
        "key length in bytes", Conversions.encodeWrittenKey(key).length, 1, Limits.MAX_KEY_BYTES);
    if (json.hasNonNull("value") == json.hasNonNull("value_base64")) {
      throw new IllegalArgumentException("expected exactly one of value and value_base64");
    }
    byte[] value =
        json.hasNonNull("value")
            ? Conversions.encodeText("value", getText(json, "value"))
            : Base64.getDecoder().decode(getText(json, "value_base64"));
    Limits.checkRange("value length in bytes", value.length, 0, Limits.MAX_VALUE_BYTES);
    JsonNode ttl = json.path("ttl_ms");
    if (json.hasNonNull("ttl_ms")) {
      if (!ttl.canConvertToExactIntegral() || !ttl.canConvertToLong()) {
        throw new IllegalArgumentException("ttl_ms is %.100s; expected an integer".formatted(ttl));
      }
      Limits.checkRange("ttl_ms", ttl.asLong(), 1, Limits.MAX_KEY_TTL_MILLIS);
    }
    return new KeyChange(key, value, ttl.asLong(), 0);
  }

  private static String getText(JsonNode json, String name) {
    if (!json.path(name).isTextual()) {
      throw new IllegalArgumentException(name + " is missing or is not a string");
    }
    return json.path(name).asText();
  }
}
