package io.tenure.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedLag;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsumerStatusTest {
  @ParameterizedTest
  @CsvSource({"PT5S,PT2.5S", "PT1H,PT2M"})
  void warnsAboveHalfOfRetentionOrTwoMinutes(Duration retention, Duration threshold) {
    FeedLag below = new FeedLag(1, threshold.minusMillis(1), retention, 0, 0);
    FeedLag above = new FeedLag(1, threshold.plusMillis(1), retention, 0, 0);

    assertThat(ConsumerStatus.needsWarning(below)).isFalse();
    assertThat(ConsumerStatus.needsWarning(above)).isTrue();
  }
}
