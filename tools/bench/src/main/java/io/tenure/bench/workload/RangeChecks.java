package io.tenure.bench.workload;

import io.tenure.protocol.Limits;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Range checks whose errors name the workload key, its value and the limit. */
public final class RangeChecks {
  private static final long MAX_DURATION_MILLIS = TimeUnit.DAYS.toMillis(1);

  private RangeChecks() {}

  public static void checkNumber(String key, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s is %s; the limit is %s to %s"
              .formatted(key, formatNumber(value), formatNumber(minimum), formatNumber(maximum)));
    }
  }

  static void checkDuration(String key, Duration value, long minimumMillis) {
    Limits.checkRange(
        key + " in milliseconds", value.toMillis(), minimumMillis, MAX_DURATION_MILLIS);
  }

  static void checkLeasePeriod(String key, Duration value) {
    Limits.checkRange(
        key + " in milliseconds",
        value.toMillis(),
        Limits.MIN_LEASE_MILLIS,
        Limits.MAX_LEASE_MILLIS);
  }

  static void checkWholeSeconds(String key, Duration value, long minimumSeconds) {
    checkDuration(key, value, minimumSeconds * 1000);
    if (value.toNanosPart() != 0) {
      throw new IllegalArgumentException(
          "%s is %dms; expected a whole number of seconds".formatted(key, value.toMillis()));
    }
  }

  /** Formats {@code value} without an exponent or trailing zeros. */
  public static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }
}
