package io.tenure.runtime;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the durations and sizes that users write. Units ignore letter case, except {@code m} for
 * minutes.
 */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]{1,30}(?:\\.[0-9]{1,30})?) ?([a-z]*)");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "ns", 1L,
          "us", TimeUnit.MICROSECONDS.toNanos(1),
          "ms", TimeUnit.MILLISECONDS.toNanos(1),
          "s", TimeUnit.SECONDS.toNanos(1),
          "m", TimeUnit.MINUTES.toNanos(1),
          "h", TimeUnit.HOURS.toNanos(1),
          "d", TimeUnit.DAYS.toNanos(1));
  private static final Map<String, Long> BYTES_BY_UNIT = createSizeUnits();

  private Units() {}

  /** Parses a duration such as {@code 250ms} or {@code 1.5h}. Only {@code 0} needs no unit. */
  public static Duration parseDuration(String text) {
    if (text.strip().endsWith("M")) {
      throw new IllegalArgumentException(
          "duration '%s' is ambiguous, because M can mean months; write m for minutes, or days such as 30d"
              .formatted(text));
    }
    return text.strip().equals("0")
        ? Duration.ZERO
        : Duration.ofNanos(
            parseQuantity(
                "duration", text, NANOS_BY_UNIT, "ns, us, ms, s, m, h or d, such as 30s"));
  }

  /** Formats {@code duration} for {@link #parseDuration}, in the largest unit that divides it. */
  public static String formatDuration(Duration duration) {
    Map.Entry<String, Long> unit =
        NANOS_BY_UNIT.entrySet().stream()
            .filter(entry -> duration.toNanos() % entry.getValue() == 0)
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return duration.isZero() ? "0" : duration.toNanos() / unit.getValue() + unit.getKey();
  }

  /** Parses a size such as {@code 512}, {@code 64MiB}, {@code 2Gi} or {@code 2GB} into bytes. */
  public static long parseSize(String text) {
    return parseQuantity(
        "size", text, BYTES_BY_UNIT, "B, KB, MB, GB, TB, KiB, MiB, GiB or TiB, such as 64MiB");
  }

  /** The B is optional, as in Kubernetes. */
  private static Map<String, Long> createSizeUnits() {
    Map<String, Long> bytesByUnit = new HashMap<>();
    Map.of(
            "", 1L,
            "k", 1_000L,
            "m", 1_000_000L,
            "g", 1_000_000_000L,
            "t", 1_000_000_000_000L,
            "ki", 1L << 10,
            "mi", 1L << 20,
            "gi", 1L << 30,
            "ti", 1L << 40)
        .forEach((prefix, bytes) -> bytesByUnit.putAll(Map.of(prefix, bytes, prefix + "b", bytes)));
    return bytesByUnit;
  }

  private static long parseQuantity(
      String kind, String text, Map<String, Long> factorsByUnit, String unitHelp) {
    Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(
          "%s '%s' must be a non-negative number followed by %s".formatted(kind, text, unitHelp));
    }
    BigDecimal value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new IllegalArgumentException(
          "%s '%s' exceeds the limit of %d%s"
              .formatted(kind, text, Long.MAX_VALUE / factor, matcher.group(2)));
    }
    return value.longValue();
  }
}
