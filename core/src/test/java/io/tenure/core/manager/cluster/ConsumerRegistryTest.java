package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.ForcedRecovery;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConsumerRegistryTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(1, 3);

  @Test
  void reportsOnlyNamesThatMayPrecedeForcedRecovery() {
    cluster.applyChange(Change.newBuilder().setConsumerSlot(1).setConsumerNameHash(10));
    cluster.applyChange(Change.newBuilder().setConsumerSlot(2));
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    cluster.applyChange(
        Change.newBuilder()
            .setForcedRecovery(
                ForcedRecovery.newBuilder()
                    .setBaseEpoch(cluster.state.getConfig(0).epoch())
                    .setMember(ManagerMessages.toMemberId(cluster.state.getMember(0)))));
    cluster.applyChange(Change.newBuilder().setConsumerSlot(1).setConsumerNameHash(11));
    cluster.applyChange(Change.newBuilder().setConsumerSlot(2).setConsumerNameHash(20));

    ConsumerRegistry registry =
        ClusterState.fromSnapshot(cluster.state.toSnapshot()).getConsumers();
    assertThat(registry.describeLoss(1, 11).getRecoveryIndex()).isZero();
    assertThat(registry.describeLoss(1, 10).getRecoveryIndex()).isPositive();
    assertThat(registry.describeLoss(1, 0).getRecoveryIndex()).isPositive();
    assertThat(registry.describeLoss(2, 20).getRecoveryIndex()).isPositive();
  }
}
