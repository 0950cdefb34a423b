package io.tenure.client.internal.facade;

import io.tenure.client.Bounds;
import io.tenure.client.ClaimedKey;
import io.tenure.client.ClientStatistics;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.IncrementResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseInfo;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.PutOptions;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.WatchOptions;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.hold.LockGroupHold;
import io.tenure.client.internal.keys.KeyScan;
import io.tenure.client.internal.keys.TransactionBuilder;
import io.tenure.client.internal.keys.Writes;
import io.tenure.client.internal.keys.WritesProvider;
import io.tenure.client.internal.support.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client that may not have connected yet. Its calls pass a {@link ConnectionGate}, so those that
 * return before they start copy their mutable arguments.
 */
final class LazyClient implements TenureClient, WritesProvider {
  private final ClientEngine engine;
  private final ConnectionGate gate;

  LazyClient(ClientEngine engine, ConnectionGate gate) {
    this.engine = engine;
    this.gate = gate;
  }

  DefaultClient awaitClient() {
    return gate.awaitClient();
  }

  @Override
  public <T> CompletableFuture<T> submitWrite(
      int byteCount, Function<Writes, CompletableFuture<T>> write) {
    return gate.queueCall(byteCount, client -> write.apply(client.getWrites()));
  }

  @Override
  public Optional<KeyValue> get(String key) {
    return gate.awaitClient().get(key);
  }

  @Override
  public CompletableFuture<Optional<KeyValue>> getAsync(String key) {
    return gate.submitCall(0, client -> client.getAsync(key));
  }

  @Override
  public long put(String key, byte[] value, PutOptions options) {
    return gate.awaitClient().put(key, value, options);
  }

  @Override
  public CompletableFuture<Long> putAsync(String key, byte[] value, PutOptions options) {
    DefaultClient client = gate.findClient();
    if (client != null) {
      return client.putAsync(key, value, options);
    }
    byte[] copy = value.clone();
    return gate.submitCall(
        key.length() + copy.length, connected -> connected.putAsync(key, copy, options));
  }

  @Override
  public DeleteResult delete(String key, DeleteOptions options) {
    return gate.awaitClient().delete(key, options);
  }

  @Override
  public CompletableFuture<DeleteResult> deleteAsync(String key, DeleteOptions options) {
    return gate.submitCall(0, client -> client.deleteAsync(key, options));
  }

  @Override
  public IncrementResult increment(String key, long delta, Bounds bounds) {
    return gate.awaitClient().increment(key, delta, bounds);
  }

  @Override
  public CompletableFuture<IncrementResult> incrementAsync(String key, long delta, Bounds bounds) {
    return gate.submitCall(0, client -> client.incrementAsync(key, delta, bounds));
  }

  @Override
  public Map<String, KeyValue> getAll(Collection<String> keys) {
    return gate.awaitClient().getAll(keys);
  }

  @Override
  public CompletableFuture<Map<String, KeyValue>> getAllAsync(Collection<String> keys) {
    List<String> copy = List.copyOf(keys);
    return gate.submitCall(0, client -> client.getAllAsync(copy));
  }

  @Override
  public Map<String, KeyValue> getAllAtomically(Collection<String> keys) {
    return gate.awaitClient().getAllAtomically(keys);
  }

  @Override
  public CompletableFuture<Map<String, KeyValue>> getAllAtomicallyAsync(Collection<String> keys) {
    List<String> copy = List.copyOf(keys);
    return gate.submitCall(0, client -> client.getAllAtomicallyAsync(copy));
  }

  @Override
  public Map<String, Long> putAll(Map<String, byte[]> values) {
    return gate.awaitClient().putAll(values);
  }

  @Override
  public CompletableFuture<Map<String, Long>> putAllAsync(Map<String, byte[]> values) {
    DefaultClient client = gate.findClient();
    if (client != null) {
      return client.putAllAsync(values);
    }
    Map<String, byte[]> copy = new LinkedHashMap<>();
    values.forEach((key, value) -> copy.put(key, value.clone()));
    return gate.submitCall(0, connected -> connected.putAllAsync(copy));
  }

  @Override
  public Map<String, DeleteResult> deleteAll(Collection<String> keys) {
    return gate.awaitClient().deleteAll(keys);
  }

  @Override
  public CompletableFuture<Map<String, DeleteResult>> deleteAllAsync(Collection<String> keys) {
    List<String> copy = List.copyOf(keys);
    return gate.submitCall(0, client -> client.deleteAllAsync(copy));
  }

  @Override
  public long deletePrefix(String prefix) {
    return gate.awaitClient().deletePrefix(prefix);
  }

  @Override
  public CompletableFuture<Long> deletePrefixAsync(String prefix) {
    return gate.submitCall(0, client -> client.deletePrefixAsync(prefix));
  }

  @Override
  public Scan scan(String prefix, ScanOptions options) {
    DefaultClient client = gate.findClient();
    return client != null
        ? client.scan(prefix, options)
        : new KeyScan(engine, new DeferredMerge(prefix, options)::readPage);
  }

  @Override
  public Transaction transaction() {
    return new TransactionBuilder(engine, this);
  }

  @Override
  public Lock acquireLock(String name, LockOptions options) {
    return gate.awaitClient().acquireLock(name, options);
  }

  @Override
  public CompletableFuture<Lock> acquireLockAsync(String name, LockOptions options) {
    return gate.submitCall(0, client -> client.acquireLockAsync(name, options));
  }

  @Override
  public Optional<Lock> tryAcquireLock(String name, LockOptions options) {
    return gate.awaitClient().tryAcquireLock(name, options);
  }

  @Override
  public CompletableFuture<Optional<Lock>> tryAcquireLockAsync(String name, LockOptions options) {
    return gate.submitCall(0, client -> client.tryAcquireLockAsync(name, options));
  }

  @Override
  public LockSet acquireAll(Map<String, LockMode> modesByName, LockOptions options) {
    return gate.awaitClient().acquireAll(modesByName, options);
  }

  @Override
  public CompletableFuture<LockSet> acquireAllAsync(
      Map<String, LockMode> modesByName, LockOptions options) {
    Map<String, LockMode> copy = new LinkedHashMap<>(modesByName);
    return gate.submitCall(0, client -> client.acquireAllAsync(copy, options));
  }

  @Override
  public LockGroup createLockGroup(Duration ttl) {
    return new LockGroupHold(engine, LeaseOptions.ttl(ttl).getTtl());
  }

  @Override
  public Optional<ClaimedKey> claimNext(String prefix, LockOptions options) {
    return gate.awaitClient().claimNext(prefix, options);
  }

  @Override
  public Optional<ClaimedKey> claimNext(
      String prefix, LockOptions options, DeadLetterPolicy deadLetter) {
    return gate.awaitClient().claimNext(prefix, options, deadLetter);
  }

  @Override
  public CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options) {
    return gate.submitCall(0, client -> client.claimNextAsync(prefix, options));
  }

  @Override
  public CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options, DeadLetterPolicy deadLetter) {
    return gate.submitCall(0, client -> client.claimNextAsync(prefix, options, deadLetter));
  }

  @Override
  public void releaseLock(String name, long fencingToken) {
    gate.awaitClient().releaseLock(name, fencingToken);
  }

  @Override
  public void releaseLock(String name, long fencingToken, String secret) {
    gate.awaitClient().releaseLock(name, fencingToken, secret);
  }

  @Override
  public CompletableFuture<Void> releaseLockAsync(String name, long fencingToken) {
    return gate.submitCall(0, client -> client.releaseLockAsync(name, fencingToken));
  }

  @Override
  public CompletableFuture<Void> releaseLockAsync(String name, long fencingToken, String secret) {
    return gate.submitCall(0, client -> client.releaseLockAsync(name, fencingToken, secret));
  }

  @Override
  public boolean checkToken(String name, long fencingToken) {
    return gate.awaitClient().checkToken(name, fencingToken);
  }

  @Override
  public CompletableFuture<Boolean> checkTokenAsync(String name, long fencingToken) {
    return gate.submitCall(0, client -> client.checkTokenAsync(name, fencingToken));
  }

  @Override
  public Optional<LockInfo> getLockInfo(String name) {
    return gate.awaitClient().getLockInfo(name);
  }

  @Override
  public CompletableFuture<Optional<LockInfo>> getLockInfoAsync(String name) {
    return gate.submitCall(0, client -> client.getLockInfoAsync(name));
  }

  @Override
  public List<LockInfo> listLocks(String prefix) {
    return gate.awaitClient().listLocks(prefix);
  }

  @Override
  public CompletableFuture<List<LockInfo>> listLocksAsync(String prefix) {
    return gate.submitCall(0, client -> client.listLocksAsync(prefix));
  }

  @Override
  public Lease grantLease(String partitionKey, LeaseOptions options) {
    return gate.awaitClient().grantLease(partitionKey, options);
  }

  @Override
  public CompletableFuture<Lease> grantLeaseAsync(String partitionKey, LeaseOptions options) {
    return gate.submitCall(0, client -> client.grantLeaseAsync(partitionKey, options));
  }

  @Override
  public void renewLease(long leaseId) {
    gate.awaitClient().renewLease(leaseId);
  }

  @Override
  public CompletableFuture<Void> renewLeaseAsync(long leaseId) {
    return gate.submitCall(0, client -> client.renewLeaseAsync(leaseId));
  }

  @Override
  public void revokeLease(long leaseId) {
    gate.awaitClient().revokeLease(leaseId);
  }

  @Override
  public CompletableFuture<Void> revokeLeaseAsync(long leaseId) {
    return gate.submitCall(0, client -> client.revokeLeaseAsync(leaseId));
  }

  @Override
  public Optional<LeaseInfo> getLeaseInfo(long leaseId) {
    return gate.awaitClient().getLeaseInfo(leaseId);
  }

  @Override
  public CompletableFuture<Optional<LeaseInfo>> getLeaseInfoAsync(long leaseId) {
    return gate.submitCall(0, client -> client.getLeaseInfoAsync(leaseId));
  }

  @Override
  public FeedReader openFeed(FeedOptions options) {
    return gate.awaitClient().openFeed(options);
  }

  @Override
  public CompletableFuture<FeedReader> openFeedAsync(FeedOptions options) {
    return gate.submitCall(0, client -> client.openFeedAsync(options));
  }

  @Override
  public FeedReader watch(WatchOptions options) {
    return gate.awaitClient().watch(options);
  }

  @Override
  public CompletableFuture<FeedReader> watchAsync(WatchOptions options) {
    return gate.submitCall(0, client -> client.watchAsync(options));
  }

  @Override
  public List<FeedLag> measureLag(List<FeedCursor> cursors) {
    return gate.awaitClient().measureLag(cursors);
  }

  @Override
  public CompletableFuture<List<FeedLag>> measureLagAsync(List<FeedCursor> cursors) {
    List<FeedCursor> copy = List.copyOf(cursors);
    return gate.submitCall(0, client -> client.measureLagAsync(copy));
  }

  @Override
  public UUID getClusterId() {
    return gate.awaitClient().getClusterId();
  }

  @Override
  public int getPartitionCount() {
    return gate.awaitClient().getPartitionCount();
  }

  @Override
  public int getPartition(String key) {
    return gate.awaitClient().getPartition(key);
  }

  @Override
  public ClientStatistics getStatistics() {
    return engine.getCounters().createSnapshot();
  }

  @Override
  public void close() {
    DefaultClient.closeEngine(engine);
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    return engine.publish(engine.close());
  }

  /** Creates a scan's merge at its first page after the connection. */
  private final class DeferredMerge {
    private final String prefix;
    private final ScanOptions options;

    /** Used on the event loop only. */
    private @Nullable MergedScan<KeyValue> merge;

    DeferredMerge(String prefix, ScanOptions options) {
      this.prefix = prefix;
      this.options = options;
      var unused = createMerge(1); // Validates the arguments.
    }

    void readPage(CompletableFuture<List<KeyValue>> page) {
      Futures.addCallbacks(
          gate.requestClient(),
          client -> {
            if (merge == null) {
              merge = createMerge(client.getPartitionCount());
            }
            merge.readPage(page);
          },
          page::completeExceptionally);
    }

    private MergedScan<KeyValue> createMerge(int partitionCount) {
      return KeyScan.createMerge(engine, partitionCount, prefix, options, Results::toKeyPage);
    }
  }
}
