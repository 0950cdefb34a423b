package io.tenure.verification.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeededRunTest {
  private static final int SEED_COUNT = 60;

  private static List<SeedResult> results;

  @BeforeAll
  static void runFixedSeeds() {
    results =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> new SeededRun(seed).execute())
            .toList();
  }

  @Test
  void fixedSeedsPass() {
    for (SeedResult result : results) {
      if (result.failure() != null) {
        throw new AssertionError(
            "reproduce with: verification/simulate --replay " + result.seed(), result.failure());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node.log_truncations",
        "node.snapshots_installed",
        "node.restart_promotions",
        "node.retries_deduplicated",
        "node.handovers_proposed",
        "client.feed_resumptions",
        "client.watches",
        "client.outcome.stale_token"
      })
  void fixedSeedsCoverRarePath(String name) {
    assertThat(results)
        .anyMatch(result -> result.coverage().getCounts().getOrDefault(name, 0L) > 0);
  }

  @Test
  void tracingDoesNotChangeRun() {
    List<String> lines = new ArrayList<>();
    SeededRun run = new SeededRun(0);
    run.getCluster().enableTrace(lines::add);
    assertThat(run.execute().traceHash()).isEqualTo(results.getFirst().traceHash());
    assertThat(lines).anyMatch(line -> line.contains("commits EPOCH_START"));
  }

  @Test
  void seedsHaveDistinctTraces() {
    assertThat(results).extracting(SeedResult::traceHash).doesNotHaveDuplicates();
  }
}
