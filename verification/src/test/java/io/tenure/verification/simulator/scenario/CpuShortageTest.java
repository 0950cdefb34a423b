package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.simulation.SimulatedCpu;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Nodes that lack CPU time keep their roles, because a change of roles costs more of it. */
class CpuShortageTest {
  private record Outcome(long evictionCount, long promotionCount) {}

  @Test
  void keepsRolesWhileNodesShareSaturatedCpu() {
    assertThat(runOnSharedCpu(1)).isEqualTo(new Outcome(0, 0));
  }

  @Test
  void keepsRolesOnMachinesThatLoseMuchOfTheirCpu() {
    assertThat(runWithStolenTime(1, ofSeconds(40))).isEqualTo(new Outcome(0, 0));
  }

  /** Prints the outcomes of the given seeds, with four minutes of stolen time. */
  public static void main(String[] arguments) {
    for (String argument : arguments) {
      long seed = Long.parseLong(argument);
      System.out.printf(
          "seed %d: shared CPU %s, stolen time %s%n",
          seed, runOnSharedCpu(seed), runWithStolenTime(seed, Duration.ofMinutes(4)));
    }
  }

  /** Six nodes and the managers share one CPU, and get bursts that take it a second or two. */
  private static Outcome runOnSharedCpu(long seed) {
    SimulatedCluster cluster = startCluster(seed, 6, 48);
    TenureClient client = cluster.connectClient().getApi();
    SplittableRandom random = new SplittableRandom(seed);
    writeRepeatedly(cluster, client, random);
    cluster.runFor(ofSeconds(2));
    SimulatedCpu cpu = new SimulatedCpu(cluster.getSimulation(), seed, ofNanos(100_000));
    cluster.getServers().forEach(server -> server.getMachine().setCpu(cpu));
    long promotionCount = cluster.getCount(Counters.Event.PROMOTIONS);
    for (int burst = 0; burst < 4; burst++) {
      String hashTag = cluster.findHashTag(random.nextInt(48));
      for (int count = 0; count < 4000; count++) {
        var _ = client.getAsync(hashTag + count);
      }
      cluster.runFor(ofSeconds(4));
    }
    return getOutcome(cluster, promotionCount);
  }

  /** Each machine loses 3% of its CPU, and at random times 25 to 60% for several seconds. */
  private static Outcome runWithStolenTime(long seed, Duration duration) {
    SimulatedCluster cluster = startCluster(seed, 12, 48);
    cluster.getNetwork().setDelay(ofMillis(1), ofNanos(2_400_000));
    SplittableRandom random = new SplittableRandom(seed);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setSyncLatency(ofNanos(500_000), ofMillis(1));
      SimulatedCpu cpu =
          new SimulatedCpu(cluster.getSimulation(), random.nextLong(), ofNanos(250_000));
      node.getMachine().setCpu(cpu);
      varyStolenTime(cluster, cpu, random);
    }
    writeRepeatedly(cluster, cluster.connectClient().getApi(), random);
    long promotionCount = cluster.getCount(Counters.Event.PROMOTIONS);
    cluster.runFor(duration);
    return getOutcome(cluster, promotionCount);
  }

  private static void varyStolenTime(
      SimulatedCluster cluster, SimulatedCpu cpu, SplittableRandom random) {
    cpu.setStolenFraction(
        random.nextInt(4) == 0 ? random.nextDouble(0.25, 0.6) : 0.03, ofMillis(120));
    cluster
        .getSimulation()
        .schedule(ofSeconds(random.nextInt(4, 12)), () -> varyStolenTime(cluster, cpu, random));
  }

  private static SimulatedCluster startCluster(long seed, int nodeCount, int partitionCount) {
    return SimulatedCluster.startCluster(
        seed,
        spec -> {
          spec.nodeCount = nodeCount;
          spec.partitionCount = partitionCount;
        });
  }

  private static Outcome getOutcome(SimulatedCluster cluster, long earlierPromotionCount) {
    return new Outcome(
        cluster.getCount(Counters.Event.EVICTIONS_PROPOSED),
        cluster.getCount(Counters.Event.PROMOTIONS) - earlierPromotionCount);
  }

  private static void writeRepeatedly(
      SimulatedCluster cluster, TenureClient client, SplittableRandom random) {
    var _ = client.putAsync("key-" + random.nextInt(2000), "value");
    cluster.getSimulation().schedule(ofMillis(5), () -> writeRepeatedly(cluster, client, random));
  }
}
