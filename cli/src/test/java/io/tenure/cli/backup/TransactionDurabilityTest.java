package io.tenure.cli.backup;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Bounds;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.history.HistoryClock;
import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.HistoryWriter;
import io.tenure.history.RecordingClient;
import io.tenure.protocol.Keys;
import io.tenure.testing.CommandResult;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Transfers between partitions on real processes, through a failover, a restart, backups and
 * restores.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransactionDurabilityTest {
  private static final int PARTITION_COUNT = 16;
  private static final int WORKER_COUNT = 12;
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 60).mapToObj(i -> "account/" + i).toList();
  private static final List<String> REGISTERS =
      IntStream.range(0, 8).mapToObj(i -> "register/" + i).toList();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Semaphore transfers = new Semaphore(0);
  private final AtomicLong lastValue = new AtomicLong();
  private volatile boolean stopped;

  @TempDir Path directory;

  @Test
  void keepsTotalThroughFaultsBackupsAndRestores() throws Exception {
    Path history = Files.createDirectory(directory.resolve("history"));
    Path continuous = directory.resolve("continuous");
    List<Path> backups =
        IntStream.range(0, 3).mapToObj(i -> directory.resolve("backup-" + i)).toList();
    List<Instant> times = new ArrayList<>();
    try (LocalCluster cluster = startCluster("source", PARTITION_COUNT, new RestoreOptions());
        TenureClient client = TenureClient.connect(cluster.getEndpoints());
        HistoryWriter writer = new HistoryWriter(history, "workers", HistoryHeader.COMPLETE);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      HistoryRecorder recorder = new HistoryRecorder(writer, _ -> false);
      List<Future<?>> workers = new ArrayList<>();
      for (int i = 1; i <= WORKER_COUNT; i++) {
        RecordingClient recording = recorder.wrapClient(client, i, HistoryClock.SYSTEM);
        SplittableRandom random = new SplittableRandom(i);
        workers.add(executor.submit(() -> runWorker(client, recording, random)));
      }
      Process backup =
          JavaProcesses.createBuilder(
                  TenureCommand.class,
                  "backup",
                  continuous.toString(),
                  "--continuous",
                  "--endpoints",
                  cluster.getEndpoints())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("backup.log").toFile())
              .start();
      try {
        waitUntil(
            () -> Files.exists(continuous.resolve("chain-000000001").resolve(Manifest.FILE_NAME)));
        List<Fault> faults =
            List.of(
                () -> {},
                () -> cluster.getNodes().getFirst().kill(),
                () -> restartAllNodes(cluster));
        for (int i = 0; i < faults.size(); i++) {
          faults.get(i).injectFault();
          awaitTransfers(workers);
          times.add(Instant.now());
          runCommand(
              "backup",
              backups.get(i).toString(),
              "--timeout",
              "30s",
              "--endpoints",
              cluster.getEndpoints());
        }
        waitUntil(() -> isCompleteAt(continuous, times.getLast()));

      } finally {
        stopped = true;
        backup.destroyForcibly().waitFor();
      }
      for (Future<?> worker : workers) {
        worker.get();
      }
      assertThat(sumValues(client.getAllAtomically(ACCOUNTS).values())).isZero();
    }
    assertThat(runCommand("check", history.toString()))
        .containsPattern("strict serializability +held|held.*strict serializability");

    List<RestorePoint> points =
        new ArrayList<>(List.of(RestorePoint.selectLatest(Chain.readChains(continuous))));
    for (int i = 0; i < backups.size(); i++) {
      points.add(RestorePoint.selectLatest(Chain.readChains(backups.get(i))));
      for (int millis = 0; millis < 10; millis++) {
        points.add(
            RestorePoint.selectTime(
                Chain.readChains(continuous), times.get(i).minusMillis(millis)));
      }
    }
    for (RestorePoint point : points) {
      assertThat(readBalances(point).values().stream().mapToLong(Long::longValue).sum())
          .as("total at %s", point.getTime())
          .isZero();
    }
    checkRestore(continuous, times.getLast());
  }

  private interface Fault {
    void injectFault() throws Exception;
  }

  private void checkRestore(Path backup, Instant time) throws Exception {
    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = backup;
    try (LocalCluster cluster = startCluster("target", 5, options);
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      runCommand(
          "restore",
          backup.toString(),
          "--time",
          time.toString(),
          "--endpoints",
          cluster.getEndpoints());
      Map<String, KeyValue> accounts = client.getAllAtomically(ACCOUNTS);
      assertThat(accounts).hasSize(ACCOUNTS.size());
      assertThat(sumValues(accounts.values())).isZero();
      assertThat(client.scan(Keys.INTERNAL_PREFIX)).isEmpty();
    }
  }

  private static boolean isCompleteAt(Path backup, Instant time) {
    try {
      return Chain.getLatestEndTime(Chain.readChains(backup)).isAfter(time);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Map<String, Long> readBalances(RestorePoint point) throws Exception {
    Map<String, Long> balances = new HashMap<>();
    for (int partIndex = 0; partIndex < point.getNewestChain().listParts().size(); partIndex++) {
      point.readChanges(
          partIndex,
          new LongAdder(),
          change -> {
            if (ACCOUNTS.contains(change.key())) {
              balances.put(
                  change.key(), Long.parseLong(new String(change.value(), StandardCharsets.UTF_8)));
            }
          });
    }
    assertThat(balances).isNotEmpty();
    return balances;
  }

  private static void restartAllNodes(LocalCluster cluster) throws Exception {
    cluster.getNodes().forEach(LocalProcess::kill);
    for (LocalProcess node : cluster.getNodes()) {
      node.start();
    }
    cluster.awaitServing(TIMEOUT);
  }

  private void awaitTransfers(List<Future<?>> workers) throws Exception {
    transfers.drainPermits();
    while (!transfers.tryAcquire(300, 1, TimeUnit.SECONDS)) {
      for (Future<?> worker : workers) {
        if (worker.isDone()) {
          worker.get();
        }
      }
    }
  }

  private void runWorker(TenureClient client, RecordingClient recording, SplittableRandom random) {
    while (!stopped) {
      try {
        int choice = random.nextInt(20);
        if (choice == 0) {
          assertThat(sumValues(client.getAllAtomically(ACCOUNTS).values())).isZero();
        } else if (choice < 6) {
          useRegisters(client, recording, drawKeys(REGISTERS, random), random.nextBoolean());
        } else {
          List<String> keys = drawKeys(ACCOUNTS, random);
          Transaction transaction =
              client
                  .transaction()
                  .increment(keys.getFirst(), 1L - keys.size(), Bounds.atLeast(-50));
          keys.stream().skip(1).forEach(key -> transaction.increment(key, 1));
          transaction.commitWithResult();
          transfers.release();
        }
      } catch (TenureException | CompletionException _) {
        // A fault or a bound may fail a call, which then takes effect whole or not at all.
      }
    }
  }

  private void useRegisters(
      TenureClient client, RecordingClient recording, List<String> keys, boolean writes) {
    Transaction transaction = client.transaction();
    Map<String, Optional<byte[]>> values = new HashMap<>();
    for (String key : keys) {
      transaction.get(key);
      if (writes) {
        byte[] value = Long.toString(lastValue.incrementAndGet()).getBytes(StandardCharsets.UTF_8);
        values.put(key, Optional.of(value));
        transaction.put(key, value);
      }
    }
    recording
        .recordTransaction(
            keys,
            values,
            () -> transaction.commitWithResultAsync().thenApply(TransactionResult::values))
        .join();
  }

  private static List<String> drawKeys(List<String> keys, SplittableRandom random) {
    return random
        .ints(0, keys.size())
        .distinct()
        .limit(random.nextInt(2, 5))
        .mapToObj(keys::get)
        .toList();
  }

  private static long sumValues(Collection<KeyValue> entries) {
    return entries.stream().mapToLong(entry -> Long.parseLong(entry.valueAsString())).sum();
  }

  private LocalCluster startCluster(String name, int partitionCount, RestoreOptions options)
      throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.open(
            directory.resolve(name),
            ClusterLayout.createOnFreePorts(3, 1, partitionCount),
            Map.of(),
            List.of());
    cluster.start(options.createSettings(partitionCount, 3, ClusterSettings.DEFAULT_SCATTER_WIDTH));
    return cluster;
  }

  private static String runCommand(String... arguments) {
    return CommandResult.executeCommand(TenureCommand.createCommandLine(), arguments)
        .requireExitCode(ExitCodes.SUCCESS)
        .getAllOutput();
  }
}
