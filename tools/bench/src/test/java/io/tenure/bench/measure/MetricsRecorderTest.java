package io.tenure.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.driver.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetricsRecorderTest {
  @Test
  void measuresFromIntendedTimeAndExcludesLockQueueingFromStalls() {
    long intendedNanos = EpochClock.getNanos() - EpochClock.NANOS_PER_SECOND;
    MetricsRecorder recorder = new MetricsRecorder(intendedNanos);
    recorder.recordReply(Metric.LOCK_WAIT, intendedNanos, Reply.ofVersion(1));
    assertThat(recorder.listStalls()).isEmpty();

    recorder.recordReply(Metric.PUT, intendedNanos, Reply.ofVersion(1));
    assertThat(recorder.listStalls().getFirst().longestNanos())
        .isGreaterThanOrEqualTo(EpochClock.NANOS_PER_SECOND);
  }

  @Test
  void mergesOnlyOverlappingStalls() {
    List<Stall> stalls =
        List.of(
            new Stall(50, 60, 10, 1),
            new Stall(0, 10, 10, 1),
            new Stall(20, 25, 5, 1),
            new Stall(5, 30, 25, 1));
    assertThat(Stall.mergeStalls(stalls))
        .containsExactly(new Stall(0, 30, 25, 3), new Stall(50, 60, 10, 1));
  }

  @Test
  void ranksFailuresAboveEveryLatency() {
    Latencies latencies = new Latencies();
    for (int micros = 1; micros <= 100; micros++) {
      latencies.addLatency(micros * 1000L);
      latencies.addFailure();
    }
    Latencies decoded = new Latencies();
    decoded.addAll(latencies.encode());
    assertThat(decoded.getPercentileMillis(25)).isEqualTo(0.05);
    assertThat(decoded.getPercentileMillis(51)).isInfinite();
  }
}
