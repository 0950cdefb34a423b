package io.tenure.core.rebuild;

import static io.tenure.core.rebuild.SpaceLedger.Priority.BLOCKED;
import static io.tenure.core.rebuild.SpaceLedger.Priority.MOVE;
import static io.tenure.core.rebuild.SpaceLedger.Priority.REPAIR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.rebuild.SpaceLedger.Priority;
import io.tenure.core.store.DiskUsage;
import io.tenure.core.store.ReplicaSize;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SpaceLedgerTest {
  private static final long RESERVE_BYTES = 1600;

  private long nowNanos;
  private DiskUsage usage = createUsage(4000, 0, 0);
  private final SpaceLedger ledger = new SpaceLedger(() -> nowNanos, () -> usage, () -> 0);

  @ParameterizedTest
  @CsvSource({"MOVE,1600", "REPAIR,2400", "BLOCKED,3900"})
  void leavesEachPriorityItsMargin(Priority priority, long maxBytes) {
    assertThat(tryReserve(0, maxBytes + 1, priority)).isFalse();
    assertThat(tryReserve(0, maxBytes, priority)).isTrue();
  }

  @Test
  void ignoresOnlyReservationsOfLowerPriority() {
    assertThat(tryReserve(0, 1000, MOVE)).isTrue();
    assertThat(tryReserve(1, 1000, MOVE)).isFalse();
    assertThat(tryReserve(1, 2400, REPAIR)).isTrue();

    ledger.completeWrite(1, 1500);

    assertThat(ledger.tryStartWrite(0, 200, MOVE)).isFalse();
    assertThat(ledger.tryStartWrite(1, 900, REPAIR)).isTrue();
  }

  @Test
  void reservesHistoryButWritesOnlyOnceItIsDeleted() {
    measureDisk(2400, /* reclaimableBytes= */ 5000);

    assertThat(tryReserve(0, 4000, MOVE)).isTrue();
    assertThat(ledger.tryStartWrite(0, 100, MOVE)).isFalse();

    measureDisk(3200, /* reclaimableBytes= */ 4200);
    assertThat(ledger.tryStartWrite(0, 100, MOVE)).isTrue();
  }

  @Test
  void countsWritesUntilMeasuredHoweverLateThatIs() {
    ledger.completeWrite(0, 1600);
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    measureDisk(4000, /* reclaimableBytes= */ 0);
    assertThat(tryReserve(1, 1, MOVE)).isFalse();

    measureDisk(3000, /* reclaimableBytes= */ 0);
    assertThat(tryReserve(1, 600, MOVE)).isTrue();
  }

  @Test
  void countsReplayOnceBeforeAndAfterItReachesTheDisk() {
    ledger.chargeReplay(500);

    for (long freeBytes : new long[] {4000, 4000, 4000, 3000, 2000}) {
      measureDisk(freeBytes, /* reclaimableBytes= */ 0);
      assertThat(ledger.getReplayableBytes()).isEqualTo(475);
    }
  }

  @Test
  void sharesHeapBetweenSnapshots() {
    ReplicaSize size = new ReplicaSize(0, MemoryPool.MAX_LEARNER_BYTES * 2 / 3);

    assertThat(ledger.tryReserve(0, size, REPAIR)).isTrue();
    assertThat(ledger.tryReserve(1, size, REPAIR)).isFalse();
    assertThat(ledger.tryReserve(1, size, BLOCKED)).isTrue();
  }

  private boolean tryReserve(int partition, long diskBytes, Priority priority) {
    return ledger.tryReserve(partition, new ReplicaSize(diskBytes, 0), priority);
  }

  private void measureDisk(long freeBytes, long reclaimableBytes) {
    usage = createUsage(freeBytes, reclaimableBytes, usage.measurementCount() + 1);
  }

  private static DiskUsage createUsage(long freeBytes, long reclaimableBytes, long count) {
    return new DiskUsage(
        freeBytes, freeBytes - RESERVE_BYTES, RESERVE_BYTES, reclaimableBytes, 0, 0, count);
  }
}
