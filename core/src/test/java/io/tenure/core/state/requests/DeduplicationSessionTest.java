package io.tenure.core.state.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryBudget;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import org.junit.jupiter.api.Test;

class DeduplicationSessionTest {
  private static final int RESULT_COUNT = 1000;
  private static final int MESSAGE_LENGTH = 1000;

  /** A pipeline of failed conditions records each refusal (R22). */
  @Test
  void countsEveryRecordedRefusalUntilItIsTrimmed() {
    DeduplicationSession session =
        new DeduplicationSession(0, 1, new MemoryBudget(1 << 20).getOwnCaller().retained());
    Result refusal =
        new Result.Conflict(ErrorCode.CONDITION_FAILED, "k".repeat(MESSAGE_LENGTH), 0, 1, null);
    for (int sequence = 1; sequence <= RESULT_COUNT; sequence++) {
      session.addResult(sequence, sequence, refusal);
    }
    assertThat(session.estimateBytes()).isGreaterThan(RESULT_COUNT * MESSAGE_LENGTH);

    session.trimResults(RESULT_COUNT);
    session.addResult(RESULT_COUNT + 1, RESULT_COUNT + 1, null);
    assertThat(session.estimateBytes()).isBetween(1L * MESSAGE_LENGTH, 4L * MESSAGE_LENGTH);
    assertThat(session.findResult(RESULT_COUNT)).isEqualTo(refusal);
  }
}
