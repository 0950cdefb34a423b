package io.tenure.verification.simulator;

import io.tenure.core.Counters;
import io.tenure.protocol.map.ClusterMode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LostLastBatchTest extends LostLastBatchScenario {
  LostLastBatchTest() {
    super(ClusterMode.MAX_FEATURE_LEVEL);
  }

  @Test
  void keepsLastCopyOfHistory() {
    assertLastCopyIsKept();
  }

  @Test
  void keepsHistoryWhenLostRecordsStartAnEpoch() {
    assertHistoryIsKeptAcrossEpochs();
  }

  @Test
  void keepsHistoryThroughPowerLossesDuringStart() {
    assertHistoryIsKeptThroughPowerLosses();
  }

  @Test
  void keepsRangeBeforeSnapshotWhenLogHasNoLaterRecord() {
    long lastIndex = secondary.getLog(0).getLastIndex();
    secondary.kill();
    cluster.awaitResult(client.putAsync("order/2", "packed"));
    cluster.runFor(Duration.ofSeconds(1));
    holdHistoryRequests();
    wipeNodes(secondaries.subList(1, 2));
    primary.losePower();
    secondary.start();
    cluster.runUntil(
        () -> secondary.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED) == 1);
    SimulatedServer.Backup journal = secondary.takeJournalBackup();
    writeAndLoseRecord(secondary, journal);

    assertStartKeepsHistory(lastIndex);
  }
}
