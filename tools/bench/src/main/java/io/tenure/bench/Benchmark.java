package io.tenure.bench;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.load.ClientPool;
import io.tenure.bench.load.DispatchLoad;
import io.tenure.bench.load.FeedLoad;
import io.tenure.bench.load.JobLoad;
import io.tenure.bench.load.KeyLoad;
import io.tenure.bench.load.Keyspace;
import io.tenure.bench.load.LeaseLoad;
import io.tenure.bench.load.LoadContext;
import io.tenure.bench.load.LockCalls;
import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.load.RunCoordinator;
import io.tenure.bench.load.Shard;
import io.tenure.bench.load.WatchLoad;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.MetricsRecorder;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.bench.measure.TimelineRow.Losses;
import io.tenure.bench.report.RunResult;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.KeyTracker;
import io.tenure.bench.verify.StreamSummary;
import io.tenure.bench.workload.KeyGenerator;
import io.tenure.bench.workload.KeyspaceSpec;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.ValueGenerator;
import io.tenure.bench.workload.WatcherSpec;
import io.tenure.bench.workload.Workload;
import io.tenure.history.Fingerprints;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.HistorySink;
import io.tenure.history.HistoryWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one shard of a workload: preload, warm-up, measurement, then the final checks. */
public final class Benchmark {
  private static final Duration PRELOAD_BARRIER_TIMEOUT = Duration.ofHours(1);
  private static final Duration BARRIER_TIMEOUT = Duration.ofMinutes(5);

  /** The time for threads to start, and for other shards to see the barrier. */
  private static final long START_DELAY_NANOS = EpochClock.NANOS_PER_SECOND / 2;

  private final Driver driver;
  private final Workload workload;
  private final BenchmarkOptions options;
  private final ProgressListener listener;
  private final Shard shard;
  private final RunNamespace namespace;
  private final SplittableRandom random;
  private final Findings findings = new Findings();
  private final Map<String, Keyspace> keyspaces = new LinkedHashMap<>();
  private final JobLoad.@Nullable JobKeys jobKeys;
  private final List<TimelineRow> timeline = new ArrayList<>();
  private Losses recordedLosses = Losses.NONE;

  public Benchmark(
      Driver driver, Workload workload, BenchmarkOptions options, ProgressListener listener) {
    workload.validate();
    options.validate();
    this.driver = driver;
    this.workload = workload;
    this.options = options;
    this.listener = listener;
    this.shard = options.shard;
    this.namespace =
        new RunNamespace(
            options.keyPrefix,
            options.startAt == null ? System.currentTimeMillis() : options.startAt.toEpochMilli());
    this.random = new SplittableRandom(Fingerprints.extendHash(options.seed, shard.index()));
    for (KeyspaceSpec spec : workload.keyspaces) {
      addKeyspace(
          spec.name,
          workload.getKeyCount(spec),
          new KeyGenerator(options.keyPrefix, spec)::createKey,
          new ValueGenerator(spec.values, random));
    }
    Keyspace remote = workload.jobs.isActive() ? keyspaces.get(workload.jobs.keyspace) : null;
    this.jobKeys =
        remote == null
            ? null
            : new JobLoad.JobKeys(
                addKeyspace(
                    "job state",
                    workload.jobs.contendedLocks + workload.getJobLockCount(),
                    namespace::getJobKey,
                    remote.values()),
                remote);
  }

  public RunResult run() throws IOException, InterruptedException {
    try (ClientPool pool = new ClientPool(options.connection, workload.rotateEndpoints)) {
      RunCoordinator coordinator =
          new RunCoordinator(pool.connect(driver, 0), namespace, shard, listener);
      coordinator.lockKeyPrefix();
      preloadKeyspaces(random.split());
      coordinator.awaitShards("preloaded", 0, PRELOAD_BARRIER_TIMEOUT);
      Path historyDirectory = options.historyDirectory;
      if (historyDirectory == null) {
        return runLoad(driver, pool, coordinator, _ -> {});
      }
      HistoryHeader header =
          new HistoryHeader(
              shard.count() == 1 ? 0 : options.clockError.toNanos(),
              false,
              options.historySample < 1,
              shard.count());
      try (HistoryWriter writer =
              new HistoryWriter(historyDirectory, "shard-" + shard.index(), header);
          HistoryRecorder recorder = new HistoryRecorder(writer, createHistoryKeyFilter())) {
        return runLoad(driver.withRecorder(recorder), pool, coordinator, writer);
      }
    }
  }

  private Keyspace addKeyspace(
      String name, int keyCount, IntFunction<String> keys, ValueGenerator values) {
    Keyspace keyspace =
        new Keyspace(
            name, keyCount, keys, values, new KeyTracker(keyCount, shard.count() == 1, findings));
    keyspaces.put(name, keyspace);
    return keyspace;
  }

  private void preloadKeyspaces(RandomGenerator valueRandom)
      throws IOException, InterruptedException {
    if (options.skipPreload) {
      return;
    }
    try (ClientPool pool = new ClientPool(options.connection, workload.rotateEndpoints)) {
      List<StoreClient> clients = pool.connectAll(driver, shard, Keyspace.BULK_CLIENT_COUNT);
      for (Keyspace keyspace : keyspaces.values()) {
        keyspace.preload(clients, namespace, shard, valueRandom, listener);
      }
    }
  }

  private Predicate<String> createHistoryKeyFilter() {
    Set<String> hotKeys = new HashSet<>();
    keyspaces
        .values()
        .forEach(
            keyspace ->
                IntStream.range(0, options.historyHotKeys)
                    .mapToObj(keyspace.keys())
                    .forEach(hotKeys::add));
    long hashLimit = (long) (options.historySample * (1L << 32));
    return key ->
        namespace.isDataKey(key)
            && (Fingerprints.extendHash(0, key.hashCode()) >>> 32 < hashLimit
                || hotKeys.contains(key));
  }

  private RunResult runLoad(
      Driver loadDriver, ClientPool pool, RunCoordinator coordinator, HistorySink history)
      throws IOException, InterruptedException {
    Shard writerShard = options.findWriterShard();
    Shard readerShard = options.findReaderShard();
    int clientCount =
        writerShard == null ? 1 : Math.max(1, writerShard.countOwned(workload.clients));
    listener.onProgress("connect clients", 0, clientCount);
    List<StoreClient> clients = pool.connectAll(loadDriver, shard, clientCount);
    listener.onProgress("connect clients", clientCount, clientCount);
    List<StoreClient> readerClients =
        readerShard == null
            ? List.of()
            : pool.connectAll(
                loadDriver, readerShard, readerShard.countOwned(workload.getReaderCount()));
    Shard loadShard = Objects.requireNonNullElse(writerShard, readerShard);
    ChangeStream.Position feedStart =
        readerClients.isEmpty()
            ? ChangeStream.Position.ofSavedCursor("")
            : clients.getFirst().fetchLatestPosition();
    List<WatchLoad> watchers = openWatchers(pool);
    long earliestStartNanos =
        Math.max(
            EpochClock.getNanos() + START_DELAY_NANOS,
            TimeUnit.MILLISECONDS.toNanos(namespace.getRunId()));
    long startNanos = coordinator.awaitShards("ready", earliestStartNanos, BARRIER_TIMEOUT);
    try (LoadContext context =
        new LoadContext(workload, loadShard, namespace, clients, findings, startNanos)) {
      FeedLoad readers = new FeedLoad(context, readerClients, feedStart);
      LockCalls lockCalls = new LockCalls(context);
      List<Future<?>> writers =
          writerShard == null ? new ArrayList<>() : startWriters(context, lockCalls);
      watchers.forEach(group -> writers.add(group.startThread(context)));
      Supplier<Losses> totalLosses =
          () -> new Losses(lockCalls.getLostLeaseCount(), pool.countReopenedConnections());
      recordTimeline(context, totalLosses, (int) -workload.warmup.toSeconds(), 0);
      Duration cpuTimeAtOrigin = getProcessCpuTime();
      int durationSeconds = (int) workload.duration.toSeconds();
      recordTimeline(context, totalLosses, 0, durationSeconds);
      Duration cpuTime = getProcessCpuTime().minus(cpuTimeAtOrigin);

      listener.onProgress("finish requests", 0, 1);
      context.awaitTasks(writers);
      listener.onProgress("finish requests", 1, 1);
      coordinator.awaitShards(
          "finished", 0, BARRIER_TIMEOUT.plus(workload.jobs.period).plus(workload.jobs.maxWait));
      history.append(new HistoryEvent.WritesEnded(EpochClock.getNanos()));
      List<StreamSummary> streams = readers.drainReaders();
      MetricsRecorder metrics = context.getMetrics();
      IntStream.rangeClosed(durationSeconds, metrics.getSecond(EpochClock.getNanos()))
          .mapToObj(metrics::takeRow)
          .forEach(timeline::add);
      long readBackCount = readBackKeyspaces(clients);
      RunResult.Identity identity =
          new RunResult.Identity(
              namespace.getRunId(),
              options.keyPrefix,
              workload.name,
              driver.getName(),
              workload.scale,
              workload.dataScale,
              context.getOriginNanos(),
              durationSeconds,
              shard.count());
      RunResult.ShardTotals totals =
          new RunResult.ShardTotals(
              shard.index(),
              options.seed,
              coordinator.getMarkerVersion(),
              cpuTime.toNanos(),
              lockCalls.getLostLeaseCount(),
              pool.countReopenedConnections(),
              readBackCount,
              metrics.listFirstErrors(),
              findings.createSnapshot());
      return new RunResult(
          RunResult.FORMAT_VERSION,
          identity,
          List.of(totals),
          timeline,
          metrics.listStalls(),
          context.getLedger().copyAcknowledged(),
          context.getLedger().copyUnknown(),
          context.getLedger().copyGrantAllowances(),
          streams,
          feedStart.cursor());
    }
  }

  private List<WatchLoad> openWatchers(ClientPool pool) {
    List<WatchLoad> groups = new ArrayList<>();
    for (WatcherSpec spec : workload.watchers) {
      groups.add(
          new WatchLoad(
              spec,
              shard,
              namespace.getControlKey("watched/%d/%d/".formatted(shard.index(), groups.size())),
              pool.connectAll(driver, shard, Math.max(1, shard.countOwned(spec.clients)))));
    }
    return groups;
  }

  private long readBackKeyspaces(List<StoreClient> clients) throws InterruptedException {
    long keyCount = 0;
    try {
      for (Keyspace keyspace : keyspaces.values()) {
        keyCount += keyspace.readBack(clients, listener);
      }
    } catch (IOException e) {
      findings.addIncompleteCheck(String.valueOf(e.getMessage()));
    }
    return keyCount;
  }

  private List<Future<?>> startWriters(LoadContext context, LockCalls lockCalls) {
    List<Future<?>> writers = new ArrayList<>(LeaseLoad.startThreads(context, lockCalls));
    for (KeyspaceSpec spec : workload.keyspaces) {
      writers.addAll(
          KeyLoad.startThreads(
              context, spec, Objects.requireNonNull(keyspaces.get(spec.name)), random));
    }
    writers.addAll(new JobLoad(context, lockCalls, jobKeys).startThreads(random));
    writers.addAll(DispatchLoad.startThreads(context, random));
    return writers;
  }

  private void recordTimeline(
      LoadContext context, Supplier<Losses> totalLosses, int fromSecond, int toSecond)
      throws InterruptedException {
    for (int second = fromSecond; second < toSecond; second++) {
      EpochClock.sleepUntil(context.getOriginNanos() + (second + 1) * EpochClock.NANOS_PER_SECOND);
      context.throwIfFailed();
      Losses losses = totalLosses.get();
      timeline.add(
          context.getMetrics().takeRow(second).withLosses(losses.subtract(recordedLosses)));
      recordedLosses = losses;
      listener.onSecond(timeline.getLast());
    }
  }

  private static Duration getProcessCpuTime() {
    // Unlike ProcessHandle, this opens no file, so it works when connections use every descriptor.
    return Duration.ofNanos(
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime());
  }
}
