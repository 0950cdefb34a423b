package io.tenure.core.manager.placement;

import io.tenure.core.replication.HistoryState;

/** What the nodes have reported about their replicas. */
public interface ReplicaReports {
  /** Returns {@code MISSING} if the node's current incarnation has not reported yet. */
  HistoryState getHistoryState(int nodeId, int partition);
}
