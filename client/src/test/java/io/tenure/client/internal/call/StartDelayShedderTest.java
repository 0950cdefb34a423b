package io.tenure.client.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartDelayShedderTest {
  private final StartDelayShedder shedder = new StartDelayShedder();

  @Test
  void refusesLateCallsOnceTheDelayHasKeptGrowing() {
    assertThat(listRefusedMillis(0, 4_000, millis -> 2 * millis)).startsWith(2_501).endsWith(3_999);
    assertThat(listRefusedMillis(8_000, 8_100, millis -> millis + 100)).isEmpty();
    assertThat(listRefusedMillis(8_100, 8_200, millis -> millis + 200)).hasSize(100);
    assertThat(listRefusedMillis(12_000, 13_000, millis -> millis + 400)).isEmpty();
  }

  @Test
  void refusesNoCallAfterAPause() {
    assertThat(listRefusedMillis(0, 20_000, millis -> Math.max(millis, 5_000 + millis / 2)))
        .isEmpty();
  }

  @Test
  void refusesNoCallOfABurst() {
    assertThat(listRefusedMillis(0, 1_000, millis -> 10 * millis)).isEmpty();
  }

  @Test
  void refusesNoCallAtAConstantDelay() {
    assertThat(listRefusedMillis(0, 20_000, millis -> millis + 800)).isEmpty();
  }

  /** Submits a call in each millisecond, which starts at the result of {@code startMillis}. */
  private List<Integer> listRefusedMillis(
      int fromMillis, int toMillis, IntUnaryOperator startMillis) {
    return IntStream.range(fromMillis, toMillis)
        .filter(
            millis ->
                shedder.tryRefuse(
                    TimeUnit.MILLISECONDS.toNanos(millis),
                    TimeUnit.MILLISECONDS.toNanos(startMillis.applyAsInt(millis))))
        .boxed()
        .toList();
  }
}
