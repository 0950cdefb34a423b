package io.tenure.core.rebuild;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadSchedulerTest {
  @ParameterizedTest(name = "syncLatencyMillis={0}")
  @CsvSource({"0,0", "1,40", "10,400", "5000,2000"})
  void spacesChunksOfAllDownloadsBySyncLatency(long syncLatencyMillis, long expectedMillis) {
    DownloadScheduler scheduler = new DownloadScheduler();
    long requestNanos = 0;
    for (int count = 0; count < 20; count++) {
      requestNanos = scheduler.reserveWrite(512 << 10, MILLISECONDS.toNanos(syncLatencyMillis), 0);
    }
    assertThat(requestNanos).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
