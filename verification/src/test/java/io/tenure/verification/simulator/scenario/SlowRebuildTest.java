package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A learner whose snapshot takes several times the retention, while writes continue. */
class SlowRebuildTest {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final int STATE_VALUE_COUNT = 25;
  private static final int STATE_VALUE_BYTES = 100_000;
  private static final long RESERVE_BYTES = 16 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.retention = Duration.ofSeconds(2);
            spec.nodeSettings.diskReserveBytes = RESERVE_BYTES;
            spec.nodeSettings.checkpointInterval = Duration.ofMillis(500);
            spec.nodeSettings.rebuildBytesPerSecond = 128 << 10;
            spec.managerSettings.primaryBalanceDelay = Duration.ofDays(1);
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedNode learner = cluster.getSecondaries(0).getFirst();

  @Test
  void joinsAfterOneSnapshotAndReleasesRecords() {
    startRebuild();
    writeFor(Duration.ofSeconds(60));
    assertThat(cluster.getConfig(0).inSync()).contains(learner.getMember());
    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    assertHistoryExpires();
  }

  @Test
  void joinsAlthoughThrottledSnapshotOutlastsHistoryThatFitsOnDisk() {
    startRebuild();
    primary.setFreeBytes(2 * RESERVE_BYTES + (1 << 20));

    // Rewriting one key fills the history, but not the state.
    for (int count = 0; count < 900; count++) {
      putValue("key", 20_000);
      cluster.runFor(WRITE_INTERVAL);
    }

    assertThat(cluster.getConfig(0).inSync()).contains(learner.getMember());
    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isEqualTo(2);
  }

  @Test
  void throttlesSnapshotAgainOnceStallHasEnded() {
    startRebuild();
    writeFor(Duration.ofSeconds(1));
    FrameRules.Rule chunks =
        cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_CHUNK);
    primary.getDisk().setSyncStuck(true);
    cluster.getSecondaries(0).getFirst().getDisk().setSyncStuck(true);
    var _ = client.putAsync("key", "value");
    cluster.runFor(Duration.ofMillis(2_500));
    cluster.getNodes().forEach(node -> node.getDisk().setSyncStuck(false));
    writeFor(Duration.ofSeconds(1));

    chunks.remove();
    writeFor(Duration.ofSeconds(3));

    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isZero();
  }

  @Test
  void releasesRecordsOfLearnerThatLosesPower() {
    startRebuild();
    writeFor(Duration.ofSeconds(3));
    learner.losePower();
    assertHistoryExpires();
  }

  private void startRebuild() {
    for (int index = 0; index < STATE_VALUE_COUNT; index++) {
      putValue("state-" + index, STATE_VALUE_BYTES);
    }
    learner.kill();
    learner.wipeDisk();
    assertHistoryExpires();
    learner.start();
  }

  private void assertHistoryExpires() {
    long lastIndex = cluster.getCommittedLog(0).getLastIndex();
    writeFor(Duration.ofSeconds(15));
    assertThat(primary.getFirstRetainedIndex(0))
        .as("first retained index")
        .isGreaterThan(lastIndex);
  }

  private void writeFor(Duration duration) {
    for (long count = duration.dividedBy(WRITE_INTERVAL); count > 0; count--) {
      putValue("key", 100);
      cluster.runFor(WRITE_INTERVAL);
    }
  }

  private void putValue(String key, int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    cluster.awaitResult(client.putAsync(key, value));
  }
}
