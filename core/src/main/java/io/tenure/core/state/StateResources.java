package io.tenure.core.state;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;

/** What the states of all of a node's replicas share. */
final class StateResources {
  private static final long MIN_TABLE_BUDGET_BYTES = 32L << 20;

  final EventLoop loop;
  final Counters counters;
  final RowCache cache;
  final RowPrefetcher prefetcher = new RowPrefetcher();
  final RowLoader loader;
  final StoreWriter writer;
  final RefusalTable refusals;

  /** Reads pages of views for scans, snapshots and key expiry. */
  final Worker scanner;

  final Worker digester;

  /**
   * The memory limit of the node's committed lease tables, and separately of its request tables and
   * of its delayed read results.
   */
  final long tableBudgetBytes;

  long leaseTableBytes;
  long requestTableBytes;
  long delayedResultBytes;
  int replicaCount;

  StateResources(NodeContext context, StateStore store) {
    loop = context.loop();
    counters = context.counters();
    cache = new RowCache(context.settings().rowCacheBytes, context.loop().getRandom().nextLong());
    loader = new RowLoader(context, store, cache);
    writer = new StoreWriter(context, store, cache);
    refusals = new RefusalTable(loop);
    scanner = context.workers().createWorker("state-scanner");
    digester = context.workers().createWorker("state-digester");
    tableBudgetBytes = Math.max(MIN_TABLE_BUDGET_BYTES, context.settings().rowCacheBytes / 2);
  }

  /**
   * Returns whether the node's tables exceed their budget and one partition's table exceeds its
   * equal share of it.
   */
  boolean isOverBudget(long nodeBytes, long partitionBytes) {
    return nodeBytes > tableBudgetBytes && partitionBytes > tableBudgetBytes / replicaCount;
  }
}
