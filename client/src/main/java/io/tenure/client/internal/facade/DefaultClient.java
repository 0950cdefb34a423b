package io.tenure.client.internal.facade;

import static io.tenure.client.internal.call.Invoker.Caller.ASYNC;
import static io.tenure.client.internal.call.Invoker.Caller.BLOCKING;
import static io.tenure.client.internal.support.Futures.await;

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
import io.tenure.client.Fence;
import io.tenure.client.IncrementResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseInfo;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockHeldException;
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
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.call.Results;
import io.tenure.client.internal.feed.FeedEngine;
import io.tenure.client.internal.feed.LagMeasurement;
import io.tenure.client.internal.feed.Watches;
import io.tenure.client.internal.hold.KeyClaim;
import io.tenure.client.internal.hold.LeaseHold;
import io.tenure.client.internal.hold.LockAcquisition;
import io.tenure.client.internal.hold.LockGroupHold;
import io.tenure.client.internal.hold.LockHold;
import io.tenure.client.internal.hold.LockSetAcquisition;
import io.tenure.client.internal.hold.LossCallbacks;
import io.tenure.client.internal.hold.ReleasingCalls;
import io.tenure.client.internal.keys.Batch;
import io.tenure.client.internal.keys.KeyScan;
import io.tenure.client.internal.keys.OrderedPrefixDeletion;
import io.tenure.client.internal.keys.TransactionBuilder;
import io.tenure.client.internal.keys.Writes;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.client.internal.support.SharedRuntimes;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Offers each call of the engine in a blocking and an asynchronous form. */
final class DefaultClient implements TenureClient {
  private final ClientEngine engine;
  private final int partitionCount;
  private final Invoker invoker;
  private final Writes writes;
  private final Watches watches;

  /** Used on the event loop only. */
  private final Map<Fence, LockHold> heldLocks = new HashMap<>();

  DefaultClient(ClientEngine engine) {
    this.engine = engine;
    this.watches = new Watches(engine);
    this.partitionCount = engine.getRoutes().getPartitionCount();
    this.invoker = new Invoker(engine, partitionCount);
    this.writes = new Writes(engine, invoker, new ReleasingCalls(engine, heldLocks));
  }

  @Override
  public Optional<KeyValue> get(String key) {
    return await(submitGet(key, BLOCKING));
  }

  @Override
  public CompletableFuture<Optional<KeyValue>> getAsync(String key) {
    return submitGet(key, ASYNC);
  }

  @Override
  public long put(String key, byte[] value, PutOptions options) {
    return await(writes.submitPut(key, value, options, BLOCKING));
  }

  @Override
  public CompletableFuture<Long> putAsync(String key, byte[] value, PutOptions options) {
    return writes.submitPut(key, value, options, ASYNC);
  }

  @Override
  public DeleteResult delete(String key, DeleteOptions options) {
    return await(writes.submitDelete(key, options, BLOCKING));
  }

  @Override
  public CompletableFuture<DeleteResult> deleteAsync(String key, DeleteOptions options) {
    return writes.submitDelete(key, options, ASYNC);
  }

  @Override
  public IncrementResult increment(String key, long delta, Bounds bounds) {
    return await(writes.submitIncrement(key, delta, bounds, BLOCKING));
  }

  @Override
  public CompletableFuture<IncrementResult> incrementAsync(String key, long delta, Bounds bounds) {
    return writes.submitIncrement(key, delta, bounds, ASYNC);
  }

  @Override
  public Map<String, KeyValue> getAll(Collection<String> keys) {
    return await(createGetBatch(keys).submit());
  }

  @Override
  public CompletableFuture<Map<String, KeyValue>> getAllAsync(Collection<String> keys) {
    return engine.publish(createGetBatch(keys).submit());
  }

  @Override
  public Map<String, KeyValue> getAllAtomically(Collection<String> keys) {
    return await(submitAtomicRead(keys, BLOCKING));
  }

  @Override
  public CompletableFuture<Map<String, KeyValue>> getAllAtomicallyAsync(Collection<String> keys) {
    return submitAtomicRead(keys, ASYNC);
  }

  @Override
  public Map<String, Long> putAll(Map<String, byte[]> values) {
    return await(createPutBatch(values).submit());
  }

  @Override
  public CompletableFuture<Map<String, Long>> putAllAsync(Map<String, byte[]> values) {
    return engine.publish(createPutBatch(values).submitPipelined());
  }

  @Override
  public Map<String, DeleteResult> deleteAll(Collection<String> keys) {
    return await(createDeleteBatch(keys).submit());
  }

  @Override
  public CompletableFuture<Map<String, DeleteResult>> deleteAllAsync(Collection<String> keys) {
    return engine.publish(createDeleteBatch(keys).submitPipelined());
  }

  @Override
  public long deletePrefix(String prefix) {
    return await(new OrderedPrefixDeletion(engine, invoker, prefix, BLOCKING).submit());
  }

  @Override
  public CompletableFuture<Long> deletePrefixAsync(String prefix) {
    return engine.publish(
        new OrderedPrefixDeletion(engine, invoker, prefix, ASYNC).submit(),
        deletedCount -> CompletableFuture.completedFuture(null));
  }

  @Override
  public Scan scan(String prefix, ScanOptions options) {
    return new KeyScan(
        engine, KeyScan.createMerge(engine, partitionCount, prefix, options, Results::toKeyPage));
  }

  @Override
  public Transaction transaction() {
    return new TransactionBuilder(engine, writes);
  }

  @Override
  public Lock acquireLock(String name, LockOptions options) {
    return await(submitAcquire(name, options));
  }

  @Override
  public CompletableFuture<Lock> acquireLockAsync(String name, LockOptions options) {
    return engine.publish(submitAcquire(name, options), Lock::releaseAsync);
  }

  @Override
  public Optional<Lock> tryAcquireLock(String name, LockOptions options) {
    return await(submitTryAcquire(name, options));
  }

  @Override
  public CompletableFuture<Optional<Lock>> tryAcquireLockAsync(String name, LockOptions options) {
    return engine.publish(
        submitTryAcquire(name, options),
        lock -> lock.map(Lock::releaseAsync).orElseGet(CompletableFuture::allOf));
  }

  @Override
  public LockSet acquireAll(Map<String, LockMode> modesByName, LockOptions options) {
    return await(submitAcquireAll(modesByName, options));
  }

  @Override
  public CompletableFuture<LockSet> acquireAllAsync(
      Map<String, LockMode> modesByName, LockOptions options) {
    return engine.publish(submitAcquireAll(modesByName, options), LockSet::releaseAsync);
  }

  @Override
  public LockGroup createLockGroup(Duration ttl) {
    return new LockGroupHold(engine, LeaseOptions.ttl(ttl).getTtl());
  }

  @Override
  public Optional<ClaimedKey> claimNext(String prefix, LockOptions options) {
    return await(submitClaim(prefix, options, null));
  }

  @Override
  public Optional<ClaimedKey> claimNext(
      String prefix, LockOptions options, DeadLetterPolicy deadLetter) {
    return await(submitClaim(prefix, options, deadLetter));
  }

  @Override
  public CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options) {
    return publishClaim(submitClaim(prefix, options, null));
  }

  @Override
  public CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options, DeadLetterPolicy deadLetter) {
    return publishClaim(submitClaim(prefix, options, deadLetter));
  }

  private CompletableFuture<Optional<ClaimedKey>> publishClaim(
      CompletableFuture<Optional<ClaimedKey>> claimed) {
    return engine.publish(
        claimed,
        claim ->
            claim
                .map(ClaimedKey::lock)
                .map(Lock::releaseAsync)
                .orElseGet(CompletableFuture::allOf));
  }

  @Override
  public void releaseLock(String name, long fencingToken) {
    releaseLock(name, fencingToken, ReleaseSecret.NONE_TEXT);
  }

  @Override
  public void releaseLock(String name, long fencingToken, String secret) {
    await(writes.submitRelease(new Fence(name, fencingToken), secret));
  }

  @Override
  public CompletableFuture<Void> releaseLockAsync(String name, long fencingToken) {
    return releaseLockAsync(name, fencingToken, ReleaseSecret.NONE_TEXT);
  }

  @Override
  public CompletableFuture<Void> releaseLockAsync(String name, long fencingToken, String secret) {
    return engine.publish(writes.submitRelease(new Fence(name, fencingToken), secret));
  }

  @Override
  public boolean checkToken(String name, long fencingToken) {
    return await(
        invoker.submitCall(
            Operations.createCheckToken(new Fence(name, fencingToken)),
            Results::isTokenCurrent,
            BLOCKING));
  }

  @Override
  public CompletableFuture<Boolean> checkTokenAsync(String name, long fencingToken) {
    return invoker.submitCall(
        Operations.createCheckToken(new Fence(name, fencingToken)), Results::isTokenCurrent, ASYNC);
  }

  @Override
  public Optional<LockInfo> getLockInfo(String name) {
    return await(
        invoker.submitCall(
            new Operation.ShowLock(Operations.encodeLockName(name)),
            Results::toOptionalLockInfo,
            BLOCKING));
  }

  @Override
  public CompletableFuture<Optional<LockInfo>> getLockInfoAsync(String name) {
    return invoker.submitCall(
        new Operation.ShowLock(Operations.encodeLockName(name)),
        Results::toOptionalLockInfo,
        ASYNC);
  }

  @Override
  public List<LockInfo> listLocks(String prefix) {
    return await(submitListLocks(prefix));
  }

  @Override
  public CompletableFuture<List<LockInfo>> listLocksAsync(String prefix) {
    return engine.publish(submitListLocks(prefix));
  }

  @Override
  public Lease grantLease(String partitionKey, LeaseOptions options) {
    return await(submitGrant(partitionKey, options));
  }

  @Override
  public CompletableFuture<Lease> grantLeaseAsync(String partitionKey, LeaseOptions options) {
    return engine.publish(submitGrant(partitionKey, options), Lease::releaseAsync);
  }

  @Override
  public void renewLease(long leaseId) {
    await(submitRenewal(leaseId));
  }

  @Override
  public CompletableFuture<Void> renewLeaseAsync(long leaseId) {
    return engine.publish(submitRenewal(leaseId));
  }

  @Override
  public void revokeLease(long leaseId) {
    await(invoker.submitCall(new Operation.RevokeLease(leaseId, false), Results::toVoid, BLOCKING));
  }

  @Override
  public CompletableFuture<Void> revokeLeaseAsync(long leaseId) {
    return invoker.submitCall(new Operation.RevokeLease(leaseId, false), Results::toVoid, ASYNC);
  }

  @Override
  public Optional<LeaseInfo> getLeaseInfo(long leaseId) {
    return await(
        invoker.submitCall(new Operation.ShowLease(leaseId), Results::toLeaseInfo, BLOCKING));
  }

  @Override
  public CompletableFuture<Optional<LeaseInfo>> getLeaseInfoAsync(long leaseId) {
    return invoker.submitCall(new Operation.ShowLease(leaseId), Results::toLeaseInfo, ASYNC);
  }

  @Override
  public FeedReader openFeed(FeedOptions options) {
    return await(FeedEngine.openReader(engine, options));
  }

  @Override
  public CompletableFuture<FeedReader> openFeedAsync(FeedOptions options) {
    return publishReader(FeedEngine.openReader(engine, options));
  }

  @Override
  public FeedReader watch(WatchOptions options) {
    return await(watches.openWatch(options));
  }

  @Override
  public CompletableFuture<FeedReader> watchAsync(WatchOptions options) {
    return publishReader(watches.openWatch(options));
  }

  private CompletableFuture<FeedReader> publishReader(CompletableFuture<FeedReader> opened) {
    return engine.publish(
        opened,
        reader -> {
          reader.close();
          return CompletableFuture.completedFuture(null);
        });
  }

  @Override
  public List<FeedLag> measureLag(List<FeedCursor> cursors) {
    return await(measureLagAsync(cursors));
  }

  @Override
  public CompletableFuture<List<FeedLag>> measureLagAsync(List<FeedCursor> cursors) {
    return LagMeasurement.measureLag(engine, cursors);
  }

  @Override
  public UUID getClusterId() {
    return engine.getClusterId();
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public int getPartition(String key) {
    return Slots.getPartition(Operations.encodeKey(key), partitionCount);
  }

  @Override
  public ClientStatistics getStatistics() {
    return engine.getCounters().createSnapshot();
  }

  @Override
  public void close() {
    closeEngine(engine);
  }

  static void closeEngine(ClientEngine engine) {
    if (engine.isClosing() && LossCallbacks.isInCallback()) {
      return; // The first close may be waiting for this thread.
    }
    CompletableFuture<Void> closed = engine.close();
    Futures.checkBlockingAllowed();
    closed.join(); // Bounded, and not interruptible: the releases must still be sent.
    SharedRuntimes.awaitIdleStop(engine.getRuntime());
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    return engine.publish(engine.close());
  }

  ClientEngine getEngine() {
    return engine;
  }

  Writes getWrites() {
    return writes;
  }

  Invoker getInvoker() {
    return invoker;
  }

  private Batch<KeyValue> createGetBatch(Collection<String> keys) {
    return new Batch<>(
        engine,
        invoker,
        keys,
        key -> new Operation.Get(Operations.encodeKey(key)),
        Results::toKeyValue);
  }

  private Batch<Long> createPutBatch(Map<String, byte[]> values) {
    return new Batch<>(
        engine,
        invoker,
        values.keySet(),
        key ->
            Operations.createPut(
                key, Objects.requireNonNull(values.get(key), "value"), PutOptions.defaults()),
        (key, result) -> Optional.of(Results.toVersion(result)));
  }

  private Batch<DeleteResult> createDeleteBatch(Collection<String> keys) {
    return new Batch<>(
        engine,
        invoker,
        keys,
        key -> new Mutation.Delete(Operations.encodeWrittenKey(key)),
        (key, result) -> Optional.of(Results.toDeleteResult(result)));
  }

  private CompletableFuture<Optional<KeyValue>> submitGet(String key, Invoker.Caller caller) {
    return invoker.submitCall(
        new Operation.Get(Operations.encodeKey(key)),
        result -> Results.toKeyValue(key, result),
        caller);
  }

  private CompletableFuture<Map<String, KeyValue>> submitAtomicRead(
      Collection<String> keys, Invoker.Caller caller) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(Map.of());
    }
    Operation.Transaction read =
        new Operation.Transaction(
                List.of(), List.of(), keys.stream().distinct().map(Operations::encodeKey).toList())
            .allowCrossPartition(partitionCount);
    return invoker.submitCall(
        read,
        result -> Results.toTransactionResult(read, result, partitionCount, null).values(),
        caller);
  }

  private CompletableFuture<Optional<ClaimedKey>> submitClaim(
      String prefix, LockOptions options, @Nullable DeadLetterPolicy deadLetter) {
    KeyClaim claim = new KeyClaim(engine, partitionCount, heldLocks, prefix, options, deadLetter);
    return invoker.submitTask(0, claim.getFuture(), claim::start);
  }

  private CompletableFuture<Lock> submitAcquire(String name, LockOptions options) {
    LockAcquisition acquisition =
        new LockAcquisition(engine, partitionCount, heldLocks, name, options);
    return invoker.submitTask(0, acquisition.getFuture(), acquisition::start);
  }

  private CompletableFuture<LockSet> submitAcquireAll(
      Map<String, LockMode> modesByName, LockOptions options) {
    LockSetAcquisition acquisition =
        new LockSetAcquisition(engine, partitionCount, modesByName, options);
    return invoker.submitTask(0, acquisition.getFuture(), acquisition::start);
  }

  private CompletableFuture<Optional<Lock>> submitTryAcquire(String name, LockOptions options) {
    CompletableFuture<Lock> acquisition = submitAcquire(name, options);
    CompletableFuture<Optional<Lock>> future = new CompletableFuture<>();
    Futures.addCallbacks(future, unused -> {}, acquisition::completeExceptionally);
    Futures.addCallbacks(
        acquisition,
        lock -> {
          if (!future.complete(Optional.of(lock))) {
            var unused = lock.releaseAsync();
          }
        },
        failure -> {
          if (failure instanceof LockHeldException) {
            future.complete(Optional.empty());
          } else {
            future.completeExceptionally(failure);
          }
        });
    return future;
  }

  private CompletableFuture<List<LockInfo>> submitListLocks(String prefix) {
    MergedScan<LockInfo> merge =
        new MergedScan<>(
            engine,
            partitionCount,
            prefix,
            ScanOptions.defaults(),
            Operation.ListLocks::new,
            Results::toLockPage);
    CompletableFuture<List<LockInfo>> future = new CompletableFuture<>();
    return invoker.submitTask(0, future, () -> merge.readAll(new ArrayList<>(), future));
  }

  /** A renewal is exempt from admission, and passes the calls that wait for the event loop. */
  private CompletableFuture<Void> submitRenewal(long leaseId) {
    invoker.validateOperation(new Operation.RenewLease(leaseId));
    CompletableFuture<Void> future = new CompletableFuture<>();
    engine
        .getLoop()
        .execute(
            () ->
                engine
                    .getRenewalBatcher()
                    .startRenewal(
                        leaseId,
                        engine.getCallTimeoutNanos(),
                        (result, firstSendNanos) ->
                            Futures.completeWithResult(future, result, Results::toVoid)));
    return future;
  }

  private CompletableFuture<Lease> submitGrant(String partitionKey, LeaseOptions options) {
    int partition = getPartition(partitionKey);
    Objects.requireNonNull(options, "options");
    CompletableFuture<Lease> future = new CompletableFuture<>();
    return invoker.submitTask(
        0, future, () -> LeaseHold.grantLease(engine, partition, options, future));
  }
}
