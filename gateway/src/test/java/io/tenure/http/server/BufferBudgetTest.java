package io.tenure.http.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final int LARGE_BYTES = 1 << 20;

  private final BufferBudget budget = new BufferBudget();

  @Test
  void refusesOnlyTheLargeMessagesOfAPrincipalOverItsShare() {
    budget.addBytes("uploader", BufferBudget.MAX_BYTES + 1);
    assertThat(budget.hasRoom("uploader", LARGE_BYTES)).isFalse();
    assertThat(budget.hasRoom("uploader", BufferBudget.EXEMPT_BYTES)).isTrue();
    assertThat(budget.hasRoom("worker", LARGE_BYTES)).isTrue();

    budget.addBytes("worker", BufferBudget.MAX_BYTES / 2);
    assertThat(budget.hasRoom("worker", LARGE_BYTES)).isFalse();
    budget.addBytes("third", BufferBudget.MAX_BYTES / 2);
    assertThat(budget.hasRoom("fourth", LARGE_BYTES)).isFalse();
  }
}
