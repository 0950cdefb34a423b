package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.server.raft.StoreRecovery;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The runbook's steps for managers that have lost their disks or committed entries (R17). */
class ManagerRecoveryTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 512})
  void rebuildsTheGroupFromItsOnlyStore(int snapshotInterval) throws IOException {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, spec -> spec.managerSnapshotInterval = snapshotInterval);
    SimulatedManager survivor = cluster.awaitManagerLeader();
    cluster.getManagers().forEach(SimulatedManager::losePower);
    recoverGroup(cluster, survivor);
    assertFailoverWorks(cluster);
  }

  @Test
  void staysHaltedUntilTheGroupIsRebuiltFromACompleteStore() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    List<SimulatedManager> managers = cluster.getManagers();
    List<SimulatedServer.Backup> oldDisks =
        managers.stream().map(SimulatedManager::takeBackup).toList();
    assertFailoverWorks(cluster);
    SimulatedManager leader = cluster.awaitManagerLeader();
    SimulatedServer.Backup completeDisk = leader.takeBackup();
    List<Throwable> failures = new ArrayList<>();
    cluster.getSimulation().setFailureHandler((_, failure) -> failures.add(failure));

    managers.forEach(SimulatedManager::kill);
    oldDisks.forEach(SimulatedServer.Backup::restoreDisk);
    managers.forEach(SimulatedManager::start);
    assertHalted(cluster, failures);

    // The halt is in the log, so it needs no node to recur.
    cluster.getNodes().forEach(node -> node.pause());
    managers.forEach(SimulatedManager::restart);
    assertHalted(cluster, failures);
    cluster.getNodes().forEach(node -> node.resume());

    // The nodes reject a store that lacks the entries.
    managers.forEach(SimulatedManager::kill);
    recoverGroup(cluster, leader);
    assertHalted(cluster, failures);

    managers.forEach(SimulatedManager::kill);
    completeDisk.restoreDisk();
    recoverGroup(cluster, leader);
    assertFailoverWorks(cluster);
    assertThat(failures).isEmpty();
  }

  /** Only some schedules expose a manager that runs on the old store, so this has several seeds. */
  @Test
  void waitsForItsPeersAfterRollbackToTheRecoveredStore() throws IOException {
    for (long seed = 1; seed <= 10; seed++) {
      rollBackToRecoveredStore(seed, 3, 60);
    }
  }

  /** The old disk lists its manager as the only voter. */
  @ParameterizedTest
  @CsvSource({"3,0", "5,0", "5,60"})
  void toleratesRollbackToTheRecoveredStore(int managerCount, int peerDowntimeSeconds)
      throws IOException {
    rollBackToRecoveredStore(1, managerCount, peerDowntimeSeconds);
  }

  private static void rollBackToRecoveredStore(long seed, int managerCount, int peerDowntimeSeconds)
      throws IOException {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(seed, spec -> spec.managerCount = managerCount);
    List<SimulatedManager> managers = cluster.getManagers();
    SimulatedManager survivor = cluster.awaitManagerLeader();
    managers.forEach(SimulatedManager::losePower);
    recoverStore(survivor);
    SimulatedServer.Backup recoveredDisk = survivor.takeBackup();
    startGroup(cluster, survivor);
    assertFailoverWorks(cluster);

    managers.forEach(SimulatedManager::kill);
    recoveredDisk.restoreDisk();
    survivor.start();
    cluster.runFor(Duration.ofSeconds(peerDowntimeSeconds));
    managers.stream().filter(manager -> !manager.equals(survivor)).forEach(SimulatedManager::start);
    assertFailoverWorks(cluster);
  }

  @Test
  void keepsStoreWithCommittedEntriesThatTheRecoveredGroupLacks() throws IOException {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    List<SimulatedManager> managers = cluster.getManagers();
    SimulatedServer.Backup oldDisk = managers.getFirst().takeBackup();
    assertFailoverWorks(cluster);
    cluster.runFor(Duration.ofMinutes(2));
    cluster.getNodes().forEach(node -> node.pause());
    managers.forEach(SimulatedManager::kill);
    List<Throwable> failures = new ArrayList<>();
    cluster.getSimulation().setFailureHandler((_, failure) -> failures.add(failure));

    oldDisk.restoreDisk();
    recoverStore(managers.getFirst());
    managers.forEach(SimulatedManager::start);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(failures)
        .hasSize(2)
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("Keep this manager's"));

    failures.clear();
    managers.getFirst().kill();
    cluster.getNodes().forEach(node -> node.resume());
    recoverGroup(cluster, managers.getLast());
    assertFailoverWorks(cluster);
    assertThat(failures).isEmpty();
  }

  private static void recoverGroup(SimulatedCluster cluster, SimulatedManager survivor)
      throws IOException {
    recoverStore(survivor);
    startGroup(cluster, survivor);
  }

  private static void recoverStore(SimulatedManager survivor) throws IOException {
    try (StoreRecovery recovery =
        StoreRecovery.openStore(survivor.getMachine().getDirectory("raft"))) {
      assertThat(recovery.replayLog().isPlaced()).isTrue();
      recovery.removeOtherMembers();
    }
  }

  private static void startGroup(SimulatedCluster cluster, SimulatedManager survivor) {
    for (SimulatedManager manager : cluster.getManagers()) {
      if (!manager.equals(survivor)) {
        manager.wipeDisk();
      }
      manager.start();
    }
  }

  private static void assertHalted(SimulatedCluster cluster, List<Throwable> failures) {
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getManagers()).noneMatch(SimulatedManager::isLeader);
    assertThat(failures)
        .isNotEmpty()
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("lost committed entries"));
    failures.clear();
  }

  /** Restarts the manager leader and then the primary, which needs all three managers to vote. */
  private static void assertFailoverWorks(SimulatedCluster cluster) {
    cluster.runUntil(() -> cluster.getManagers().stream().allMatch(SimulatedManager::isCurrent));
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedManager leader = cluster.awaitManagerLeader();
    leader.kill();
    TenureClient client = cluster.connectClient().getApi();
    long version = cluster.awaitResult(client.putAsync("key", "value"));
    cluster.getPrimary(0).restart();
    assertThat(cluster.awaitResult(client.getAsync("key")).orElseThrow().version())
        .isEqualTo(version);
    leader.start();
    cluster.awaitHealthy();
    cluster.runFor(Duration.ofSeconds(2));
  }
}
