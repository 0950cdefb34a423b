package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.proto.AttachRequest;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R19 in the managers' state machine. Node 2 stays listed in both partitions while it restarts. */
final class StoreRulesTest {
  private static final String STORE_ID = "store-2";
  private static final Member FIRST_MEMBER = new Member(2, 1);
  private static final StoreCounter STORED_COUNTER = new StoreCounter(1, 50);

  private final ClusterFixture cluster = ClusterFixture.createPlaced(2, 3);
  private final ClusterState state = cluster.state;

  @BeforeEach
  void storeCounter() {
    cluster.unlinkedNodeIds.addAll(List.of(0, 1, 2));
    assertThat(cluster.storeCounter(2, STORED_COUNTER).isEmpty()).isTrue();
  }

  @Test
  void keepsStoreIntactThroughStartsThatSyncedNothing() {
    for (int i = 0; i < 3; i++) {
      cluster.restartNode(2, STORE_ID, STORED_COUNTER);
      assertThat(state.isIntact(FIRST_MEMBER)).isTrue();
    }
  }

  @Test
  void detectsCopyBelowHighestCounterAndKeepsThatVerdict() {
    cluster.storeCounter(2, new StoreCounter(1, 10));
    cluster.restartNode(2, STORE_ID, new StoreCounter(1, 49));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
    cluster.restartNode(2, STORE_ID, new StoreCounter(2, 1));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
  }

  @Test
  void detectsCopyFromEarlierIncarnationWithHigherSequence() {
    cluster.restartNode(2, STORE_ID, new StoreCounter(1, 90));
    cluster.storeCounter(2, new StoreCounter(2, 1));
    cluster.restartNode(2, STORE_ID, new StoreCounter(1, 80));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
  }

  @Test
  void recognizesEachStoreOnlyForItsOwnIncarnations() {
    cluster.restartNode(2, "mount-point", StoreCounter.ZERO);
    cluster.storeCounter(2, new StoreCounter(2, 7));
    Member secondMember = joinPartition(1);
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();

    cluster.restartNode(2, STORE_ID, STORED_COUNTER);
    assertThat(state.isIntact(FIRST_MEMBER)).isTrue();
    assertThat(state.isIntact(secondMember)).isFalse();

    cluster.restartNode(2, "mount-point", new StoreCounter(2, 7));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
    assertThat(state.isIntact(secondMember)).isTrue();
  }

  @Test
  void detectsOldCopyOfReturningStore() {
    cluster.restartWipedNode(2);
    cluster.restartNode(2, STORE_ID, new StoreCounter(1, 49));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
  }

  @Test
  void detectsJournalOfAnotherStore() {
    cluster.restartWipedNode(2);
    cluster.restartNode(2, STORE_ID, new StoreCounter(2, 7));
    assertThat(state.isIntact(FIRST_MEMBER)).isFalse();
  }

  @Test
  void keepsOnlyStoresAndIncarnationsThatAreListed() {
    for (int i = 0; i < 100; i++) {
      cluster.restartWipedNode(2);
      cluster.restartNode(2);
    }
    assertThat(state.getNode(2).getStoresList())
        .extracting(store -> store.getIncarnationsList())
        .containsExactly(List.of(1L), List.of(201L));
  }

  @Test
  void replaysRegistrationsWithoutCounterAsFirstReleaseDid() {
    for (String storeId : List.of("mount-point", "store-1")) {
      cluster.applyChange(
          Change.newBuilder()
              .setRegistration(
                  Registration.newBuilder()
                      .setProcess(cluster.createNextProcess(1).setStoreId(storeId))
                      .setBaseIncarnation(state.getNode(1).getIncarnation())));
    }
    assertThat(state.isIntact(new Member(1, 1))).isFalse();
  }

  @Test
  void derivesStoresFromSnapshotOfFirstRelease() {
    cluster.restartWipedNode(1);
    cluster.restartNode(2, STORE_ID, STORED_COUNTER);
    StateSnapshot.Builder snapshot = state.toSnapshot().toBuilder();
    snapshot.getNodesBuilderList().forEach(node -> node.clearStores());
    ClusterState restored = ClusterState.fromSnapshot(snapshot.build());
    assertThat(restored.isIntact(FIRST_MEMBER)).isTrue();
    assertThat(restored.isIntact(new Member(1, 1))).isFalse();
    assertThat(restored.isIntact(new Member(1, 2))).isTrue();
  }

  @Test
  void endsLossDeclarationWhenNodeReturns() {
    cluster.declareLost(2);
    assertThat(state.isLostForGood(2)).isTrue();
    assertThat(state.isUp(2)).isFalse();
    cluster.setLiveness(2, Liveness.UP);
    assertThat(state.isLostForGood(2)).isFalse();

    cluster.declareLost(2);
    cluster.restartNode(2, STORE_ID, STORED_COUNTER);
    assertThat(state.isLostForGood(2)).isFalse();
    assertThat(state.isIntact(FIRST_MEMBER)).isTrue();
  }

  @Test
  void ignoresDeclarationOfStoreThatHasReturned() {
    cluster.restartWipedNode(2);
    cluster.restartNode(2, STORE_ID, STORED_COUNTER);
    cluster.applyChange(
        Change.newBuilder()
            .setLossDeclaration(ManagerMessages.toMemberId(FIRST_MEMBER))
            .setStoreOnly(true));
    cluster.restartWipedNode(2);
    assertThat(ClusterState.fromSnapshot(state.toSnapshot()).isStoreAbsent(FIRST_MEMBER)).isTrue();
  }

  @Test
  void refusesEveryStoreOfRemovedNode() {
    cluster.addNode("host-3", "");
    cluster.restartWipedNode(2);
    cluster.declareLost(2);
    cluster.setLifecycle(2, NodeLifecycle.REMOVED);
    AttachRequest.Builder request =
        AttachRequest.newBuilder().setProcess(cluster.createNextProcess(2).setStoreId("unlisted"));
    NodeRules rules = new NodeRules(state);
    assertThat(rules.findRegistrationRefusal(request.build(), /* reusesId= */ false)).isNull();
    request.getCounterBuilder().setIncarnation(1);
    assertThat(rules.findRegistrationRefusal(request.build(), /* reusesId= */ false))
        .contains("was removed");

    cluster.registerProcess(cluster.createNextProcess(2).setStoreId("new"), 2, StoreCounter.ZERO);
    assertThat(state.findNodeId("node-2")).isEqualTo(4);
    request.getProcessBuilder().setStoreId(STORE_ID);
    assertThat(rules.findRegistrationRefusal(request.build(), /* reusesId= */ false))
        .contains("was removed");
  }

  /** Lists the current incarnation of node 2 in {@code partition}, and returns it. */
  private Member joinPartition(int partition) {
    PartitionConfig config = state.getConfig(partition);
    Member member = state.getMember(2);
    cluster.applyChange(
        ClusterFixture.createProposal(
            config, config.primary(), List.of(config.primary(), state.getMember(1), member)));
    assertThat(state.getConfig(partition).inSync()).contains(member);
    return member;
  }
}
