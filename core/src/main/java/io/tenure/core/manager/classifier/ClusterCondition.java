package io.tenure.core.manager.classifier;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.classifier.NodeObservation.Fact;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Which symptoms so many nodes share that their cause is cluster-wide. Replacing those nodes would
 * only add load.
 *
 * @param toleratedNanos how long any node may be delayed, because most have been
 * @param stallIsCommon whether several nodes, and over a tenth, have stalled primaries
 * @param massFailure whether over a tenth of the nodes are down, on several hosts
 * @param outage whether over a tenth, on many hosts, have recently failed or returned
 */
public record ClusterCondition(
    long toleratedNanos, boolean stallIsCommon, boolean massFailure, boolean outage) {
  public static final ClusterCondition NORMAL = new ClusterCondition(0, false, false, false);

  private static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final double COMMON_FRACTION = 0.1;
  private static final int MIN_OUTAGE_HOST_COUNT = 5;

  static ClusterCondition assessNodes(List<NodeObservation> nodes, long toleratedNanos) {
    return new ClusterCondition(
        toleratedNanos,
        isCommon(nodes, Fact.STALLED, 1),
        isCommon(nodes, Fact.MISSED, 2),
        isCommon(nodes, Fact.RECENTLY_FAILED, MIN_OUTAGE_HOST_COUNT));
  }

  /** Returns whether most nodes are delayed so long that only urgent moves are worth their load. */
  public boolean isCongested() {
    return toleratedNanos >= CONGESTED_NANOS;
  }

  /** Returns how many running nodes may be out of sync at once. */
  static int computeBudget(List<NodeObservation> nodes) {
    return ClusterSettings.getOutlierLimit(countNodes(nodes));
  }

  static int countNodes(List<NodeObservation> nodes) {
    return (int) nodes.stream().filter(node -> !node.hasFact(Fact.REMOVED)).count();
  }

  private static boolean isCommon(List<NodeObservation> nodes, Fact fact, int minHostCount) {
    List<String> hosts =
        nodes.stream().filter(node -> node.hasFact(fact)).map(NodeObservation::host).toList();
    return hosts.size() > Math.max(1, COMMON_FRACTION * countNodes(nodes))
        && hosts.stream().distinct().count() >= minHostCount;
  }
}
