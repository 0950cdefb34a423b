package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Periodic work reaches every partition of a node that visits them in slices. */
class ManyReplicasTest {
  private static final int PARTITION_COUNT = 900;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);

  @Test
  void raisesEveryTimeOfSecondaryAfterShortFreeze() {
    SimulatedNode frozen = cluster.getNode(0);
    cluster.runFor(Duration.ofSeconds(2));
    frozen.freeze();
    cluster.runFor(Duration.ofMillis(150));
    frozen.unfreeze();

    cluster.runFor(Duration.ofMillis(1_500));

    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(getTimeMicros(cluster.getNode(1), partition) - getTimeMicros(frozen, partition))
          .as("lag of partition %d in us", partition)
          .isLessThan(100_000);
    }
  }

  private static long getTimeMicros(SimulatedNode node, int partition) {
    return node.findReplicas().getTimeMicros(partition);
  }
}
