package io.tenure.history.check;

import static io.tenure.history.HistoryEvent.Outcome.OK;
import static io.tenure.history.HistoryEvent.Outcome.REFUSED;
import static io.tenure.history.HistoryEvent.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.TransactionCall;
import io.tenure.history.HistoryEvent.TransactionCall.KeyState;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * In these histories {@code a1} is the value 1 of key a, at version 1, and {@code a0} is its
 * absence.
 */
class SerializabilityCheckerTest {
  private final MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);

  @Test
  void acceptsReadsOnBothSidesOfConcurrentWrite() {
    addCall(0, 10, OK, "a0 b0", "a1 b1");
    addCall(1, 9, OK, "a0 b0", "");
    addCall(2, 8, OK, "a1 b1", "");
    addCall(11, 12, UNKNOWN, "", "a2 b2");
    addCall(13, 14, OK, "a1 b1", "");
    addCall(15, 16, OK, "a2 b2", "");

    assertThat(checkHistory().verdict()).isEqualTo(CheckResult.Verdict.HELD);
  }

  @Test
  void findsHalfOfTransaction() {
    addCall(0, 10, UNKNOWN, "", "a1 b1");
    addCall(1, 9, OK, "a1 b0", "");

    assertThat(checkHistory().summary()).startsWith("no serial order");
    assertThat(checkHistory().evidence()).hasSize(2);
  }

  @Test
  void findsStaleRead() {
    addCall(0, 1, OK, "", "a1 b1");
    addCall(2, 3, OK, "b0", "");

    assertThat(checkHistory().summary()).startsWith("no serial order");
  }

  @Test
  void findsLostUpdate() {
    addCall(0, 1, OK, "", "a1");
    addCall(2, 9, OK, "a1", "a2 b2");
    addCall(2, 9, OK, "a1", "a3 c3");

    assertThat(checkHistory().summary()).startsWith("no serial order");
  }

  @Test
  void findsWriteSkew() {
    addCall(0, 9, OK, "a0 b0", "a1");
    addCall(0, 9, OK, "a0 b0", "b2");

    assertThat(checkHistory().summary()).startsWith("no serial order");
  }

  @Test
  void findsReadsThatOrderTwoWritesDifferently() {
    addCall(0, 9, OK, "", "a1");
    addCall(0, 9, OK, "", "b1");
    addCall(0, 9, OK, "a1 b0", "");
    addCall(0, 9, OK, "a0 b1", "");

    assertThat(checkHistory().evidence()).hasSize(4);
  }

  @Test
  void findsEffectOfRefusedWrite() {
    addCall(0, 1, REFUSED, "", "a1 b1");
    addCall(2, 3, OK, "b1", "");

    assertThat(checkHistory().summary()).contains("refused write of key b");
  }

  @Test
  void findsValueThatNobodyWrote() {
    addCall(0, 1, OK, "a1", "");

    assertThat(checkHistory().summary()).contains("no call wrote");
  }

  @Test
  void findsPutThatTookEffectTwice() {
    addCall(0, 9, OK, "", "a1");
    addCall(1, 2, OK, "a1", "");
    history.append(new TransactionCall(1, 3, 4, OK, List.of(new KeyState("a", 1, 7)), List.of()));

    assertThat(checkHistory().summary()).contains("versions 1 and 7");
  }

  private void addCall(
      long startNanos, long endNanos, HistoryEvent.Outcome outcome, String reads, String writes) {
    history.append(
        new TransactionCall(
            1, startNanos, endNanos, outcome, parseStates(reads), parseStates(writes)));
  }

  private static List<KeyState> parseStates(String text) {
    return Stream.of(text.split(" ", -1))
        .filter(state -> !state.isEmpty())
        .map(
            state ->
                new KeyState(state.substring(0, 1), state.charAt(1) - '0', state.charAt(1) - '0'))
        .toList();
  }

  private CheckResult checkHistory() {
    return HistoryChecks.checkHistory(history).stream()
        .filter(result -> result.name().equals("strict serializability"))
        .findAny()
        .orElseThrow();
  }
}
