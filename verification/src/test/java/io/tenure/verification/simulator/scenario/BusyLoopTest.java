package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.LoopStall;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node whose event loop is late keeps its roles while that loop makes progress. */
class BusyLoopTest {
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedNode secondary = cluster.getSecondaries(0).getFirst();

  @BeforeEach
  void connectClient() {
    cluster.awaitResult(client.putAsync("key", "value"));
    cluster.runFor(ofSeconds(1));
  }

  @Test
  void keepsRolesThroughLongIteration() {
    PartitionConfig expected = cluster.getConfig(0);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess().setLoopStall(LoopStall.COMPUTING);
      CompletableFuture<Long> write = client.putAsync("key", "value");
      cluster.runFor(ofMillis(1400));
      node.getProcess().setLoopStall(LoopStall.NONE);
      cluster.awaitResult(write);
      cluster.runFor(ofSeconds(60));
    }
    assertThat(cluster.getConfig(0)).isEqualTo(expected);
  }

  @Test
  void replacesPrimaryWhoseLoopIsBlocked() {
    assertFailoverWithin(LoopStall.BLOCKED, ofMillis(1400));
  }

  @Test
  void replacesPrimaryWhoseLoopNeverEndsItsIteration() {
    assertFailoverWithin(LoopStall.COMPUTING, ofMillis(2300));
  }

  @ParameterizedTest
  @CsvSource({"BLOCKED,1100", "COMPUTING,2000"})
  void evictsSecondaryWhoseLoopMakesNoProgress(LoopStall stall, int maxMillis) {
    secondary.getProcess().setLoopStall(stall);
    assertThat(measureWrite()).isLessThan(ofMillis(maxMillis));
  }

  @Test
  void evictsBusySecondaryAtOnceWhenItIsPaused() {
    secondary.getProcess().setLoopStall(LoopStall.COMPUTING);
    cluster.runFor(ofMillis(150));
    secondary.pause();
    assertThat(measureWrite()).isLessThan(ofMillis(350));
  }

  @Test
  void replacesBusyPrimaryThatReceivesNothing() {
    cluster
        .getServers()
        .forEach(peer -> cluster.getNetwork().blockLink(peer.getMachine(), primary.getMachine()));
    for (int count = 0; count < 40; count++) {
      primary.getProcess().setLoopStall(LoopStall.COMPUTING);
      cluster.runFor(ofMillis(190));
      primary.getProcess().setLoopStall(LoopStall.NONE);
      cluster.runFor(ofMillis(10));
    }
    assertThat(cluster.getPrimary(0)).isNotEqualTo(primary);
  }

  @Test
  void confirmsNoReadByHeartbeats() {
    secondary.getProcess().setLoopStall(LoopStall.COMPUTING);
    CompletableFuture<?> read = client.getAsync("key");
    cluster.runFor(ofMillis(900));
    assertThat(read).isNotDone();
    secondary.getProcess().setLoopStall(LoopStall.NONE);
    cluster.runFor(ofMillis(20));
    assertThat(read).isCompleted();
  }

  private void assertFailoverWithin(LoopStall stall, Duration limit) {
    primary.getProcess().setLoopStall(stall);
    cluster.runFor(limit);
    assertThat(cluster.getPrimary(0)).isNotEqualTo(primary);
    cluster.awaitResult(client.putAsync("key", "value"));
  }

  private Duration measureWrite() {
    long startNanos = cluster.getNanos();
    cluster.awaitResult(client.putAsync("key", "value"));
    return Duration.ofNanos(cluster.getNanos() - startNanos);
  }
}
