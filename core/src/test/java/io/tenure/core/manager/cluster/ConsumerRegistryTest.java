package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConsumerRegistryTest {
  private final ClusterFixture cluster = ClusterFixture.createPlaced(1, 3);

  @Test
  void reportsOnlyNamesThatMayPrecedeForcedRecovery() {
    cluster.applyChange(Change.newBuilder().setConsumerSlot(1).setConsumerNameHash(10));
    cluster.applyChange(Change.newBuilder().setConsumerSlot(2));
    recoverByForce(cluster.state, cluster.machine);
    cluster.applyChange(Change.newBuilder().setConsumerSlot(1).setConsumerNameHash(11));
    cluster.applyChange(Change.newBuilder().setConsumerSlot(2).setConsumerNameHash(20));

    ConsumerRegistry registry =
        ClusterState.fromSnapshot(cluster.state.toSnapshot()).getConsumers();
    assertThat(registry.describeLoss(1, 11).getRecoveryIndex()).isZero();
    assertThat(registry.describeLoss(1, 10).getRecoveryIndex()).isPositive();
    assertThat(registry.describeLoss(1, 0).getRecoveryIndex()).isPositive();
    assertThat(registry.describeLoss(2, 20).getRecoveryIndex()).isPositive();
  }

  /** Release 0.1.0 wrote no leader id, and registered no consumer. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void distrustsUnregisteredNamesOnlyIfTheFirstLeaderHadNoId(long firstLeaderId) {
    ClusterStateMachine machine = new ClusterStateMachine();
    machine.applyCommand(cluster.commands.getFirst());
    cluster.commands.stream()
        .skip(1)
        .forEach(
            command ->
                machine.applyCommand(command.toBuilder().setLeaderId(firstLeaderId).build()));
    ClusterState state = machine.findState();
    assertThat(state.getConsumers().describeLoss(1, 10).getRestoreIndex()).isZero();

    recoverByForce(state, machine);
    assertThat(state.getConsumers().describeLoss(1, 10).getRestoreIndex())
        .isEqualTo(firstLeaderId == 0 ? state.getConfig(0).generationIndex() : 0);

    state.getConsumers().allowNewConsumers();
    assertThat(state.getConsumers().describeLoss(1, 10).getRestoreIndex()).isZero();
  }

  private static void recoverByForce(ClusterState state, ClusterStateMachine machine) {
    Command.Builder command =
        Command.newBuilder().setLeaderId(2).addAllUnlinkedNodeIds(List.of(0, 1, 2));
    command
        .addChangesBuilder()
        .getForcedRecoveryBuilder()
        .setBaseEpoch(state.getConfig(0).epoch())
        .setMember(ManagerMessages.toMemberId(state.getMember(0)));
    machine.applyCommand(command.build());
    assertThat(state.getConfig(0).generationIndex()).isPositive();
  }
}
