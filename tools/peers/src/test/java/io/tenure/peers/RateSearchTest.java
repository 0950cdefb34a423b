package io.tenure.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {700, 9_999, 10_000, 19_999, 1_234_567})
  void findsCapacityAboveOrBelowInitialRate(double capacity) throws Exception {
    assertThat(RateSearch.findHighestRate(10_000, 500, rate -> rate <= capacity))
        .isBetween(capacity * 7 / 8, capacity);
  }

  @Test
  void returnsZeroIfNoRateMeetsLimits() throws Exception {
    assertThat(RateSearch.findHighestRate(10_000, 500, _ -> false)).isZero();
  }
}
