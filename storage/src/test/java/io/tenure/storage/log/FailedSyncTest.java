package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** After a failed sync, the page cache holds data that the medium lacks. */
class FailedSyncTest {
  @Test
  void keepsWhatRecoveryReportedThroughALaterPowerLoss() throws IOException {
    // The failure strikes batches, seals, new segments, archive files and manifests.
    for (int callCount = 0; callCount < 120; callCount++) {
      SimulatedStore fixture = new SimulatedStore(callCount);
      fixture.simulation.setFailureHandler(
          (_, failure) -> assertThat(failure).hasStackTraceContaining("Input/output error"));
      fixture.openStore();
      fixture.appendRecords(0, 1, 1);
      fixture
          .machine
          .getDisk()
          .injectFaultAfterCalls(callCount, () -> fixture.machine.getDisk().setSyncFailing(true));
      for (long index = 2; fixture.process.isAlive(); index++) {
        fixture.store.append(0, SimulatedStore.createRecord(index, 1, fixture.createBody(400)));
        fixture.simulation.runFor(Duration.ofMillis(20));
      }
      fixture.machine.getDisk().setSyncFailing(false);
      long reportedIndex = fixture.openStore().getRecoveredLogs().getFirst().lastIndex();
      fixture.appendRecords(0, reportedIndex + 1, reportedIndex + 1);

      fixture.machine.losePower();

      assertThat(fixture.openStore().getRecoveredLogs().getFirst().lastIndex())
          .isEqualTo(reportedIndex + 1);
    }
  }

  @Test
  void keepsTheSizeOfASegmentWhoseFirstExtensionFailedToSync() throws IOException {
    SimulatedStore fixture = new SimulatedStore(1);
    fixture.simulation.setFailureHandler(
        (_, failure) -> assertThat(failure).hasStackTraceContaining("Input/output error"));
    fixture.openStore();
    fixture.machine.getDisk().setSyncFailing(true);
    fixture.store.append(0, SimulatedStore.createRecord(1, 1, fixture.createBody(400)));
    fixture.simulation.runUntil(() -> !fixture.process.isAlive(), SimulatedStore.TIMEOUT);
    assertThat(fixture.listFiles(JournalSegment.NAME_PREFIX)).hasSize(2);
    fixture.machine.getDisk().setSyncFailing(false);
    long reportedIndex =
        fixture.openStore().getRecoveredLogs().stream().mapToLong(log -> log.lastIndex()).sum();
    // A segment holds 16 of these batches, so the last ones are at the start of the second.
    fixture.appendRecords(0, reportedIndex + 1, 20);

    fixture.machine.losePower();

    assertThat(fixture.openStore().getRecoveredLogs().getFirst().lastIndex()).isEqualTo(20);
  }
}
