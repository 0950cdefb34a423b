package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.internal.keys.InternalWrites;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Keys;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A named consumer skips no change, and makes progress or gives up its partitions. */
class ConsumerRulesTest extends FeedScenario {
  private static final String NAME = "billing";
  private static final String KEY_PREFIX = Keys.getConsumerPrefix(NAME) + "{" + NAME + "}/";

  private final ConsumerOptions options =
      ConsumerOptions.of(FeedOptions.fromEarliest().prefix("order/").kinds(Change.Kind.PUT));

  @Test
  void acknowledgesNothingAfterInterruptedPoll() {
    List<String> keys = putOrders(3);
    FeedConsumer consumer = openInstance(options);
    assertThat(pollKeys(consumer)).isEqualTo(keys);

    // Each interrupt hits a later step of the poll, which coordinates first.
    for (int delayMicros = 0; delayMicros < 5_000; delayMicros += 100) {
      cluster.runFor(Duration.ofSeconds(1));
      CompletableFuture<List<Change>> poll = consumer.pollAsync(POLL_TIMEOUT);
      cluster.runFor(Duration.ofNanos(1_000L * delayMicros));
      if (poll.complete(List.of())) {
        cluster.runFor(Duration.ofMillis(100));
        consumer.acknowledge();
      }
    }
    assertThat(pollKeys(consumer)).isEqualTo(keys);
  }

  @Test
  void commitsEveryBatchOfSlowInstance() {
    List<String> keys = putOrders(1_000);
    FeedConsumer consumer =
        openInstance(options.ttl(Duration.ofSeconds(1)).processingTimeout(Duration.ofSeconds(3)));
    List<String> deliveredKeys = new ArrayList<>();
    while (deliveredKeys.size() < keys.size()) {
      List<String> batch = pollKeys(consumer);
      deliveredKeys.addAll(batch);
      cluster.runFor(Duration.ofMillis(20L * batch.size()));
      consumer.acknowledge();
    }
    assertThat(deliveredKeys).isEqualTo(keys);
    cluster.awaitResult(consumer.closeAsync());
    assertThat(pollKeys(openInstance(options))).isEmpty();
  }

  @Test
  void continuesPartlyAcknowledgedBatchWithoutRequest() {
    List<String> keys = putOrders(50);
    FeedConsumer consumer = openInstance(options);
    assertThat(pollKeys(consumer)).isEqualTo(keys);
    FrameRules.Rule requests =
        cluster
            .getFrameRules()
            .countFrames(
                frame ->
                    frame.type() == FrameTypes.REQUEST
                        || frame.type() == FrameTypes.FEED_SUBSCRIBE);

    for (int offset = 1; offset < keys.size(); offset++) {
      consumer.acknowledge(1);
      assertThat(pollKeys(consumer)).isEqualTo(keys.subList(offset, keys.size()));
    }
    assertThat(requests.getMatchCount()).isZero();
  }

  @Test
  void endsBatchWithWholeTransaction() {
    FeedConsumer consumer = openInstance(options.maxBatchChanges(2));
    putOrders(1);
    cluster.awaitResult(
        client
            .transaction()
            .put("order/{1}a", "")
            .put("order/{1}b", "")
            .put("order/{1}c", "")
            .commitAsync());

    assertThat(pollKeys(consumer)).containsExactly("order/0");
    consumer.acknowledge();
    assertThat(pollKeys(consumer)).containsExactly("order/{1}a", "order/{1}b", "order/{1}c");
  }

  @Test
  void releasesPartitionsWhenItsReaderEnds() {
    FeedConsumer consumer = openInstance(options);
    putOrders(3);
    expireHistory();

    assertCode(consumer.pollAsync(POLL_TIMEOUT), TenureException.Code.CURSOR_EXPIRED);
    assertThat(cluster.awaitResult(client.listLocksAsync(KEY_PREFIX))).isEmpty();
    assertCode(consumer.pollAsync(POLL_TIMEOUT), TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void savesUnresolvedStartOfFormatVersion1BeforeDelivering() {
    Transaction transaction = client.transaction();
    String definition = String.join("\n", "1", encodeVersion1Earliest(), "PUT", "order/");
    InternalWrites.addPut(
        transaction, KEY_PREFIX + "definition", definition.getBytes(StandardCharsets.UTF_8));
    cluster.awaitResult(transaction.commitAsync());
    List<String> keys = putOrders(3);
    var crashing = cluster.connectClient();
    FeedConsumer consumer =
        cluster.awaitResult(new Consumers(crashing.getApi()).openInstanceAsync(NAME, options));
    assertThat(pollKeys(consumer)).isEqualTo(keys);
    crashing.kill();
    expireHistory();

    assertCode(openInstance(options).pollAsync(POLL_TIMEOUT), TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void refusesConsumerThatForcedRecoveryHasLost() {
    SimulatedNode survivor = cluster.getSecondaries(0).getFirst();
    survivor.kill();
    cluster.runUntil(() -> cluster.getConfig(0).inSync().size() == 2);
    ConsumerOptions fromLatest = ConsumerOptions.of(FeedOptions.fromLatest());
    FeedConsumer running = openInstance(fromLatest);
    List<SimulatedNode> lostNodes =
        cluster.getNodes().stream().filter(SimulatedNode::isAlive).toList();
    lostNodes.forEach(SimulatedNode::kill);
    lostNodes.forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true));
    putOrders(5);

    assertCode(
        new Consumers(client).openInstanceAsync(NAME, fromLatest),
        TenureException.Code.CURSOR_EXPIRED);
    assertCode(running.pollAsync(POLL_TIMEOUT), TenureException.Code.CONDITION_FAILED);

    CompletableFuture<FeedConsumer> created =
        new Consumers(client).openInstanceAsync("shipping", fromLatest.maxBatchChanges(1));
    cluster.runUntil(created::isDone);
    assertThat(created).isCompleted();
    assertThat(pollKeys(created.join())).doesNotContain("order/0");
  }

  private String encodeVersion1Earliest() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(1);
    writer.writeUuid(client.getClusterId());
    writer.writeRaw(new byte[] {1, 0, 0}, 0, 3);
    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.getSize()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  private FeedConsumer openInstance(ConsumerOptions instanceOptions) {
    return cluster.awaitResult(new Consumers(client).openInstanceAsync(NAME, instanceOptions));
  }

  private List<String> pollKeys(FeedConsumer consumer) {
    return cluster.awaitResult(consumer.pollAsync(POLL_TIMEOUT)).stream().map(Change::key).toList();
  }

  @Test
  void keepsIdleProgressInOneOverlayThatOutlastsRetentionAndCrash() {
    var crashing = cluster.connectClient();
    FeedConsumer idle =
        cluster.awaitResult(new Consumers(crashing.getApi()).openInstanceAsync(NAME, options));
    long firstIndex = cluster.getCommittedLog(0).getLastIndex();
    while (cluster.getNodes().stream()
        .anyMatch(node -> node.getFirstRetainedIndex(0) <= firstIndex + 10)) {
      assertThat(pollKeys(idle)).isEmpty();
    }
    crashing.kill();
    assertThat(cluster.awaitResult(client.scan(KEY_PREFIX + "shard/").nextPageAsync()))
        .map(KeyValue::key)
        .singleElement()
        .asString()
        .contains("overlay");

    List<String> keys = putOrders(3);
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(pollKeys(openInstance(options))).isEqualTo(keys);
  }
}
