package io.tenure.verification.simulator.site;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SitePair;
import io.tenure.verification.simulator.invariant.CommittedModel;
import io.tenure.verification.simulator.invariant.Invariant;
import io.tenure.verification.simulator.invariant.SitesFollowRules;
import io.tenure.verification.simulator.workload.ClientLoad;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients whose checks hold even if a promotion loses writes, and while both sites serve: no two
 * holders of a lock, rising tokens, no early expiry of a key, no silent gap in a feed, and no
 * partial transaction.
 */
public final class DisasterWorkload extends Invariant implements ClientLoad {
  private static final int ACCOUNT_COUNT = 6;
  private static final int LOCK_COUNT = 2;
  private static final String PREFIX = "site/";

  private final RandomChoices choices;
  private final int maxLeaseMillis;
  private final List<SimulatedClient> hosts = new ArrayList<>();
  private final Map<String, List<Lock>> locksByName = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();
  private final Map<String, Long> minExpiryNanosByKey = new HashMap<>();
  private int activeStepCount;
  private int keyCount;
  private boolean stopping;

  public DisasterWorkload(SitePair pair, int maxLeaseMillis) {
    super(pair.getCluster());
    this.maxLeaseMillis = maxLeaseMillis;
    this.choices = new RandomChoices(cluster.getSimulation().getRandom());
  }

  public void start(int clientCount) {
    for (int i = 0; i < clientCount; i++) {
      SimulatedClient host =
          cluster.startClient(cluster.createClientOptions().callTimeout(Duration.ofSeconds(3)));
      TenureClient client = cluster.awaitResult(host.getConnection());
      hosts.add(host);
      repeatStep(host, () -> holdLock(host, client));
      repeatStep(host, () -> transferAmount(client));
      repeatStep(host, () -> checkTtl(host, client));
      Reader reader = new Reader(host, client);
      readers.add(reader);
      reader.scheduleRead();
    }
  }

  @Override
  public List<SimulatedClient> getHosts() {
    return hosts;
  }

  public void stopWriting() {
    stopping = true;
  }

  public boolean hasStoppedWriting() {
    return activeStepCount == 0;
  }

  /** Reads all accounts, whose sum every transfer keeps. */
  public void checkAccounts() {
    TenureClient client = hosts.getFirst().getApi();
    long sum = 0;
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      sum +=
          cluster
              .awaitResult(client.getAsync(getAccountKey(account)))
              .map(entry -> Long.parseLong(new String(entry.value(), StandardCharsets.UTF_8)))
              .orElse(0L);
    }
    checkCondition(sum == 0, "the accounts sum to %d, so a transaction took effect in part", sum);
  }

  /** Requires that a lock of each name is granted. */
  public boolean tryAcquireLocks() {
    TenureClient client = hosts.getFirst().getApi();
    return IntStream.range(0, LOCK_COUNT)
        .allMatch(
            index ->
                cluster.awaitResult(
                    acquireLock(client, PREFIX + "lock/" + index)
                        .thenCompose(Lock::releaseAsync)
                        .handle((_, failure) -> failure == null)));
  }

  /** Writes one more change, and returns the condition that every reader has received it. */
  public BooleanSupplier writeLastChange() {
    String key = PREFIX + "last/" + ++keyCount;
    cluster.awaitResult(hosts.getFirst().getApi().putAsync(key, "last"));
    return () -> readers.stream().allMatch(reader -> reader.lastKeys.contains(key));
  }

  private void repeatStep(SimulatedClient host, Supplier<CompletableFuture<?>> step) {
    activeStepCount++;
    var _ =
        awaitDelay(host, choices.drawMillis(5, 300))
            .thenCompose(_ -> step.get())
            .whenComplete(
                (_, failure) -> {
                  countFailure(failure);
                  activeStepCount--;
                  if (!stopping) {
                    repeatStep(host, step);
                  }
                });
  }

  private void countFailure(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof TenureException error
        && error.getCode() != TenureException.Code.INVALID_ARGUMENT) {
      cluster
          .getCoverage()
          .increment("site.outcome." + error.getCode().name().toLowerCase(Locale.ROOT));
    } else if (cause != null) {
      cluster.reportFailure(new AssertionError("ClientFailure: " + cause, cause));
    }
  }

  private static CompletableFuture<?> awaitDelay(SimulatedClient host, Duration delay) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    host.getProcess().getEventLoop().schedule(delay.toNanos(), () -> elapsed.complete(true));
    return elapsed;
  }

  private CompletableFuture<?> holdLock(SimulatedClient host, TenureClient client) {
    return acquireLock(client, PREFIX + "lock/" + choices.drawInt(0, LOCK_COUNT - 1))
        .thenCompose(
            lock ->
                awaitDelay(host, choices.drawMillis(20, 3 * maxLeaseMillis))
                    .thenCompose(_ -> lock.releaseAsync()));
  }

  private CompletableFuture<Lock> acquireLock(TenureClient client, String name) {
    List<Lock> locks = locksByName.computeIfAbsent(name, _ -> new ArrayList<>());
    long minToken = locks.stream().mapToLong(Lock::fencingToken).max().orElse(0);
    return client
        .acquireLockAsync(
            name,
            LockOptions.ttl(choices.drawMillis(1_000, maxLeaseMillis))
                .waitUpTo(choices.drawMillis(1, 2_000)))
        .thenApply(
            lock -> {
              cluster.getCoverage().increment("site.grants");
              checkCondition(
                  lock.fencingToken() > minToken,
                  "lock %s has token %d after token %d",
                  name,
                  lock.fencingToken(),
                  minToken);
              for (Lock other : locks) {
                checkCondition(
                    !(other.isHeld() && lock.isHeld()),
                    "lock %s has the holders of tokens %d and %d",
                    name,
                    other.fencingToken(),
                    lock.fencingToken());
              }
              locks.add(lock);
              return lock;
            });
  }

  private CompletableFuture<?> transferAmount(TenureClient client) {
    int source = choices.drawInt(0, ACCOUNT_COUNT - 1);
    int target = (source + choices.drawInt(1, ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
    long amount = choices.drawInt(1, 1_000_000);
    return client
        .transaction()
        .increment(getAccountKey(source), -amount)
        .increment(getAccountKey(target), amount)
        .commitWithResultAsync();
  }

  private String getAccountKey(int account) {
    return PREFIX
        + cluster.findHashTag(account % cluster.getSpec().partitionCount)
        + "account/"
        + account;
  }

  /** A key may be lost with its write, but no site may expire it early. */
  private CompletableFuture<?> checkTtl(SimulatedClient host, TenureClient client) {
    String key = PREFIX + "ttl/" + ++keyCount;
    Duration ttl = choices.drawMillis(1_000, 8_000);
    long minExpiryNanos = host.getNanos() + (long) (ttl.toNanos() * (1 - 2 * MAX_CLOCK_DRIFT));
    minExpiryNanosByKey.put(key, minExpiryNanos);
    return client
        .putAsync(key, "value", PutOptions.defaults().ttl(ttl))
        .thenCompose(_ -> awaitDelay(host, choices.drawMillis(100, 1_000)));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      String key = CommittedModel.decodeKey(effect);
      if (effect.kind() == EffectKind.KEY_EXPIRE && minExpiryNanosByKey.containsKey(key)) {
        cluster.getCoverage().increment("site.expired_keys");
        long earlyNanos = minExpiryNanosByKey.get(key) - cluster.getNanos();
        checkCondition(
            earlyNanos <= 0, "%s expires key %s %d ms early", record, key, earlyNanos / 1_000_000);
      }
    }
  }

  /** Follows the feed, resumes from its cursor, and starts again only after an expiry (S9). */
  private final class Reader {
    final Set<String> lastKeys = new HashSet<>();
    private final SimulatedClient host;
    private final TenureClient client;
    private final long[] lastIndexes = new long[cluster.getSpec().partitionCount];
    private @Nullable FeedReader feed;
    private @Nullable FeedCursor cursor;

    Reader(SimulatedClient host, TenureClient client) {
      this.host = host;
      this.client = client;
    }

    void scheduleRead() {
      var _ =
          awaitDelay(host, choices.drawMillis(1, 100))
              .thenCompose(_ -> readChanges())
              .whenComplete(
                  (_, failure) -> {
                    countFailure(failure);
                    if (failure != null
                        && failure.getCause() instanceof TenureException error
                        && error.getCode() == TenureException.Code.CURSOR_EXPIRED) {
                      cursor = null;
                      Arrays.fill(lastIndexes, 0);
                    }
                    if (feed != null
                        && (failure != null || (!stopping && choices.drawBoolean(0.02)))) {
                      feed.close();
                      feed = null;
                    }
                    scheduleRead();
                  });
    }

    private CompletableFuture<?> readChanges() {
      if (feed == null) {
        return client
            .openFeedAsync(
                (cursor == null ? FeedOptions.fromEarliest() : FeedOptions.from(cursor))
                    .prefix(PREFIX))
            .thenAccept(
                opened -> {
                  feed = opened;
                  cursor = opened.cursor();
                });
      }
      return feed.pollAsync(Duration.ofSeconds(1))
          .thenAccept(
              result ->
                  result.ifPresent(
                      batch -> {
                        batch.changes().forEach(this::checkChange);
                        cursor = batch.cursor();
                      }));
    }

    /**
     * Requires that the last change's record precedes this one's in one log, with no change
     * between.
     */
    private void checkChange(Change change) {
      if (change.key().startsWith(PREFIX + "last/")) {
        lastKeys.add(change.key());
      }
      long lastIndex = lastIndexes[change.partition()];
      lastIndexes[change.partition()] = change.index();
      if (lastIndex == 0 || lastIndex == change.index()) {
        return;
      }
      Map<Long, LogRecord> records =
          cluster.getMonitor().getObserver(SitesFollowRules.class).getRecords(change.partition());
      LogRecord record = records.get(change.index());
      do {
        record = record == null ? null : records.get(record.getPreviousIndex());
      } while (record != null && record.getIndex() > lastIndex && !hasChange(record));
      checkCondition(
          record != null && record.getIndex() == lastIndex,
          "%s delivers %s after index %d, but its log has %s before it",
          host,
          change,
          lastIndex,
          record);
    }

    private static boolean hasChange(LogRecord record) {
      return CommittedLog.decodeEffects(record).stream()
          .anyMatch(
              effect ->
                  effect.kind() != EffectKind.WAITER_ADD
                      && effect.kind() != EffectKind.WAITER_REMOVE
                      && CommittedModel.decodeKey(effect).startsWith(PREFIX));
    }
  }
}
