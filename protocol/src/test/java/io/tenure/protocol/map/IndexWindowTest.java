package io.tenure.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Limits;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    long clockIndex = generationIndex + 3_600_000_000L;

    assertThat(window.computeLimitIndex(generationIndex + 1_000_000, generationIndex, clockIndex))
        .isEqualTo(window.limitIndex());
    assertThat(window.computeLimitIndex(generationIndex + 10_000_000, generationIndex, clockIndex))
        .isEqualTo(generationIndex + 90_000_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1000, 0", "20000, 0", "1000, 500", "20000, 500", "600000, 200"})
  void keepsRestoredClusterBelowLaterRestore(int uptimeMillis, int recordsPerMillisecond) {
    long generationIndex = 32_000_000_000_000L;
    long wallClockIndex = generationIndex;
    IndexWindow window = IndexWindow.create(generationIndex);

    for (long epoch = 1; epoch <= 200; epoch++) {
      long lastIndex = window.baseIndex();
      for (long millis = 20; millis <= uptimeMillis; millis += 20) {
        lastIndex += 20L * recordsPerMillisecond;
        assertThat(lastIndex <= window.limitIndex()).as("the limit stalls no commit").isTrue();
        window =
            window.raiseLimit(
                window.computeLimitIndex(
                    lastIndex, generationIndex, window.baseIndex() + 1000 * millis));
      }
      wallClockIndex += 1000L * uptimeMillis + 300_000;
      window =
          window.advancePast(
              new RecoveryPoint(epoch + 1, epoch, lastIndex),
              IndexWindow.getRestartSize(generationIndex));

      assertThat(window.limitIndex())
          .isLessThan(Math.max(wallClockIndex, generationIndex + 60_000_000) + (1L << 24));
    }
  }

  @Test
  void extendsIdleRestoredPartitionOnceAfterRestart() {
    long generationIndex = 32_000_000_000_000L;
    IndexWindow window =
        IndexWindow.create(generationIndex)
            .advancePast(
                new RecoveryPoint(2, 1, generationIndex),
                IndexWindow.getRestartSize(generationIndex));
    long baseIndex = window.baseIndex();

    assertThat(window.computeLimitIndex(baseIndex, generationIndex, baseIndex + 16_000_000))
        .isEqualTo(window.limitIndex());
    assertThat(window.computeLimitIndex(baseIndex, generationIndex, baseIndex + 17_000_000))
        .isEqualTo(baseIndex + (1L << 24));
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

  @Test
  void keepsOnlyEarlierRecordsThatNoRecoveryLost() {
    IndexWindow restarted = advanceWindow(IndexWindow.create(0), 2, new LogPosition(1, 10));
    IndexWindow window = recoverByForce(restarted, /* forciblyRecovered= */ false);
    window = advanceWindow(window, 7, new LogPosition(6, window.baseIndex() + 1));
    ByteWriter writer = new ByteWriter();
    window.mergeOldRecoveries().raiseLimit(window.limitIndex() + 1).encode(writer);
    window = IndexWindow.decode(new ByteReader(writer.toByteArray()));

    assertThat(window.keepsEarlierRecord(1, 10)).isTrue();
    assertThat(window.keepsEarlierRecord(1, 11)).isFalse();
    assertThat(window.keepsEarlierRecord(5, SIZE + 20)).isTrue();
    assertThat(window.keepsEarlierRecord(5, SIZE + 21)).isFalse();
    assertThat(window.keepsEarlierRecord(0, 10)).isFalse();
  }

  @Test
  void keepsNoRecordFromBeforeForcedRecoveryOfUnknownPosition() {
    IndexWindow unknown = IndexWindow.create(SIZE);
    IndexWindow window = recoverByForce(unknown, /* forciblyRecovered= */ true);

    assertThat(unknown.keepsEarlierRecord(1, 10)).isFalse();
    assertThat(window.keepsEarlierRecord(1, 10)).isFalse();
    assertThat(window.keepsEarlierRecord(5, SIZE + 20)).isTrue();
  }

  /** Recovers at epoch 6 from a log of epoch 5 that ends at {@code SIZE + 20}. */
  private static IndexWindow recoverByForce(IndexWindow window, boolean forciblyRecovered) {
    Member primary = new Member(0, 1);
    PartitionConfig previous =
        new PartitionConfig(0, 5, 5, primary, List.of(primary), List.of(0), -1, false, 0, false)
            .withRecoveryState(forciblyRecovered, window);
    return IndexWindow.create(PartitionConfig.GENERATION_INDEX_COUNT)
        .withEarlierRecoveries(previous, new RecoveryPoint(6, 5, SIZE + 20));
  }

  private static IndexWindow advanceWindow(IndexWindow window, long epoch, LogPosition position) {
    return window.advancePast(
        new RecoveryPoint(epoch, position.primaryEpoch(), position.index()), SIZE);
  }
}
