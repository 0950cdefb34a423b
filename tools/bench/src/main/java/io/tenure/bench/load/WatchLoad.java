package io.tenure.bench.load;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.workload.WatcherSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This shard's part of one group of watchers, with the puts that they wait for. */
public final class WatchLoad {
  private static final int CONCURRENT_OPENS = 256;
  private static final long DRAIN_TIMEOUT_NANOS = 30 * EpochClock.NANOS_PER_SECOND;
  private static final long DRAIN_POLL_MILLIS = 20;
  private static final byte[] VALUE = new byte[128];

  private final WatcherSpec spec;
  private final List<WatchedKey> keys;
  private final List<Watcher> watchers;
  private volatile @Nullable LoadContext context;

  private static final class WatchedKey {
    final String name;
    final Map<Long, Long> acknowledgementNanosByVersion = new ConcurrentHashMap<>();

    /**
     * Whether a put has an unknown outcome, so that watchers may get more than was acknowledged.
     */
    volatile boolean uncertain;

    WatchedKey(String name) {
      this.name = name;
    }
  }

  private final class Watcher implements LongConsumer {
    final WatchedKey key;
    private long lastVersion;
    private long versionSum;
    private boolean failed;

    Watcher(WatchedKey key) {
      this.key = key;
    }

    @Override
    public synchronized void accept(long version) {
      LoadContext running = context;
      if (version == 0 || running == null) {
        failed |= version == 0;
        return;
      }
      if (version <= lastVersion) {
        running.findings.addViolation(
            Check.FEED_ORDER,
            "a watcher of %s got version %d after %d".formatted(key.name, version, lastVersion));
      }
      lastVersion = version;
      versionSum += version;
      long nowNanos = EpochClock.getNanos();
      long[] lagNanos = {
        Math.max(0, nowNanos - key.acknowledgementNanosByVersion.getOrDefault(version, nowNanos))
      };
      running.metrics.recordDelays(
          spec.keys < spec.count ? Metric.SHARED_WATCH_LAG : Metric.WATCH_LAG, lagNanos, 1);
    }

    synchronized boolean isWaitingFor(long version) {
      return !failed && lastVersion < version;
    }

    synchronized void checkVersions(Findings findings, LongSummaryStatistics expected) {
      if (failed || lastVersion < expected.getMax()) {
        findings.addIncompleteCheck("a watcher failed, or did not get its last change within 30 s");
      } else if (key.uncertain ? versionSum < expected.getSum() : versionSum != expected.getSum()) {
        findings.addViolation(
            Check.WATCH_COMPLETENESS,
            "a watcher of %s did not get its %d acknowledged puts"
                .formatted(key.name, expected.getCount()));
      }
    }
  }

  /** Deletes the keys, whose names start with {@code keyPrefix}, and opens the watches. */
  public WatchLoad(WatcherSpec spec, Shard shard, String keyPrefix, List<StoreClient> clients) {
    this.spec = spec;
    keys =
        IntStream.range(0, Math.max(1, shard.countOwned(spec.keys)))
            .mapToObj(index -> new WatchedKey(keyPrefix + index))
            .toList();
    watchers =
        IntStream.range(0, shard.countOwned(spec.count))
            .mapToObj(index -> new Watcher(keys.get(index % keys.size())))
            .toList();
    runCalls(
        keys.size(), index -> clients.get(index % clients.size()).delete(keys.get(index).name));
    runCalls(
        watchers.size(),
        index ->
            clients
                .get(index % clients.size())
                .watchKey(watchers.get(index).key.name, watchers.get(index)));
  }

  private static void runCalls(int callCount, IntFunction<CompletableFuture<Reply>> call) {
    IntStream.range(0, callCount)
        .boxed()
        .gather(Gatherers.mapConcurrent(CONCURRENT_OPENS, index -> call.apply(index).join()))
        .filter(Reply::isFailure)
        .findFirst()
        .ifPresent(
            reply -> {
              throw new UncheckedIOException(
                  new IOException("the watchers could not start: " + reply.error()));
            });
  }

  /**
   * Starts the puts. The result completes once the watchers have received them, and are checked.
   */
  public Future<?> startThread(LoadContext running) {
    context = running;
    return running.startPlatformThread(
        () -> {
          sendPuts(running);
          checkWatchers(running.findings);
        });
  }

  private void sendPuts(LoadContext running) throws InterruptedException {
    double intervalNanos =
        EpochClock.NANOS_PER_SECOND / spec.rate * (spec.keys == 1 ? 1 : running.shard.count());
    Semaphore completed = new Semaphore(0);
    int putCount = 0;
    for (long dueNanos = running.startNanos;
        dueNanos < running.endNanos;
        dueNanos = running.startNanos + (long) (++putCount * intervalNanos)) {
      EpochClock.sleepUntil(dueNanos);
      WatchedKey key = keys.get(putCount % keys.size());
      var _ =
          running
              .clients
              .get(putCount % running.clients.size())
              .put(key.name, VALUE)
              .thenAccept(
                  reply -> {
                    if (reply.isOk()) {
                      key.acknowledgementNanosByVersion.put(reply.version(), EpochClock.getNanos());
                    } else if (reply.status() == Reply.Status.UNKNOWN) {
                      key.uncertain = true;
                    }
                    completed.release();
                  });
    }
    completed.acquire(putCount);
  }

  private void checkWatchers(Findings findings) throws InterruptedException {
    long deadlineNanos = EpochClock.getNanos() + DRAIN_TIMEOUT_NANOS;
    for (Watcher watcher : watchers) {
      LongSummaryStatistics versions =
          watcher.key.acknowledgementNanosByVersion.keySet().stream()
              .mapToLong(Long::longValue)
              .summaryStatistics();
      while (watcher.isWaitingFor(versions.getMax()) && EpochClock.getNanos() < deadlineNanos) {
        Thread.sleep(DRAIN_POLL_MILLIS);
      }
      watcher.checkVersions(findings, versions);
    }
  }
}
