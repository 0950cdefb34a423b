package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans of 32 partitions in which every third value has 100 KB, on disks that read 100 KB/s. */
class LargeValueScanTest {
  private static final List<String> KEYS =
      IntStream.range(100, 250).mapToObj(index -> "key/" + index).toList();

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = 32;
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
            spec.nodeSettings.rowCacheBytes = 16 << 20;
            spec.nodeSettings.rebuildBytesPerSecond = 100_000;
          });
  private final TenureClient client = cluster.connectClient().getApi();

  LargeValueScanTest() {
    KEYS.forEach(key -> cluster.awaitResult(client.putAsync(key, new byte[getValueBytes(key)])));
  }

  @Test
  void readsFewLargeValuesBeyondItsLimit() {
    long startNanos = cluster.getNanos();

    assertThat(readKeys(ScanOptions.defaults().limit(3))).isEqualTo(KEYS.subList(0, 3));
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void readsFewValuesThatEachFillAResponse() {
    IntStream.range(10, 58)
        .forEach(index -> cluster.awaitResult(client.putAsync("huge/" + index, new byte[1 << 20])));
    long startNanos = cluster.getNanos();

    Scan scan = client.scan("huge/", ScanOptions.defaults().limit(1));

    assertThat(cluster.awaitResult(scan.nextPageAsync()))
        .extracting(KeyValue::key)
        .containsExactly("huge/10");
    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void returnsEveryRowInBothDirections() {
    assertThat(readKeys(ScanOptions.defaults())).isEqualTo(KEYS);
    assertThat(readKeys(ScanOptions.defaults().reverse())).isEqualTo(KEYS.reversed());
  }

  private List<String> readKeys(ScanOptions options) {
    Scan scan = client.scan("key/", options);
    List<KeyValue> entries = new ArrayList<>();
    boolean hasMore = true;
    while (hasMore) {
      hasMore = entries.addAll(cluster.awaitResult(scan.nextPageAsync()));
    }
    assertThat(entries).allMatch(entry -> entry.value().length == getValueBytes(entry.key()));
    return entries.stream().map(KeyValue::key).toList();
  }

  private static int getValueBytes(String key) {
    return KEYS.indexOf(key) % 3 == 0 ? 100_000 : 10;
  }
}
