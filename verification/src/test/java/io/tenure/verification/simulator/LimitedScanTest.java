package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.system.LimitedScan;
import io.tenure.protocol.FrameTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages of an HTTP listing of 256 partitions. */
class LimitedScanTest {
  private static final int PAGE_BYTES = 128 << 10;
  private static final ScanOptions OPTIONS = ScanOptions.defaults().limit(101);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = 256;
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
            spec.nodeSettings.rowCacheBytes = 16 << 20;
          });
  private final TenureClient client = cluster.connectClient().getApi();
  private long responseBytes;
  private int responseCount;

  LimitedScanTest() {
    cluster
        .getFrameRules()
        .addListener(
            frame -> {
              if (frame.type() == FrameTypes.RESPONSE) {
                responseBytes += frame.body().getRemaining();
                responseCount++;
              }
            });
  }

  @Test
  void readsFewValuesBeyondThePage() {
    List<String> keys = putKeys(600, _ -> 4 << 10);

    assertThat(readPage(OPTIONS)).extracting(KeyValue::key).isEqualTo(keys.subList(0, 33));
    assertThat(responseBytes).isLessThan(3 * PAGE_BYTES);
    assertThat(responseCount).as("responses, which are fewer than the rows").isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"1100, 4", "7000, 5"})
  void fetchesSmallDeferredValuesInFewRounds(int firstValueBytes, int maxRoundCount) {
    List<String> keys = putKeys(200, index -> index == 0 ? firstValueBytes : 1_100);

    assertThat(readPage(OPTIONS)).extracting(KeyValue::key).isEqualTo(keys.subList(0, 101));
    assertThat(responseBytes).isLessThan(3 * PAGE_BYTES);
    assertThat(responseCount).isLessThanOrEqualTo(maxRoundCount * cluster.getNodes().size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsEveryRowOfAnySize(boolean reverse) {
    List<Integer> sizes = List.of(0, 10, 10, 1_000, 1_100, 5_000, 9_000, 70_000, 10, 10, 140_000);
    IntUnaryOperator sizeByIndex = index -> sizes.get(index % sizes.size());
    List<String> keys = putKeys(300, sizeByIndex);

    List<KeyValue> entries = new ArrayList<>();
    ScanOptions options = reverse ? OPTIONS.reverse() : OPTIONS;
    while (entries.addAll(readPage(options))) {
      options = options.startAfter(entries.getLast().key());
    }

    assertThat(entries).extracting(KeyValue::key).isEqualTo(reverse ? keys.reversed() : keys);
    assertThat(entries)
        .allMatch(
            entry -> entry.value().length == sizeByIndex.applyAsInt(keys.indexOf(entry.key())));
  }

  @Test
  void startsNoFurtherFetchOnceItsResultHasFailed() {
    putKeys(100, _ -> 4 << 10);
    var page = LimitedScan.readEntries(client, "key/", OPTIONS, PAGE_BYTES);
    cluster.getFrameRules().addListener(frame -> page.cancel(false));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(responseCount).isLessThanOrEqualTo(cluster.getNodes().size());
  }

  private List<String> putKeys(int count, IntUnaryOperator sizeByIndex) {
    List<String> keys = IntStream.range(0, count).mapToObj("key/%03d"::formatted).toList();
    for (int index = 0; index < count; index++) {
      cluster.awaitResult(
          client.putAsync(keys.get(index), new byte[sizeByIndex.applyAsInt(index)]));
    }
    responseBytes = 0;
    responseCount = 0;
    return keys;
  }

  private List<KeyValue> readPage(ScanOptions options) {
    return cluster.awaitResult(LimitedScan.readEntries(client, "key/", options, PAGE_BYTES));
  }
}
