package io.tenure.history;

import static io.tenure.history.HistoryEvent.ABSENT;

import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.SendOrder;
import io.tenure.history.HistoryEvent.TransactionCall.KeyState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client calls that a history can describe. Each behaves as in {@link
 * TenureClient}.
 */
public final class RecordingClient {
  final HistoryRecorder recorder;
  final int clientId;
  final HistoryClock clock;
  private final TenureClient client;
  private final AtomicInteger lastTransactionId = new AtomicInteger();
  private final AtomicLong lastWriteSequence = new AtomicLong();
  volatile boolean closing;

  RecordingClient(HistoryRecorder recorder, TenureClient client, int clientId, HistoryClock clock) {
    this.recorder = recorder;
    this.client = client;
    this.clientId = clientId;
    this.clock = clock;
  }

  public CompletableFuture<Optional<KeyValue>> getAsync(String key) {
    if (!recorder.isRecorded(key)) {
      return client.getAsync(key);
    }
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        client.getAsync(key),
        (outcome, result) -> {
          KeyValue entry = result == null ? null : result.orElse(null);
          long valueId = entry == null ? ABSENT : Fingerprints.computeValueId(entry.value());
          return createKeyCall(
              KeyRequest.of(KeyCall.Type.GET, key, valueId),
              SendOrder.NONE,
              startNanos,
              outcome,
              entry == null ? ABSENT : entry.version());
        });
  }

  public CompletableFuture<Long> putAsync(String key, byte[] value, PutOptions options) {
    if (!recorder.isRecorded(key)) {
      return client.putAsync(key, value, options);
    }
    KeyRequest request = KeyRequest.ofPut(key, value, options);
    SendOrder sendOrder = createSendOrder();
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        client.putAsync(key, value, options),
        (outcome, version) ->
            createKeyCall(
                request, sendOrder, startNanos, outcome, version == null ? ABSENT : version));
  }

  public CompletableFuture<DeleteResult> deleteAsync(String key, DeleteOptions options) {
    if (!recorder.isRecorded(key)) {
      return client.deleteAsync(key, options);
    }
    SendOrder sendOrder = createSendOrder();
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        client.deleteAsync(key, options),
        (outcome, result) ->
            createKeyCall(
                KeyRequest.ofDelete(key, options),
                sendOrder,
                startNanos,
                outcome,
                result != null && result.existed() ? result.version() : ABSENT));
  }

  /**
   * The transaction must be within one partition. It may have one fence and one write per key, and
   * may release only a {@link Lock} of this client.
   */
  public Transaction createTransaction() {
    return new RecordingTransaction(this, client.transaction(), lastTransactionId::incrementAndGet);
  }

  /**
   * Records {@code call}, which gets {@code readKeys} and writes {@code values}, in any partitions.
   * An empty value stands for a delete. The recorder's filter must exclude these keys.
   */
  public CompletableFuture<Map<String, KeyValue>> recordTransaction(
      Collection<String> readKeys,
      Map<String, Optional<byte[]>> values,
      Supplier<CompletableFuture<Map<String, KeyValue>>> call) {
    List<KeyState> writes =
        values.entrySet().stream()
            .map(
                write ->
                    new KeyState(
                        write.getKey(),
                        write.getValue().map(Fingerprints::computeValueId).orElse(ABSENT),
                        0))
            .toList();
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        call.get(),
        (outcome, entries) ->
            new HistoryEvent.TransactionCall(
                clientId,
                startNanos,
                clock.getNanos(),
                outcome,
                entries == null
                    ? List.of()
                    : readKeys.stream().map(key -> toKeyState(key, entries.get(key))).toList(),
                writes));
  }

  private static KeyState toKeyState(String key, @Nullable KeyValue entry) {
    return entry == null
        ? new KeyState(key, ABSENT, ABSENT)
        : new KeyState(key, Fingerprints.computeValueId(entry.value()), entry.version());
  }

  /**
   * The returned lock records its renewals, release, abandonment and loss. A shared lease must come
   * from {@link #grantLeaseAsync}.
   */
  public CompletableFuture<Lock> acquireLockAsync(String name, LockOptions options) {
    if (!options.getMode().isExclusive()) {
      throw new IllegalArgumentException(
          "lock '%s' is shared; record it with a GrantRecorder".formatted(name));
    }
    Lease lease = options.getLease();
    long ttlMillis = (lease == null ? options.getLeaseOptions().getTtl() : lease.ttl()).toMillis();
    LockOptions clientOptions =
        lease == null
            ? options
            : LockOptions.lease(((RecordingLease) lease).hold)
                .waitUpTo(options.getWaitTime())
                .holder(options.getHolder());
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        client.acquireLockAsync(name, clientOptions),
        (outcome, lock) ->
            new LockCall(
                clientId,
                LockCall.Type.ACQUIRE,
                name,
                startNanos,
                clock.getNanos(),
                outcome,
                lock == null ? 0 : lock.fencingToken(),
                ttlMillis,
                options.getWaitTime().toMillis(),
                lock == null ? 0 : clock.convertClientNanos(lock.deadlineNanos()),
                lock == null ? 0 : lock.leaseId()),
        lock -> new RecordingLock(this, lock, ttlMillis));
  }

  /** Like {@link #acquireLockAsync}, for a lease that keys and locks can share. */
  public CompletableFuture<Lease> grantLeaseAsync(String partitionKey, LeaseOptions options) {
    long startNanos = clock.getNanos();
    return recorder.recordCall(
        client.grantLeaseAsync(partitionKey, options),
        (outcome, lease) ->
            new LockCall(
                clientId,
                LockCall.Type.ACQUIRE,
                "",
                startNanos,
                clock.getNanos(),
                outcome,
                0,
                options.getTtl().toMillis(),
                0,
                lease == null ? 0 : clock.convertClientNanos(lease.deadlineNanos()),
                lease == null ? 0 : lease.id()),
        lease -> new RecordingLease(this, lease));
  }

  /** Records only the job's attempt, so the recorder's filter must exclude {@code prefix}. */
  public CompletableFuture<Optional<ClaimedKey>> claimNextAsync(
      String prefix, LockOptions options, @Nullable DeadLetterPolicy deadLetter) {
    return recorder.recordCall(
        deadLetter == null
            ? client.claimNextAsync(prefix, options)
            : client.claimNextAsync(prefix, options, deadLetter),
        (_, result) -> {
          ClaimedKey job = result == null ? null : result.orElse(null);
          return job == null
              ? null
              : new HistoryEvent.JobClaim(
                  clientId,
                  job.entry().key(),
                  job.entry().version(),
                  job.lock().fencingToken(),
                  job.attempt(),
                  deadLetter == null ? 0 : deadLetter.maxAttempts());
        });
  }

  /** Call this before closing the client, which releases each hold after reporting its loss. */
  public void recordClose() {
    closing = true;
  }

  /** Returns the position of the write that the current thread sends next. */
  SendOrder createSendOrder() {
    return new SendOrder(Thread.currentThread().threadId(), lastWriteSequence.incrementAndGet());
  }

  private KeyCall createKeyCall(
      KeyRequest request, SendOrder sendOrder, long startNanos, Outcome outcome, long version) {
    return request.createCall(
        clientId, 0, sendOrder, startNanos, clock.getNanos(), outcome, version);
  }

  /** Waits for {@code call}, and throws what the client's blocking form would. */
  static <T> T awaitResult(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TenureException cause ? cause : e;
    }
  }
}
