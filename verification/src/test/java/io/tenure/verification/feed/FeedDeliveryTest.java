package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R14 and R15, one clause at a time. */
class FeedDeliveryTest {
  private final FakeCluster cluster = new FakeCluster(1, 6);

  private void commitToEveryPartition(int recordCount) {
    IntStream.range(0, 6 * recordCount).forEach(i -> cluster.commitPut(i % 6, "key-" + i, 10));
  }

  private FeedCursor getLatestCursor() {
    try (FeedReader reader = cluster.startConsumer(FeedOptions.fromLatest()).reader) {
      return reader.cursor();
    }
  }

  private FeedConsumer consumeForMillis(FeedOptions options, long millis) {
    FeedConsumer consumer = cluster.startConsumer(options);
    cluster.runForMillis(millis);
    return consumer;
  }

  private static void assertFailure(Throwable failure, TenureException.Code expectedCode) {
    assertThat(failure)
        .isInstanceOfSatisfying(
            TenureException.class,
            exception -> assertThat(exception.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void finishesWhenCaughtUpAndClosesItsStreams() {
    commitToEveryPartition(5);
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromEarliest().untilCaughtUp(), 200);
    assertThat(consumer.getChangePositions()).isEqualTo(cluster.getChangePositions(_ -> true));
    assertThat(consumer.reader.isFinished()).isTrue();
    assertThat(cluster.nodes).allMatch(node -> node.service.getStreamCount() == 0);
  }

  @ParameterizedTest
  @CsvSource({"NOT_AUTHORIZED", "WRONG_CLUSTER"})
  void endsOnlyIfEveryReplicaRefusesTheReader(ErrorCode code) {
    commitToEveryPartition(5);
    cluster.nodes.getFirst().feedRefusal = new Refusal(code, "refused");
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromEarliest(), 5_000);
    assertThat(consumer.failure).isNull();
    assertThat(consumer.getChangePositions()).isEqualTo(cluster.getChangePositions(_ -> true));

    cluster.nodes.forEach(node -> node.feedRefusal = new Refusal(code, "refused"));
    assertThatThrownBy(() -> cluster.startConsumer(FeedOptions.fromEarliest()))
        .satisfies(
            failure ->
                assertFailure(failure.getCause(), TenureException.Code.valueOf(code.name())));
  }

  @Test
  void finishesOnEmptyLogsFromEveryStart() {
    for (FeedOptions options :
        List.of(
            FeedOptions.fromEarliest(),
            FeedOptions.fromLatest(),
            FeedOptions.fromSnapshot(),
            FeedOptions.from(getLatestCursor()))) {
      FeedConsumer consumer = consumeForMillis(options.untilCaughtUp(), 200);
      assertThat(consumer.reader.isFinished()).isTrue();
      assertThat(consumer.reader.cursor()).isEqualTo(getLatestCursor());
    }
  }

  @Test
  void startsFromLatestAfterAcknowledgedWritesThatAreNotYetApplied() {
    cluster.nodes.forEach(node -> node.setApplying(false));
    commitToEveryPartition(2);
    FeedConsumer consumer =
        consumeForMillis(FeedOptions.fromLatest().partitions(List.of(1, 4)), 2_000);
    commitToEveryPartition(1);
    cluster.nodes.forEach(node -> node.setApplying(true));
    cluster.runForMillis(200);
    assertThat(consumer.getChangePositions()).containsExactly("1.3.0", "4.3.0");
  }

  @ParameterizedTest
  @CsvSource({"kill, 100", "pause, 750", "isolate, 750", "depose, 200", "reset, 100"})
  void leavesFailedNodeInTime(String fault, int timeoutMillis) {
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromEarliest(), 1_000);
    FakeNode node = cluster.nodes.getFirst();
    commitToEveryPartition(1);
    node.setApplying(false);
    commitToEveryPartition(1);
    switch (fault) {
      case "kill" -> node.process.kill();
      case "pause" -> node.process.pause();
      case "isolate" -> cluster.simulation.getNetwork().isolate(node.machine);
      case "depose" -> node.current = false;
      default -> IntStream.range(0, 6).forEach(partition -> node.resetLog(partition, 2));
    }
    cluster.runForMillis(timeoutMillis);
    assertThat(consumer.getChangePositions()).isEqualTo(cluster.getChangePositions(_ -> true));
  }

  @Test
  void advancesCursorPastFilteredChangesAndHidesInternalKeys() {
    FeedConsumer filtered =
        cluster.startConsumer(
            FeedOptions.fromEarliest().prefix("order/").kinds(Change.Kind.DELETE));
    FeedConsumer unfiltered = cluster.startConsumer(FeedOptions.fromEarliest());
    cluster.commitRecord(
        0,
        List.of(
            cluster.createPut("order/1", 1),
            cluster.createPut(Keys.INTERNAL_PREFIX + "cursor", 1),
            new Effect.KeyRemoval(
                EffectKind.KEY_EXPIRE, "order/2".getBytes(StandardCharsets.UTF_8), 0)));
    cluster.runForMillis(100);
    cluster.commitPut(1, "other", 1);
    cluster.runForMillis(1_000);
    assertThat(filtered.getChangePositions()).containsExactly("0.1.2");
    assertThat(filtered.changes.getFirst().isExpiry()).isTrue();
    assertThat(unfiltered.getChangePositions()).containsExactly("0.1.0", "0.1.2", "1.1.0");
    assertThat(filtered.batches.getLast().cursor().hasReached(getLatestCursor())).isTrue();
    assertThat(getLatestCursor().hasReached(filtered.batches.getLast().cursor())).isTrue();
    assertThat(filtered.changes.getFirst().id()).isEqualTo("0.1.2");
    assertThat(unfiltered.changes).map(Change::id).contains("0.1.2", "1.1.kb3RoZXI");
  }

  @Test
  void deliversLargestTransactionInOneBatch() {
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromLatest(), 100);
    List<Effect> puts =
        IntStream.range(0, 128).mapToObj(i -> cluster.createPut("key-" + i, 32 << 10)).toList();
    cluster.commitRecord(0, puts);
    cluster.runForMillis(200);
    assertThat(consumer.batches).hasSize(1);
    assertThat(consumer.changes)
        .map(Change::value)
        .containsExactlyElementsOf(puts.stream().map(put -> ((Effect.Put) put).value()).toList());
  }

  @Test
  void waitsForTheOnlyReplicaWithTheHistory() {
    FeedCursor cursor = getLatestCursor();
    commitToEveryPartition(5);
    cluster.nodes.get(0).retainedAfterIndexes[0] = 3;
    cluster.nodes.get(1).retainedAfterIndexes[0] = 2;
    cluster.nodes.get(2).process.kill();
    FeedConsumer resumed = consumeForMillis(FeedOptions.from(cursor), 40_000);
    var opening = cluster.connectClient().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runForMillis(20_000);
    cluster.nodes.get(2).start();
    FeedConsumer earliest = new FeedConsumer(cluster.await(opening));
    cluster.runForMillis(3_000);
    assertThat(List.of(resumed, earliest))
        .allSatisfy(
            consumer ->
                assertThat(consumer.getChangePositions())
                    .isEqualTo(cluster.getChangePositions(_ -> true)));
  }

  @Test
  void failsToOpenAtEarliestWhileTheOnlyReplicaWithTheHistoryIsDown() {
    commitToEveryPartition(5);
    cluster.nodes.get(0).retainedAfterIndexes[0] = 3;
    cluster.nodes.get(1).retainedAfterIndexes[0] = 2;
    cluster.nodes.get(2).process.kill();
    var opening = cluster.connectClient().openFeedAsync(FeedOptions.fromEarliest());
    cluster.runForMillis(60_000);

    assertThat(opening.isCompletedExceptionally()).isTrue();
    assertFailure(opening.exceptionNow(), TenureException.Code.UNAVAILABLE);
  }

  @Test
  void expiresCursorWhenNoReplicaHasTheHistory() {
    FeedCursor cursor = getLatestCursor();
    commitToEveryPartition(5);
    cluster.nodes.forEach(node -> node.retainedAfterIndexes[0] = 4L - node.getNodeId());
    FeedConsumer expired = consumeForMillis(FeedOptions.from(cursor), 200);
    assertFailure(expired.failure, TenureException.Code.CURSOR_EXPIRED);
    assertThat(expired.changes).noneMatch(change -> change.partition() == 0);
    assertThat(
            consumeForMillis(FeedOptions.fromEarliest().partitions(List.of(0)), 200)
                .getChangePositions())
        .containsExactly("0.3.0", "0.4.0", "0.5.0");
  }

  @Test
  void expiresReaderBehindRetention() {
    IntStream.range(0, 10).forEach(_ -> cluster.commitPut(0, "key", 600_000));
    cluster.nodes.forEach(node -> node.readLatency = Duration.ofMillis(100));
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromEarliest(), 250);
    cluster.nodes.forEach(node -> node.retainedAfterIndexes[0] = 8);
    cluster.runForMillis(1_000);
    assertThat(consumer.getChangePositions()).containsExactly("0.1.0", "0.2.0");
    assertFailure(consumer.failure, TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void expiresEarliestReaderThatWasLiveOnAnEmptyPartition() {
    FeedConsumer consumer = consumeForMillis(FeedOptions.fromEarliest(), 200);
    cluster.nodes.forEach(node -> node.setApplying(false));
    cluster.commitPut(0, "missed", 1);
    cluster.nodes.forEach(node -> node.resetLog(0, 1));
    cluster.runForMillis(1_000);
    assertFailure(consumer.failure, TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void refusesCursorOfEarlierGeneration() {
    commitToEveryPartition(1);
    FeedCursor cursor = getLatestCursor();
    FeedConsumer live = consumeForMillis(FeedOptions.from(cursor), 100);
    cluster.startNextGeneration(0);
    cluster.commitPut(0, "key", 1);
    assertFailure(
        consumeForMillis(FeedOptions.from(cursor), 200).failure,
        TenureException.Code.CURSOR_EXPIRED);
    assertFailure(live.failure, TenureException.Code.CURSOR_EXPIRED);
    assertThat(consumeForMillis(FeedOptions.fromEarliest().partitions(List.of(0)), 200).changes)
        .map(Change::index)
        .containsExactly((1L << 40) + 1);
  }

  @Test
  void refusesCursorOfAnotherCluster() {
    FeedCursor cursor = getLatestCursor();
    assertThatThrownBy(() -> new FakeCluster(2, 6).startConsumer(FeedOptions.from(cursor)))
        .satisfies(
            failure -> assertFailure(failure.getCause(), TenureException.Code.WRONG_CLUSTER));
  }

  @Test
  void failsToOpenFromLatestWithoutPrimary() {
    cluster.nodes.get(1).current = false;
    assertThatThrownBy(() -> cluster.startConsumer(FeedOptions.fromLatest()))
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContaining("partition 1");
  }

  @Test
  void consumesNothingWhenPollIsCancelled() {
    FeedReader reader =
        cluster.await(cluster.connectClient().openFeedAsync(FeedOptions.fromLatest()));
    FeedCursor start = reader.cursor();
    cluster.commitPut(0, "key", 1);
    cluster.runForMillis(100);
    assertThat(reader.pollAsync(Duration.ofSeconds(1)).cancel(false)).isTrue();
    cluster.runForMillis(100);
    assertThat(reader.cursor()).isEqualTo(start);
    assertThat(cluster.await(reader.pollAsync(Duration.ZERO)).orElseThrow().changes())
        .map(Change::key)
        .containsExactly("key");
    assertThat(cluster.await(reader.pollAsync(Duration.ofMillis(100)))).isEmpty();
  }

  @Test
  void failsReaderWhenClientCloses() {
    TenureClient client = cluster.connectClient();
    FeedConsumer consumer =
        new FeedConsumer(cluster.await(client.openFeedAsync(FeedOptions.fromLatest())));
    cluster.await(client.closeAsync());
    cluster.runForMillis(100);
    assertFailure(consumer.failure, TenureException.Code.CLIENT_CLOSED);
    assertThat(cluster.nodes).allMatch(node -> node.service.getStreamCount() == 0);
  }
}
