package io.tenure.bench.measure;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A maximal interval that is covered by requests that each took at least {@link #THRESHOLD_NANOS}.
 * Times are epoch nanoseconds.
 *
 * @param longestNanos the longest time that one of those requests waited
 */
public record Stall(long startNanos, long endNanos, long longestNanos, long requestCount) {
  public static final long THRESHOLD_NANOS = 100_000_000;

  /** Combines the stalls that overlap, and sorts them by time. */
  public static List<Stall> mergeStalls(List<Stall> stalls) {
    List<Stall> merged = new ArrayList<>();
    stalls.stream()
        .sorted(Comparator.comparingLong(Stall::endNanos))
        .forEachOrdered(stall -> stall.appendTo(merged));
    return merged;
  }

  /** Adds this stall to sorted, disjoint {@code stalls}, none of which ends later. */
  void appendTo(List<Stall> stalls) {
    Stall merged = this;
    while (!stalls.isEmpty() && stalls.getLast().endNanos >= merged.startNanos) {
      Stall last = stalls.removeLast();
      merged =
          new Stall(
              Math.min(last.startNanos, merged.startNanos),
              endNanos,
              Math.max(last.longestNanos, merged.longestNanos),
              last.requestCount + merged.requestCount);
    }
    stalls.add(merged);
  }
}
