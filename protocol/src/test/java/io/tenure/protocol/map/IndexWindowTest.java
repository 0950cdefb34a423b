package io.tenure.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import org.junit.jupiter.api.Test;

class IndexWindowTest {
  private static final long SIZE = IndexWindow.getMinSize(0);

  @Test
  void fitsHundredThousandRecoveriesInLeaseIdsAndJsonNumbers() {
    IndexWindow window = IndexWindow.create(0);
    for (long epoch = 2; epoch <= 100_001; epoch++) {
      window = advanceWindow(window, epoch, new LogPosition(epoch - 1, window.baseIndex() + 1_000));
    }
    assertThat(window.limitIndex())
        .isLessThan(Long.MAX_VALUE / Limits.MAX_PARTITIONS)
        .isLessThan(1L << 53);
    assertThat(window.recoveries()).hasSize(IndexWindow.MAX_RECOVERIES);
  }

  @Test
  void movesPastLimitWhateverReportsSay() {
    IndexWindow window = IndexWindow.create(0).raiseLimit(3 * SIZE).raiseLimit(2 * SIZE);
    assertThat(advanceWindow(window, 2, LogPosition.ORIGIN).baseIndex()).isEqualTo(3 * SIZE);
  }

  @Test
  void leavesWindowAboveLogThatObeyedNoLimit() {
    assertThat(advanceWindow(IndexWindow.create(0), 2, new LogPosition(1, 5 * SIZE)).baseIndex())
        .isEqualTo(6 * SIZE);
  }

  @Test
  void growsWithRecordsOfRestoredCluster() {
    long generationIndex = 32_000_000_000_000L;
    IndexWindow window = IndexWindow.create(generationIndex);
    assertThat(window.needsExtension(generationIndex + 1_000_000, generationIndex)).isFalse();
    assertThat(window.computeLimitIndex(generationIndex + 10_000_000, generationIndex))
        .isEqualTo(generationIndex + 90_000_000);
  }

  @Test
  void remembersLostRecordsOfMergedRecoveries() {
    IndexWindow window = advanceWindow(IndexWindow.create(0), 2, new LogPosition(1, 10));
    for (long epoch = 3; epoch < 10; epoch++) {
      window =
          advanceWindow(window, epoch, new LogPosition(epoch - 1, window.baseIndex() + 5))
              .mergeOldRecoveries();
    }
    assertThat(window.recoveries()).hasSize(IndexWindow.MAX_SETTLED_RECOVERIES);
    assertThat(RecoveryPoint.mayHaveLost(window.recoveries(), 1, 11)).isTrue();
    assertThat(RecoveryPoint.mayHaveLost(window.recoveries(), 1, 10)).isFalse();
    assertThat(RecoveryPoint.mayHaveLost(window.recoveries(), 9, window.limitIndex())).isFalse();
  }

  private static IndexWindow advanceWindow(IndexWindow window, long epoch, LogPosition position) {
    return window.advancePast(
        new RecoveryPoint(epoch, position.primaryEpoch(), position.index()), SIZE);
  }
}
