package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.Counters.Event;
import io.tenure.protocol.log.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What readers cost a node, by its counters. */
class FeedFanOutTest {
  private final FakeCluster cluster = new FakeCluster(1, 24);
  private final FakeNode node = cluster.nodes.getFirst();

  private long getCount(Event event) {
    return node.counters.getCount(event);
  }

  /** Commits 10 MB/s, evenly over the eight partitions of node 0. */
  private void commitMegabytes(int megabytes) {
    for (int i = 0; i < megabytes * 10; i++) {
      cluster.commitPut(i % 8 * 3, "key", 100_000);
      cluster.runForMillis(10);
    }
  }

  private void assertCaughtUp(List<FeedConsumer> consumers) {
    cluster.runForMillis(100);
    List<String> expectedPositions = cluster.getChangePositions(_ -> true);
    assertThat(consumers)
        .allSatisfy(
            consumer -> assertThat(consumer.getChangePositions()).isEqualTo(expectedPositions));
  }

  @Test
  void encodesAndCompressesOneFrameForAllReadersAndPartitions() {
    List<FeedConsumer> consumers =
        IntStream.range(0, 60)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromLatest()))
            .toList();
    cluster.runForMillis(100);
    IntStream.range(0, 24)
        .forEach(
            partition ->
                cluster.commitRecord(
                    partition, List.of(new Effect.Put(new byte[] {'k'}, new byte[1_000], 0, 0))));
    assertCaughtUp(consumers);
    assertThat(getCount(Event.FEED_FRAMES_ENCODED)).isEqualTo(1);
    assertThat(getCount(Event.FEED_BYTES_SENT)).isLessThan(60 * 1_000);
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isZero();
  }

  @Test
  void sharesReadsAndFramesAmongReadersAfterFailover() {
    FakeCluster large = new FakeCluster(1, 1_500);
    large.nodes.forEach(replica -> replica.readLatency = Duration.ofMillis(20));
    List<FeedConsumer> consumers =
        IntStream.range(0, 20)
            .mapToObj(_ -> large.startConsumer(FeedOptions.fromLatest()))
            .toList();
    large.runForMillis(100);
    large.nodes.getFirst().process.pause();
    for (int i = 0; i < 1_000; i++) {
      large.commitPut(i % 500 * 3, "key", 100);
      large.runForMillis(1);
    }
    large.runForMillis(50);
    List<String> expectedPositions = large.getChangePositions(_ -> true);
    assertThat(consumers)
        .allMatch(consumer -> consumer.getChangePositions().equals(expectedPositions));
    Counters counters = large.nodes.get(1).counters;
    assertThat(counters.getCount(Event.FEED_BACKLOG_READS)).isLessThanOrEqualTo(500);
    assertThat(counters.getCount(Event.FEED_FRAMES_ENCODED)).isLessThan(1_000);
  }

  @Test
  void staysOnANodeThatIsRepeatedlyLate() {
    FeedConsumer consumer = cluster.startConsumer(FeedOptions.fromLatest());
    cluster.runForMillis(100);

    for (long pauseMillis : new long[] {400, 900, 1_500, 900}) {
      pauseNode(pauseMillis);
      node.process.resume();
      cluster.runForMillis(300);
    }

    assertCaughtUp(List.of(consumer));
    assertThat(cluster.nodes.get(1).counters.getCount(Event.FEED_BYTES_SENT)).isZero();
  }

  @Test
  void leavesASilentNodeQuicklyLongAfterItWasLate() {
    FeedConsumer consumer = cluster.startConsumer(FeedOptions.fromLatest());
    cluster.runForMillis(100);
    pauseNode(400);
    node.process.resume();
    cluster.runForMillis(12_000);

    pauseNode(700);

    assertCaughtUp(List.of(consumer));
  }

  /** Leaves node 0 paused, after a commit in one of its partitions. */
  private void pauseNode(long millis) {
    cluster.commitPut(0, "key", 100);
    cluster.runForMillis(50);
    node.process.pause();
    cluster.commitPut(0, "key", 100);
    cluster.runForMillis(millis);
  }

  @Test
  void schedulesNothingAfterLastReaderLeaves() {
    TenureClient client = cluster.connectClient();
    cluster.await(client.openFeedAsync(FeedOptions.fromLatest()));
    cluster.await(client.closeAsync());
    cluster.runForMillis(60_000);
    long eventCount = cluster.simulation.getEventCount();
    commitMegabytes(1);
    assertThat(cluster.simulation.getEventCount()).isEqualTo(eventCount);
  }

  @Test
  void servesBrieflySlowReaderFromTheWindow() {
    FeedConsumer consumer = cluster.startConsumer(FeedOptions.fromLatest());
    cluster.runForMillis(100);
    consumer.setPaused(true);
    commitMegabytes(40);
    assertThat(getCount(Event.FEED_BYTES_SENT)).isLessThan(25_000_000);
    consumer.setPaused(false);
    assertCaughtUp(List.of(consumer));
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isZero();
  }

  /** The second reader catches up in the cold partition at once, from the first one's frames. */
  @Test
  void sendsNoRangeTwiceToReadersThatLeaveTheWindowInTurn() {
    FeedConsumer first = cluster.startConsumer(FeedOptions.fromLatest());
    FeedConsumer second = cluster.startConsumer(FeedOptions.fromLatest());
    first.setPaused(true);
    for (int i = 0; i < 320; i++) {
      cluster.commitPut(0, "hot", 256 << 10);
      if (i == 176 || i == 180) {
        cluster.commitPut(3, "cold", 1);
      }
      second.setPaused(i >= 56);
      cluster.runForMillis(75);
    }
    assertThat(getCount(Event.FEED_WINDOW_OVERRUNS)).isGreaterThan(1);
    first.setPaused(false);
    second.setPaused(false);
    cluster.runForMillis(2_000);
    assertCaughtUp(List.of(first, second));
  }

  @Test
  void dropsFramesOfStuckReaderWithoutDelayingOthers() {
    FeedConsumer stuck = cluster.startConsumer(FeedOptions.fromLatest());
    FeedConsumer healthy = cluster.startConsumer(FeedOptions.fromLatest());
    cluster.runForMillis(100);
    stuck.setPaused(true);
    commitMegabytes(80);
    assertCaughtUp(List.of(healthy));
    assertThat(getCount(Event.FEED_WINDOW_OVERRUNS)).isEqualTo(1);
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isLessThan(8);

    stuck.setPaused(false);
    commitMegabytes(10);
    long readCount = getCount(Event.FEED_BACKLOG_READS);
    commitMegabytes(5);
    assertCaughtUp(List.of(stuck, healthy));
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isEqualTo(readCount);
  }

  @Test
  void sharesReadsAmongReadersThatAreFarBehindAtDifferentIndexes() {
    List<FeedConsumer> consumers =
        IntStream.range(0, 10)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromLatest()))
            .toList();
    cluster.runForMillis(100);
    for (FeedConsumer consumer : consumers) {
      consumer.setPaused(true);
      commitMegabytes(1);
    }
    commitMegabytes(80);
    assertThat(getCount(Event.FEED_WINDOW_OVERRUNS)).isEqualTo(consumers.size());

    consumers.forEach(consumer -> consumer.setPaused(false));
    commitMegabytes(10);
    assertCaughtUp(consumers);
    // One reader alone needs about 130 reads of 512 KiB.
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isBetween(100L, 400L);
  }

  @Test
  void leavesNoGapWhenReaderOverrunsWindowAfterEncoderOverload() {
    FeedConsumer stuck = cluster.startConsumer(FeedOptions.fromLatest());
    FeedConsumer healthy = cluster.startConsumer(FeedOptions.fromLatest());
    cluster.runForMillis(100);
    stuck.setPaused(true);
    commitMegabytes(30);
    node.setWorkersPaused(true);
    commitMegabytes(40);
    node.setWorkersPaused(false);
    commitMegabytes(70);
    stuck.setPaused(false);
    commitMegabytes(10);
    assertCaughtUp(List.of(stuck, healthy));
  }

  @Test
  void rejoinsLivePathOnBusyPartitionWithReadsSlowerThanBatches() {
    node.readLatency = Duration.ofMillis(120);
    IntStream.range(0, 20).forEach(_ -> cluster.commitPut(0, "key", 100_000));
    List<FeedConsumer> consumers =
        IntStream.range(0, 12)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromEarliest()))
            .toList();
    for (int i = 0; i < 3_000; i++) {
      cluster.commitPut(0, "key", 100);
      cluster.runForMillis(1);
    }
    assertCaughtUp(consumers);
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isLessThanOrEqualTo(12 * 5);
    assertThat(node.maxPendingReadBytes).isLessThan((4 << 20) + (512 << 10));
  }

  @Test
  void spreadsReadersOfHotPartitionAndReturnsThemWhenItIsCold() {
    List<FeedConsumer> consumers =
        IntStream.range(0, 30)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromLatest().partitions(List.of(0))))
            .toList();
    for (int i = 0; i < 500; i++) {
      cluster.commitPut(0, "key", 4_000);
      cluster.runForMillis(10);
    }
    assertCaughtUp(consumers);
    assertThat(cluster.nodes)
        .allMatch(replica -> replica.counters.getCount(Event.FEED_BYTES_SENT) > 2_000_000);

    cluster.runForMillis(45_000);
    cluster.commitPut(0, "key", 1);
    assertCaughtUp(consumers);
    assertThat(cluster.nodes)
        .map(replica -> replica.service.getStreamCount())
        .containsExactly(30, 0, 0);
  }

  @Test
  void encodesFramesOnlyForThePrefixesThatMatch() {
    TenureClient client = cluster.connectClient();
    List<FeedReader> readers =
        IntStream.range(0, 1_100)
            .mapToObj(
                index ->
                    client.openFeedAsync(
                        FeedOptions.fromLatest()
                            .prefix("worker/" + index + "/")
                            .partitions(List.of(0))))
            .toList()
            .stream()
            .map(cluster::await)
            .toList();
    cluster.commitPut(0, "other", 10);
    cluster.runForMillis(1_000);
    long frameCount = getCount(Event.FEED_FRAMES_ENCODED);
    for (int i = 0; i < 2_000; i++) {
      cluster.commitPut(0, i == 1_000 ? "worker/1099/task" : "other", 10);
      cluster.runForMillis(1);
    }
    // Each reader gets its position every 400 ms. One frame per reader and batch would be 22,000 or
    // more.
    assertThat(getCount(Event.FEED_FRAMES_ENCODED) - frameCount).isLessThan(1_100 * 6);
    FeedBatch batch = cluster.await(readers.getLast().pollAsync(Duration.ZERO)).orElseThrow();
    assertThat(batch.changes()).map(Change::key).containsExactly("worker/1099/task");
  }

  @Test
  void namesTheLimitToReaderThatNodeHasNoMemoryFor() {
    FakeCluster small = new FakeCluster(1, 1, 1 << 20, 1L << 30);
    TenureClient client = small.connectClient();
    List<CompletableFuture<FeedReader>> readers =
        IntStream.range(0, 40)
            .mapToObj(_ -> client.openFeedAsync(FeedOptions.fromLatest()))
            .toList();
    small.runForMillis(5_000);
    assertThat(
            readers.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(CompletableFuture::exceptionNow)
                .toList())
        .hasSizeBetween(1, 30)
        .allSatisfy(
            failure ->
                assertThat(failure)
                    .isInstanceOf(OverloadedException.class)
                    .hasMessageContaining("caller_memory_bytes"));
    assertThat(readers.stream().filter(reader -> !reader.isDone()).count()).isZero();
  }

  @Test
  void coversFourTicksWithOneFrameForManyReaders() {
    List<FeedConsumer> consumers =
        IntStream.range(0, 60)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromLatest()))
            .toList();
    cluster.runForMillis(100);
    for (int i = 0; i < 200; i++) {
      cluster.commitPut(0, "key", 100);
      cluster.runForMillis(5);
    }
    cluster.runForMillis(25);
    assertCaughtUp(consumers);
    assertThat(getCount(Event.FEED_FRAMES_ENCODED)).isBetween(10L, 12L);
  }

  @Test
  void sharesAndPacesBacklogThatConsistsOfManyShortPartitions() {
    FakeCluster small = new FakeCluster(1, 600, 96 << 20, /* diskBytesPerSecond= */ 4 << 20);
    FeedCursor start;
    try (FeedReader reader =
        small.await(small.connectClient().openFeedAsync(FeedOptions.fromLatest()))) {
      start = reader.cursor();
    }
    IntStream.range(0, 2_000).forEach(i -> small.commitPut(i % 200 * 3, "key", 10_000));
    List<FeedConsumer> consumers =
        IntStream.range(0, 8).mapToObj(_ -> small.startConsumer(FeedOptions.from(start))).toList();
    Counters counters = small.nodes.getFirst().counters;
    small.runForMillis(1_000);
    assertThat(counters.getCount(Event.FEED_BYTES_SENT))
        .as("bytes that the token bucket allowed, of 160 MB")
        .isLessThan(80_000_000);
    small.runForMillis(10_000);
    List<String> expectedPositions = small.getChangePositions(_ -> true);
    assertThat(consumers)
        .allMatch(consumer -> consumer.getChangePositions().equals(expectedPositions));
    // One reader alone needs 200 reads.
    assertThat(counters.getCount(Event.FEED_BACKLOG_READS)).isLessThan(400);
  }

  @Test
  void readsTheLogOnceForReadersOfDifferentPrefixes() {
    FeedCursor start;
    try (FeedReader reader =
        cluster.await(cluster.connectClient().openFeedAsync(FeedOptions.fromLatest()))) {
      start = reader.cursor();
    }
    node.readLatency = Duration.ofMillis(20);
    IntStream.range(0, 2_000).forEach(i -> cluster.commitPut(0, i % 10 + "/key", 10_000));
    List<FeedConsumer> consumers =
        IntStream.range(0, 10)
            .mapToObj(i -> cluster.startConsumer(FeedOptions.from(start).prefix(i + "/")))
            .toList();
    cluster.runForMillis(10_000);
    for (int i = 0; i < consumers.size(); i++) {
      String key = i + "/key";
      assertThat(consumers.get(i).getChangePositions())
          .isEqualTo(
              cluster.getChangePositions(effect -> FakeCluster.toText(effect.key()).equals(key)));
    }
    // One reader alone needs 38 reads.
    assertThat(getCount(Event.FEED_BACKLOG_READS)).isLessThan(60);
  }

  @Test
  void mergesReadersThatAreFurtherApartThanTheCache() {
    FakeCluster small = new FakeCluster(1, 1, 96 << 20, /* diskBytesPerSecond= */ 8 << 20);
    List<FeedConsumer> consumers = new ArrayList<>();
    List<FeedCursor> cursors = new ArrayList<>();
    TenureClient client = small.connectClient();
    for (int i = 0; i < 800; i++) {
      if (i % 100 == 0) {
        try (FeedReader reader = small.await(client.openFeedAsync(FeedOptions.fromLatest()))) {
          cursors.add(reader.cursor());
        }
      }
      small.commitPut(0, "key", 50_000);
    }
    cursors.forEach(cursor -> consumers.add(small.startConsumer(FeedOptions.from(cursor))));
    small.runForMillis(2_000);
    assertThat(small.nodes.getFirst().counters.getCount(Event.FEED_BYTES_SENT))
        .as("bytes that the token bucket allowed")
        .isLessThan(70_000_000);
    small.runForMillis(15_000);
    // The log takes 80 reads, and the readers would need 360 separately.
    assertThat(small.nodes.getFirst().counters.getCount(Event.FEED_BACKLOG_READS)).isLessThan(220);
    assertThat(consumers)
        .allMatch(
            consumer ->
                consumer
                    .getChangePositions()
                    .getLast()
                    .equals(small.getChangePositions(_ -> true).getLast()));
  }
}
