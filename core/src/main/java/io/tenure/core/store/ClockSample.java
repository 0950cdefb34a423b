package io.tenure.core.store;

import java.util.List;

/**
 * States that the partition time was at least {@code timeMicros} when the local monotonic clock
 * read {@code localNanos}.
 *
 * @param ageSamples by how much earlier records were older than that time shows
 */
public record ClockSample(long timeMicros, long localNanos, List<AgeSample> ageSamples) {
  public ClockSample(long timeMicros, long localNanos) {
    this(timeMicros, localNanos, List.of());
  }
}
