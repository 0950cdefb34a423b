package io.tenure.bench.measure;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The samples that completed in one second, and the losses in it. Second 0 is the first after the
 * warm-up.
 */
public record TimelineRow(int second, Map<Metric, Latencies.Encoded> metrics, Losses losses) {
  /** Counts of healthy leases that were lost, and of connections that replaced a failed one. */
  public record Losses(long leaseCount, long connectionCount) {
    public static final Losses NONE = new Losses(0, 0);

    Losses add(Losses other) {
      return new Losses(leaseCount + other.leaseCount, connectionCount + other.connectionCount);
    }

    public Losses subtract(Losses other) {
      return new Losses(leaseCount - other.leaseCount, connectionCount - other.connectionCount);
    }
  }

  static TimelineRow encode(int second, Map<Metric, Latencies> latencies) {
    Map<Metric, Latencies.Encoded> metrics = new EnumMap<>(Metric.class);
    latencies.forEach((metric, samples) -> metrics.put(metric, samples.encode()));
    return new TimelineRow(second, metrics, Losses.NONE);
  }

  public TimelineRow withLosses(Losses newLosses) {
    return new TimelineRow(second, metrics, newLosses);
  }

  /** Returns the sum of {@code rows} for each metric that has samples. */
  public static Map<Metric, Latencies> sumRows(List<TimelineRow> rows) {
    Map<Metric, Latencies> sums = new EnumMap<>(Metric.class);
    for (TimelineRow row : rows) {
      row.metrics.forEach(
          (metric, samples) -> sums.computeIfAbsent(metric, _ -> new Latencies()).addAll(samples));
    }
    return sums;
  }

  /** Combines the rows that have the same second, and sorts them. */
  public static List<TimelineRow> mergeRows(List<TimelineRow> rows) {
    Map<Integer, TimelineRow> merged = new TreeMap<>();
    for (TimelineRow row : rows) {
      merged.merge(
          row.second,
          row,
          (left, right) ->
              encode(row.second, sumRows(List.of(left, right)))
                  .withLosses(left.losses.add(right.losses)));
    }
    return List.copyOf(merged.values());
  }

  public Latencies sumMetrics(Predicate<Metric> filter) {
    Latencies sum = new Latencies();
    metrics.forEach(
        (metric, samples) -> {
          if (filter.test(metric)) {
            sum.addAll(samples);
          }
        });
    return sum;
  }
}
