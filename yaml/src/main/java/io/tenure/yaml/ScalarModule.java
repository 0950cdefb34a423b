package io.tenure.yaml;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.tenure.runtime.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Converts a scalar's text by the type of its field, not by YAML's implicit types, under which 010
 * is 8 in version 1.1 and 10 in version 1.2.
 */
@SuppressWarnings("serial") // Never serialized.
final class ScalarModule extends SimpleModule {
  private static final String INTEGER = "[-+]?(0|[1-9][0-9_]*)";
  private static final String NUMBER =
      "[-+]?((0|[1-9][0-9_]*)(\\.[0-9]*)?|\\.[0-9]+)(e[-+]?[0-9]+)?";

  ScalarModule() {
    addType(List.of(int.class, Integer.class), INTEGER, Integer::valueOf);
    addType(List.of(long.class, Long.class), INTEGER, Long::valueOf);
    addType(List.of(double.class, Double.class), NUMBER, Double::valueOf);
    addType(
        List.of(boolean.class, Boolean.class),
        "true|yes|on|false|no|off",
        text -> text.matches("(?i)true|yes|on"));
    addDeserializer(
        Duration.class,
        new JsonDeserializer<>() {
          @Override
          public Duration deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            return Units.parseDuration(readText(parser, Duration.class));
          }
        });
  }

  static String readText(JsonParser parser, Class<?> type) throws IOException {
    if (!parser.currentToken().isScalarValue()) {
      throw MismatchedInputException.from(parser, type, "not a scalar");
    }
    return parser.getText();
  }

  private <T> void addType(List<Class<T>> types, String regex, Function<String, T> converter) {
    Pattern pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    Class<T> primitiveType = types.getFirst();
    JsonDeserializer<T> deserializer =
        new JsonDeserializer<>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context)
              throws IOException {
            String text = readText(parser, primitiveType);
            if (!pattern.matcher(text).matches()) {
              throw InvalidFormatException.from(parser, "invalid", text, primitiveType);
            }
            try {
              return converter.apply(text.replace("_", ""));
            } catch (NumberFormatException e) {
              throw new IllegalArgumentException("%s is out of range".formatted(text), e);
            }
          }
        };
    types.forEach(type -> addDeserializer(type, deserializer));
  }
}
