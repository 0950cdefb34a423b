package io.tenure.yaml;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import io.tenure.runtime.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Binds one UTF-8 YAML document to objects with keys in snake case. An unknown, repeated or empty
 * key, and anything outside {@link YamlSubset}, is an {@link IllegalArgumentException} that names
 * it and its line.
 */
public final class StrictYaml {
  private static final int MAX_FILE_BYTES = 1 << 20;

  private static final YAMLMapper MAPPER =
      YAMLMapper.builder(
              YAMLFactory.builder()
                  .loaderOptions(YamlSubset.createLoaderOptions())
                  .enable(YAMLParser.Feature.EMPTY_STRING_AS_NULL)
                  .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .addModule(new ScalarModule())
          .build();

  private StrictYaml() {}

  /** Like {@link #parseYaml}, for a file or pipe of at most 1 MiB. */
  public static <T> @Nullable T readFile(String source, Path file, Class<T> type)
      throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(source + ": it is a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "%s: its size exceeds the limit of %d bytes".formatted(source, MAX_FILE_BYTES));
      }
      return parseYaml(source, content, type);
    }
  }

  /** Returns null for an empty document. {@code source} starts each error message. */
  public static <T> @Nullable T parseYaml(String source, byte[] content, Class<T> type) {
    String problem;
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      YamlSubset.checkText(text);
      try (JsonParser parser = MAPPER.createParser(text)) {
        return parser.nextToken() == null ? null : MAPPER.readValue(parser, type);
      }
    } catch (CharacterCodingException _) {
      problem = "it is not UTF-8 text";
    } catch (JsonProcessingException e) {
      problem =
          (e instanceof JsonMappingException mapping
                  ? describeError(mapping)
                  : e.getOriginalMessage())
              + (e.getLocation() == null
                  ? ""
                  : " (line %d)".formatted(e.getLocation().getLineNr()));
    } catch (IOException | IllegalArgumentException e) {
      problem = e.getMessage();
    }
    throw new IllegalArgumentException(source + ": " + problem);
  }

  /** Returns {@code value} as text that {@link #parseYaml} reads back, with every string quoted. */
  public static String formatYaml(Object value) throws IOException {
    return MAPPER.writeValueAsString(value);
  }

  private static String describeError(JsonMappingException error) {
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference reference : error.getPath()) {
      path.append(
          reference.getFieldName() == null
              ? "[" + reference.getIndex() + "]"
              : "." + reference.getFieldName());
    }
    String key = path.isEmpty() ? "the file" : path.substring(1);
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          "unknown key %s; expected one of %s"
              .formatted(key, new TreeSet<>(unknown.getKnownPropertyIds()));
      case InvalidNullException _ -> key + " has no value";
      case InvalidFormatException invalid ->
          "%s is '%s'; expected %s"
              .formatted(key, invalid.getValue(), describeType(invalid.getTargetType()));
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "%s must be %s".formatted(key, describeType(mismatch.getTargetType()));
      default -> key + ": " + error.getOriginalMessage();
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    if (type == boolean.class) {
      return "true or false";
    }
    if (type.isPrimitive()) {
      return (type == double.class ? "a number" : "an integer")
          + " in decimal, without leading zeros";
    }
    if (type == Duration.class) {
      return "a single value";
    }
    if (type == String.class) {
      return "a string";
    }
    return Collection.class.isAssignableFrom(type) ? "a list" : "one mapping of keys to values";
  }

  /** Reads a size such as {@code 16KiB}. */
  public static final class SizeDeserializer extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return Units.parseSize(ScalarModule.readText(parser, long.class));
    }
  }
}
