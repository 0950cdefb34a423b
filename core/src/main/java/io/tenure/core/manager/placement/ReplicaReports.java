package io.tenure.core.manager.placement;

import io.tenure.core.replication.HistoryState;
import java.util.function.IntPredicate;

/**
 * What the nodes have reported about their replicas.
 *
 * @param needsSpare whether a partition has been stalled for so long that it needs another replica
 */
public record ReplicaReports(HistoryLookup history, IntPredicate needsSpare) {
  /** Finds the state of one replica's history. */
  public interface HistoryLookup {
    /**
     * Returns {@code MISSING} if the node's current incarnation has not reported yet, and else
     * {@code COMPLETE} if the replica has a history floor, which needs no manager (R23).
     */
    HistoryState getState(int nodeId, int partition);
  }
}
