package io.tenure.core.state.committed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.state.GrantChecker;
import io.tenure.core.state.StepSender;
import io.tenure.core.state.leases.GrantPrefetcher;
import io.tenure.core.state.requests.RefusalTable;
import io.tenure.core.state.requests.UnrecordedResults;
import io.tenure.core.state.rows.RowCache;
import io.tenure.core.state.rows.RowLoader;
import io.tenure.core.state.rows.RowPrefetcher;
import io.tenure.protocol.log.EffectReader;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Sha256;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the states of all of a node's replicas share. */
public final class StateResources {

  public final EventLoop loop;
  public final Counters counters;
  public final RowCache cache;
  public final RowPrefetcher prefetcher;
  public final GrantPrefetcher grantPrefetcher = new GrantPrefetcher();
  public final StateStore store;
  final RowLoader loader;
  public final StoreWriter writer;
  public final RefusalTable refusals;
  public final UnrecordedResults unrecordedResults = new UnrecordedResults();

  public final TaskTracker rowTasks;
  public final TaskTracker rangeReads;
  public final ScanQueue scans;
  public final ExpiryPacer leaseExpiry;
  public final ExpiryPacer keyExpiry;

  /** Reads the chunks of snapshots. */
  public final Worker scanner;

  /** Reads the deadline index. */
  public final Worker sweeper;

  public final Worker digester;

  // The readers of the record that is being applied. The second continues from the first.
  final ByteReader bodyReader = new ByteReader(new byte[0]);
  final EffectReader effectReader = new EffectReader(bodyReader);

  /** Hashes release secrets on the event loop. */
  public final MessageDigest sha256 = Sha256.createDigest();

  /** Charged for the leases, locks and request ids whose caller this node does not know. */
  public final MemoryAccount replicaAccount;

  /** Null until the node has registered, before which no replica serves. */
  public @Nullable GrantChecker grantChecker;

  /** Null until the node has registered. */
  public @Nullable StepSender stepSender;

  /** The number of this process's last attempt of a transaction across partitions (T1). */
  public long lastAttemptNumber;

  public StateResources(NodeContext context, StateStore store) {
    this.store = store;
    loop = context.loop();
    counters = context.counters();
    cache = new RowCache(context.settings().rowCacheBytes, context.loop().getRandom().nextLong());
    prefetcher = new RowPrefetcher(cache);
    rowTasks = new TaskTracker(context.workers());
    rangeReads = new TaskTracker(context.workers());
    loader = new RowLoader(context, rowTasks, store, cache);
    writer = new StoreWriter(context, rowTasks, store, cache);
    refusals = new RefusalTable(loop);
    scanner = rangeReads.createWorker("state-scanner");
    digester = context.workers().createWorker("state-digester");
    sweeper = rangeReads.createWorker("state-sweeper");
    scans = new ScanQueue(context, rangeReads);
    leaseExpiry = new ExpiryPacer(context, WorkClass.CALLS);
    keyExpiry = new ExpiryPacer(context, WorkClass.BACKGROUND);
    replicaAccount = context.admission().memory().getOwnCaller().retained();
  }

  public GrantChecker getGrantChecker() {
    return Objects.requireNonNull(grantChecker, "the node has no grant checker");
  }

  public StepSender getStepSender() {
    return Objects.requireNonNull(stepSender, "the node has no sender of transaction steps");
  }
}
