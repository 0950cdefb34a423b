package io.tenure.http.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WallClockBoundTest {
  private static final long FREEZE_MILLIS = 100_000;

  private final WallClockBound bound = new WallClockBound(0, 0);

  @Test
  void ignoresAStepThatFollowsTheArrival() {
    bound.recordCheck(SECONDS.toNanos(1), FREEZE_MILLIS + 1_000);
    assertThat(bound.toWallMillis(0)).isZero();
    for (int second = 2; second <= 4; second++) {
      bound.recordCheck(SECONDS.toNanos(second), FREEZE_MILLIS + second * 1_000L);
    }
    assertThat(bound.toWallMillis(SECONDS.toNanos(3))).isEqualTo(FREEZE_MILLIS + 3_000);
  }

  @Test
  void usesAPrimarysClockOnlyForLaterArrivals() {
    bound.recordRefusal(0, SECONDS.toNanos(2), FREEZE_MILLIS + 2_000);
    bound.recordRefusal(SECONDS.toNanos(1), SECONDS.toNanos(4), FREEZE_MILLIS + 4_000);
    assertThat(bound.toWallMillis(SECONDS.toNanos(1))).isEqualTo(1_000);
    assertThat(bound.toWallMillis(SECONDS.toNanos(3))).isEqualTo(FREEZE_MILLIS + 3_000);
  }
}
