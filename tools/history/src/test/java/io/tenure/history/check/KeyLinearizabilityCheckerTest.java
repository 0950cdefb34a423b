package io.tenure.history.check;

import static io.tenure.history.HistoryEvent.ANY_VERSION;
import static io.tenure.history.check.HistoryBuilder.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.History;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyLinearizabilityCheckerTest {
  private static final int SEED_COUNT = 2_000;

  @Test
  void acceptsEveryHistoryOfCorrectRegister() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertThat(HistoryChecks.checkHistory(generateHistory(new SplittableRandom(seed), 0.15, 0)))
          .as("seed %d", seed)
          .noneMatch(CheckResult::isViolated);
    }
  }

  @Test
  void agreesWithSearchOverWholeHistory() {
    int violationCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      IndexedHistory history =
          new IndexedHistory(generateHistory(new SplittableRandom(seed), 0, 0.04), Duration.ZERO);
      KeyModel model = new KeyModel(history, history.keys.get(KEY));
      boolean linearizable =
          KeyLinearizabilityChecker.isLinearizable(
              model,
              KeyOperation.State.ofAbsent(0),
              Stream.concat(model.writes.stream(), model.reads.stream()).toList());
      Checker checker = new KeyLinearizabilityChecker();
      CheckReport report = new CheckReport(0, () -> false);
      checker.checkHistory(history, report);
      assertThat(report.createResult(checker).isViolated())
          .as("seed %d", seed)
          .isEqualTo(!linearizable);
      violationCount += linearizable ? 0 : 1;
    }
    assertThat(violationCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 9 / 10);
  }

  /**
   * Runs overlapping calls on a register. A shifted call's interval may miss the instant at which
   * it ran.
   */
  private static History generateHistory(
      RandomGenerator random, double unknownProbability, double shiftProbability) {
    HistoryBuilder history = new HistoryBuilder();
    long version = 0;
    for (int index = 1; index <= 40; index++) {
      long time =
          10L * index + (random.nextDouble() < shiftProbability ? random.nextInt(-90, 90) : 0);
      long start = time - random.nextInt(30);
      long end = time + random.nextInt(30);
      if (random.nextInt(3) == 0) {
        history.addGet(start, end, version);
        continue;
      }
      boolean isPut = random.nextInt(3) > 0;
      long expectedVersion =
          List.of(ANY_VERSION, ANY_VERSION, version, 0L, index - 1L).get(random.nextInt(5));
      boolean succeeds = expectedVersion == ANY_VERSION || expectedVersion == version;
      Outcome outcome =
          random.nextDouble() < unknownProbability
              ? Outcome.UNKNOWN
              : succeeds ? Outcome.OK : Outcome.CONDITION_FAILED;
      history.addCall(
          isPut ? KeyCall.Type.PUT : KeyCall.Type.DELETE,
          KEY,
          start,
          end,
          outcome,
          isPut ? index : 0,
          outcome == Outcome.OK && (isPut || version != 0) ? index : 0,
          expectedVersion);
      if (succeeds && (outcome == Outcome.OK || random.nextBoolean())) {
        version = isPut ? index : 0;
      }
    }
    history.addFinalRead(version);
    return history.build();
  }
}
