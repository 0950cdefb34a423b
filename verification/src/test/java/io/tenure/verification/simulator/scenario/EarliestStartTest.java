package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.core.Counters;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Starts at the earliest change, while steady writes make the nodes delete history. */
class EarliestStartTest extends FeedScenario {
  private static final int VALUE_BYTES = 20_000;

  private final Random random = new Random(1);
  private int writeCount;

  @Test
  void keepsEachStartForHalfOfTheRetentionWithoutAccumulatingHistory() {
    writeFor(ofSeconds(90));
    for (int round = 0; round < 8; round++) {
      int startCount = writeCount;
      FeedCursor start = resolveStart(FeedOptions.fromEarliest());
      writeFor(ofSeconds(25));

      // One key is written per second, and the retention is 60 s.
      assertThat(startCount - readFirstKey(start)).isBetween(55, 80);
    }
    FeedCursor start = resolveStart(FeedOptions.fromEarliest());
    writeFor(ofSeconds(50));
    assertExpired(FeedOptions.from(start));
  }

  @Test
  void keepsAStartWithinOneAndAHalfTimesTheSizeLimit() {
    cluster.getSpec().nodeSettings.retention = Duration.ofHours(1);
    cluster.getSpec().nodeSettings.retentionBytes = 100L * VALUE_BYTES;
    writeFor(ofSeconds(150));
    FeedCursor start = resolveStart(FeedOptions.fromEarliest());
    writeFor(ofSeconds(30));
    assertThat(readFirstKey(start)).isBetween(20, 70);

    writeFor(ofSeconds(50));
    assertExpired(FeedOptions.from(start));
  }

  @Test
  void keepsAStartWhileFreeSpaceLimitsTheHistory() {
    cluster.getSpec().nodeSettings.retention = Duration.ofHours(1);
    long reserveBytes = cluster.getSpec().nodeSettings.diskReserveBytes;
    cluster.getNodes().forEach(node -> node.setFreeBytes(2 * reserveBytes + 600L * VALUE_BYTES));
    writeFor(Duration.ofMinutes(5));
    assertThat(cluster.getCount(Counters.Event.EARLY_HISTORY_DELETIONS)).isPositive();
    FeedCursor start = resolveStart(FeedOptions.fromEarliest());
    writeFor(ofSeconds(30));

    assertThat(readFirstKey(start)).isPositive();
  }

  @Test
  void deletesNothingForAShortageOfSpaceThatHasEnded() {
    cluster.getSpec().nodeSettings.retention = ofSeconds(200);
    writeFor(ofSeconds(50));
    resolveStart(FeedOptions.fromEarliest());
    SimulatedNode node = cluster.getPrimary(0);
    node.setFreeBytes(2 * cluster.getSpec().nodeSettings.diskReserveBytes + 30 * VALUE_BYTES);
    cluster.runFor(ofSeconds(5));
    assertThat(node.reserveEarliestIndex(0))
        .as("the first index after the files whose deletion is deferred")
        .isGreaterThan(1);
    node.setFreeBytes(1L << 30);
    cluster.runFor(ofSeconds(110));

    assertThat(cluster.getCount(Counters.Event.EARLY_HISTORY_DELETIONS)).isZero();
    assertThat(node.getFirstRetainedIndex(0)).isOne();
  }

  private int readFirstKey(FeedCursor start) {
    List<Change> changes = readChanges(FeedOptions.from(start));
    return Integer.parseInt(changes.getFirst().key());
  }

  private void writeFor(Duration duration) {
    byte[] value = new byte[VALUE_BYTES];
    for (long second = 0; second < duration.toSeconds(); second++) {
      random.nextBytes(value);
      cluster.awaitResult(client.putAsync(Integer.toString(writeCount++), value));
      cluster.runFor(ofSeconds(1));
    }
  }
}
