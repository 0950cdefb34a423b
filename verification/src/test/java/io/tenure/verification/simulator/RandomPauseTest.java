package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Pauses nodes at random while one writer per partition measures its stalls. */
class RandomPauseTest {
  private static final int PARTITION_COUNT = 6;
  private static final long MIN_STALL_MILLIS = 50;

  private record Outcome(
      long evictionCount, long failoverCount, long stalledMillis, long longestStallMillis) {}

  @Test
  void shortPausesEvictNobody() {
    Outcome outcome = runPauses(1, true, 3, 100, 100);
    assertThat(outcome.longestStallMillis).isPositive();
    assertThat(outcome.evictionCount + outcome.failoverCount).isZero();
  }

  @Test
  void evictsTheOnlyNodeThatPauses() {
    assertThat(runPauses(1, true, 1, 300, 900).evictionCount).isPositive();
  }

  @Test
  void toleratesPausesOfAllNodes() {
    assertThat(runPauses(1, true, 3, 300, 900).evictionCount)
        .isLessThan(runPauses(1, false, 3, 300, 900).evictionCount / 2);
  }

  @Test
  void delaysFailoverAfterPausesOfMostNodes() {
    SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    assertThat(isMarkedDownByPause(cluster, 0, 900)).isTrue();
    assertThat(isMarkedDownByPause(cluster, 1, 900)).isTrue();
    assertThat(isMarkedDownByPause(cluster, 2, 900)).isFalse();
    assertThat(isMarkedDownByPause(cluster, 2, 3300)).isTrue();
    cluster.runFor(Duration.ofSeconds(25));
    assertThat(isMarkedDownByPause(cluster, 0, 900)).isTrue();
  }

  private static boolean isMarkedDownByPause(
      SimulatedCluster cluster, int nodeId, long pauseMillis) {
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode(nodeId).pause();
    cluster.runFor(Duration.ofMillis(pauseMillis));
    cluster.getNode(nodeId).resume();
    return !cluster.getMap().getNode(nodeId).up();
  }

  /** Compares fixed and adaptive timeouts. */
  public static void main(String[] arguments) {
    for (int[] pauses : new int[][] {{3, 100, 100}, {1, 300, 900}, {3, 300, 900}, {3, 500, 1900}}) {
      for (boolean adaptive : List.of(false, true)) {
        for (long seed = 11; seed <= 13; seed++) {
          System.out.printf(
              "%s adaptive=%s %s%n",
              Arrays.toString(pauses),
              adaptive,
              runPauses(seed, adaptive, pauses[0], pauses[1], pauses[2]));
        }
      }
    }
  }

  private static Outcome runPauses(
      long seed, boolean adaptive, int pausingNodeCount, int minPauseMillis, int maxPauseMillis) {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            seed,
            spec -> {
              spec.partitionCount = PARTITION_COUNT;
              spec.nodeSettings.adaptiveTimeouts = adaptive;
            });
    TenureClient client = cluster.connectClient().getApi();
    LongSummaryStatistics stalls = new LongSummaryStatistics();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      writeRepeatedly(cluster, client, cluster.findHashTag(partition), stalls);
    }
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 30; count++) {
      cluster.runFor(Duration.ofMillis(random.nextLong(200, 2000)));
      SimulatedNode node = cluster.getNodes().get(random.nextInt(pausingNodeCount));
      node.pause();
      cluster.runFor(Duration.ofMillis(random.nextLong(minPauseMillis, maxPauseMillis + 1L)));
      node.resume();
    }
    return new Outcome(
        cluster.getCount(Counters.Event.EVICTIONS_PROPOSED),
        cluster.getCount(Counters.Event.FAILOVERS),
        stalls.getSum() / PARTITION_COUNT,
        stalls.getMax());
  }

  private static void writeRepeatedly(
      SimulatedCluster cluster, TenureClient client, String key, LongSummaryStatistics stalls) {
    long startNanos = cluster.getNanos();
    var _ =
        client
            .putAsync(key, "value")
            .whenComplete(
                (_, _) -> {
                  long latencyMillis =
                      TimeUnit.NANOSECONDS.toMillis(cluster.getNanos() - startNanos);
                  if (latencyMillis >= MIN_STALL_MILLIS) {
                    stalls.accept(latencyMillis);
                  }
                  cluster
                      .getSimulation()
                      .schedule(
                          Duration.ofMillis(20),
                          () -> writeRepeatedly(cluster, client, key, stalls));
                });
  }
}
