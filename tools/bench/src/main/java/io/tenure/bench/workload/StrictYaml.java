package io.tenure.bench.workload;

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
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tenure.runtime.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Binds YAML to objects with keys in snake case. An unknown, repeated or empty key is an error that
 * names it.
 */
public final class StrictYaml {
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
          .build();

  private StrictYaml() {}

  /**
   * Parses UTF-8 YAML, and returns null for a null document. {@code source} starts each error
   * message.
   */
  public static <T> @Nullable T parseYaml(String source, byte[] content, Class<T> type)
      throws IOException {
    try {
      return MAPPER.readValue(content, type);
    } catch (JsonProcessingException e) {
      String problem =
          e instanceof JsonMappingException mapping
              ? describeError(mapping)
              : e.getOriginalMessage();
      throw new IllegalArgumentException(source + ": " + problem, e);
    }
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
    if (type.isPrimitive() || type == Integer.class) {
      return type == double.class ? "a number" : "an integer";
    }
    if (type == String.class) {
      return "a string";
    }
    return List.class.isAssignableFrom(type) ? "a list" : "one mapping of keys to values";
  }

  private static final class DurationDeserializer extends JsonDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Units.parseDuration(parser.getText());
    }
  }

  /** Reads a size such as {@code 16KiB}. */
  public static final class SizeDeserializer extends JsonDeserializer<Long> {
    @Override
    public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return Units.parseSize(parser.getText());
    }
  }
}
