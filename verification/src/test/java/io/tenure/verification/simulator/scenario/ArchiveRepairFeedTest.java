package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureException;
import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A reader waits for the repair of lost archive files. That ends with the search of feature level
 * 2, or when an operator declares the history lost (R23).
 */
@ParameterizedClass
@ValueSource(ints = {2, 3})
class ArchiveRepairFeedTest extends FeedScenario {
  private static final Instant START_TIME = Instant.EPOCH.plusSeconds(1);

  private final List<String> keys = new ArrayList<>();
  private final FeedCursor start;

  ArchiveRepairFeedTest(int featureLevel) {
    super(featureLevel);
    cluster.getSpec().nodeSettings.retention = Duration.ofHours(1);
    start = resolveStart(FeedOptions.fromLatest());
    for (int index = 0; index < 60; index++) {
      keys.add("key-" + index);
      cluster.awaitResult(client.putAsync(keys.getLast(), new byte[2_000]));
    }
    cluster.runFor(ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cursor", "snapshot if expired", "earliest", "time"})
  void deliversEveryChangeAfterRepairOfDifferentFiles(String startKind) throws IOException {
    FrameRules.Rule rule = holdTransfers();
    restartWithoutFiles(1, 2, 3);
    List<Change> changes = new ArrayList<>();
    CompletableFuture<?> read = startRead(createOptions(startKind), changes);
    cluster.runFor(ofSeconds(4));
    assertThat(cluster.getNodes()).allMatch(node -> node.getFirstRetainedIndex(0) > 1);
    assertThat(read.isDone()).as("the read ended before the repair").isFalse();

    rule.remove();
    cluster.awaitResult(read);

    assertThat(changes).extracting(Change::key).containsExactlyElementsOf(keys);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cursor", "snapshot if expired", "earliest", "time"})
  void deliversEveryChangeIfReaderReachesSourceBeforeItsPeersDo(String startKind)
      throws IOException {
    startUnreachableSource();
    FrameRules.Rule rule = holdTransfers();
    List<Change> changes = new ArrayList<>();
    CompletableFuture<?> read = startRead(createOptions(startKind), changes);
    cluster.runFor(ofSeconds(1));
    assertThat(read.isDone()).as("the read ended before the repair").isFalse();

    rule.remove();
    cluster.healNetwork();
    cluster.awaitResult(read);

    assertThat(changes).extracting(Change::key).containsExactlyElementsOf(keys);
  }

  @Test
  void deliversEveryChangeIfSourceReturnsBeforeItsMapUpdate() throws IOException {
    SimulatedNode source = cluster.getNodes().getLast();
    source.kill();
    cluster.runFor(ofSeconds(10));
    restartWithoutFiles(2, 2);
    deleteFile(source, 1);
    List<Change> changes = new ArrayList<>();
    CompletableFuture<?> read = startRead(FeedOptions.from(start), changes);
    cluster.runFor(ofSeconds(1));
    for (SimulatedHost manager : cluster.getManagers()) {
      cluster.getNodes().subList(0, 2).forEach(peer -> cluster.blockLink(manager, peer));
    }
    FrameRules.Rule rule = holdTransfers();

    source.start();
    cluster.runFor(ofSeconds(3));
    rule.remove();
    cluster.healNetwork();
    cluster.awaitResult(read);

    assertThat(changes).extracting(Change::key).containsExactlyElementsOf(keys);
  }

  @Test
  void reportsUnavailableHistoryIfPeersCannotReachOnlySource() throws IOException {
    startUnreachableSource();

    FeedLag lag = cluster.awaitResult(client.measureLagAsync(List.of(start))).getFirst();
    assertThat(lag.expiredPartitionCount()).isZero();
    assertCode(
        startRead(FeedOptions.from(start), new ArrayList<>()), TenureException.Code.UNAVAILABLE);
    assertCode(
        startRead(FeedOptions.fromEarliest(), new ArrayList<>()), TenureException.Code.UNAVAILABLE);
  }

  @Test
  void expiresCursorIfAllReplicasLostSameFile() throws IOException {
    restartWithoutFiles(2, 2, 2);
    long startNanos = cluster.getNanos();
    declareLossAtLevel3();

    assertExpired(FeedOptions.from(start));
    assertExpired(FeedOptions.fromTime(START_TIME));
    assertThat(readChanges(FeedOptions.fromEarliest()))
        .extracting(Change::key)
        .doesNotContain(keys.getFirst())
        .endsWith(keys.getLast());

    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(5));
    // The replicas repeat their requests to each other, which must not delay a reader again.
    holdTransfers();
    cluster.runFor(ofSeconds(30));
    assertExpired(FeedOptions.from(start));
  }

  @Test
  void expiresCursorAlthoughTwoReplicasCannotReachEachOther() throws IOException {
    SimulatedNode first = cluster.getNodes().get(1);
    SimulatedNode second = cluster.getNodes().get(2);
    for (Predicate<SimulatedFrame> requests :
        List.of(
            FrameRules.selectFrames(first, second, FrameTypes.TRANSFER_REQUEST),
            FrameRules.selectFrames(second, first, FrameTypes.TRANSFER_REQUEST))) {
      cluster.getFrameRules().holdFrames(requests);
    }
    restartWithoutFiles(2, 2, 2);
    declareLossAtLevel3();

    assertExpired(FeedOptions.from(start));
    assertThat(readChanges(FeedOptions.fromEarliest()).getLast().key()).isEqualTo(keys.getLast());
  }

  @Test
  void expiresCursorSoonIfTheLinkBetweenTwoReplicasIsCut() throws IOException {
    cluster.blockLink(cluster.getNodes().get(1), cluster.getNodes().get(2));
    cluster.blockLink(cluster.getNodes().get(2), cluster.getNodes().get(1));
    restartWithoutFiles(2, 2, 2);
    long startNanos = cluster.getNanos();
    declareLossAtLevel3();

    assertExpired(FeedOptions.from(start));

    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(40));
  }

  @Test
  void asksReachableSourceWithoutWaitingForDownloadFromSuspectedOne() throws IOException {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);
    cluster.runFor(ofSeconds(10));
    // The handshakes succeed, so only the chunk timeout would end a download.
    for (int type : List.of(FrameTypes.TRANSFER_REQUEST, FrameTypes.PING)) {
      cluster.getFrameRules().holdFrames(FrameRules.selectFrames(nodes.get(1), nodes.get(2), type));
      cluster.getFrameRules().holdFrames(FrameRules.selectFrames(nodes.get(2), nodes.get(1), type));
    }
    for (SimulatedNode node : nodes) {
      deleteFile(node, 2);
    }
    // These two request the history from each other, because no other source is running.
    nodes.subList(1, 3).forEach(SimulatedNode::start);
    cluster.runFor(ofSeconds(3));
    nodes.getFirst().start();
    long startNanos = cluster.getNanos();
    declareLossAtLevel3();

    assertExpired(FeedOptions.from(start));
    assertThat(readChanges(FeedOptions.fromEarliest()).getLast().key()).isEqualTo(keys.getLast());

    assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(5));
  }

  @Test
  void expiresCursorBeforeAllIntactRecordsOnlyWithoutFloor() throws IOException {
    holdTransfers();
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      deleteFile(node, 1);
    }
    restartWithoutFiles(3, 3, 3);

    assertCode(
        startRead(FeedOptions.from(start), new ArrayList<>()),
        cluster.getMap().getMode().hasLevel3()
            ? TenureException.Code.UNAVAILABLE
            : TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void reportsUnavailableHistoryIfOnlyStoppedReplicaMayHaveFile() throws IOException {
    cluster.getNodes().getLast().kill();
    cluster.runFor(ofSeconds(10));
    restartWithoutFiles(2, 2);

    assertCode(
        startRead(FeedOptions.from(start), new ArrayList<>()), TenureException.Code.UNAVAILABLE);
    assertCode(
        startRead(FeedOptions.fromEarliest(), new ArrayList<>()), TenureException.Code.UNAVAILABLE);
  }

  /** Repeats the declaration, which is refused while the replicas still ask each other. */
  private void declareLossAtLevel3() {
    long deadlineNanos = cluster.getNanos() + SimulatedCluster.DEFAULT_TIMEOUT.toNanos();
    while (cluster.getMap().getMode().hasLevel3()
        && cluster.awaitResult(cluster.getOperator().declareHistoryLost(0)).hasError()) {
      assertThat(cluster.getNanos()).isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  private FeedOptions createOptions(String startKind) {
    return switch (startKind) {
      case "cursor" -> FeedOptions.from(start);
      case "snapshot if expired" -> FeedOptions.from(start).snapshotIfExpired();
      case "earliest" -> FeedOptions.fromEarliest();
      default -> FeedOptions.fromTime(START_TIME);
    };
  }

  /** Starts the only node that has file 2. It lacks file 1, and reaches no other node. */
  private void startUnreachableSource() throws IOException {
    SimulatedNode source = cluster.getNodes().getLast();
    source.kill();
    cluster.runFor(ofSeconds(10));
    restartWithoutFiles(2, 2);
    deleteFile(source, 1);
    for (SimulatedNode peer : cluster.getNodes().subList(0, 2)) {
      cluster.blockLink(source, peer);
      cluster.blockLink(peer, source);
    }
    source.start();
    cluster.runFor(ofSeconds(20));
  }

  private CompletableFuture<?> startRead(FeedOptions options, List<Change> changes) {
    return client
        .openFeedAsync(options.untilCaughtUp())
        .thenCompose(reader -> drainReader(reader, changes));
  }

  private FrameRules.Rule holdTransfers() {
    return cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.TRANSFER_REQUEST);
  }

  /** Kills all nodes, and starts one for each element of {@code fileIds}, without that file. */
  private void restartWithoutFiles(int... fileIds) throws IOException {
    cluster.getNodes().stream().filter(SimulatedNode::isAlive).forEach(SimulatedNode::kill);
    for (int nodeIndex = 0; nodeIndex < fileIds.length; nodeIndex++) {
      SimulatedNode node = cluster.getNodes().get(nodeIndex);
      deleteFile(node, fileIds[nodeIndex]);
      node.start();
    }
    cluster.awaitResult(client.getAsync(keys.getFirst()));
  }

  private static void deleteFile(SimulatedNode node, int fileId) throws IOException {
    String name = "archive-%010d".formatted(fileId);
    assertThat(node.getMachine().getDirectory("journal").listFiles()).contains(name);
    node.getMachine().getDirectory("journal").deleteFile(name);
  }
}
