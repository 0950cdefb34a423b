package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** R11: a partition moves from the shared clock to record ages. */
class AgesMigrationTest extends AgesScenario {
  @Override
  void configureCluster(ClusterSpec spec) {
    super.configureCluster(spec);
    spec.featureLevel = ClusterMode.PREVIOUS_FEATURE_LEVEL;
  }

  @Test
  void startsAgesOnlyAtLevel3AndKeepsDeadlines() {
    startPeriods("old");
    cluster.runFor(ofSeconds(5));
    assertThat(nodeA.findLogWithAges(0)).isNull();

    startAges();
    isolateNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("new");
    replaceNodeA(nodeB);

    assertPeriodsEndOnTime();
  }

  @Test
  void statesOnlyTimeLeftForRecordFromBeforeAges() {
    Lock lock = startPeriods("old");
    cluster.runFor(ofSeconds(5));
    startAges();

    Result grant =
        submitOperation(
            new Operation.AwaitGrant(
                "old".getBytes(StandardCharsets.UTF_8), lock.leaseId(), 1, lock.fencingToken()));

    assertThat(((Result.LockGranted) grant).remainingMillis())
        .isLessThan(PERIOD.minusSeconds(5).toMillis());
  }

  /** A is frozen after the members have confirmed its time, so they are ahead of the record. */
  @Test
  void ignoresSharedTimeOfMembersThatAreAheadOfStart() {
    commitWrite();
    FrameRules.Rule pongs = rules.holdFrames(frame -> frame.type() == FrameTypes.PONG);
    finalizeUpgrade();
    cluster.runFor(ofMillis(600));
    freezeNodes(ofSeconds(1), nodeA);
    rules.holdFrames(frame -> frame.type() == FrameTypes.PING);

    pongs.remove();
    cluster.runUntil(() -> nodeB.findLogWithAges(0) != null);

    rules.removeRules();
    startPeriods("new");
    assertPeriodsEndOnTime();
  }

  /** Otherwise B, which A no longer hears, could be promoted with a later shared time. */
  @Test
  void commitsNoEarlierRecordWithoutStartOfAges() {
    commitWrite();
    nodeA.getDisk().setSyncStuck(true);
    long index = startWrite(nodeB);
    FrameRules.Rule appends = rules.holdFrames(selectAppends(nodeB, AgesMigrationTest::startsAges));
    finalizeUpgrade();
    cluster.runUntil(appends::hasMatched);

    nodeA.getDisk().setSyncStuck(false);

    assertUncommitted(index);
    assertRecovery();
  }

  @Test
  void admitsNoLearnerWithoutStartOfAges() {
    commitWrite();
    FrameRules.Rule appends = evictNodeC();
    nodeA.getDisk().setSyncStuck(true);
    finalizeUpgrade();
    cluster.runUntil(() -> nodeA.findLogWithAges(0) != null);

    appends.remove();
    cluster.runFor(ofMillis(500));

    assertJoinCount(nodeA, 0);
    nodeA.getDisk().setSyncStuck(false);
    assertRecovery();
  }

  @Test
  void returnsToSharedClockWhenStartIsTruncated() {
    startPeriods("old");
    rules.holdFrames(
        selectAppends(nodeB, AgesMigrationTest::startsAges)
            .and(frame -> frame.source().equals(nodeA.getMachine())));
    finalizeUpgrade();
    cluster.runUntil(() -> nodeC.findLogWithAges(0) != null);
    cluster.getSpec().nodeSettings.recordAges = false;

    replaceNodeA(nodeB);
    startPeriods("shared");

    assertThat(nodeC.findLogWithAges(0)).isNull();
    cluster.getSpec().nodeSettings.recordAges = true;
    cluster.runUntil(() -> nodeC.findLogWithAges(0) != null);
    assertPeriodsEndOnTime();
  }

  @Test
  void ignoresSharedTimeOfLearnerThatInstallsAges() {
    cluster.getSpec().nodeSettings.retentionBytes = 1024;
    FrameRules.Rule appends = disconnectNodeC();
    freezeNodes(FREEZE, nodeA, nodeB);
    startPeriods("old");
    startAges();
    writeBeyondRetention();

    appends.remove();
    cluster.awaitHealthy();

    assertThat(getCount(nodeC, Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    replaceNodeA(nodeC);
    assertPeriodsEndOnTime();
  }

  private void finalizeUpgrade() {
    assertThat(cluster.awaitResult(cluster.getOperator().finalizeUpgrade()).hasError()).isFalse();
  }

  private void startAges() {
    finalizeUpgrade();
    cluster.runUntil(() -> nodeB.findLogWithAges(0) != null);
    commitWrite();
  }

  private static boolean startsAges(Append append) {
    return append.records().stream()
        .anyMatch(record -> record.getKind() == LogRecord.Kind.AGES_START);
  }
}
