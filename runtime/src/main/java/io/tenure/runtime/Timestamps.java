package io.tenure.runtime;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Formats wall-clock times for output. */
public final class Timestamps {
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Timestamps() {}

  /** Returns ISO 8601 in UTC, always with three fractional digits, so that the texts sort. */
  public static String formatTime(Instant time) {
    return FORMAT.format(time);
  }
}
