package io.tenure.bench.driver;

import io.tenure.client.DeleteOptions;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.WatchOptions;
import io.tenure.client.internal.hold.TimedHold;
import io.tenure.history.FeedRecorder;
import io.tenure.history.HistoryClock;
import io.tenure.history.HistoryEvent.FeedOpened.Origin;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.RecordingClient;
import io.tenure.protocol.LeaseIds;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Adapts one {@link TenureClient}, and records its calls if there is a recorder. */
final class TenureStoreClient implements StoreClient, BatchWriter {
  private static final Reply EMPTY_REPLY = Reply.ofVersion(0);

  private final TenureClient client;
  private final @Nullable RecordingClient recording;
  private final @Nullable FeedRecorder feedRecorder;
  private Origin nextFeedOrigin = Origin.LATEST;

  TenureStoreClient(TenureClient client, int clientId, @Nullable HistoryRecorder recorder) {
    this.client = client;
    this.recording =
        recorder == null ? null : recorder.wrapClient(client, clientId, HistoryClock.SYSTEM);
    this.feedRecorder =
        recorder == null
            ? null
            : recorder.createFeedRecorder(clientId, clientId == 0, HistoryClock.SYSTEM);
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return convertCall(
        recording == null ? client.getAsync(key) : recording.getAsync(key),
        entry ->
            entry.isPresent()
                ? Reply.ofValue(entry.get().version(), entry.get().value())
                : EMPTY_REPLY);
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    return sendPut(key, value, PutOptions.defaults());
  }

  @Override
  public CompletableFuture<Reply> compareAndSet(String key, long expectedVersion, byte[] value) {
    return sendPut(
        key,
        value,
        expectedVersion == 0
            ? PutOptions.defaults().ifAbsent()
            : PutOptions.defaults().ifVersion(expectedVersion));
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return convertCall(
        recording == null
            ? client.deleteAsync(key)
            : recording.deleteAsync(key, DeleteOptions.defaults()),
        result -> result.existed() ? Reply.ofVersion(result.version()) : EMPTY_REPLY);
  }

  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    LockOptions options = LockOptions.ttl(leasePeriod).waitUpTo(waitTime);
    return convertCall(
        recording == null
            ? client.acquireLockAsync(name, options)
            : recording.acquireLockAsync(name, options),
        lock -> Reply.ofLock(new TenureLock(lock)));
  }

  @Override
  public ChangeStream.Position fetchLatestPosition() throws IOException {
    long requestNanos = HistoryClock.SYSTEM.getNanos();
    try (FeedReader reader = client.openFeed(FeedOptions.fromLatest())) {
      return new ChangeStream.Position(
          reader.cursor().toString(), requestNanos, HistoryClock.SYSTEM.getNanos());
    } catch (TenureException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public ChangeStream openFeed(ChangeStream.Position start) throws IOException {
    if (feedRecorder != null) {
      feedRecorder.recordOpen(nextFeedOrigin, "", start.replyNanos());
      nextFeedOrigin = Origin.SAVED_CURSOR;
    }
    try {
      return new TenureChangeStream(
          client.openFeed(FeedOptions.from(FeedCursor.parse(start.cursor()))), feedRecorder);
    } catch (TenureException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public CompletableFuture<Reply> watchKey(String key, LongConsumer listener) {
    return convertCall(
        client.watchAsync(WatchOptions.key(key)),
        watch -> {
          pollWatch(watch, listener);
          return EMPTY_REPLY;
        });
  }

  private static void pollWatch(FeedReader watch, LongConsumer listener) {
    var _ =
        watch
            .pollAsync(Duration.ofDays(1))
            .whenComplete(
                (batch, failure) -> {
                  if (failure != null) {
                    listener.accept(0);
                  } else {
                    batch.ifPresent(
                        present ->
                            present.changes().forEach(change -> listener.accept(change.index())));
                    pollWatch(watch, listener);
                  }
                });
  }

  @Override
  public CompletableFuture<Reply> dispatchJob(String prefix, long writeId, RandomGenerator random) {
    return convertCall(
        new DispatchCycle(client, recording, prefix, random).start(writeId), _ -> EMPTY_REPLY);
  }

  @Override
  public Optional<BatchWriter> findBatchWriter() {
    return recording == null ? Optional.of(this) : Optional.empty();
  }

  @Override
  public int getPartition(String key) {
    return client.getPartition(key);
  }

  @Override
  public CompletableFuture<Reply> putAll(Map<String, byte[]> valuesByKey) {
    Transaction transaction = client.transaction();
    valuesByKey.forEach(transaction::put);
    return convertCall(transaction.commitAsync(), Reply::ofVersion);
  }

  @Override
  public long getReopenedConnectionCount() {
    return client.getStatistics().connectionsReopened();
  }

  @Override
  public void close() {
    client.close();
  }

  private CompletableFuture<Reply> sendPut(String key, byte[] value, PutOptions options) {
    return convertCall(
        recording == null
            ? client.putAsync(key, value, options)
            : recording.putAsync(key, value, options),
        Reply::ofVersion);
  }

  private static <T> CompletableFuture<Reply> convertCall(
      CompletableFuture<T> call, Function<T, Reply> converter) {
    return call.handle(
        (result, failure) -> failure == null ? converter.apply(result) : convertFailure(failure));
  }

  private static Reply convertFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    return switch (HistoryRecorder.classifyFailure(cause)) {
      case CONDITION_FAILED, LOCK_HELD, STALE_TOKEN -> Reply.REJECTED;
      case REFUSED ->
          Reply.ofFailure(
              classifyRefusal((TenureException) cause), String.valueOf(cause.getMessage()));
      default -> Reply.ofFailure(Reply.Status.UNKNOWN, String.valueOf(cause.getMessage()));
    };
  }

  private static Reply.Status classifyRefusal(TenureException refusal) {
    return switch (refusal.getCode()) {
      case OVERLOADED -> Reply.Status.OVERLOADED;
      case NOT_AUTHORIZED, WRONG_CLUSTER, UNSUPPORTED_VERSION, INVALID_ARGUMENT ->
          Reply.Status.PERMANENT;
      default -> Reply.Status.REFUSED;
    };
  }

  private final class TenureLock implements HeldLock {
    private final Lock lock;

    TenureLock(Lock lock) {
      this.lock = lock;
    }

    @Override
    public long getToken() {
      return lock.fencingToken();
    }

    @Override
    public boolean isHeld() {
      return lock.isHeld();
    }

    @Override
    public long getLeaseIndex() {
      return LeaseIds.getIndex(lock.leaseId());
    }

    @Override
    public long getRemainingNanos() {
      return lock.timeLeft().toNanos();
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, byte[] value) {
      return sendPut(key, value, PutOptions.defaults().fencedBy(lock.name(), lock.fencingToken()));
    }

    @Override
    public CompletableFuture<Reply> release() {
      return convertCall(lock.releaseAsync(), _ -> EMPTY_REPLY);
    }

    @Override
    public void abandon() {
      lock.abandon();
    }

    @Override
    public void onLost(Runnable listener) {
      lock.onLost(listener);
    }

    @Override
    public void onRenewed(LongConsumer listener) {
      lock.onRenewed(
          _ -> listener.accept(System.nanoTime() - ((TimedHold) lock).getLastSendNanos()));
    }
  }
}
