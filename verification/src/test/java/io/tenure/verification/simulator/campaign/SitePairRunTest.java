package io.tenure.verification.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first seeds of two sites. */
@Tag("slow")
class SitePairRunTest {
  private static final int SEED_COUNT = 10;

  @Test
  void fixedSeedsPassAndCoverPromotions() {
    List<SeedResult> results =
        LongStream.range(0, SEED_COUNT).mapToObj(seed -> new SitePairRun(seed).execute()).toList();

    for (SeedResult result : results) {
      if (result.failure() != null) {
        throw new AssertionError(
            "reproduce with: verification/simulate --sites --replay " + result.seed(),
            result.failure());
      }
    }
    assertThat(results)
        .flatMap(result -> result.coverage().getCounts().keySet())
        .contains("site.switchovers", "site.forced_promotions", "site.lost_records");
  }

  /** A replaced site's log starts in its lost records, or its trim mark is among them. */
  @ParameterizedTest
  @ValueSource(longs = {24000115, 24000221})
  void checksHistoryOfReplacedSiteByItsOwnRecords(long seed) {
    assertThat(new SitePairRun(seed).execute().failure()).isNull();
  }
}
