package io.tenure.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Predicates on keys and lock names. */
public final class Keys {
  /**
   * Starts the keys that Tenure itself stores. The feed omits them, except from the watch of an
   * exact name, and so does a scan whose prefix does not start with this.
   */
  public static final String INTERNAL_PREFIX = "\0tenure/";

  /** Ends the key that holds a named consumer's filter and start. */
  public static final String CONSUMER_DEFINITION_SUFFIX = "/definition";

  private static final String CONSUMERS_PREFIX = INTERNAL_PREFIX + "consumer/";
  private static final Pattern CONSUMER_NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");
  private static final byte[] INTERNAL_PREFIX_BYTES =
      INTERNAL_PREFIX.getBytes(StandardCharsets.UTF_8);

  private Keys() {}

  /** Returns the prefix of all keys and locks of a named consumer. A role grants it as a whole. */
  public static String getConsumerPrefix(String consumerName) {
    return CONSUMERS_PREFIX + consumerName + "/";
  }

  /** Returns that prefix with the consumer's hash tag. */
  public static String getConsumerKeyPrefix(String consumerName) {
    return getConsumerPrefix(consumerName) + "{" + consumerName + "}";
  }

  /**
   * Returns the name of the consumer that {@code key} belongs to, which is empty for the prefix of
   * all consumers, or null for any other key.
   */
  public static @Nullable String findConsumerName(byte[] key) {
    String text = new String(key, StandardCharsets.UTF_8);
    return text.startsWith(CONSUMERS_PREFIX)
        ? text.substring(CONSUMERS_PREFIX.length()).split("/", 2)[0]
        : null;
  }

  /**
   * Returns the prefix of the cursors behind short event ids. A role grants it with the consumer.
   */
  public static String getBaseCursorPrefix(String consumerName) {
    return INTERNAL_PREFIX + "base-cursor/" + consumerName + "/";
  }

  public static void checkConsumerName(String parameterName, String name) {
    if (!CONSUMER_NAME_PATTERN.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "%s is %s; it must have 1 to 128 ASCII letters, digits, '.', '_' or '-'"
              .formatted(parameterName, formatKey(name.getBytes(StandardCharsets.UTF_8))));
    }
  }

  public static boolean isConsumerDefinition(byte[] key) {
    return isInternal(key)
        && findConsumerName(key) != null
        && new String(key, StandardCharsets.UTF_8).endsWith(CONSUMER_DEFINITION_SUFFIX);
  }

  public static boolean isInternal(byte[] key) {
    return isInternal(key, 0, key.length);
  }

  public static boolean isInternal(byte[] array, int keyOffset, int keyLength) {
    return hasPrefix(array, keyOffset, keyLength, INTERNAL_PREFIX_BYTES);
  }

  public static boolean hasPrefix(byte[] array, int keyOffset, int keyLength, byte[] prefix) {
    return keyLength >= prefix.length
        && Arrays.equals(array, keyOffset, keyOffset + prefix.length, prefix, 0, prefix.length);
  }

  /**
   * Quotes {@code key} for an error message, with control characters escaped. Omits the bytes
   * beyond {@link Limits#MAX_KEY_BYTES}.
   */
  public static String formatKey(byte[] key) {
    int length = Math.min(key.length, Limits.MAX_KEY_BYTES);
    String text = new String(key, 0, length, StandardCharsets.UTF_8);
    StringBuilder quoted = new StringBuilder("'");
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (Character.isISOControl(next)) {
        quoted.append("\\x").append(HexFormat.of().toHexDigits((byte) next));
      } else {
        quoted.append(next);
      }
    }
    return quoted.append(length < key.length ? "'..." : "'").toString();
  }
}
