package io.tenure.core.manager.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ClusterFixture;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the operator's clock limits the base index of a forced recovery (R15). */
final class RecoveryBaseIndexTest {
  private static final long RESTORE_INDEX = 32_000_000_000_000L;
  private static final long RECORD_COUNT = 1_000;
  private static final long STEP = 1L << 40;

  @Test
  void staysBelowALaterRestoreInARestoredCluster() {
    long clockIndex = RESTORE_INDEX + 60_000_000;
    assertThat(forceRecovery(RESTORE_INDEX, clockIndex)).isEqualTo(clockIndex);
  }

  @Test
  void passesTheClockOnlyToStayAboveTheLimitIndex() {
    long highestIndex = RESTORE_INDEX + RECORD_COUNT;
    long limitIndex = IndexWindow.createSmall(RESTORE_INDEX).limitIndex();
    assertThat(forceRecovery(RESTORE_INDEX, highestIndex + 1)).isEqualTo(limitIndex);
    assertThat(forceRecovery(RESTORE_INDEX, limitIndex + 1)).isEqualTo(limitIndex + 1);
  }

  @Test
  void ignoresAClockThatIsBehindAReportedIndexOrAheadOfTheStep() {
    for (long clockIndex : List.of(-1L, RESTORE_INDEX + RECORD_COUNT, RESTORE_INDEX + 5 * STEP)) {
      assertThat(forceRecovery(RESTORE_INDEX, clockIndex)).isEqualTo(RESTORE_INDEX + STEP);
    }
  }

  @Test
  void ignoresTheClockInAClusterThatWasNotRestored() {
    assertThat(forceRecovery(0, RECORD_COUNT + 1)).isEqualTo(STEP);
  }

  /** Returns the new base index. */
  private static long forceRecovery(long firstBaseIndex, long clockIndex) {
    ClusterFixture cluster =
        ClusterFixture.createPlaced(new ClusterSettings(1, 3, 16, firstBaseIndex, false), 3);
    Member primary = new Member(0, 1);
    cluster.applyChange(
        ClusterFixture.createProposal(
            cluster.state.getConfig(0), primary, List.of(primary, new Member(1, 1))));
    cluster.setLiveness(1, Liveness.DOWN);
    cluster.setLiveness(0, Liveness.DOWN);
    cluster.applyChange(
        Change.newBuilder()
            .setForcedRecovery(
                ForcedRecovery.newBuilder()
                    .setBaseEpoch(cluster.state.getConfig(0).epoch())
                    .setMember(ManagerMessages.toMemberId(new Member(2, 1)))
                    .setHighestIndex(firstBaseIndex + RECORD_COUNT)
                    .setLimitIndex(cluster.state.getConfig(0).window().limitIndex())
                    .setClockIndex(clockIndex)));
    return cluster.state.getConfig(0).generationIndex();
  }
}
