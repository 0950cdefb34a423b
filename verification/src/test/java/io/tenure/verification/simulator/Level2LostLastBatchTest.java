package io.tenure.verification.simulator;

import org.junit.jupiter.api.Test;

class Level2LostLastBatchTest extends LostLastBatchScenario {
  Level2LostLastBatchTest() {
    super(/* featureLevel= */ 2);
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
}
