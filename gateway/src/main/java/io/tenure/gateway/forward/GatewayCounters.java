package io.tenure.gateway.forward;

import java.util.EnumMap;
import java.util.Map;

/** Counts the events of one {@link Forwarder}, on its loop. */
@SuppressWarnings("EnumOrdinal")
public final class GatewayCounters {
  /** What is counted. */
  public enum Event {
    REQUESTS,
    OVERLOAD_REFUSALS,
    NODE_CONNECTION_FAILURES,
    RELAYED_FEED_FRAMES
  }

  private final long[] counts = new long[Event.values().length];

  void increment(Event event) {
    counts[event.ordinal()]++;
  }

  public Map<Event, Long> copyCounts() {
    Map<Event, Long> copy = new EnumMap<>(Event.class);
    for (Event event : Event.values()) {
      copy.put(event, counts[event.ordinal()]);
    }
    return copy;
  }
}
