package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Promotion;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica deletes its feed history when its disk is full. That must not cost the partition its
 * history.
 */
class FullDiskHistoryTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
  private final SimulatedNode primary = cluster.getPrimary(0);

  @BeforeEach
  void deleteHistoryOfPrimary() {
    TenureClient client = cluster.connectClient().getApi();
    for (int i = 0; i < 200; i++) {
      cluster.awaitResult(client.putAsync("key", new byte[2_000]));
    }
    cluster.runFor(SETTLE_TIME);
    primary.setFreeBytes(1 << 20);
    cluster.runUntil(() -> primary.getFirstRetainedIndex(0) > 1);
  }

  @Test
  void copiesHistoryBackWhenSpaceReturns() {
    primary.setFreeBytes(1L << 40);
    cluster.runFor(SETTLE_TIME);
    assertThat(primary.getFirstRetainedIndex(0)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesHistoryBackAfterRestart(boolean fullAtStart) {
    cluster.runFor(SETTLE_TIME);
    primary.kill();
    if (!fullAtStart) {
      primary.setFreeBytes(1L << 40);
    }
    primary.start();
    cluster.runFor(SETTLE_TIME);
    primary.setFreeBytes(1L << 40);
    cluster.runFor(SETTLE_TIME);
    assertThat(primary.getFirstRetainedIndex(0)).isEqualTo(1);
  }

  @Test
  void rebuildsHistoryFromSecondaryIfPrimaryLacksIt() {
    // The full node has handed over. It is promoted again before it has copied its history back.
    cluster
        .getFrameRules()
        .holdFrames(
            frame ->
                frame.type() == FrameTypes.TRANSFER_REQUEST
                    && frame.source().equals(primary.getMachine()));
    primary.setFreeBytes(1L << 40);
    cluster.runFor(SETTLE_TIME);
    cluster.commitChanges(
        Change.newBuilder()
            .setPromotion(
                Promotion.newBuilder()
                    .setBaseEpoch(cluster.getConfig(0).epoch())
                    .setMember(ManagerMessages.toMemberId(primary.getMember())))
            .build());
    assertThat(cluster.getPrimary(0)).isEqualTo(primary);
    assertThat(primary.getFirstRetainedIndex(0)).isGreaterThan(1);
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(learner.getFirstRetainedIndex(0)).isEqualTo(1);
  }
}
