package io.tenure.http.monitor;

import io.tenure.core.Counters;
import java.util.HashMap;
import java.util.Map;

/** A copy of a node's {@link Counters} that other threads may read. */
record CounterValues(
    Map<Counters.Event, Long> counts,
    Map<Counters.Latency, long[]> bucketCounts,
    Map<Counters.Latency, Long> totalNanos) {
  static CounterValues copyOf(Counters counters) {
    CounterValues values = new CounterValues(new HashMap<>(), new HashMap<>(), new HashMap<>());
    for (Counters.Event event : Counters.Event.values()) {
      values.counts.put(event, counters.getCount(event));
    }
    for (Counters.Latency latency : Counters.Latency.values()) {
      values.bucketCounts.put(latency, counters.copyBucketCounts(latency));
      values.totalNanos.put(latency, counters.getTotalNanos(latency));
    }
    return values;
  }
}
