package io.tenure.core.state.committed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.state.GrantChecker;
import io.tenure.core.state.requests.RefusalTable;
import io.tenure.core.state.requests.UnrecordedResults;
import io.tenure.core.state.rows.RowCache;
import io.tenure.core.state.rows.RowLoader;
import io.tenure.core.state.rows.RowPrefetcher;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Sha256;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the states of all of a node's replicas share. */
public final class StateResources {
  private static final long MIN_TABLE_BUDGET_BYTES = 32L << 20;

  public final EventLoop loop;
  public final Counters counters;
  public final RowCache cache;
  public final RowPrefetcher prefetcher = new RowPrefetcher();
  final StateStore store;
  final RowLoader loader;
  public final StoreWriter writer;
  public final RefusalTable refusals;
  public final UnrecordedResults unrecordedResults = new UnrecordedResults();

  /** Reads pages of views for scans, snapshots and key expiry. */
  public final Worker scanner;

  public final Worker digester;

  /** Hashes release secrets on the event loop. */
  public final MessageDigest sha256 = Sha256.createDigest();

  /**
   * The memory limit of the node's committed lease tables, and separately of its request tables and
   * of its delayed read results.
   */
  public final long tableBudgetBytes;

  public long leaseTableBytes;
  public long requestTableBytes;
  public long delayedResultBytes;
  public int replicaCount;

  /** Null until the node has registered, before which no replica serves. */
  public @Nullable GrantChecker grantChecker;

  public StateResources(NodeContext context, StateStore store) {
    this.store = store;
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

  public GrantChecker getGrantChecker() {
    return Objects.requireNonNull(grantChecker, "the node has no grant checker");
  }

  /**
   * Returns whether the node's tables exceed their budget and one partition's table exceeds its
   * equal share of it.
   */
  public boolean isOverBudget(long nodeBytes, long partitionBytes) {
    return nodeBytes > tableBudgetBytes && partitionBytes > tableBudgetBytes / replicaCount;
  }
}
