package io.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Bounds;
import io.tenure.client.ClaimedKey;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.KeyValue;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.Limits;
import io.tenure.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A failing job and a stock, through a failover, a restart and two restores of real processes. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JobDurabilityTest {
  private static final String QUEUE = "{plant}/queue/";
  private static final String FAILING_NAME = "z".repeat(Limits.MAX_KEY_BYTES - QUEUE.length());
  private static final String DELAYED_JOB = QUEUE + "delayed";
  private static final String STOCK = "{plant}/stock";
  private static final String STATE = "{plant}/state";
  private static final DeadLetterPolicy POLICY = new DeadLetterPolicy(7, "{plant}/dead/");
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final LockOptions CRASHING_WORKER =
      LockOptions.ttl(Duration.ofSeconds(1)).waitUpTo(TIMEOUT).withoutRenewal();

  @TempDir Path directory;
  private long attemptCount;

  @Test
  void keepsAttemptsDelaysAndBounds() throws Exception {
    RestoreOptions options = new RestoreOptions();
    try (LocalCluster cluster = startCluster("first", 4, options);
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      client.put(QUEUE + FAILING_NAME, "bad");
      client.put(DELAYED_JOB, "later", PutOptions.defaults().delay(Duration.ofHours(1)));
      client.put(STATE, "0");
      client.increment(STOCK, POLICY.maxAttempts());
      runAttempt(client);
      // One of these kills ends the queue's primary.
      for (LocalProcess node : cluster.getNodes()) {
        node.kill();
        runAttempt(client);
        node.start();
        runCommand(cluster, "status", "--wait", "60s");
      }
      cluster.getNodes().forEach(LocalProcess::kill);
      for (LocalProcess node : cluster.getNodes()) {
        node.start();
      }
      cluster.awaitServing(TIMEOUT);
      runAttempt(client);
      options = createBackup(cluster, "first-backup");
    }
    try (LocalCluster cluster = startCluster("second", 7, options);
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      runAttempt(client);
      options = createBackup(cluster, "second-backup");
    }
    try (LocalCluster cluster = startCluster("third", 2, options);
        TenureClient client = TenureClient.connect(cluster.getEndpoints())) {
      client.retryLater(runAttempt(client, LockOptions.defaults()), Duration.ZERO);
      assertThat(client.claimNext(QUEUE, LockOptions.defaults(), POLICY)).isEmpty();
      assertThat(client.scan("").stream().map(KeyValue::key))
          .containsExactly(POLICY.prefix() + FAILING_NAME, DELAYED_JOB, STATE, STOCK);
      assertThatThrownBy(() -> client.increment(STOCK, -1, Bounds.atLeast(0)))
          .isInstanceOfSatisfying(
              ConditionFailedException.class,
              failure -> assertThat(failure.getKey()).isEqualTo(STOCK));
      assertThat(client.getAllAtomically(List.of(STOCK, STATE)).values())
          .map(KeyValue::valueAsString)
          .containsExactly("0", "7");
    }
  }

  private void runAttempt(TenureClient client) {
    runAttempt(client, CRASHING_WORKER);
  }

  private ClaimedKey runAttempt(TenureClient client, LockOptions options) {
    Map<String, KeyValue> values =
        client
            .transaction()
            .ifValue(STATE, Long.toString(attemptCount))
            .put(STATE, Long.toString(attemptCount + 1))
            .increment(STOCK, -1, Bounds.atLeast(0))
            .get(STOCK)
            .commitWithResult()
            .values();
    assertThat(values.values())
        .map(KeyValue::valueAsString)
        .containsExactly(Long.toString(POLICY.maxAttempts() - attemptCount));
    ClaimedKey job = client.claimNext(QUEUE, options, POLICY).orElseThrow();
    assertThat(job.entry().key()).isEqualTo(QUEUE + FAILING_NAME);
    assertThat(job.attempt()).isEqualTo(++attemptCount);
    return job;
  }

  private RestoreOptions createBackup(LocalCluster cluster, String name) {
    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = directory.resolve(name);
    options.holdersStopped = true;
    runCommand(cluster, "backup", options.backupDirectory.toString());
    return options;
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
    if (options.backupDirectory != null) {
      runCommand(cluster, "restore", options.backupDirectory.toString());
    }
    return cluster;
  }

  private static void runCommand(LocalCluster cluster, String... arguments) {
    String[] command =
        Stream.concat(Stream.of(arguments), Stream.of("--endpoints", cluster.getEndpoints()))
            .toArray(String[]::new);
    CommandResult.executeCommand(TenureCommand.createCommandLine(), command).requireExitCode(0);
  }
}
