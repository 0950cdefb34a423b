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
  /** The number of intact reports that outvote one recent copy, which R19 cannot detect. */
  public static final int TIMEOUT_INTACT_COUNT = 2;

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

  /** Returns whether the reports allow a promotion without {@code recovery_timeout}. */
  public boolean isComplete() {
    return missingCount == 0 && intactCount > 0;
  }

  /** Returns whether the reports allow a promotion once {@code recovery_timeout} has expired. */
  public boolean sufficesAfterTimeout() {
    return isComplete() || intactCount >= TIMEOUT_INTACT_COUNT;
  }
}
