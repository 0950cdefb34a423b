package io.tenure.server.settings;

import io.tenure.core.PerMachine;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Units;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Assigns text values to the public fields of a settings object. Keys are names in snake case. */
public final class SettingsBinder {
  private SettingsBinder() {}

  /** Returns {@code key} in lower case, with underscores for hyphens. */
  public static String normalizeKey(String key) {
    return key.strip().toLowerCase(Locale.ROOT).replace('-', '_');
  }

  /** Returns the keys that {@code settings} accepts. */
  public static Set<String> listKeys(Object settings) {
    return findFields(settings).keySet();
  }

  /**
   * Assigns each value to those of {@code targets} that have its key.
   *
   * @throws IllegalArgumentException that names the first unknown or invalid key
   */
  public static void bindValues(Map<String, String> valuesByKey, Object... targets) {
    Set<String> knownKeys = new TreeSet<>();
    for (Object target : targets) {
      knownKeys.addAll(listKeys(target));
    }
    valuesByKey.forEach(
        (key, text) -> {
          if (!knownKeys.contains(key)) {
            throw new IllegalArgumentException(
                "unknown setting '%s'; the settings are %s"
                    .formatted(key, String.join(", ", knownKeys)));
          }
          for (Object target : targets) {
            assignValue(target, key, text.strip());
          }
        });
  }

  /** Returns, by key, the values that should be equal on all servers with such settings. */
  public static Map<String, String> formatSharedValues(Object settings) {
    Map<String, String> valuesByKey = new TreeMap<>();
    findFields(settings)
        .forEach(
            (key, field) -> {
              try {
                if (!field.isAnnotationPresent(PerMachine.class)) {
                  Object value = field.get(settings);
                  valuesByKey.put(
                      key,
                      value instanceof Duration duration
                          ? Units.formatDuration(duration)
                          : value.toString());
                }
              } catch (IllegalAccessException exception) {
                throw new LinkageError("cannot read " + field, exception);
              }
            });
    return valuesByKey;
  }

  private static void assignValue(Object target, String key, String text) {
    Field field = findFields(target).get(key);
    if (field == null) {
      return;
    }
    try {
      field.set(target, parseValue(field.getType(), key, text));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "setting %s: %s".formatted(key, exception.getMessage()), exception);
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot assign " + field, exception);
    }
  }

  private static Object parseValue(Class<?> type, String key, String text) {
    return switch (type.getSimpleName()) {
      case "Duration" -> Units.parseDuration(text);
      case "long" -> parseInteger(key, text);
      case "int" -> {
        long value = parseInteger(key, text);
        Limits.checkRange("the value", value, 0, Integer.MAX_VALUE);
        yield (int) value;
      }
      case "boolean" -> parseBoolean(text);
      default ->
          throw new IllegalStateException(
              "setting %s has unsupported type %s".formatted(key, type));
    };
  }

  private static long parseInteger(String key, String text) {
    if (key.contains("bytes")) {
      return Units.parseSize(text);
    }
    if (!text.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "'%s' is not a non-negative integer of at most 18 digits".formatted(text));
    }
    return Long.parseLong(text);
  }

  private static boolean parseBoolean(String text) {
    if (!text.matches("(?i)true|false")) {
      throw new IllegalArgumentException("'%s' is not true or false".formatted(text));
    }
    return Boolean.parseBoolean(text);
  }

  private static Map<String, Field> findFields(Object settings) {
    Map<String, Field> fieldsByKey = new TreeMap<>();
    for (Field field : settings.getClass().getFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        fieldsByKey.put(normalizeKey(field.getName().replaceAll("[A-Z]", "_$0")), field);
      }
    }
    return fieldsByKey;
  }
}
