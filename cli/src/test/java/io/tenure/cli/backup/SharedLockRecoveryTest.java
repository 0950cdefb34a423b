package io.tenure.cli.backup;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.history.GrantRecorder;
import io.tenure.history.HistoryClock;
import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.HistoryWriter;
import io.tenure.history.RecordingClient;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Permits and lock sets on real processes, through a failover, a restart of all nodes and a
 * restore.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedLockRecoveryTest {
  private static final int WORKER_COUNT = 8;
  private static final int PARTITION_COUNT = 8;
  private static final LockOptions LONG_PERIOD = LockOptions.ttl(Duration.ofHours(1));
  private static final LockOptions JOB =
      LockOptions.ttl(Duration.ofSeconds(5)).waitUpTo(Duration.ofSeconds(2));

  private final Semaphore finishedJobs = new Semaphore(0);
  private volatile boolean stopped;

  @TempDir Path directory;

  @Test
  void keepsCapacitiesAndSetsThroughFaultsAndRestore() throws Exception {
    Path backup = directory.resolve("backup");
    List<String> setNames = List.of("kept/a", "kept/b", "kept/c", "kept/d");
    long lastToken;
    try (LocalCluster cluster = startCluster("source", new RestoreOptions());
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      client.acquireLock("kept/permits", LONG_PERIOD.permits(2));
      lastToken = client.acquireLock("kept/permits", LONG_PERIOD.permits(2)).fencingToken();
      LockSet keptSet = client.acquireAll(setNames, LONG_PERIOD);
      List<Long> keptTokens = listTokens(client, "kept/");

      runJobsThroughFaults(cluster, client);

      assertThat(listTokens(client, "kept/")).hasSize(6).isEqualTo(keptTokens);
      assertThatThrownBy(() -> client.acquireLock("kept/permits", LONG_PERIOD.permits(2)))
          .isInstanceOf(LockHeldException.class);
      client.transaction().fencedBy(keptSet).put("result", "done").commit();
      runCommand("backup", backup.toString(), "--endpoints", cluster.getEndpoints());
    }
    assertThat(runCommand("check", directory.resolve("history").toString()))
        .containsPattern("capacity +held|held.*capacity");

    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = backup;
    options.holdersStopped = true;
    try (LocalCluster cluster = startCluster("target", options);
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      runCommand("restore", backup.toString(), "--endpoints", cluster.getEndpoints());
      assertThat(client.get("result")).isPresent();
      assertThat(client.listLocks("")).isEmpty();
      assertThat(client.checkToken("kept/permits", lastToken)).isFalse();
      assertThat(client.acquireLock("kept/permits", LONG_PERIOD.permits(5)).fencingToken())
          .isGreaterThan(lastToken);
      assertThat(client.acquireAll(setNames, LONG_PERIOD).isHeld()).isTrue();
    }
  }

  private void runJobsThroughFaults(LocalCluster cluster, TenureClient client) throws Exception {
    Path history = Files.createDirectory(directory.resolve("history"));
    try (HistoryWriter writer = new HistoryWriter(history, "workers", HistoryHeader.COMPLETE);
        ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT)) {
      HistoryRecorder recorder = new HistoryRecorder(writer, _ -> true);
      List<Future<?>> workers = new ArrayList<>();
      for (int i = 1; i <= WORKER_COUNT; i++) {
        RecordingClient recording = recorder.wrapClient(client, i, HistoryClock.SYSTEM);
        SplittableRandom random = new SplittableRandom(i);
        workers.add(executor.submit(() -> runJobs(client, recording, random)));
      }
      try {
        awaitJobs();
        cluster.getNodes().getFirst().kill();
        awaitJobs();
        cluster.getNodes().forEach(LocalProcess::kill);
        for (LocalProcess node : cluster.getNodes()) {
          node.start();
        }
        awaitJobs();
      } finally {
        stopped = true;
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
      waitUntil(() -> client.listLocks("job/").isEmpty());
    }
  }

  private void awaitJobs() throws InterruptedException {
    finishedJobs.drainPermits();
    finishedJobs.acquire(100);
  }

  private void runJobs(TenureClient client, RecordingClient recording, SplittableRandom random) {
    while (!stopped) {
      Map<String, LockMode> modesByName =
          Map.of(
              "job/machine-" + random.nextInt(6),
              LockMode.EXCLUSIVE,
              "job/recipe",
              random.nextInt(10) == 0 ? LockMode.EXCLUSIVE : LockMode.SHARED,
              "job/furnace",
              LockMode.ofPermits(3, random.nextInt(1, 3)));
      try (LockSet locks = client.acquireAll(modesByName, JOB)) {
        GrantRecorder grants = new GrantRecorder(recording, locks, locks.grants(), modesByName);
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        grants.recordEnd();
        finishedJobs.release();
      } catch (TenureException _) {
        // A fault may fail an acquisition, which must then leave no lock held.
      }
    }
  }

  private static List<Long> listTokens(TenureClient client, String prefix) {
    return client.listLocks(prefix).stream()
        .flatMap(lock -> lock.grants().stream())
        .map(LockInfo.Grant::fencingToken)
        .toList();
  }

  private LocalCluster startCluster(String name, RestoreOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.open(
            directory.resolve(name),
            ClusterLayout.createOnFreePorts(3, 1, PARTITION_COUNT),
            Map.of(),
            List.of());
    cluster.start(
        options.createSettings(PARTITION_COUNT, 3, ClusterSettings.DEFAULT_SCATTER_WIDTH));
    return cluster;
  }

  private static String runCommand(String... arguments) {
    return CommandResult.executeCommand(TenureCommand.createCommandLine(), arguments)
        .requireExitCode(ExitCodes.SUCCESS)
        .getAllOutput();
  }
}
