package io.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogRecord;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UnsyncedRecordsTest {
  @Test
  void keepsTheOrderWhileTheRingWrapsGrowsAndShrinks() {
    UnsyncedRecords ring = new UnsyncedRecords();
    ArrayDeque<LogRecord> expected = new ArrayDeque<>();
    SplittableRandom random = new SplittableRandom(1);
    long index = 0;
    for (int targetSize : new int[] {5, 0, 40, 3, 10_000, 0, 20, 0}) {
      while (expected.size() != targetSize) {
        if (expected.isEmpty() || random.nextInt(4) < (expected.size() < targetSize ? 3 : 1)) {
          expected.add(LogRecord.createEpochStart(index, ++index, 1, 0));
          ring.addRecord(null, expected.getLast(), 2 * index);
        } else {
          LogRecord first = expected.remove();
          assertThat(ring.getFirstRecord()).isSameAs(first);
          assertThat(ring.getFirstIndex()).isEqualTo(first.getIndex());
          assertThat(ring.getFirstSequence()).isEqualTo(2 * first.getIndex());
          ring.removeFirst();
        }
      }
      assertThat(ring.isEmpty()).isEqualTo(expected.isEmpty());
      assertThat(ring.getByteCount())
          .isEqualTo(expected.stream().mapToLong(LogRecord::getSize).sum());
    }
  }
}
