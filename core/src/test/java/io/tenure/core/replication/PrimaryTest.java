package io.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.Proposal;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.request.ClockRange;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The primary's side of the commit protocol, by the calls that it makes. */
class PrimaryTest {
  private static final IndexWindow WINDOW = IndexWindow.create(0);

  private final ReplicaFixture node = new ReplicaFixture();

  @Test
  void servesOnceEveryMemberHasSyncedEpochStart() {
    node.applyConfig(1, 1, WINDOW, 0, 1, 2);
    assertThat(node.takeCalls()).containsExactly("store 1", "send 1 to 1", "send 1 to 2");

    node.acknowledgeIndex(1, 1);
    node.acknowledgeIndex(2, 1);
    assertThat(node.takeCalls()).isEmpty();

    node.syncLog();
    assertThat(node.takeCalls()).containsExactly("commit 1", "startServing");
  }

  @Test
  void commitsUpToSlowestMember() {
    startServing(0, 1, 2);
    node.appendRecord();
    node.appendRecord();
    node.syncLog();
    node.takeCalls();

    node.acknowledgeIndex(1, 3);
    node.acknowledgeIndex(2, 2);

    assertThat(node.takeCalls()).containsExactly("commit 2");
  }

  @Test
  void waitsForEvictedMemberUntilHigherEpoch() {
    Membership membership = startServing(0, 1, 2);
    assertThat(membership.proposeSecondaries(List.of(node.getStream(1)))).isTrue();
    long index = node.appendRecord();
    node.syncLog();
    node.acknowledgeIndex(1, index);
    assertThat(node.takeCalls()).doesNotContain("commit 2");

    node.applyConfig(2, 1, WINDOW, 0, 1);

    assertThat(node.takeCalls()).containsExactly("commit 2");
  }

  @Test
  void refusesSecondProposalAndOneBelowFloor() {
    Membership membership = startServing(0, 1, 2);

    assertThat(membership.proposeSecondaries(List.of())).isFalse();
    assertThat(membership.proposeSecondaries(List.of(node.getStream(1)))).isTrue();
    assertThat(membership.proposeSecondaries(List.of(node.getStream(2)))).isFalse();
    assertThat(node.proposals).hasSize(1);
  }

  @Test
  void admitsLearnerOnlyWithLogAndTime() {
    Membership membership = startServing(0, 1);
    FollowerStream learner = node.getStream(2);
    List<FollowerStream> secondaries = List.of(node.getStream(1), learner);
    long index = node.appendRecord();
    node.syncLog();
    node.acknowledgeIndex(1, index, 1_000_000);
    assertThat(membership.findJoinObstacle(learner)).isEqualTo(Membership.JoinObstacle.LOG);
    assertThat(membership.proposeSecondaries(secondaries)).isFalse();

    // This answers an append that is a second old in partition time.
    node.acknowledgeIndex(2, index - 1);
    assertThat(membership.findJoinObstacle(learner)).isEqualTo(Membership.JoinObstacle.TIME);

    learner.requestClockSample();
    node.acknowledgeIndex(2, index - 1);
    assertThat(membership.findJoinObstacle(learner))
        .isEqualTo(Membership.JoinObstacle.COMMIT_INDEX);
    assertThat(membership.proposeSecondaries(secondaries)).isFalse();

    node.acknowledgeIndex(2, index, 700_000);
    assertThat(membership.findJoinObstacle(learner)).isEqualTo(Membership.JoinObstacle.TIME);
    assertThat(membership.proposeSecondaries(secondaries)).isFalse();

    node.acknowledgeIndex(2, index);
    assertThat(membership.proposeSecondaries(secondaries)).isTrue();
    assertThat(node.proposals).extracting(Proposal::inSync).containsExactly(ReplicaFixture.MEMBERS);
  }

  @Test
  void adoptsTimeOfMemberButNotOfLearner() {
    startServing(0, 1);

    node.acknowledgeIndex(2, 1, 9_000_000);
    node.acknowledgeIndex(1, 1, 5_000_000);

    assertThat(node.getPrimary().getTimeMicros()).isEqualTo(5_000_000);
  }

  @Test
  void handsOverOnlyToMemberWithEpochStartAndKeepsFloor() {
    node.applyConfig(1, 1, WINDOW, 0, 1);
    Membership membership = node.getPrimary().getMembership();
    assertThat(membership.proposeHandover(node.getStream(1), false)).isFalse();
    node.syncLog();
    node.acknowledgeIndex(1, 1);
    node.acknowledgeIndex(2, 1);
    node.takeCalls();

    assertThat(membership.proposeHandover(node.getStream(2), false)).isFalse();
    assertThat(membership.proposeHandover(node.getStream(1), true)).isFalse();
    assertThat(node.takeCalls()).isEmpty();

    assertThat(membership.proposeHandover(node.getStream(1), false)).isTrue();
    assertThat(node.getPrimary().isServing()).isTrue();
    assertThat(node.getPrimary().canReply(0, new ClockRange(0, 0))).isFalse();
  }

  @Test
  void continuesAboveBaseIndexAndCommitsUpToLimit() {
    node.applyConfig(1, 1, new IndexWindow(100, 102, List.of()), 0, 1);
    node.syncLog();
    node.acknowledgeIndex(1, 101);
    assertThat(node.takeCalls()).containsSubsequence("store 101", "commit 101", "startServing");
    node.appendRecord();
    node.appendRecord();
    node.syncLog();
    node.takeCalls();

    node.acknowledgeIndex(1, 103);
    assertThat(node.takeCalls()).containsExactly("commit 102");

    node.getPrimary().runMaintenance(0);
    node.applyConfig(
        2, 1, new IndexWindow(100, node.proposals.getFirst().limitIndex(), List.of()), 0, 1);
    assertThat(node.takeCalls()).containsExactly("commit 103");
  }

  @Test
  void stopsServingAtHigherPrimaryEpoch() {
    startServing(0, 1, 2);

    node.receiveAppend(2, new LogPosition(1, 1), 1);

    assertThat(node.takeCalls()).containsExactly("stopServing");
    assertThat(node.getPrimary()).isNull();
  }

  private Membership startServing(int... inSyncIds) {
    node.applyConfig(1, 1, WINDOW, inSyncIds);
    node.syncLog();
    Arrays.stream(inSyncIds).skip(1).forEach(nodeId -> node.acknowledgeIndex(nodeId, 1));
    assertThat(node.takeCalls()).contains("startServing");
    return node.getPrimary().getMembership();
  }

  /** A node that has been down since the upgrade keeps the cluster at that level. */
  @Test
  void datesRecordsAtFeatureLevelZero() {
    startServing(0, 1, 2);
    node.getPrimary().beginRecord(node.getPrimary().getTimeMicros(), "");

    assertThat(RecordMetadata.findWallMillis(node.getPrimary().appendRecord())).isPositive();
  }
}
