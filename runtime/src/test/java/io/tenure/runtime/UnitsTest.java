package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({"0,PT0S", "250ms,PT0.25S", "30S,PT30S", "1.5h,PT90M", "2 d,PT48H"})
  void parsesDuration(String text, Duration expected) {
    assertThat(Units.parseDuration(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "30", "-1s", "1x", "s", "1e9s", "999999999d", "1M", "1.5 M "})
  void quotesInvalidDuration(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.parseDuration(text))
        .withMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @CsvSource({
    "512,512",
    "64MiB,67108864",
    "2gb,2000000000",
    "1.5 KiB,1536",
    "2Gi,2147483648",
    "500M,500000000"
  })
  void parsesSize(String text, long expected) {
    assertThat(Units.parseSize(text)).isEqualTo(expected);
  }
}
