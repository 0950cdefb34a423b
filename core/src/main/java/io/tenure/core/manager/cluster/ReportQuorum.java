package io.tenure.core.manager.cluster;

import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Collection;

/**
 * Which reports of restarted members allow a promotion (R7).
 *
 * @param intactCount the number of reporters that are intact (R19)
 * @param missingCount the number of members that have not reported and may still return
 */
public record ReportQuorum(int intactCount, int missingCount) {
  /** Counts {@code reporterIds}, all of which must pass {@link #canReport}. */
  public static ReportQuorum countReports(
      ClusterState state, PartitionConfig config, Collection<Integer> reporterIds) {
    int intactCount = 0;
    int missingCount = 0;
    for (Member member : config.inSync()) {
      if (reporterIds.contains(member.nodeId())) {
        intactCount += state.isIntact(member) ? 1 : 0;
      } else if (!member.isPlaceholder() && !state.isLostForGood(member.nodeId())) {
        missingCount++;
      }
    }
    return new ReportQuorum(intactCount, missingCount);
  }

  /**
   * Returns whether the node is an in-sync member that has restarted. One that is not intact
   * reports too, because it may still hold the best log.
   */
  public static boolean canReport(ClusterState state, PartitionConfig config, int nodeId) {
    Member listed = config.findInSync(nodeId);
    return listed != null && !listed.isPlaceholder() && !state.isCurrent(listed);
  }

  /**
   * Returns whether the leader may submit a promotion: each member has reported from the store that
   * it wrote or was declared lost, and one is intact. R19 cannot detect a recent copy, so any one
   * store may be the only one with an acknowledged write.
   *
   * <p>The state machine repeats only {@link #isComplete}. A store becomes absent only by a
   * registration, which also invalidates the node's report and ends the node's declaration.
   */
  public static boolean allowsPromotion(
      ClusterState state, PartitionConfig config, Collection<Integer> reporterIds) {
    return countReports(state, config, reporterIds).isComplete()
        && config.inSync().stream().noneMatch(state::isStoreAbsent);
  }

  /** Returns whether every node that may return has reported, and one is intact. */
  public boolean isComplete() {
    return missingCount == 0 && intactCount > 0;
  }

  /** Returns whether the reports suffice in a stored entry of a release that had a timeout. */
  boolean sufficesAfterTimeout() {
    return isComplete() || intactCount >= 2;
  }
}
