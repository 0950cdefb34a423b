package io.tenure.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.bench.MemoryStore.Fault;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.load.Shard;
import io.tenure.bench.report.ResultFiles;
import io.tenure.bench.report.RunResult;
import io.tenure.bench.report.RunSummary;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.Workload;
import io.tenure.bench.workload.WorkloadParser;
import io.tenure.history.Fingerprints;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the whole generator against {@link MemoryStore}. The runs mostly sleep, so they are
 * concurrent.
 */
@Execution(ExecutionMode.CONCURRENT)
class BenchmarkTest {
  private static final ProgressListener NO_PROGRESS = new ProgressListener() {};
  private static final String WORKLOAD =
      """
      warmup: 0s
      duration: 1s
      keyspaces:
        - {name: order, keys: 100, rate: 2000, mix: {get: 60, put: 30, compare_and_set: 8, delete: 2}}
      leases: {workers: 5}
      jobs: {rate: 200, keyspace: order, locks: 300, period: 2s, mean_hold: 10ms, contended_fraction: 0.4, abandon_fraction: 0.1}
      readers:
        - {count: 2}
        - {crash_interval: 250ms, save_interval: 100ms}
        - {max_rate: 100}
        - {pause_at: 200ms, pause_for: 1h}
        - {start_delay: 1h}
      """;

  @TempDir Path directory;

  @Test
  void findsNoViolationInRepeatedRunsOnCorrectStore() throws Exception {
    MemoryStore store = new MemoryStore(4, Fault.NONE);
    for (int run = 0; run < 2; run++) {
      Set<String> steps = new TreeSet<>();
      ProgressListener listener =
          new ProgressListener() {
            @Override
            public void onProgress(String step, long doneCount, long totalCount) {
              steps.add(step);
            }
          };
      RunSummary summary =
          RunSummary.summarize(
              new Benchmark(store, parseWorkload(WORKLOAD), createOptions(), listener).run());

      assertThat(summary.violationExamples()).isEmpty();
      assertThat(summary.failures()).isZero();
      assertThat(summary.readersVerified()).isEqualTo(6);
      assertThat(summary.keysReadBack()).isGreaterThan(100);
      assertThat(summary.metrics().get("put").count()).isBetween(500L, 700L);
      assertThat(summary.metrics().get("fenced_put").rejected())
          .isPositive()
          .isEqualTo(summary.metrics().get("lock_takeover").count());
      assertThat(steps.contains("preload order")).isEqualTo(run == 0);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"UNKNOWN_OUTCOME", "OVERLOAD"})
  void reportsLegalFailuresAsInfiniteLatencyAndNotAsViolations(Fault fault) throws Exception {
    RunSummary summary =
        RunSummary.summarize(runWorkload(new MemoryStore(4, fault), WORKLOAD, createOptions()));

    assertThat(summary.violationExamples()).isEmpty();
    assertThat(summary.metrics().get("put").p50Ms()).isNotNull();
    assertThat(summary.metrics().get("put").p99Ms()).isNull();
    assertThat(summary.errors()).singleElement().asString().contains("injected");
  }

  @ParameterizedTest
  @CsvSource({
    "STALE_READ, STALE_READ",
    "CORRUPT_READ, CORRUPT_VALUE",
    "ABSENT_READ, STALE_READ",
    "APPLY_TWICE, FEED_COMPLETENESS",
    "APPLY_REFUSED, FEED_COMPLETENESS",
    "GRANT_HELD_LOCK, TWO_HOLDERS",
    "EXPIRE_EARLY, TWO_HOLDERS",
    "REUSE_TOKEN, TOKEN_ORDER",
    "IGNORE_FENCE, STALE_FENCED_WRITE",
    "FEED_GAP, FEED_COMPLETENESS",
    "FEED_DUPLICATE, FEED_COMPLETENESS",
    "FEED_REORDER, FEED_ORDER",
    "FEED_OMITS_RELEASES_FOR_ONE_READER, FEED_DIVERGENCE",
    "FEED_OMITS_RELEASES_FOR_ONE_READER, TWO_HOLDERS",
    "FEED_RESUME_SKIPS, FEED_COMPLETENESS"
  })
  void detectsFault(Fault fault, Check expectedCheck) throws Exception {
    RunResult result = runWorkload(new MemoryStore(4, fault), WORKLOAD, createOptions());
    assertThat(result.collectFindings().violationCounts()).containsKey(expectedCheck);
  }

  @Test
  void readBackDetectsLostWriteThatNoOtherReadObserved() throws Exception {
    RunResult result =
        runWorkload(
            new MemoryStore(4, Fault.FORGET_WRITE),
            "{warmup: 0s, duration: 1s, keyspaces: [{keys: 1000, rate: 1000, mix: {put: 1}}]}",
            createOptions());
    assertThat(result.collectFindings().violationCounts()).containsOnlyKeys(Check.LOST_WRITE);
  }

  @Test
  void reportsFailedReaderAsIncompleteCheck() throws Exception {
    RunSummary summary =
        RunSummary.summarize(
            runWorkload(new MemoryStore(4, Fault.FEED_FAILURE), WORKLOAD, createOptions()));
    assertThat(summary.readersVerified()).isZero();
    assertThat(summary.incompleteChecks()).hasSize(6);
  }

  @Test
  void closedLoopRacesOnFewKeysWithoutFalseViolation() throws Exception {
    RunSummary summary =
        RunSummary.summarize(
            runWorkload(
                new MemoryStore(4, Fault.NONE),
                "{warmup: 0s, duration: 1s, keyspaces: [{keys: 3, in_flight: 512, mix: {get: 5,"
                    + " put: 2, compare_and_set: 1, delete: 2}}]}",
                createOptions()));
    assertThat(summary.violationExamples()).isEmpty();
    assertThat(summary.metrics()).containsOnlyKeys("get", "put", "compare_and_set", "delete");
  }

  @Test
  void refusesKeyPrefixOfRunningBenchmark() {
    MemoryStore store = new MemoryStore(4, Fault.NONE);
    store
        .connect(createOptions().connection, 0)
        .acquireLock("bench/_control/shard-0", Duration.ofSeconds(10), Duration.ZERO)
        .join();
    assertThatThrownBy(() -> runWorkload(store, WORKLOAD, createOptions()))
        .hasMessageContaining("another run holds lock");
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "FEED_GAP, 0", "NONE, 1", "FEED_GAP, 1"})
  void mergeComparesReadersWithWritesOfAllShards(Fault fault, int readerShardCount)
      throws Exception {
    MemoryStore store = new MemoryStore(4, fault);
    Instant startAt = Instant.now();
    List<FutureTask<RunResult>> shards = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      BenchmarkOptions options = createOptions();
      options.shard = new Shard(index, 2);
      options.readerShardCount = readerShardCount;
      options.startAt = startAt;
      shards.add(new FutureTask<>(() -> runWorkload(store, WORKLOAD, options)));
      new Thread(shards.getLast()).start();
    }
    ResultFiles.writeShardResult(directory, shards.get(0).get());
    assertThatThrownBy(() -> ResultFiles.readResults(List.of(directory)))
        .hasMessageContaining("shards [1] are missing");
    assertThatThrownBy(() -> ResultFiles.prepareDirectory(directory, 0))
        .hasMessageContaining("earlier run");
    ResultFiles.writeShardResult(directory, shards.get(1).get());
    assertThat(RunSummary.summarize(shards.get(1).get()).metrics().containsKey("put"))
        .isEqualTo(readerShardCount == 0);

    RunResult merged = ResultFiles.readResults(List.of(directory));
    ResultFiles.writeMergedRun(List.of(directory), merged, directory);

    RunSummary summary = RunSummary.summarize(merged);
    assertThat(summary.violations() > 0)
        .as("%s", summary.violationExamples())
        .isEqualTo(fault == Fault.FEED_GAP);
    assertThat(summary.readersVerified()).isEqualTo(6);
    assertThat(summary.metrics().get("put").count()).isBetween(500L, 700L);
    assertThat(Files.readAllLines(directory.resolve("timeline.csv")).get(1)).startsWith("0,");
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,",
    "ABSENT_READ, LOST_WRITE",
    "REUSE_TOKEN, TOKEN_ORDER",
    "FEED_GAP, FEED_DIVERGENCE"
  })
  void verifierDetectsFaultAfterRun(Fault fault, Check expectedCheck) throws Exception {
    MemoryStore store = new MemoryStore(4, Fault.NONE);
    RunResult result = runWorkload(store, WORKLOAD, createOptions());
    RunNamespace namespace = new RunNamespace("bench/", result.identity().runId());
    StoreClient client = store.connect(createOptions().connection, 0);
    Reply finalRead = client.get(namespace.getJobKey(0)).join();
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    history.append(
        new LockCall(
            0, LockCall.Type.ACQUIRE, namespace.getJobLock(0), 0, 1, Outcome.OK, 2, 1000, 0, 2, 0));
    history.append(new HistoryEvent.WritesEnded(2));
    history.append(
        new KeyCall(
            0,
            KeyCall.Type.GET,
            namespace.getJobKey(0),
            3,
            4,
            Outcome.OK,
            Fingerprints.computeValueId(finalRead.value()),
            finalRead.version(),
            HistoryEvent.ANY_VERSION,
            "",
            0,
            0,
            0,
            0,
            HistoryEvent.SendOrder.NONE));
    store.fault = fault;

    RunVerifier.Verification verification =
        RunVerifier.verifyRun(history, result, client, NO_PROGRESS);

    if (expectedCheck == null) {
      assertThat(verification.findings().examples()).isEmpty();
      assertThat(verification.changeCount())
          .isPositive()
          .isEqualTo(result.streams().getFirst().countChanges());
      assertThat(RunVerifier.verifyRun(history, result, client, NO_PROGRESS))
          .isEqualTo(verification);
    } else {
      assertThat(verification.findings().violationCounts()).containsKey(expectedCheck);
    }
  }

  private static BenchmarkOptions createOptions() {
    BenchmarkOptions options = new BenchmarkOptions();
    options.seed = 1;
    return options;
  }

  private static Workload parseWorkload(String yaml) throws IOException {
    return WorkloadParser.parseWorkload("test", yaml.getBytes(StandardCharsets.UTF_8));
  }

  private static RunResult runWorkload(MemoryStore store, String yaml, BenchmarkOptions options)
      throws IOException, InterruptedException {
    return new Benchmark(store, parseWorkload(yaml), options, NO_PROGRESS).run();
  }
}
