package io.tenure.cli.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  @ParameterizedTest
  @CsvSource({"1,500", "9000,500", "1,500 500 1", "9000,9000 500 500", "490,1 500", "510,500 9000"})
  void outvotesWrongLocalClockAndOneWrongPrimary(long localMillis, String primaryTimes) {
    List<CompletableFuture<Long>> requests =
        Stream.of(primaryTimes.split(" ", -1))
            .map(text -> completedFuture(Long.valueOf(text)))
            .toList();
    assertThat(createClock(requests, localMillis).fetchMillis()).isEqualTo(500);
  }

  @Test
  void ignoresPrimariesThatFailOrDoNotAnswer() {
    List<CompletableFuture<Long>> requests =
        List.of(
            new CompletableFuture<>(),
            failedFuture(new UnavailableException("down")),
            completedFuture(500L));
    assertThat(createClock(requests, 0).fetchMillis()).isEqualTo(500);
  }

  @Test
  void failsIfNoPrimaryAnswers() {
    assertThatThrownBy(
            () ->
                createClock(List.of(failedFuture(new UnavailableException("down"))), 0)
                    .fetchMillis())
        .isInstanceOf(UnavailableException.class);
  }

  private static ClusterClock createClock(
      List<CompletableFuture<Long>> requests, long localMillis) {
    return new ClusterClock(() -> completedFuture(requests), () -> localMillis);
  }
}
