package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Every host withholds CPU time from its node, and three withhold up to a quarter. Those nodes are
 * slow only while they have their full share of primaries.
 */
class StarvedHostsTest {
  @Test
  void evictsSlowDiskAndHeldLinkButNoStarvedNode() {
    StarvedCluster starved = new StarvedCluster(1);
    SimulatedCluster cluster = starved.cluster;
    cluster.runFor(ofSeconds(60));

    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
    assertThat(cluster.getCount(Counters.Event.HANDOVERS_PROPOSED)).isZero();

    SimulatedNode slowDiskNode = cluster.getNode(10);
    slowDiskNode.getDisk().setSyncLatency(ofMillis(100), ofMillis(100));
    starved.assertStaysEvicted(slowDiskNode);
    slowDiskNode.getDisk().setSyncLatency(ofMillis(1), ofMillis(2));

    starved.holdOutput(cluster.getNode(20), 0);
    starved.assertStaysEvicted(cluster.getNode(20));
  }

  /** Prints the counts of ten calm minutes. */
  public static void main(String[] arguments) {
    for (String seed : arguments) {
      StarvedCluster starved = new StarvedCluster(Long.parseLong(seed));
      int degradedSeconds = 0;
      for (int second = 1; second <= 600; second++) {
        starved.cluster.runFor(ofSeconds(1));
        degradedSeconds +=
            starved.countPartitions(config -> config.inSync().size() < 3) > 0 ? 1 : 0;
        if (second % 60 == 0) {
          System.out.printf(
              "seed %s, %d s: %d evictions, %d handovers, degraded for %d s%n",
              seed,
              second,
              starved.cluster.getCount(Counters.Event.EVICTIONS_PROPOSED),
              starved.cluster.getCount(Counters.Event.HANDOVERS_PROPOSED),
              degradedSeconds);
        }
      }
    }
  }

  private static final class StarvedCluster {
    private static final int NODE_COUNT = 24;
    private static final int PARTITION_COUNT = 8 * NODE_COUNT;
    private static final double[] LARGEST_WITHHELD_FRACTIONS = {0.25, 0.22, 0.10};
    private static final double MEAN_RUNNING_NANOS = 20e6;
    private static final double SECONDARY_UTILIZATION = 0.3;
    private static final double PRIMARY_UTILIZATION = 0.35;

    /** A pause of {@code replica_timeout} is a failure. */
    private static final double MAX_PAUSE_NANOS = 120e6;

    final SimulatedCluster cluster;
    private final SplittableRandom random;

    StarvedCluster(long seed) {
      random = new SplittableRandom(seed);
      cluster =
          SimulatedCluster.startCluster(
              seed,
              spec -> {
                spec.nodeCount = NODE_COUNT;
                spec.partitionCount = PARTITION_COUNT;
                spec.zoneCount = 3;
              });
      cluster.getNetwork().setDelay(ofMillis(1), ofNanos(2_400_000));
      for (SimulatedNode node : cluster.getNodes()) {
        node.getDisk().setSyncLatency(ofMillis(1), ofMillis(2));
        schedulePause(
            node,
            node.getNodeId() < LARGEST_WITHHELD_FRACTIONS.length
                ? LARGEST_WITHHELD_FRACTIONS[node.getNodeId()]
                : random.nextDouble(0.03, 0.08));
      }
      writeRepeatedly(cluster.connectClient().getApi());
    }

    void assertStaysEvicted(SimulatedNode node) {
      cluster.runFor(ofSeconds(10));
      for (int second = 0; second < 5; second++) {
        assertThat(countPartitions(config -> config.inSync().contains(node.getMember()))).isZero();
        cluster.runFor(ofSeconds(1));
      }
    }

    /** Holds the output of {@code node} for the first 90 of every 100 ms. */
    void holdOutput(SimulatedNode node, int phaseMillis) {
      Duration delay = ofMillis(Math.max(0, 90 - phaseMillis));
      cluster
          .getServers()
          .forEach(
              peer ->
                  cluster.getNetwork().setExtraDelay(node.getMachine(), peer.getMachine(), delay));
      cluster
          .getSimulation()
          .schedule(ofMillis(2), () -> holdOutput(node, (phaseMillis + 2) % 100));
    }

    long countPartitions(Predicate<PartitionConfig> condition) {
      return IntStream.range(0, PARTITION_COUNT)
          .mapToObj(cluster::getConfig)
          .filter(condition)
          .count();
    }

    private void schedulePause(SimulatedNode node, double withheldFraction) {
      Duration runningTime = ofNanos((long) (MEAN_RUNNING_NANOS * random.nextExponential()));
      cluster.getSimulation().schedule(runningTime, node::pause);
      cluster
          .getSimulation()
          .schedule(
              runningTime.plus(drawPause(node, withheldFraction)),
              () -> {
                node.resume();
                schedulePause(node, withheldFraction);
              });
    }

    /** Returns a log-normal pause, extended by the time that the node needs for its backlog. */
    private Duration drawPause(SimulatedNode node, double withheldFraction) {
      long primaryCount = countPartitions(config -> config.primary().nodeId() == node.getNodeId());
      double utilization =
          SECONDARY_UTILIZATION
              + PRIMARY_UTILIZATION * (double) primaryCount * NODE_COUNT / PARTITION_COUNT;
      double idleFraction = Math.max(0.01, 1 - withheldFraction - utilization);
      double meanNanos = MEAN_RUNNING_NANOS * withheldFraction / idleFraction;
      return ofNanos(
          (long) Math.min(MAX_PAUSE_NANOS, meanNanos * Math.exp(random.nextGaussian() - 0.5)));
    }

    private void writeRepeatedly(TenureClient client) {
      var _ = client.putAsync("key-" + random.nextInt(2000), "value");
      cluster.getSimulation().schedule(ofMillis(10), () -> writeRepeatedly(client));
    }
  }
}
