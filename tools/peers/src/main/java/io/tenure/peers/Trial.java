package io.tenure.peers;

import io.tenure.bench.Benchmark;
import io.tenure.bench.BenchmarkOptions;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.load.ClientPool;
import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.load.Shard;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.workload.ReaderSpec;
import io.tenure.bench.workload.Workload;
import io.tenure.peers.cluster.Cluster;
import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerDriver;
import io.tenure.peers.report.Measurement;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/**
 * Runs the selected cases on one new cluster. Each trial is a process of its own, so no client
 * library's threads or compiled code affect another system's figures.
 */
final class Trial {
  private static final String KEY_PREFIX = "bench/";

  /**
   * Its hash tag confines a load to one Tenure partition, for which the paused node is only a
   * secondary.
   */
  private static final String SINGLE_PARTITION_KEY_PREFIX = "{one}/";

  private static final Duration INITIAL_WARMUP = Duration.ofSeconds(8);
  private static final double INITIAL_FACTORY_RATE = 75_000;
  private static final double MIN_FACTORY_RATE = 4000;
  private static final double MIN_MIXED_RATE = 500;
  private static final double INITIAL_FRACTION_OF_SATURATION = 0.5;

  private final CompareOptions options;
  private final StoreSystem system;
  private final int repeat;
  private final Cluster cluster;
  private final CaseWorkloads workloads;

  private Trial(CompareOptions options, StoreSystem system, int repeat, Cluster cluster) {
    this.options = options;
    this.system = system;
    this.repeat = repeat;
    this.cluster = cluster;
    this.workloads = new CaseWorkloads(options, system);
  }

  /**
   * {@code arguments} are the system, the repeat number, the index of the CPU set and then the
   * command's own.
   */
  public static void main(String[] arguments) {
    CompareOptions options = new CompareOptions();
    options.createParser().parseArgs(Arrays.copyOfRange(arguments, 3, arguments.length));
    StoreSystem system = StoreSystem.valueOf(arguments[0]);
    int repeat = Integer.parseInt(arguments[1]);
    int cpuSetIndex = Integer.parseInt(arguments[2]);
    ClusterSpec spec =
        new ClusterSpec(
            system.getExecutable(options),
            options.getTrialDirectory(system, repeat),
            options.cpuSets.get(cpuSetIndex),
            options.basePort + cpuSetIndex * ClusterSpec.PORT_COUNT,
            Objects.requireNonNullElse(options.partitionCount, system.partitionCount));
    Cluster cluster = system.createCluster(spec, options);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    try {
      new Trial(options, system, repeat, cluster).runCases();
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      LoggerFactory.getLogger(Trial.class).error("the trial failed", e);
      System.out.printf("%s %d: %s%n", system, repeat, e);
      System.exit(1);
    }
  }

  private void runCases() throws IOException, InterruptedException {
    cluster.startProcesses();
    cluster.awaitHealthy();
    double saturationRate = warmUpCluster(BenchmarkCase.MIXED, 0);
    for (BenchmarkCase benchmarkCase : options.listCases(system)) {
      cluster.prepareCase(benchmarkCase);
      cluster.awaitHealthy();
      switch (benchmarkCase) {
        case MIXED -> saturationRate = measureCase(benchmarkCase, 0);
        case MIXED_P99 ->
            searchRate(
                benchmarkCase, saturationRate * INITIAL_FRACTION_OF_SATURATION, MIN_MIXED_RATE);
        case FACTORY -> {
          // A first probe that fails on uncompiled code would cap the whole search.
          warmUpCluster(benchmarkCase, INITIAL_FACTORY_RATE);
          searchRate(benchmarkCase, INITIAL_FACTORY_RATE, MIN_FACTORY_RATE);
        }
        case SECONDARY_PAUSED, PRIMARY_PAUSED, PRIMARY_KILLED ->
            measureCase(benchmarkCase, options.stallRate);
        default -> measureCase(benchmarkCase, 0);
      }
    }
  }

  /** Lets the JVMs compile the code of {@code benchmarkCase}, and returns the achieved rate. */
  private double warmUpCluster(BenchmarkCase benchmarkCase, double rate)
      throws IOException, InterruptedException {
    Workload workload = workloads.createWorkload(benchmarkCase, rate);
    workload.warmup = INITIAL_WARMUP;
    workload.duration = Duration.ofSeconds(1);
    return (double)
        RunSummary.summarize(
                new Benchmark(
                        cluster.createDriver(benchmarkCase),
                        workload,
                        createRunOptions(benchmarkCase),
                        new ProgressListener() {})
                    .run())
            .opsPerSecond();
  }

  private void searchRate(BenchmarkCase benchmarkCase, double initialRate, double minRate)
      throws IOException, InterruptedException {
    if (options.fixedRate != null) {
      measureCase(benchmarkCase, options.fixedRate);
    } else {
      RateSearch.findHighestRate(
          initialRate, minRate, rate -> measureCase(benchmarkCase, rate) > 0);
    }
  }

  private RunMonitor.Fault createFault(BenchmarkCase benchmarkCase)
      throws IOException, InterruptedException {
    int primaryIndex = cluster.findPrimary(SINGLE_PARTITION_KEY_PREFIX);
    int serverIndex =
        benchmarkCase == BenchmarkCase.SECONDARY_PAUSED
            ? (primaryIndex + 1) % CpuSet.SERVER_COUNT
            : primaryIndex;
    return new RunMonitor.Fault(
        Cluster.getServerName(serverIndex), benchmarkCase != BenchmarkCase.PRIMARY_KILLED);
  }

  /** Each instance has a new random seed. */
  private BenchmarkOptions createRunOptions(BenchmarkCase benchmarkCase) {
    BenchmarkOptions runOptions = new BenchmarkOptions();
    runOptions.connection =
        new ConnectOptions(cluster.getEndpoints(), runOptions.connection.callTimeout());
    boolean singlePartition =
        benchmarkCase == BenchmarkCase.SECONDARY_PAUSED && system == StoreSystem.TENURE;
    runOptions.keyPrefix = singlePartition ? SINGLE_PARTITION_KEY_PREFIX : KEY_PREFIX;
    runOptions.skipPreload = benchmarkCase == BenchmarkCase.INSERT;
    return runOptions;
  }

  /** Runs the case once, records the measurement and returns its value. */
  private double measureCase(BenchmarkCase benchmarkCase, double rate)
      throws IOException, InterruptedException {
    Workload workload = workloads.createWorkload(benchmarkCase, rate);
    BenchmarkOptions runOptions = createRunOptions(benchmarkCase);
    Driver driver = cluster.createDriver(benchmarkCase);
    RunMonitor monitor =
        new RunMonitor(
            cluster.getProcesses(),
            options.durationSeconds,
            benchmarkCase.hasFault() ? createFault(benchmarkCase) : null);
    RunSummary summary;
    try (ClientPool subscribers = new ClientPool(runOptions.connection)) {
      if (benchmarkCase == BenchmarkCase.READERS && driver instanceof PeerDriver) {
        for (StoreClient client :
            subscribers.connectAll(driver, Shard.ONLY, CaseWorkloads.READER_COUNT)) {
          ((PeerClient) client).subscribeToChanges(KEY_PREFIX, monitor::addNotifications);
        }
      } else if (benchmarkCase == BenchmarkCase.READERS) {
        ReaderSpec readers = new ReaderSpec();
        readers.count = CaseWorkloads.READER_COUNT;
        workload.readers = List.of(readers);
      }
      summary = RunSummary.summarize(new Benchmark(driver, workload, runOptions, monitor).run());
    }
    Double deliveredFraction = null;
    if (benchmarkCase == BenchmarkCase.READERS) {
      double deliveryRate =
          driver instanceof PeerDriver
              ? monitor.getNotificationRate()
              : CaseValues.getRate(summary, Metric.FEED_LAG);
      deliveredFraction =
          deliveryRate / CaseWorkloads.READER_COUNT / CaseValues.getRate(summary, Metric.PUT);
    }
    Measurement measurement =
        new Measurement(
            system.toString(),
            benchmarkCase,
            repeat,
            CaseValues.computeValue(benchmarkCase, summary),
            Math.round(rate),
            monitor.getServerCores(),
            monitor.getServerCores() * 1e6 / Math.max(1, summary.opsPerSecond()),
            deliveredFraction,
            summary);
    measurement.appendTo(options.getResultFile());
    printProgress(measurement);
    return measurement.value();
  }

  private void printProgress(Measurement measurement) {
    RunSummary summary = measurement.summary();
    System.out.printf(
        Locale.ROOT,
        "%tT %-9s %d %-16s %,12.2f | %,9d operations/s, p99 %.1f ms, servers %.1f cores (%.1f"
            + " us/operation), generator %.1f cores, %d failures, %d violations%n",
        System.currentTimeMillis(),
        system,
        repeat,
        measurement.benchmarkCase(),
        measurement.value(),
        summary.opsPerSecond(),
        CaseValues.findHighestMillis(summary, RunSummary.MetricSummary::p99Ms),
        measurement.serverCores(),
        measurement.serverMicrosPerOperation(),
        summary.generatorCores(),
        summary.failures(),
        summary.violations());
  }
}
