package io.tenure.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent.JobClaim;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import org.junit.jupiter.api.Test;

class JobAttemptCheckerTest {
  @Test
  void acceptsUnrecordedAttemptsAndResetByWrite() {
    assertThat(countViolationsAfterFirstAttempt(new JobClaim(1, "job", 1, 9, 3, 3))).isZero();
    assertThat(countViolationsAfterFirstAttempt(new JobClaim(1, "job", 8, 9, 1, 3))).isZero();
  }

  @Test
  void reportsRepeatedAttempt() {
    assertThat(countViolationsAfterFirstAttempt(new JobClaim(1, "job", 1, 9, 1, 3))).isOne();
  }

  @Test
  void reportsAttemptBeyondLimit() {
    assertThat(countViolationsAfterFirstAttempt(new JobClaim(1, "job", 1, 9, 4, 3))).isOne();
  }

  private static long countViolationsAfterFirstAttempt(JobClaim claim) {
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    history.append(claim);
    history.append(new JobClaim(1, "job", 1, 2, 1, 3));
    return HistoryChecks.checkHistory(history).stream()
        .filter(result -> result.name().equals("job attempts"))
        .findFirst()
        .orElseThrow()
        .violationCount();
  }
}
