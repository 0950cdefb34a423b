package io.tenure.verification.audit;

import io.tenure.client.Bounds;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.DeleteOptions;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.IncrementResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.client.WatchOptions;
import io.tenure.verification.audit.Reply.Outcome;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the Java client as docs/java-api.md and docs/feed.md describe it. */
final class JavaApi implements Api {
  private static final int PAGE_SIZE = 2;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final TenureClient client;
  private @Nullable Lock lock;
  private long lockPeriodNanos;

  JavaApi(TenureClient client) {
    this.client = client;
  }

  /** Rethrows {@code exception} unless an unavailable partition explains it. */
  static void requireTransient(TenureException exception) {
    Outcome outcome = classifyError(exception);
    if (outcome != Outcome.REFUSED && outcome != Outcome.UNKNOWN) {
      throw exception;
    }
  }

  static LockMode toLockMode(int weight) {
    return weight == Request.EXCLUSIVE
        ? LockMode.EXCLUSIVE
        : LockMode.ofPermits(ResourceWorker.PERMITS, weight);
  }

  @Override
  public String getName() {
    return "java";
  }

  @Override
  public Reply execute(Request request) {
    try {
      return switch (request.type) {
        case GET ->
            client
                .get(request.key)
                .map(row -> Reply.ofValue(row.version(), row.valueAsString()))
                .orElse(Reply.ofVersion(0));
        case PUT -> Reply.ofVersion(client.put(request.key, request.value, toPutOptions(request)));
        case DELETE -> deleteKey(request);
        case TRANSACTION -> commitTransaction(request);
        case ACQUIRE -> acquireLock(request);
        case RELEASE -> {
          request.mayOnlyRevoke = mayHaveForgottenSecret();
          client.releaseLock(request.key, request.token);
          yield Reply.ofVersion(0);
        }
        case CHECK_TOKEN ->
            client.checkToken(request.key, request.token)
                ? Reply.ofVersion(request.token)
                : Reply.ofError(Outcome.STALE_TOKEN, "");
        case GRANT_LEASE -> {
          Lease lease =
              client.grantLease(
                  request.key,
                  LeaseOptions.ttl(Duration.ofMillis(request.ttlMillis)).withoutRenewal());
          yield Reply.ofGrant(0, lease.id(), lease.deadlineNanos());
        }
        case SWAP -> swapValue(request);
        case INCREMENT -> {
          IncrementResult sum =
              client.increment(
                  request.key, request.delta, new Bounds(0, ResourceWorker.MAX_COUNTER_VALUE));
          yield Reply.ofValue(sum.version(), Long.toString(sum.value()));
        }
        case CLAIM -> claimJob(request);
        case TRANSFER ->
            Reply.ofVersion(
                client
                    .transaction()
                    .increment(request.key, -request.delta)
                    .increment(request.secondKey, request.delta)
                    .commitWithResult()
                    .version());
        case GET_ATOMICALLY -> getAtomically(request);
      };
    } catch (ConditionFailedException e) {
      return new Reply(
          Outcome.CONDITION_FAILED, e.getCurrentVersion(), String.valueOf(e.getMessage()), 0, 0, 0);
    } catch (TenureException e) {
      return Reply.ofError(classifyError(e), String.valueOf(e.getMessage()));
    }
  }

  @Override
  public long renewLock(Reply grant) {
    return Objects.requireNonNull(lock).deadlineNanos();
  }

  @Override
  public void stopRenewals() {
    Objects.requireNonNull(lock).abandon();
  }

  @Override
  public Optional<List<Event.Row>> scanKeys(String prefix) {
    try {
      return Optional.of(
          client.scan(prefix, ScanOptions.defaults().pageSize(PAGE_SIZE)).stream()
              .map(row -> new Event.Row(row.key(), row.version(), row.valueAsString()))
              .toList());
    } catch (TenureException e) {
      requireTransient(e);
      return Optional.empty();
    }
  }

  @Override
  public boolean readFeed(
      String prefix,
      String cursor,
      boolean untilCaughtUp,
      BiPredicate<List<FeedEntry>, String> listener) {
    FeedOptions options =
        (cursor.equals(SNAPSHOT)
                ? FeedOptions.fromSnapshot()
                : FeedOptions.from(FeedCursor.parse(cursor)))
            .prefix(prefix);
    try (FeedReader reader = client.openFeed(untilCaughtUp ? options.untilCaughtUp() : options)) {
      Optional<FeedBatch> batch = reader.poll(IDLE_TIMEOUT);
      while (batch.isPresent() && deliverBatch(batch.get(), listener)) {
        batch = reader.poll(IDLE_TIMEOUT);
      }
      return batch.isEmpty() && reader.isFinished();
    } catch (TenureException e) {
      requireTransient(e);
      return false;
    }
  }

  @Override
  public void readWatch(
      WatchTarget target, String cursor, BiPredicate<List<FeedEntry>, String> listener) {
    WatchOptions options =
        switch (target.kind()) {
          case KEY -> WatchOptions.key(target.name());
          case LOCK -> WatchOptions.lock(target.name());
          case PREFIX -> WatchOptions.prefix(target.name());
        };
    try (FeedReader watch =
        client.watch(
            cursor.equals(SNAPSHOT) ? options : options.resumeAfter(FeedCursor.parse(cursor)))) {
      for (FeedBatch batch : watch) {
        if (!deliverBatch(batch, listener)) {
          return;
        }
      }
    } catch (TenureException e) {
      requireTransient(e);
    }
  }

  /** Splits the batch at a random change, so that some cursors are inside a transaction. */
  private static boolean deliverBatch(
      FeedBatch batch, BiPredicate<List<FeedEntry>, String> listener) {
    List<FeedEntry> entries = batch.changes().stream().map(FeedEntry::fromChange).toList();
    int split = ThreadLocalRandom.current().nextInt(entries.size() + 1);
    return listener.test(entries.subList(0, split), batch.cursorAfter(split).toString())
        && listener.test(entries.subList(split, entries.size()), batch.cursor().toString());
  }

  private Reply deleteKey(Request request) {
    DeleteOptions options = DeleteOptions.defaults();
    if (request.expectedVersion != Request.ANY_VERSION) {
      options = options.ifVersion(request.expectedVersion);
    }
    return Reply.ofVersion(client.delete(request.key, options).version());
  }

  /** The client keeps the secret of a lost lock for two periods. */
  private boolean mayHaveForgottenSecret() {
    return lock != null && System.nanoTime() - lock.deadlineNanos() > lockPeriodNanos;
  }

  private Reply commitTransaction(Request request) {
    Transaction transaction =
        client
            .transaction()
            .put(request.key, request.value.getBytes(StandardCharsets.UTF_8), toPutOptions(request))
            .put(request.secondKey, request.value);
    if (request.releasesLock) {
      request.mayOnlyRevoke = mayHaveForgottenSecret();
      transaction = transaction.release(request.fenceLock, request.token);
    }
    return Reply.ofVersion(transaction.commit());
  }

  private Reply swapValue(Request request) {
    Transaction transaction = client.transaction().get(request.key).put(request.key, request.value);
    if (!request.expectedValue.isEmpty()) {
      transaction = transaction.ifValue(request.key, request.expectedValue);
    }
    TransactionResult result = transaction.commitWithResult();
    KeyValue previous = result.values().get(request.key);
    return Reply.ofValue(result.version(), previous == null ? "" : previous.valueAsString());
  }

  private Reply getAtomically(Request request) {
    Map<String, KeyValue> rows = client.getAllAtomically(request.keys);
    return Reply.ofValue(
        0,
        request.keys.stream()
            .map(key -> rows.containsKey(key) ? rows.get(key).valueAsString() : "")
            .collect(Collectors.joining(",")));
  }

  private Reply claimJob(Request request) {
    return client
        .claimNext(
            request.key,
            LockOptions.ttl(Duration.ofMillis(request.ttlMillis))
                .withoutRenewal()
                .releaseSecret("none"),
            new DeadLetterPolicy(ResourceWorker.MAX_ATTEMPTS, request.secondKey))
        .map(
            job ->
                new Reply(
                    Outcome.OK,
                    job.lock().fencingToken(),
                    job.entry().valueAsString(),
                    job.lock().leaseId(),
                    job.lock().deadlineNanos(),
                    job.attempt()))
        .orElse(Reply.ofVersion(0));
  }

  private Reply acquireLock(Request request) {
    LockOptions options =
        LockOptions.ttl(Duration.ofMillis(request.ttlMillis))
            .mode(toLockMode(request.weight))
            .waitUpTo(Duration.ofMillis(request.waitMillis));
    lock =
        client.acquireLock(
            request.key,
            request.isRenewed ? options : options.withoutRenewal().releaseSecret("none"));
    lockPeriodNanos = Duration.ofMillis(request.ttlMillis).toNanos();
    return Reply.ofGrant(lock.fencingToken(), lock.leaseId(), lock.deadlineNanos());
  }

  private static PutOptions toPutOptions(Request request) {
    PutOptions options = PutOptions.defaults();
    if (request.expectedVersion != Request.ANY_VERSION) {
      options =
          request.expectedVersion == 0
              ? options.ifAbsent()
              : options.ifVersion(request.expectedVersion);
    }
    if (request.ttlMillis != 0) {
      options = options.ttl(Duration.ofMillis(request.ttlMillis));
    }
    if (request.delayMillis != 0) {
      options = options.delay(Duration.ofMillis(request.delayMillis));
    }
    if (request.lease != 0) {
      options = options.lease(request.lease);
    }
    return request.fenceLock.isEmpty()
        ? options
        : options.fencedBy(request.fenceLock, request.token);
  }

  private static Outcome classifyError(TenureException exception) {
    return switch (exception.getCode()) {
      case CONDITION_FAILED -> Outcome.CONDITION_FAILED;
      case LOCK_HELD -> Outcome.LOCK_HELD;
      case STALE_TOKEN -> Outcome.STALE_TOKEN;
      case LEASE_NOT_FOUND -> Outcome.LEASE_NOT_FOUND;
      case UNAVAILABLE, OVERLOADED, DISK_FULL -> Outcome.REFUSED;
      case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
      default -> Outcome.UNEXPECTED;
    };
  }
}
