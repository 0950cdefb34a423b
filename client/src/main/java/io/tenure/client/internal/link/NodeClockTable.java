package io.tenure.client.internal.link;

import io.tenure.protocol.channel.NodeClocks;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.NodeClock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * All that a gateway's client keeps of a node without calls: one sample of its clock, from the
 * gateway or from the last response.
 */
final class NodeClockTable {
  /**
   * A sample that is valid for one incarnation, because a node's clock restarts with its machine.
   *
   * @param receiveNanos a local time that follows the reading
   * @param fromResponse whether the sample ended a call of this client
   */
  record Entry(
      Member node, long features, long nodeNanos, long receiveNanos, boolean fromResponse) {
    /** The result's ranges (R21) are not valid, and a gateway replaces them. */
    NodeClock createClock() {
      return new NodeClock(nodeNanos, receiveNanos, receiveNanos);
    }
  }

  private @Nullable Entry[] entriesByNodeId = new Entry[0];

  @Nullable Entry findEntry(int nodeId) {
    return nodeId < entriesByNodeId.length ? entriesByNodeId[nodeId] : null;
  }

  void addSamples(NodeClocks clocks, long nowNanos) {
    for (NodeClocks.Sample sample : clocks.samples()) {
      addEntry(
          new Entry(
              sample.node(),
              sample.features() & WireSupport.CURRENT.features(),
              TimeUnit.MILLISECONDS.toNanos(sample.clockMillis()),
              nowNanos - TimeUnit.MILLISECONDS.toNanos(sample.ageMillis()),
              /* fromResponse= */ false));
    }
  }

  /** Keeps the more recent of {@code entry} and its node's present one. */
  void addEntry(Entry entry) {
    int nodeId = entry.node().nodeId();
    if (nodeId >= entriesByNodeId.length) {
      entriesByNodeId =
          Arrays.copyOf(entriesByNodeId, Math.max(nodeId + 1, 2 * entriesByNodeId.length));
    }
    Entry previous = entriesByNodeId[nodeId];
    if (previous == null || entry.receiveNanos() >= previous.receiveNanos()) {
      entriesByNodeId[nodeId] = entry;
    }
  }

  void removeEntry(int nodeId) {
    if (nodeId < entriesByNodeId.length) {
      entriesByNodeId[nodeId] = null;
    }
  }
}
