package io.tenure.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** All calls overlap, so that each key's history is linearizable by itself. */
class TransactionIsolationCheckerTest {
  @Test
  void acceptsGetsAtOneIndex() {
    assertThat(countViolations(createGet("{t}a", 1), createGet("{t}b", 2))).isZero();
    assertThat(countViolations(createGet("{t}a", 3), createCall(KeyCall.Type.PUT, "{t}a", 5, 1)))
        .isZero();
  }

  @Test
  void reportsGetsAtDifferentIndexes() {
    assertThat(countViolations(createGet("{t}a", 1), createGet("{t}b", 4))).isOne();
  }

  @Test
  void reportsGetThatDoesNotDirectlyPrecedeItsWrite() {
    assertThat(countViolations(createGet("{t}a", 1), createCall(KeyCall.Type.PUT, "{t}c", 5, 1)))
        .isOne();
  }

  @Test
  void reportsConditionOnReplacedValue() {
    assertThat(countViolations(new HistoryEvent.ValueCondition(1, "{t}a", 3, 5))).isZero();
    assertThat(countViolations(new HistoryEvent.ValueCondition(1, "{t}a", 1, 5))).isOne();
  }

  @Test
  void reportsIncrementBeyondBound() {
    assertThat(countViolations(new HistoryEvent.Increment(1, "stock", 0, 9, 0))).isZero();
    assertThat(countViolations(new HistoryEvent.Increment(1, "stock", 0, 9, -1))).isOne();
  }

  /** Key a has the versions 1 and 3, and key b has 2 and 4. */
  private static long countViolations(HistoryEvent... events) {
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    for (int version = 1; version <= 4; version++) {
      history.append(createCall(KeyCall.Type.PUT, version % 2 == 1 ? "{t}a" : "{t}b", version, 0));
    }
    Stream.of(events).forEach(history::append);
    return HistoryChecks.checkHistory(history).stream()
        .filter(result -> result.name().equals("isolated transactions"))
        .findFirst()
        .orElseThrow()
        .violationCount();
  }

  private static KeyCall createGet(String key, long version) {
    return createCall(KeyCall.Type.GET, key, version, 1);
  }

  /** The value id is the version. */
  private static KeyCall createCall(
      KeyCall.Type type, String key, long version, int transactionId) {
    return new KeyCall(
        1,
        type,
        key,
        0,
        100,
        HistoryEvent.Outcome.OK,
        version,
        version,
        HistoryEvent.ANY_VERSION,
        "",
        0,
        0,
        0,
        transactionId,
        HistoryEvent.SendOrder.NONE);
  }
}
