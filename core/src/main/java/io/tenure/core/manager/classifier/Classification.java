package io.tenure.core.manager.classifier;

import io.tenure.core.manager.proto.HealthVerdict;
import java.util.List;

/**
 * The result of one round of the {@link NodeClassifier}.
 *
 * @param nodes the decisions, by node id
 */
public record Classification(ClusterCondition condition, List<Decision> nodes) {
  /** Why a node is not healthy. */
  public enum Cause {
    NONE,
    IMPAIRED,
    SLOW,
    FLAPPING,
    /** An earlier leader suppressed it, and this one has not measured it for long enough. */
    INHERITED
  }

  /**
   * The decision about one node.
   *
   * @param failing whether a peer may evict it now, because it holds up commits
   * @param delayNanos the median of its peers' measurements
   * @param verdict what the node is told about its peers
   */
  public record Decision(
      NodeState state, Cause cause, boolean failing, long delayNanos, HealthVerdict verdict) {}
}
