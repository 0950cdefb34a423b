package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.ClusterMode;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the cluster's feature level may rise. */
final class FeatureUpgrade {
  private static final Logger logger = LoggerFactory.getLogger(FeatureUpgrade.class);
  private static final int MAX_LISTED_NODES = 10;

  private final Consensus consensus;
  private final ClusterState state;
  private final ChangeQueue queue;
  private boolean changePending;

  FeatureUpgrade(Consensus consensus, ClusterState state, ChangeQueue queue) {
    this.consensus = consensus;
    this.state = state;
    this.queue = queue;
  }

  /** Raises the level as far as the previous release would, which needs no operator. */
  void raiseToPreviousLevel() {
    if (changePending || state.getFeatureLevel() >= ClusterMode.PREVIOUS_FEATURE_LEVEL) {
      return;
    }
    int commonLevel =
        Math.min(state.getCommonNodeFeatureLevel(), consensus.getCommonFeatureLevel());
    int level = Math.min(commonLevel, ClusterMode.PREVIOUS_FEATURE_LEVEL);
    if (level > state.getFeatureLevel()) {
      logger.info("Raising the feature level to {}, which every node and manager supports", level);
      changePending = true;
      queue.submitChange(Change.newBuilder().setFeatureLevel(level), _ -> changePending = false);
    }
  }

  /** Returns why the operator cannot raise the level to {@code level} now, or null. */
  @Nullable String findFinalizeRefusal(int level) {
    if (level <= state.getFeatureLevel()) {
      return null;
    }
    List<String> nodeNames =
        IntStream.range(0, state.getNodeCount())
            .filter(nodeId -> state.getNode(nodeId).getLifecycle() != NodeLifecycle.REMOVED)
            .filter(nodeId -> !state.hasDeparted(nodeId))
            .filter(nodeId -> state.getNode(nodeId).getProcess().getMaxFeatureLevel() < level)
            .mapToObj(state::getNodeName)
            .toList();
    if (!nodeNames.isEmpty()) {
      return "%d nodes last ran a release without feature level %d: %s%s; upgrade or remove them"
          .formatted(
              nodeNames.size(),
              level,
              String.join(", ", nodeNames.stream().limit(MAX_LISTED_NODES).toList()),
              nodeNames.size() > MAX_LISTED_NODES ? ", ..." : "");
    }
    return consensus.getCommonFeatureLevel() < level
        ? "a manager is not running, or runs a release without feature level %d".formatted(level)
        : null;
  }
}
