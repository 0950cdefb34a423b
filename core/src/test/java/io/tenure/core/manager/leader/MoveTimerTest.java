package io.tenure.core.manager.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.ManagerStatus.StuckMoves;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class MoveTimerTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(2, 4);
  private final MoveTimer timer = new MoveTimer(cluster.state, new ManagerSettings(), 0);

  @Test
  void reportsDrainThatStartsNoMoveAndThenMoveThatDoesNotComplete() {
    assertThat(listStuckMoves(1000)).isEmpty();
    timer.onMapChanged(cluster.setLifecycle(2, NodeLifecycle.DRAINING), toNanos(1000));
    assertThat(listStuckMoves(1059)).isEmpty();
    assertThat(listStuckMoves(1060))
        .extracting(StuckMoves::getNodeName, StuckMoves::getStarted, StuckMoves::getPartitionsList)
        .containsExactly(tuple("node-2", false, List.of(0, 1)));

    Assignment.Builder move =
        Assignment.newBuilder()
            .setPartition(1)
            .setBaseEpoch(cluster.state.getConfig(1).epoch())
            .setHandoverTarget(PartitionConfig.NO_NODE)
            .addAllNodeIds(List.of(0, 1, 3, 2));
    timer.onMapChanged(cluster.applyChange(Change.newBuilder().setAssignment(move)), toNanos(2000));
    assertThat(listStuckMoves(2059)).isEmpty();
    assertThat(listStuckMoves(2070))
        .extracting(
            StuckMoves::getNodeName, StuckMoves::getAgeSeconds, StuckMoves::getPartitionsList)
        .containsExactly(tuple("node-3", 70L, List.of(1)));

    timer.onMapChanged(cluster.setLiveness(3, Liveness.DOWN), toNanos(2080));
    assertThat(listStuckMoves(2200)).as("moves to a node that is down").isEmpty();
  }

  private List<StuckMoves> listStuckMoves(long nowSeconds) {
    return timer.listStuckMoves(toNanos(nowSeconds));
  }

  private static long toNanos(long seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}
