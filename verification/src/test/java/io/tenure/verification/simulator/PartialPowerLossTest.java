package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartialPowerLossTest {
  /**
   * Replica 0 is the old primary. With an uncommitted record, it has the longest log and is
   * promoted.
   */
  @ParameterizedTest
  @CsvSource({
    "0,1,false,false",
    "1,0,false,false",
    "1,2,false,false",
    "2,1,false,false",
    "0,1,true,false",
    "0,1,true,true"
  })
  void countsOutageWhenOneRestartedReplicaKeptPower(
      int unpoweredIndex, int poweredIndex, boolean uncommittedRecord, boolean secondOutage) {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    SimulatedClient holder = cluster.connectClient();
    List<SimulatedNode> replicas = new ArrayList<>(cluster.getSecondaries(0));
    replicas.addFirst(cluster.getPrimary(0));
    cluster.awaitResult(
        holder
            .getApi()
            .acquireLockAsync("lock", LockOptions.ttl(Duration.ofSeconds(30)).withoutRenewal()));
    long grantNanos = cluster.getNanos();
    if (uncommittedRecord) {
      cluster
          .getSecondaries(0)
          .forEach(secondary -> cluster.blockLink(replicas.getFirst(), secondary));
      var _ = holder.getApi().putAsync("key", "value");
    }
    cluster.runFor(Duration.ofMillis(50));
    replicas.get(unpoweredIndex).losePower();
    replicas.forEach(SimulatedNode::kill);
    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(15));
    replicas.get(unpoweredIndex).start();
    replicas.get(poweredIndex).start();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.awaitResult(
        cluster.getOperator().declareLost(replicas.get(3 - unpoweredIndex - poweredIndex)));
    cluster.runUntil(() -> cluster.isServing(0));
    if (secondOutage) {
      // Only the primary, which adopted its time from the other replica, keeps power now.
      cluster.awaitResult(holder.getApi().putAsync("other key", "value"));
      replicas.get(poweredIndex).losePower();
      replicas.forEach(SimulatedNode::kill);
      cluster.runFor(Duration.ofSeconds(5));
      replicas.get(unpoweredIndex).start();
      replicas.get(poweredIndex).start();
      // A new client fails at once if every endpoint refuses its connection.
      cluster.runUntil(() -> replicas.get(poweredIndex).findReplicas() != null);
    }

    cluster.awaitResult(
        cluster
            .connectClient()
            .getApi()
            .acquireLockAsync("lock", LockOptions.defaults().waitUpTo(Duration.ofMinutes(1))));
    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(Duration.ofMillis(29_900), Duration.ofMillis(30_560));
  }

  /** The snapshot's last record is 15 s old, and no later append brings a clock sample. */
  @Test
  void countsOutageByReplicaThatRestartedRightAfterSnapshotInstall() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.retentionBytes = 1024);
    TenureClient client = cluster.connectClient().getApi();
    SimulatedNode primary = cluster.getPrimary(0);
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    SimulatedServer.Backup backup = learner.takeBackup();
    cluster.getSecondaries(0).getLast().kill();
    for (int i = 0; i < 60; i++) {
      cluster.awaitResult(client.putAsync("key-" + i, new byte[2_000]));
    }
    cluster.awaitResult(
        client.acquireLockAsync("lock", LockOptions.ttl(Duration.ofSeconds(30)).withoutRenewal()));
    long grantNanos = cluster.getNanos();
    cluster.runFor(Duration.ofSeconds(15));
    learner.kill();
    backup.restoreDisk();
    learner.start();
    cluster.runUntil(() -> cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED) == 1);
    primary.losePower();
    learner.restart();
    primary.start();

    cluster.awaitResult(
        client.acquireLockAsync("lock", LockOptions.defaults().waitUpTo(Duration.ofMinutes(1))));

    assertThat(Duration.ofNanos(cluster.getNanos() - grantNanos))
        .isBetween(Duration.ofMillis(29_900), Duration.ofMillis(30_560));
  }

  @Test
  void countsUptimeWhileRebootedReplicaWaitsForAnother() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    SimulatedClient client = cluster.connectClient();
    cluster.runFor(Duration.ofSeconds(25));
    cluster.awaitResult(
        client
            .getApi()
            .acquireLockAsync("lock", LockOptions.ttl(Duration.ofSeconds(10)).withoutRenewal()));
    SimulatedNode primary = cluster.getPrimary(0);
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    primary.start();
    cluster.runFor(Duration.ofSeconds(11));
    secondaries.forEach(SimulatedNode::start);
    cluster.awaitHealthy();
    assertThat(
            cluster
                .awaitResult(client.getApi().acquireLockAsync("lock", LockOptions.defaults()))
                .isHeld())
        .isTrue();
  }
}
