package io.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.protocol.map.ClockIndex;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ManifestTest {
  private static final Instant MONDAY = Instant.parse("2027-03-01T00:00:00Z");
  private static final long MAX_RECORDS_PER_HOUR = 3_600_000_000L;

  @Test
  void ordersRestoresByTimeWhicheverBackupTheyUse() {
    long first =
        createChain(5_000, MONDAY.plus(Duration.ofDays(1)))
            .selectBaseIndex(MONDAY.plus(Duration.ofDays(2)));
    long second = createChain(1_000, MONDAY).selectBaseIndex(MONDAY.plus(Duration.ofHours(49)));
    assertThat(first).isGreaterThan(5_000 + 24 * MAX_RECORDS_PER_HOUR);
    assertThat(second).isGreaterThanOrEqualTo(first + MAX_RECORDS_PER_HOUR);
  }

  @Test
  void refusesAClockThatIsFarBehindTheBackup() {
    Instant now = MONDAY.minus(Duration.ofMinutes(10));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> createChain(1_000, MONDAY).selectRestoreTime(now, false))
        .withMessageContaining("--ignore-backup-time");
    assertThat(createChain(1_000, MONDAY).selectRestoreTime(now, true)).isEqualTo(now);
  }

  @Test
  void waitsForAClockThatIsJustBehindTheBackupOrItsIndex() {
    Chain chain = createChain(ClockIndex.toIndex(MONDAY.plusSeconds(17)) - 1, MONDAY);

    assertThat(chain.selectRestoreTime(MONDAY.minusSeconds(5), false))
        .isEqualTo(MONDAY.plusSeconds(17));
    assertThat(chain.selectRestoreTime(MONDAY.plusSeconds(60), false))
        .isEqualTo(MONDAY.plusSeconds(77));
    assertThat(chain.selectBaseIndex(MONDAY.plusSeconds(17)))
        .isEqualTo(ClockIndex.toIndex(MONDAY.plusSeconds(17)));
  }

  @Test
  void skipsGenerationsWhenClockIsBehindBackup() {
    assertThat(createChain(1_000, MONDAY).selectBaseIndex(Instant.EPOCH))
        .isEqualTo(1_000 + (16L << 40));
  }

  @Test
  void skipsGenerationsWhenIndexIsAheadOfClock() {
    assertThat(createChain(1L << 50, MONDAY).selectBaseIndex(MONDAY.plus(Duration.ofHours(1))))
        .isEqualTo((1L << 50) + (16L << 40) + MAX_RECORDS_PER_HOUR);
  }

  private static Chain createChain(long highestIndex, Instant createdAt) {
    return new Chain(
        Path.of("backup"),
        new Manifest(
            Manifest.FORMAT_VERSION,
            new UUID(1, 2),
            createdAt.toString(),
            highestIndex,
            List.of(),
            Map.of()),
        null);
  }
}
