package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * A later restore starts one index higher for each microsecond, and at least a minute later (R15).
 */
class RestoredClusterIndexTest {
  private static final long RESTORE_INDEX = 32_000_000_000_000L;

  @Test
  void staysBelowLaterRestoreThroughManyRestarts() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(1, spec -> spec.baseIndex = RESTORE_INDEX);
    cluster.commitChanges(
        Change.newBuilder()
            .setRestore(
                RestoreChange.newBuilder().setExpectedId(cluster.getMap().getMode().restoreId()))
            .build());
    TenureClient client = cluster.connectClient().getApi();
    long previousVersion = RESTORE_INDEX;

    for (int restartCount = 0; restartCount < 20; restartCount++) {
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.awaitHealthy();
      long version = cluster.awaitResult(client.putAsync("key", "value"));

      long laterRestoreIndex =
          RESTORE_INDEX + Math.max(cluster.getNanos() / 1000, TimeUnit.MINUTES.toMicros(1));
      assertThat(version).isGreaterThan(previousVersion).isLessThan(laterRestoreIndex);
      previousVersion = version;
    }
  }
}
