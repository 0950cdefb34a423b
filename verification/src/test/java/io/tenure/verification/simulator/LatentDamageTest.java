package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.replication.message.Append;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.simulation.SimulatedDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R16: a little damage on every node, in different partitions, costs no data and needs no operator.
 * The simulator fails the test if the damage ends a process.
 */
class LatentDamageTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEYS_PER_PARTITION = 60;
  private static final int FILE_HEADER_BYTES = 32;
  private static final Duration SETTLE_TIME = Duration.ofSeconds(10);

  private final List<String> keys = new ArrayList<>();

  /** For each partition, an archive file of its primary that holds only its records. */
  private final List<String> fileNames = new ArrayList<>();

  private SimulatedCluster cluster;
  private TenureClient client;

  /** Offset 1 is in a block's header, 50 in its payload, and -1 in the file's index. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50, -1})
  void repairsArchivesThatScrubFindsDamaged(int offset) {
    writeKeys(Duration.ofSeconds(2));
    damageArchives(offset);
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(cluster.getCount(Counters.Event.ARCHIVE_CORRUPTIONS)).isEqualTo(PARTITION_COUNT);
    assertThat(readFeed()).containsExactlyInAnyOrderElementsOf(keys);
    assertHistoryIsComplete();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void deliversWholeFeedToReaderThatFindsDamage(int offset) {
    writeKeys(Duration.ofHours(24));
    damageArchives(offset);
    assertThat(readFeed()).containsExactlyInAnyOrderElementsOf(keys);
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(cluster.getCount(Counters.Event.ARCHIVE_CORRUPTIONS)).isPositive();
    assertHistoryIsComplete();
  }

  /** The reader or the scrub finds the damage, while all nodes run or before the third returns. */
  @ParameterizedTest
  @CsvSource({"1, reader", "50, reader", "-1, reader", "1, scrub", "50, scrub", "50, outage"})
  void repairsDifferentBlocksOnAllReplicasOfPartition(int offset, String trigger) {
    writeKeys(1, trigger.equals("reader") ? Duration.ofHours(24) : Duration.ofSeconds(2));
    // A restart empties the caches of recent records.
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      SimulatedDirectory directory = getLogDirectory(cluster.getNodes().get(nodeIndex));
      List<String> names =
          directory.listFiles().stream().filter(name -> name.startsWith("archive-")).toList();
      flipBit(directory, names.get(nodeIndex), offset);
      if (trigger.equals("outage") && nodeIndex == 0) {
        flipBit(directory, names.get(1), offset);
      }
    }
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    if (trigger.equals("outage")) {
      cluster.runFor(SETTLE_TIME.multipliedBy(3));
    }
    cluster.getNodes().get(2).start();
    cluster.runFor(SETTLE_TIME);
    assertThat(readFeed()).containsExactlyElementsOf(keys);
    cluster.runFor(SETTLE_TIME);
    assertThat(readFeed()).containsExactlyElementsOf(keys);
    assertThat(cluster.getCount(Counters.Event.ARCHIVE_CORRUPTIONS)).isPositive();
    cluster.getNodes().forEach(node -> assertThat(node.getFirstRetainedIndex(0)).isOne());
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "shortened", "shortened while running"})
  void copiesRecordsOfDifferentLostFilesOnAllReplicasOfPartition(String fault) throws IOException {
    writeKeys(1, Duration.ofSeconds(2));
    boolean stopped = !fault.endsWith("running");
    if (stopped) {
      cluster.getNodes().forEach(SimulatedNode::kill);
    }
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      SimulatedDirectory directory = getLogDirectory(cluster.getNodes().get(nodeIndex));
      String name = "archive-%010d".formatted(nodeIndex + 1);
      assertThat(directory.listFiles()).contains(name);
      if (fault.equals("deleted")) {
        directory.deleteFile(name);
      } else {
        directory.openFile(name).truncate(directory.copyFiles().get(name).length / 2);
      }
    }
    if (stopped) {
      cluster.getNodes().forEach(SimulatedNode::start);
    }
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    cluster.getNodes().forEach(node -> assertThat(node.getFirstRetainedIndex(0)).isOne());
    assertThat(cluster.getCount(Counters.Event.ARCHIVE_CORRUPTIONS)).isGreaterThanOrEqualTo(3);
    assertThat(readFeed()).containsExactlyElementsOf(keys);
  }

  @Test
  void dropsHistoryUpToBlockThatIsDamagedOnAllReplicas() {
    writeKeys(1, Duration.ofSeconds(2));
    for (SimulatedNode node : cluster.getNodes()) {
      getLogDirectory(node).flipBit("archive-0000000001", FILE_HEADER_BYTES + 1);
    }
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    assertKeysAreReadable();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.getFirstRetainedIndex(0)).isBetween(2L, (long) KEYS_PER_PARTITION);
    }
  }

  @Test
  void repairsArchiveIndexThatRestartFindsDamaged() {
    writeKeys(Duration.ofHours(24));
    SimulatedNode node = cluster.getPrimary(1);
    node.kill();
    getLogDirectory(node).deleteFile(fileNames.get(1));
    node.start();
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertHistoryIsComplete();
    assertThat(getLogDirectory(node).listFiles()).doesNotContain(fileNames.get(1));
  }

  @Test
  void rebuildsOnlyReplicasWhoseStateScrubFindsDamaged() {
    writeKeys(Duration.ofSeconds(2));
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertThat(
              cluster
                  .getNodes()
                  .get(partition)
                  .damageStoredRow(keys.get(partition * KEYS_PER_PARTITION)))
          .isTrue();
    }
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isEqualTo(PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"get", "conditional put", "claim", "scan"})
  void rebuildsOnlyReplicasWhoseStateCallFindsDamaged(String operation) {
    writeKeys(Duration.ofHours(24));
    // A restart empties the row caches.
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLE_TIME);
    cluster.awaitHealthy();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      String key = keys.get(partition * KEYS_PER_PARTITION);
      String intactKey = keys.get(partition * KEYS_PER_PARTITION + 1);
      assertThat(cluster.getPrimary(partition).alterStoredValue(key)).isTrue();
      results.add(client.getAsync(intactKey).thenApply(entry -> entry.isPresent()));
      results.add(
          switch (operation) {
            case "get" -> client.getAsync(key).thenApply(entry -> entry.isPresent());
            case "conditional put" ->
                client
                    .putAsync(key, "new", PutOptions.defaults().ifAbsent())
                    .handle(
                        (_, failure) ->
                            failure != null
                                && Objects.requireNonNullElse(failure.getCause(), failure)
                                    instanceof ConditionFailedException);
            case "claim" ->
                client
                    .claimNextAsync(key, LockOptions.ttl(Duration.ofMinutes(1)))
                    .thenApply(claimed -> claimed.isPresent());
            default -> client.scan(key).nextPageAsync().thenApply(page -> !page.isEmpty());
          });
    }
    results.forEach(result -> assertThat(cluster.awaitResult(result)).isTrue());
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void rebuildsDamagedReplicaThatRefusedStaleDiscardOrder() {
    writeKeys(Duration.ofSeconds(2));
    SimulatedNode node = cluster.getSecondaries(0).getFirst();
    assertThat(node.damageStoredRow(keys.getFirst())).isTrue();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.APPEND
                        && Append.decode(frame.body()).order() == Append.Order.DISCARD);
    cluster.runUntil(rule::hasMatched);
    PartitionConfig config = cluster.getConfig(0);
    cluster.commitChanges(
        Change.newBuilder()
            .setProposal(
                PrimaryProposal.newBuilder()
                    .setBaseEpoch(config.epoch())
                    .setProposer(ManagerMessages.toMemberId(config.primary()))
                    .setPrimary(ManagerMessages.toMemberId(config.primary()))
                    .addAllInSync(
                        config.inSync().stream().map(ManagerMessages::toMemberId).toList()))
            .build());
    cluster.runUntil(() -> node.findKnownConfig(0).epoch() > config.epoch());
    rule.remove();

    cluster.awaitHealthy();

    assertThat(node.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    assertKeysAreReadable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildsReplicaThatScrubOutvotes(boolean onPrimary) {
    writeKeys(Duration.ofSeconds(2));
    SimulatedNode node = onPrimary ? cluster.getPrimary(0) : cluster.getSecondaries(0).getFirst();
    Runnable reversion = node.prepareRowReversion(keys.getFirst());
    long version = cluster.awaitResult(client.putAsync(keys.getFirst(), "new"));
    cluster.runFor(SETTLE_TIME);
    reversion.run();
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(cluster.getCount(Counters.Event.SCRUB_MISMATCHES)).isOne();
    assertThat(node.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    assertThat(cluster.getCount(Counters.Event.REPLICAS_DELETED)).isOne();
    assertThat(cluster.awaitResult(client.getAsync(keys.getFirst())).orElseThrow().version())
        .isEqualTo(version);
  }

  @Test
  void keepsIntactReplicaThatWrongReplicaAndItsCopyOutvote() {
    startWithShortHistory();
    SimulatedNode primary = cluster.getPrimary(0);
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    SimulatedNode intact = cluster.getSecondaries(0).getLast();
    Runnable reversion = prepareLostWrite(primary);
    learner.kill();
    learner.wipeDisk();
    cluster.runFor(Duration.ofSeconds(1));
    reversion.run();
    learner.start();
    cluster.runFor(SETTLE_TIME);
    assertThat(learner.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    learner.kill();
    learner.start();
    long mismatchCount = cluster.getCount(Counters.Event.SCRUB_MISMATCHES);
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    assertThat(cluster.getCount(Counters.Event.SCRUB_MISMATCHES)).isGreaterThan(mismatchCount);
    assertThat(intact.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isZero();
  }

  @Test
  void countsVoteOfCopyOnceScrubHasConfirmedIt() {
    startWithShortHistory();
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    SimulatedNode third = cluster.getSecondaries(0).getLast();
    learner.kill();
    learner.wipeDisk();
    learner.start();
    cluster.runFor(SETTLE_TIME.multipliedBy(2));
    assertThat(learner.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    prepareLostWrite(third).run();
    cluster.runFor(SETTLE_TIME);
    assertThat(third.getCounters().getCount(Counters.Event.REPLICAS_DELETED)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildsFromAnotherReplicaIfSnapshotFindsDamage(boolean storeReportsDamage) {
    cluster = SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.retentionBytes = 1024);
    writePartitions();
    SimulatedNode primary = cluster.getPrimary(0);
    assertThat(
            storeReportsDamage
                ? primary.damageStoredRow(keys.getFirst())
                : primary.alterStoredValue(keys.getFirst()))
        .isTrue();
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    cluster.runUntil(() -> primary.getCounters().getCount(Counters.Event.REPLICAS_DELETED) == 1);
    cluster.awaitHealthy();
  }

  /** The key may change while the primary asks the secondary for its row. */
  @ParameterizedTest
  @ValueSource(strings = {"nothing", "put", "delete"})
  void rebuildsFromTwoReplicasWithDifferentUnreadableRows(String change) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeSettings.retentionBytes = 1024;
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            });
    writePartitions();
    SimulatedNode primary = cluster.getPrimary(0);
    SimulatedNode secondary = cluster.getSecondaries(0).getFirst();
    SimulatedNode learner = cluster.getSecondaries(0).getLast();
    String key = keys.get(10);
    List<byte[]> intactRows = listStoredRows(primary);
    assertThat(primary.makeStoredRowUnreadable(key)).isTrue();
    assertThat(primary.makeStoredRowUnreadable(keys.get(11))).isTrue();
    assertThat(secondary.makeStoredRowUnreadable(keys.get(20))).isTrue();
    learner.kill();
    learner.wipeDisk();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_REQUEST
                        && TransferRequest.decode(frame.body()).content()
                            == TransferRequest.Content.ROW);
    learner.start();
    cluster.runUntil(rule::hasMatched);
    if (!change.equals("nothing")) {
      CompletableFuture<?> write =
          change.equals("put") ? client.putAsync(key, "new") : client.deleteAsync(key);
      cluster.awaitResult(write);
      cluster.runFor(Duration.ofSeconds(3));
      intactRows.set(10, findStoredRow(secondary, key));
    }
    rule.remove();

    cluster.awaitHealthy();

    assertThat(learner.getCounters().getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isOne();
    assertThat(listStoredRows(learner)).containsExactlyElementsOf(intactRows);
  }

  private List<byte[]> listStoredRows(SimulatedNode node) {
    return new ArrayList<>(keys.stream().map(key -> findStoredRow(node, key)).toList());
  }

  /** Returns the row without its checksum, which depends on the keyspace, or else no bytes. */
  private static byte[] findStoredRow(SimulatedNode node, String key) {
    return node.findStoredRows(key).stream()
        .map(row -> Arrays.copyOf(row, row.length - Integer.BYTES))
        .findFirst()
        .orElse(new byte[0]);
  }

  @Test
  void recoversAllOtherKeysFromLastReplicaWithDamagedRow() {
    cluster = SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.retentionBytes = 1024);
    writePartitions();
    SimulatedNode primary = cluster.getPrimary(0);
    String damagedKey = keys.remove(1);
    assertThat(primary.alterStoredValue(damagedKey)).isTrue();
    cluster.awaitResult(client.putAsync("cause of a checkpoint", "value"));
    cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(2));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getSecondaries(0).forEach(SimulatedNode::wipeDisk);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLE_TIME);
    cluster.awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true));
    assertKeysAreReadable();
    assertThat(cluster.awaitResult(client.getAsync(damagedKey))).isEmpty();
  }

  @Test
  void refusalOfRecoveryNamesTheDamageOfTheLastRunningReplica() {
    cluster = SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.retentionBytes = 1024);
    writePartitions();
    SimulatedNode primary = cluster.getPrimary(0);
    assertThat(primary.alterStoredValue(keys.get(1))).isTrue();
    cluster.awaitResult(client.putAsync("cause of a checkpoint", "value"));
    cluster.runFor(cluster.getSpec().nodeSettings.checkpointInterval.multipliedBy(2));
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    secondaries.getLast().kill();
    cluster.runUntil(() -> cluster.getConfig(0).inSync().size() == 2);
    // This stays listed and intact, because the primary cannot shrink its in-sync set alone.
    secondaries.getFirst().kill();
    secondaries.getLast().wipeDisk();
    secondaries.getLast().start();
    cluster.runFor(SETTLE_TIME);
    assertThat(
            cluster
                .awaitResult(cluster.getOperator().recoverPartition(0, /* holdersStopped= */ true))
                .getError()
                .getMessage())
        .contains("on node '%s', has damaged state".formatted(primary.getName()));
  }

  /** The simulated operator relies on this to leave other stalls to the liveness check. */
  @Test
  void attributesAlteredRowToItsPartitionUntilRebuild() {
    writeKeys(Duration.ofSeconds(2));
    SimulatedNode node = cluster.getPrimary(0);
    assertThat(node.alterStoredValue(keys.getFirst())).isTrue();
    assertThat(node.hasAlteredRow(0)).isTrue();
    assertThat(node.hasAlteredRow(1)).isFalse();
    cluster.runFor(SETTLE_TIME);
    assertKeysAreReadable();
    assertThat(node.hasAlteredRow(0)).isFalse();
  }

  private void writeKeys(Duration scrubInterval) {
    writeKeys(PARTITION_COUNT, scrubInterval);
  }

  private void writeKeys(int partitionCount, Duration scrubInterval) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.partitionCount = partitionCount;
              spec.nodeSettings.scrubInterval = scrubInterval;
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            });
    writePartitions();
  }

  /** Starts one partition whose new replicas need a snapshot. */
  private void startWithShortHistory() {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.nodeSettings.retentionBytes = 1024;
              spec.nodeSettings.scrubInterval = Duration.ofSeconds(2);
              spec.nodeSettings.checkpointInterval = Duration.ofSeconds(1);
            });
    writePartitions();
  }

  /** Changes a key, and returns the action that undoes that in the store of {@code node}. */
  private Runnable prepareLostWrite(SimulatedNode node) {
    Runnable reversion = node.prepareRowReversion(keys.getFirst());
    cluster.awaitResult(client.putAsync(keys.getFirst(), "new"));
    cluster.runFor(SETTLE_TIME);
    return reversion;
  }

  private void writePartitions() {
    client = cluster.connectClient().getApi();
    for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
      for (int i = 0; i < KEYS_PER_PARTITION; i++) {
        keys.add(cluster.findHashTag(partition) + "/key-" + i);
        cluster.awaitResult(client.putAsync(keys.getLast(), new byte[2_000]));
        if (i == KEYS_PER_PARTITION / 2) {
          fileNames.add(
              getLogDirectory(cluster.getPrimary(partition)).listFiles().stream()
                  .filter(name -> name.startsWith("archive-"))
                  .max(Comparator.naturalOrder())
                  .orElse(""));
        }
      }
    }
    cluster.runFor(SETTLE_TIME);
  }

  private void damageArchives(int offset) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      flipBit(getLogDirectory(cluster.getPrimary(partition)), fileNames.get(partition), offset);
    }
  }

  /** Counts {@code offset} from the first block or, if it is negative, from the file's end. */
  private static void flipBit(SimulatedDirectory directory, String name, int offset) {
    directory.flipBit(
        name, offset + (offset < 0 ? directory.copyFiles().get(name).length : FILE_HEADER_BYTES));
  }

  private List<String> readFeed() {
    List<String> deliveredKeys = new ArrayList<>();
    FeedReader reader = cluster.awaitResult(client.openFeedAsync(FeedOptions.fromEarliest()));
    long deadlineNanos = cluster.getNanos() + SETTLE_TIME.multipliedBy(6).toNanos();
    while (deliveredKeys.size() < keys.size() && cluster.getNanos() < deadlineNanos) {
      cluster
          .awaitResult(reader.pollAsync(SETTLE_TIME))
          .orElseThrow()
          .changes()
          .forEach(change -> deliveredKeys.add(change.key()));
    }
    return deliveredKeys;
  }

  private void assertKeysAreReadable() {

    cluster.awaitHealthy();
    for (String key : keys) {
      assertThat(cluster.awaitResult(client.getAsync(key))).isPresent();
    }
  }

  private void assertHistoryIsComplete() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        assertThat(node.getFirstRetainedIndex(partition))
            .as("%s, partition %d", node, partition)
            .isEqualTo(1);
      }
    }
  }

  private static SimulatedDirectory getLogDirectory(SimulatedNode node) {
    return node.getMachine().getDirectory("journal");
  }
}
