package io.tenure.core.manager.classifier;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.manager.proto.ManagerStatus.CommitDelay;
import io.tenure.core.manager.proto.ManagerStatus.CommitDelay.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Finds the nodes and links that raise the tail of the commit latency, from the 98th percentiles of
 * the links' delays. It only informs operators: a node can do that and be far from slow enough for
 * the {@link NodeClassifier}, which judges means.
 */
public final class CommitDelays {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A reported delay exceeds this multiple of the median node's. */
  private static final int DELAY_FACTOR = 4;

  private static final int MAX_REPORTED_COUNT = 10;

  private CommitDelays() {}

  /** Returns the longest delays first. {@code nodes} has every node, by id. */
  public static List<CommitDelay> findDelays(List<NodeObservation> nodes) {
    NodeDelays links = new NodeDelays(nodes);
    Map<Integer, Long> delayNanosByNodeId = new HashMap<>();
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      long delayNanos = computeNodeTail(links, nodeId, LinkMeasurement::getTailDelayNanos);
      if (delayNanos > 0) {
        delayNanosByNodeId.put(nodeId, delayNanos);
      }
    }
    long limitNanos =
        Math.max(
            MIN_DELAY_NANOS,
            DELAY_FACTOR
                * NodeDelays.computeMedian(
                    List.copyOf(delayNanosByNodeId.values()), Long::longValue));
    // With one witness, the delay may be that of its link, or of the witness.
    delayNanosByNodeId
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() < limitNanos
                    || listMeasuredLinks(links, entry.getKey()).size() < 2);

    List<CommitDelay> delays = new ArrayList<>();
    delayNanosByNodeId.forEach(
        (nodeId, delayNanos) ->
            delays.add(
                CommitDelay.newBuilder()
                    .addNodeIds(nodeId)
                    .setDelayNanos(delayNanos)
                    .setCause(findCause(links, nodes.get(nodeId), delayNanos))
                    .build()));
    Map<List<Integer>, Long> delayNanosByPair = new HashMap<>();
    for (NodeObservation node : nodes) {
      int nodeId = node.member().nodeId();
      for (LinkMeasurement link : node.measurements().getLinksList()) {
        NodeObservation peer = links.findPeer(link);
        int peerId = link.getPeer().getNodeId();
        if (link.getTailRoundTripNanos() >= limitNanos
            && peer != null
            && isPrompt(node, link)
            && isPrompt(peer, link)
            && !delayNanosByNodeId.containsKey(nodeId)
            && !delayNanosByNodeId.containsKey(peerId)) {
          delayNanosByPair.merge(
              List.of(Math.min(nodeId, peerId), Math.max(nodeId, peerId)),
              link.getTailDelayNanos(),
              Math::max);
        }
      }
    }
    delayNanosByPair.forEach(
        (nodeIds, delayNanos) ->
            delays.add(
                CommitDelay.newBuilder()
                    .addAllNodeIds(nodeIds)
                    .setDelayNanos(delayNanos)
                    .setCause(Cause.LINK)
                    .build()));
    return delays.stream()
        .sorted(Comparator.comparingLong(CommitDelay::getDelayNanos).reversed())
        .limit(MAX_REPORTED_COUNT)
        .toList();
  }

  /** Returns whether the node is up, and its own event loop does not explain the link's delay. */
  private static boolean isPrompt(NodeObservation node, LinkMeasurement link) {
    return node.hasFact(Fact.UP) && !hasLateLoop(node, link.getTailRoundTripNanos());
  }

  /** A pause delays a tick only by its part after the tick was due. */
  private static boolean hasLateLoop(NodeObservation node, long delayNanos) {
    return node.measurements().getTailLoopDelayNanos() >= delayNanos / 4;
  }

  private static Cause findCause(NodeDelays links, NodeObservation node, long delayNanos) {
    long roundTripNanos =
        computeNodeTail(links, node.member().nodeId(), LinkMeasurement::getTailRoundTripNanos);
    if (roundTripNanos < delayNanos / 3) {
      return Cause.DISK;
    }
    return hasLateLoop(node, roundTripNanos) ? Cause.EVENT_LOOP : Cause.NETWORK;
  }

  private static long computeNodeTail(
      NodeDelays links, int nodeId, ToLongFunction<LinkMeasurement> tailFunction) {
    return NodeDelays.computeMedian(listMeasuredLinks(links, nodeId), tailFunction);
  }

  private static List<LinkMeasurement> listMeasuredLinks(NodeDelays links, int peerId) {
    return links.listLinksTo(peerId).stream().filter(link -> link.getTailDelayNanos() > 0).toList();
  }
}
