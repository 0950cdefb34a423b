package io.tenure.core.manager.classifier;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.LinkMeasurement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the delays of one round's links to nodes. A node's delay is the median of what its
 * peers measure, so a peer that is delayed itself makes no other node look slow.
 */
final class NodeDelays {
  /** A slow node's delay exceeds this multiple of the median node's. */
  private static final int SLOW_FACTOR = 4;

  /**
   * An acknowledgement waits for a CPU several times, so this multiple of the lateness of a node's
   * event loop is put down to a lack of CPU time. That comes and goes on most virtual machines.
   */
  private static final int LOOP_DELAY_FACTOR = 16;

  /**
   * A lack of CPU time excuses at most this multiple of the limit that the lower quartile would
   * give. Of three nodes, the median one may be slow itself.
   */
  private static final int MAX_EXCUSE_FACTOR = 4;

  /** The tolerated delay is this multiple of the median node's longest recent one. */
  private static final int PEAK_FACTOR = 3;

  private static final long MAX_PEAK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A busy node counts as having had this delay, before its peers can measure any. */
  private static final long BUSY_PEAK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int MIN_WITNESS_COUNT = 2;

  private final List<NodeObservation> nodes;

  /** For each node, what its up peers measure of it. */
  private final List<List<LinkMeasurement>> linksByPeerId = new ArrayList<>();

  private final long[] delayNanos;
  private final long ordinaryNanos;
  private final long quartileLimitNanos;

  NodeDelays(List<NodeObservation> nodes) {
    this.nodes = nodes;
    nodes.forEach(_ -> linksByPeerId.add(new ArrayList<>()));
    for (NodeObservation node : nodes) {
      for (LinkMeasurement link : node.measurements().getLinksList()) {
        NodeObservation peer = findPeer(link);
        if (peer != null && peer.hasFact(Fact.UP) && node.hasFact(Fact.UP)) {
          linksByPeerId.get(peer.member().nodeId()).add(link);
        }
      }
    }
    delayNanos = new long[nodes.size()];
    Arrays.setAll(
        delayNanos,
        nodeId -> computeMedian(linksByPeerId.get(nodeId), LinkMeasurement::getDelayNanos));
    // An idle node's delay lacks the sync, so it would make every other one look slow.
    List<NodeObservation> measured = listMeasuredNodes();
    List<NodeObservation> syncing =
        measured.stream().filter(node -> node.measurements().getSyncing()).toList();
    long[] sortedNanos =
        (syncing.size() > 1 ? syncing : measured)
            .stream().mapToLong(node -> delayNanos[node.member().nodeId()]).sorted().toArray();
    ordinaryNanos = SLOW_FACTOR * getQuantile(sortedNanos, 2);
    quartileLimitNanos = SLOW_FACTOR * getQuantile(sortedNanos, 4);
  }

  /** Returns the node that {@code link} leads to, unless that has restarted since. */
  @Nullable NodeObservation findPeer(LinkMeasurement link) {
    int peerId = link.getPeer().getNodeId();
    return peerId >= 0
            && peerId < nodes.size()
            && nodes.get(peerId).member().incarnation() == link.getPeer().getIncarnation()
        ? nodes.get(peerId)
        : null;
  }

  List<LinkMeasurement> listLinksTo(int peerId) {
    return linksByPeerId.get(peerId);
  }

  long getDelayNanos(int nodeId) {
    return delayNanos[nodeId];
  }

  /** Returns the delay up to which no node is slow. */
  long getOrdinaryNanos() {
    return ordinaryNanos;
  }

  /** Returns how long any node may be delayed. No minority of the nodes can raise it. */
  long computeToleratedNanos() {
    return PEAK_FACTOR * computeMedian(listMeasuredNodes(), this::computePeakNanos);
  }

  boolean isNodeSlow(int nodeId) {
    return linksByPeerId.get(nodeId).size() >= MIN_WITNESS_COUNT
        && delayNanos[nodeId] > getLimitNanos(nodeId) + getExcuseNanos(nodeId);
  }

  /** Returns whether {@code link} of node {@code nodeId} is slow although neither end is. */
  boolean isLinkSlow(int nodeId, LinkMeasurement link) {
    int peerId = link.getPeer().getNodeId();
    long limitNanos = Math.max(getLimitNanos(nodeId), getLimitNanos(peerId));
    return link.getDelayNanos() > limitNanos + getExcuseNanos(nodeId) + getExcuseNanos(peerId)
        && !isNodeSlow(nodeId)
        && !isNodeSlow(peerId);
  }

  /** A node without measurements is silent or of an earlier release, and has no known limit. */
  private long getLimitNanos(int nodeId) {
    HealthMeasurements measurements = nodes.get(nodeId).measurements();
    return measurements.getMinSlowDelayNanos() == 0
        ? Long.MAX_VALUE / 16
        : Math.max(ordinaryNanos, measurements.getMinSlowDelayNanos());
  }

  private long getExcuseNanos(int nodeId) {
    HealthMeasurements measurements = nodes.get(nodeId).measurements();
    return Math.min(
        LOOP_DELAY_FACTOR * measurements.getLoopDelayNanos(),
        MAX_EXCUSE_FACTOR * Math.max(quartileLimitNanos, measurements.getMinSlowDelayNanos()));
  }

  private long computePeakNanos(NodeObservation node) {
    long peakNanos =
        computeMedian(
            linksByPeerId.get(node.member().nodeId()), LinkMeasurement::getPeakDelayNanos);
    return Math.clamp(peakNanos, node.hasFact(Fact.BUSY) ? BUSY_PEAK_NANOS : 0, MAX_PEAK_NANOS);
  }

  private List<NodeObservation> listMeasuredNodes() {
    return nodes.stream()
        .filter(node -> !linksByPeerId.get(node.member().nodeId()).isEmpty())
        .toList();
  }

  /** Returns the lower median, or 0 without any element. */
  static <T> long computeMedian(List<T> elements, ToLongFunction<T> valueFunction) {
    long[] values = new long[elements.size()];
    Arrays.setAll(values, index -> valueFunction.applyAsLong(elements.get(index)));
    Arrays.sort(values);
    return getQuantile(values, 2);
  }

  /** Returns the lowest of the values that split {@code sortedValues} into {@code partCount}. */
  private static long getQuantile(long[] sortedValues, int partCount) {
    return sortedValues.length == 0 ? 0 : sortedValues[(sortedValues.length - 1) / partCount];
  }
}
