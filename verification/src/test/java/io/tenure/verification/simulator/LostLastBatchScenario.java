package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;

/** R23: a node whose journal has lost its last records keeps the history that precedes them. */
abstract class LostLastBatchScenario extends HistoryScenario {
  private static final Duration CHECKPOINT_TIME = Duration.ofSeconds(3);

  LostLastBatchScenario(int featureLevel) {
    super(featureLevel);
  }

  void assertLastCopyIsKept() {
    FrameRules.Rule rule = holdHistoryRequests();
    wipeNodes(secondaries);
    SimulatedServer.Backup journal = primary.takeJournalBackup();
    long lastIndex = primary.getLog(0).getLastIndex();
    writeAndLoseRecord(primary, journal);
    rule.remove();
    primary.start();
    cluster.runFor(SETTLE_TIME);

    assertThat(primary.getLog(0).getBaseIndex()).isGreaterThan(lastIndex);
    primary.kill();
    assertHistoryIsRestoredAfterStart();
  }

  void assertHistoryIsKeptAcrossEpochs() {
    SimulatedServer.Backup journal = secondary.takeJournalBackup();
    long lastIndex = secondary.getLog(0).getLastIndex();
    primary.kill();
    writeAndLoseRecord(secondary, journal);

    assertStartKeepsHistory(lastIndex);
  }

  void assertHistoryIsKeptThroughPowerLosses() {
    SimulatedServer.Backup journal = secondary.takeJournalBackup();
    long lastIndex = secondary.getLog(0).getLastIndex();
    writeAndLoseRecord(secondary, journal);
    holdHistoryRequests();
    int lossCount = 0;
    while (secondary.getLog(0).getBaseIndex() <= lastIndex) {
      secondary.start();
      cluster.runFor(Duration.ofNanos(100_000).multipliedBy(++lossCount));
      secondary.losePower();
    }

    assertThat(lossCount).isGreaterThan(5);
    assertStartKeepsHistory(lastIndex);
  }

  void writeAndLoseRecord(SimulatedNode node, SimulatedServer.Backup journal) {
    cluster.awaitResult(client.putAsync("order/3", "packed"));
    cluster.runFor(CHECKPOINT_TIME);
    node.losePower();
    journal.restoreDisk();
  }

  void assertStartKeepsHistory(long lastIndex) {
    holdHistoryRequests();
    secondary.start();
    cluster.runUntil(() -> secondary.findReplicas() != null);

    assertThat(secondary.getLog(0).getBaseIndex()).isGreaterThan(lastIndex);
    assertThat(secondary.getHistoryBounds(0).intactIndex()).isOne();
    assertThat(secondary.getLastIntactIndex(0, lastIndex)).isEqualTo(lastIndex);
  }
}
