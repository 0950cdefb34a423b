package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.client.system.Backups;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.EventLoop;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a process buffers for readers that do not poll. */
class ReaderMemoryTest {
  private static final int PARTITION_COUNT = 16;
  private static final int WATCH_COUNT = 8;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = PARTITION_COUNT);
  private final SimulatedClient host = cluster.connectClient();

  @Test
  void limitsTheWatchesOfAllClientsTogether() {
    SharedMemoryLimit memory = new SharedMemoryLimit(1 << 20);
    List<FeedReader> watches =
        Stream.generate(
                () ->
                    cluster.awaitResult(connectClient(memory).watchAsync(WatchOptions.key("key"))))
            .limit(WATCH_COUNT)
            .toList();
    for (int count = 0; count < 10; count++) {
      cluster.awaitResult(host.getApi().putAsync("key", new byte[100_000]));
    }
    cluster.runFor(ofSeconds(1));
    assertThat(memory.getUsedBytes()).isBetween(1L << 20, 2L << 20);

    watches.forEach(FeedReader::close);
    cluster.runFor(ofSeconds(1));
    assertThat(memory.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void putsTheWholeStateIntoAWatchsFirstBatchWithoutFreeMemory(int pollTimeoutSeconds) {
    SharedMemoryLimit memory = new SharedMemoryLimit(1 << 20);
    memory.addUsage(1 << 20);
    cluster.awaitResult(host.getApi().acquireLockAsync("{job}/state"));
    cluster.awaitResult(host.getApi().putAsync("{job}/state", new byte[100_000]));
    TenureClient client = connectClient(memory);

    for (WatchOptions options :
        List.of(WatchOptions.keyAndLock("{job}/state"), WatchOptions.prefix("{job}/"))) {
      try (FeedReader watch = cluster.awaitResult(client.watchAsync(options))) {
        cluster.runFor(ofSeconds(1));
        assertThat(memory.getUsedBytes()).as("bytes before a poll").isLessThan((1 << 20) + 10_000);
        Optional<FeedBatch> batch = Optional.empty();
        for (int pollCount = 0; pollCount < 3 && batch.isEmpty(); pollCount++) {
          batch = cluster.awaitResult(watch.pollAsync(ofSeconds(pollTimeoutSeconds)));
          cluster.runFor(ofSeconds(1));
        }
        assertThat(batch.orElseThrow().changes())
            .map(Change::kind)
            .containsExactly(Change.Kind.LOCK_GRANT, Change.Kind.PUT);
      }
    }
  }

  /** The shared limit stops each watch between its page of locks and its page of keys. */
  @Test
  void putsTheWholeStateIntoAWatchsFirstBatchWhileItsKeyIsOverwritten() {
    SharedMemoryLimit memory = new SharedMemoryLimit(1 << 20);
    memory.addUsage(1 << 20);
    TenureClient client = connectClient(memory);

    for (WatchOptions options :
        List.of(WatchOptions.keyAndLock("{job}/state"), WatchOptions.prefix("{job}/"))) {
      try (FeedReader watch = cluster.awaitResult(client.watchAsync(options))) {
        long version = 0;
        for (int i = 0; i < 4; i++) {
          version = cluster.awaitResult(host.getApi().putAsync("{job}/state", new byte[600_000]));
        }
        memory.addUsage(-(1 << 20));
        FeedBatch batch = cluster.awaitResult(watch.pollAsync(ofSeconds(5))).orElseThrow();
        assertThat(batch.changes()).map(Change::index).containsExactly(version);
        memory.addUsage(1 << 20);
      }
    }
  }

  @Test
  void countsPendingSnapshotPagesAgainstTheQueue() {
    int[] valueCounts = new int[PARTITION_COUNT];
    for (int index = 0; index < 20 * PARTITION_COUNT; index++) {
      if (valueCounts[cluster.getPartition("key-" + index)]++ < 2) {
        cluster.awaitResult(host.getApi().putAsync("key-" + index, new byte[1_000_000]));
      }
    }
    AtomicLong responseBytes = new AtomicLong();
    cluster
        .getFrameRules()
        .addListener(
            frame -> {
              if (frame.type() == FrameTypes.RESPONSE) {
                responseBytes.addAndGet(frame.body().getRemaining());
              }
            });
    cluster.awaitResult(host.getApi().openFeedAsync(FeedOptions.fromSnapshot()));
    cluster.runFor(ofSeconds(5));

    assertThat(responseBytes.get()).isBetween(14L << 20, 20L << 20);
  }

  @Test
  void requestsFewRowsUntilASlowStartHasMeasuredTheLink() {
    for (int index = 0; index < 100; index++) {
      cluster.awaitResult(host.getApi().putAsync("{a}" + index, new byte[10_000]));
    }
    List<Integer> pageRowCounts = new ArrayList<>();
    cluster
        .getFrameRules()
        .addListener(
            frame -> {
              if (frame.type() == FrameTypes.RESPONSE && frame.body().getRemaining() > 10_000) {
                pageRowCounts.add(frame.body().getRemaining() / 10_000);
              }
            });
    Backups.enableSlowStart(host.getApi());
    cluster.awaitResult(
        host.getApi()
            .openFeedAsync(FeedOptions.fromSnapshot().prefix("{a}").kinds(Change.Kind.PUT)));
    cluster.runFor(ofSeconds(5));

    assertThat(pageRowCounts).containsExactly(8, 16, 32, 44);
  }

  private TenureClient connectClient(SharedMemoryLimit memory) {
    EventLoop loop = host.getProcess().getEventLoop();
    return cluster.awaitResult(
        Clients.connectAsync(
            new ClientRuntime(
                loop,
                host.getProcess().getNetwork(),
                loop,
                loop::execute,
                () -> 0,
                null,
                memory,
                new SharedMemoryLimit(64 << 20)),
            cluster.createClientOptions()));
  }
}
