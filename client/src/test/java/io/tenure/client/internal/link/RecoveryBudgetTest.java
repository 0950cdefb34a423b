package io.tenure.client.internal.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryBudgetTest {
  private final RecoveryBudget budget = new RecoveryBudget();

  @Test
  void allowsFourHandshakesAndThenOnePerAnswerOrInterval() {
    assertThat(countAllowedHandshakes(0)).isEqualTo(4);
    budget.handshakes.release();
    assertThat(countAllowedHandshakes(0)).isOne();
    assertThat(countAllowedHandshakes(99)).isZero();
    assertThat(countAllowedHandshakes(100)).isOne();
  }

  @Test
  void spacesReconnectsAfterBurstUntilCleared() {
    long[] turns =
        IntStream.range(0, 21).mapToLong(index -> budget.reserveReconnectTurn(0)).toArray();
    assertThat(turns[10]).isZero();
    assertThat(turns[20]).isEqualTo(TimeUnit.SECONDS.toNanos(1));
    budget.clearReconnectTurns();
    assertThat(budget.reserveReconnectTurn(0)).isNegative();
  }

  private long countAllowedHandshakes(long nowMillis) {
    return IntStream.range(0, 10)
        .filter(index -> budget.handshakes.tryAcquire(TimeUnit.MILLISECONDS.toNanos(nowMillis)))
        .count();
  }
}
