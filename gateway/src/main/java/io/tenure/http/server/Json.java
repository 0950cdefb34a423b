package io.tenure.http.server;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Locale;

/** Reads and writes the JSON of requests and responses. */
public final class Json {
  /** Bounds the size of a parsed tree. The largest transaction has about 2,000 tokens. */
  private static final int MAX_TOKENS = 10_000;

  private static final int MAX_ESCAPE_BYTES = 6;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKENS).build())
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static byte[] toBytes(JsonNode json) {
    try {
      return MAPPER.writeValueAsBytes(json);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns an upper bound of the bytes that escaping adds to the strings of {@code json}. */
  public static int countEscapeBytes(JsonNode json) {
    int byteCount = 0;
    for (JsonNode child : json) {
      byteCount += countEscapeBytes(child);
    }
    String text = json.isTextual() ? json.textValue() : "";
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"' || character == '\\' || character == '\n') {
        byteCount++;
      } else if (character < ' ' || Character.isSurrogate(character)) {
        byteCount += MAX_ESCAPE_BYTES - 1;
      }
    }
    return byteCount;
  }

  /** Writes {@code json} to {@code output} in parts of a few KiB, and closes {@code output}. */
  static void writeJson(JsonNode json, OutputStream output) {
    try {
      MAPPER.writeValue(output, json);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static JsonNode parseBody(byte[] body) {
    try {
      return MAPPER.readTree(body);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "the body is not valid JSON: "
              + (exception instanceof JsonProcessingException json
                  ? json.getOriginalMessage()
                  : exception.getMessage()),
          exception);
    }
  }
}
