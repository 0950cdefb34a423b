package io.tenure.client.internal.keys;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.KeyValue;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.Scan;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanTest {
  private final ScriptedCluster cluster = new ScriptedCluster(64);
  private final TreeSet<String> keys = new TreeSet<>();
  private byte[] value = new byte[1];
  private int maxReplyRowCount = 2;
  private int sentRowCount;
  private TenureClient client;

  @BeforeEach
  void startCluster() {
    IntStream.range(0, 200).forEach(i -> keys.add("key-" + i));
    cluster.placePartitions();
    cluster.script = this::readPage;
    client = cluster.connect();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void mergesAllPartitionsInKeyOrder(int valueBytes) {
    value = new byte[valueBytes];
    maxReplyRowCount = valueBytes > 1 ? 1 : 2;
    assertThat(readKeys(client.scan("key-", ScanOptions.defaults().pageSize(7))))
        .containsExactlyElementsOf(keys);
  }

  @Test
  void appliesStartAndLimit() {
    assertThat(readKeys(client.scan("key-", ScanOptions.defaults().startAfter("key-197").limit(3))))
        .containsExactly("key-198", "key-199", "key-2");
  }

  @Test
  void readsOnePartitionForAHashTag() {
    keys.add("{job}/a");
    assertThat(readKeys(client.scan("{job}/"))).containsExactly("{job}/a");
    assertThat(cluster.attempts).hasSize(1);
  }

  @Test
  void skipsNoKeyAfterAPageThatTheUserCompleted() {
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(50));
    scan.nextPageAsync().complete(null);
    scan.nextPageAsync().complete(List.of());
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(readKeys(scan)).containsExactlyElementsOf(keys);
  }

  @Test
  void skipsNoKeyAfterAFailedOrCancelledPage() {
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(50));
    cluster.script = attempt -> attempt.request().partition() == 9 ? null : readPage(attempt);
    assertThat(cluster.awaitFailure(scan.nextPageAsync())).isInstanceOf(UnavailableException.class);
    cluster.script = this::readPage;
    scan.nextPageAsync().cancel(true);
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(readKeys(scan)).containsExactlyElementsOf(keys);
  }

  @Test
  void readsPartitionsTogetherWhenTheirBuffersRunLow() {
    IntStream.range(0, 8_000).forEach(i -> keys.add("key-" + i));
    maxReplyRowCount = Integer.MAX_VALUE;
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(16));
    List<String> scannedKeys = new ArrayList<>();
    int blockedPageCount = 0;
    for (int pageIndex = 0; pageIndex < 500; pageIndex++) {
      int attemptCount = cluster.attempts.size();
      cluster.await(scan.nextPageAsync()).forEach(entry -> scannedKeys.add(entry.key()));
      blockedPageCount += cluster.attempts.size() > attemptCount ? 1 : 0;
    }
    assertThat(scannedKeys).isEqualTo(List.copyOf(keys));
    assertThat(blockedPageCount).isLessThan(50);
  }

  @Test
  void keepsBufferedRowsOfAPartitionWhoseNextFetchFails() {
    IntStream.range(0, 4_000).forEach(i -> keys.add("key-" + i));
    maxReplyRowCount = Integer.MAX_VALUE;
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(16));
    List<String> scannedKeys = new ArrayList<>();
    cluster.await(scan.nextPageAsync()).forEach(entry -> scannedKeys.add(entry.key()));
    cluster.script = attempt -> null;
    assertThatThrownBy(
            () -> {
              while (true) {
                cluster.await(scan.nextPageAsync()).forEach(entry -> scannedKeys.add(entry.key()));
              }
            })
        .hasRootCauseInstanceOf(UnavailableException.class);
    cluster.script = this::readPage;
    cluster.simulation.runFor(ofSeconds(10));
    scannedKeys.addAll(readKeys(scan));
    assertThat(scannedKeys).isEqualTo(List.copyOf(keys));
  }

  @Test
  void transfersLargeValuesAboutOnce() {
    IntStream.range(0, 6_000).forEach(i -> keys.add("key-" + i));
    value = new byte[16 << 10];
    maxReplyRowCount = 64;
    assertThat(readKeys(client.scan("key-"))).isEqualTo(List.copyOf(keys));
    assertThat(sentRowCount).isLessThan(2 * keys.size());
  }

  @Test
  void sharesOneMemoryLimitAmongScansAndFreesThatOfIdleOnes() {
    value = new byte[256 << 10];
    SharedMemoryLimit memory = new SharedMemoryLimit(8 << 20);
    EventLoop loop = cluster.clientProcess.getEventLoop();
    ClientRuntime runtime =
        new ClientRuntime(
            loop,
            cluster.clientProcess.getNetwork(),
            loop,
            loop::execute,
            () -> 0,
            null,
            memory,
            memory);
    client = cluster.await(Clients.connectAsync(runtime, ScriptedCluster.createOptions()));
    List<Scan> scans =
        Stream.generate(() -> client.scan("key-", ScanOptions.defaults().pageSize(1)))
            .limit(6)
            .toList();

    var firstPages = scans.stream().map(Scan::nextPageAsync).toList();
    cluster.simulation.runUntil(
        () -> {
          // Each scan may exceed the limit by the row that it waits for and the one in its page.
          assertThat(memory.getUsedBytes()).isLessThan((8 << 20) + 6L * 2 * value.length);
          return firstPages.stream().allMatch(CompletableFuture::isDone);
        },
        ofSeconds(10));
    assertThat(memory.getUsedBytes()).isGreaterThan(4 << 20);
    cluster.simulation.runFor(ofSeconds(32));

    assertThat(memory.getUsedBytes()).isZero();
    assertThat(firstPages.get(0).join()).extracting(KeyValue::key).containsExactly(keys.first());
    assertThat(readKeys(scans.get(0))).containsExactlyElementsOf(keys.tailSet(keys.first(), false));
    assertThat(memory.getUsedBytes()).isZero();
  }

  @Test
  void refusesSecondConsumerOfAnIteratedScan() {
    Scan scan = client.scan("key-");
    var unused = scan.iterator();
    assertThatIllegalStateException().isThrownBy(scan::iterator);
    assertThatIllegalStateException().isThrownBy(() -> scan.stream().iterator().hasNext());
    assertThatIllegalStateException().isThrownBy(scan::nextPageAsync);
  }

  @Test
  void iteratesAgainFromThePositionOfAFailure() {
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(50));
    Thread.currentThread().interrupt();
    assertThatThrownBy(scan.iterator()::hasNext).isInstanceOf(OutcomeUnknownException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(readKeys(scan)).containsExactlyElementsOf(keys);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4096, 1 << 20})
  void continuesAfterPagesOfOnlyExpiredKeys(int valueBytes) {
    value = new byte[valueBytes];
    List<String> liveKeys = List.copyOf(keys);
    IntStream.range(0, 2_000).forEach(i -> keys.add("key-" + i + "-expired"));
    cluster.script = this::readPageWithoutExpiredKeys;
    Scan scan = client.scan("key-", ScanOptions.defaults().pageSize(7));

    List<String> scannedKeys = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < 5; pageIndex++) {
      cluster.await(scan.nextPageAsync()).forEach(entry -> scannedKeys.add(entry.key()));
      cluster.simulation.runFor(ofSeconds(32)); // An idle scan drops its large rows.
    }
    scannedKeys.addAll(readKeys(scan));

    assertThat(scannedKeys).isEqualTo(liveKeys);
  }

  private Result readPageWithoutExpiredKeys(ScriptedCluster.Attempt attempt) {
    assertThat(((Operation.Scan) attempt.getOperation()).acceptsResumeKey()).isTrue();
    Result.KeyPage page = (Result.KeyPage) readPage(attempt);
    List<ScanRow> rows =
        page.rows().stream()
            .filter(row -> !new String(row.key(), StandardCharsets.UTF_8).endsWith("-expired"))
            .toList();
    byte[] resumeKey =
        rows.isEmpty() && page.hasMore()
            ? page.rows().get(page.rows().size() - 1).key()
            : new byte[0];
    return new Result.KeyPage(rows, page.hasMore(), 1, new byte[0], resumeKey);
  }

  private List<String> readKeys(Scan scan) {
    List<String> scannedKeys = new ArrayList<>();
    for (List<KeyValue> page = cluster.await(scan.nextPageAsync());
        !page.isEmpty();
        page = cluster.await(scan.nextPageAsync())) {
      page.forEach(entry -> scannedKeys.add(entry.key()));
    }
    return scannedKeys;
  }

  private Result readPage(ScriptedCluster.Attempt attempt) {
    Operation.Scan scan = (Operation.Scan) attempt.getOperation();
    List<ScanRow> rows =
        keys.tailSet(new String(scan.startAfter(), StandardCharsets.UTF_8), false).stream()
            .filter(
                key ->
                    key.startsWith(new String(scan.prefix(), StandardCharsets.UTF_8))
                        && cluster.getPartition(key) == attempt.request().partition())
            .map(key -> new ScanRow(key.getBytes(StandardCharsets.UTF_8), value, 1, 0, 0))
            .toList();
    int rowCount = Math.min(rows.size(), Math.min(scan.limit(), maxReplyRowCount));
    sentRowCount += rowCount;
    return new Result.KeyPage(rows.subList(0, rowCount), rowCount < rows.size(), 1);
  }
}
