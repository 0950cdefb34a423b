package io.tenure.http.monitor;

import io.tenure.core.Counters;
import io.tenure.core.LatencyHistogram;
import io.tenure.core.peer.PeerLink;
import io.tenure.protocol.request.CallType;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** A copy of a node's {@link Counters} and of its peers' delays that other threads may read. */
record CounterValues(
    Map<Counters.Event, Long> counts,
    Map<Counters.Latency, LatencyHistogram> latencies,
    Map<CallType, LatencyHistogram> callLatencies,
    Map<String, LatencyHistogram> delaysByPeerName) {
  static CounterValues copyOf(Counters counters, Collection<PeerLink> links) {
    CounterValues values =
        new CounterValues(new HashMap<>(), new HashMap<>(), new HashMap<>(), new HashMap<>());
    for (Counters.Event event : Counters.Event.values()) {
      values.counts.put(event, counters.getCount(event));
    }
    for (Counters.Latency latency : Counters.Latency.values()) {
      values.latencies.put(latency, counters.getHistogram(latency).copy());
    }
    for (CallType type : CallType.values()) {
      values.callLatencies.put(type, counters.getCallHistogram(type).copy());
    }
    for (PeerLink link : links) {
      values.delaysByPeerName.put(link.getNodeInfo().name(), link.getDelay().getHistogram().copy());
    }
    return values;
  }
}
