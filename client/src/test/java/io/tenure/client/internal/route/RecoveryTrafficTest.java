package io.tenure.client.internal.route;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.request.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Slow calls must cause few extra packets, because thousands of clients have them at once. */
class RecoveryTrafficTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();

  @Test
  void stalledCallProbesItsReplicasRarely() {
    var put = client.putAsync(cluster.getKey(0), "a");
    cluster.simulation.runFor(ofMillis(1_900));

    assertThat(put).isNotDone();
    assertThat(cluster.nodes.get(0).probeCount).isEqualTo(1);
    assertThat(cluster.nodes.subList(1, 3))
        .allSatisfy(
            secondary -> {
              assertThat(secondary.routeWatches).hasSize(1);
              assertThat(secondary.probeCount).isZero();
            });
  }

  @Test
  void keepsTheConnectionToANodeThatPausesForSeconds() {
    writeWithDelay(0, Duration.ZERO);
    cluster.nodes.get(0).process.pause();
    var put = client.putAsync(cluster.getKey(0), "a");
    cluster.simulation.runFor(ofSeconds(4));
    cluster.nodes.get(0).process.resume();
    cluster.await(put);

    assertThat(client.getStatistics().connectionsReopened()).isZero();
  }

  @Test
  void reopensOnlyAConnectionWithUnansweredFramesAfterItsNodeWasDown() {
    writeWithDelay(0, Duration.ZERO);
    writeWithDelay(3, Duration.ZERO);
    cluster.script = attempt -> attempt.nodeId() == 0 ? null : new Result.Written(1, 0);
    var put = client.putAsync(cluster.getKey(0), "a");
    cluster.simulation.runFor(ofMillis(50));
    cluster.nodes.get(0).process.pause();
    cluster.markNodeDown(0);
    cluster.markNodeDown(3);
    cluster.promoteNode(0, 1);
    cluster.await(put);
    cluster.simulation.runFor(ofSeconds(10));

    cluster.nodes.get(0).process.resume();
    cluster.promoteNode(1, 0);
    writeWithDelay(3, Duration.ZERO);
    assertThat(client.getStatistics().connectionsReopened()).isZero();
    writeWithDelay(1, Duration.ZERO);
    assertThat(client.getStatistics().connectionsReopened()).isOne();
  }

  @Test
  void watchesNoPartitionWhileAllResponsesAreEquallySlow() {
    for (int count = 0; count < 20; count++) {
      writeWithDelay(0, ofMillis(600));
    }
    writeWithDelay(3, ofMillis(600));
    assertThat(cluster.nodes.get(4).routeWatches).isEmpty();

    for (int count = 0; count < 20; count++) {
      writeWithDelay(0, Duration.ZERO);
    }
    writeWithDelay(3, ofMillis(600));
    assertThat(cluster.nodes.get(4).routeWatches).hasSize(1);
  }

  @Test
  void watchesSoonAfterSlowResponsesHaveEnded() {
    for (int count = 0; count < 20; count++) {
      writeWithDelay(0, ofMillis(600));
    }
    writeWithDelay(3, ofMillis(900));
    assertThat(cluster.nodes.get(4).routeWatches).hasSize(1);
  }

  @Test
  void limitsWatchesUntilTheyFindNewPrimaries() {
    ScriptedCluster large = new ScriptedCluster(600);
    large.placePartitions();
    TenureClient largeClient = large.connect();
    for (int partition = 0; partition < ScriptedCluster.NODE_COUNT; partition++) {
      large.script = attempt -> new Result.Written(1, 0);
      large.await(largeClient.putAsync(large.getKey(partition), "a"));
    }
    large.nodes.get(0).process.pause();
    List<Integer> partitions = IntStream.range(0, 100).map(i -> 6 * i).boxed().toList();
    var puts = partitions.stream().map(i -> largeClient.putAsync(large.getKey(i), "a")).toList();
    large.simulation.runFor(ofSeconds(1));
    assertThat(large.nodes.get(1).routeWatches).hasSizeBetween(1, 20);

    partitions.forEach(partition -> large.promoteNode(partition, 1));
    large.simulation.runFor(ofMillis(20));
    assertThat(puts).allMatch(CompletableFuture::isDone);
  }

  private void writeWithDelay(int partition, Duration delay) {
    cluster.script =
        attempt -> {
          cluster
              .nodes
              .get(attempt.nodeId())
              .process
              .getEventLoop()
              .schedule(delay.toNanos(), () -> attempt.sendResult(new Result.Written(1, 0)));
          return null;
        };
    cluster.await(client.putAsync(cluster.getKey(partition), "a"));
  }
}
