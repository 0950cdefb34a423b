package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private final StallDetector stalls = new StallDetector(Duration.ofHours(3));

  @Test
  void addsUpThePollsSinceTheLastProgress() {
    assertThat(recordPollOfTwoHours(/* progressed= */ false)).isFalse();
    assertThat(recordPollOfTwoHours(/* progressed= */ true)).isFalse();
    assertThat(recordPollOfTwoHours(/* progressed= */ false)).isFalse();
    assertThat(recordPollOfTwoHours(/* progressed= */ false)).isTrue();
    assertThat(recordPollOfTwoHours(/* progressed= */ false)).isFalse();
  }

  private boolean recordPollOfTwoHours(boolean progressed) {
    return stalls.recordPoll(progressed, System.nanoTime() - Duration.ofHours(2).toNanos());
  }
}
