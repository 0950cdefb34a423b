package io.tenure.verification.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.RecordBody;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers that stop at random changes and resume from saved cursors, while records commit and nodes
 * fail.
 */
class FeedResumeTest {
  private static final int PARTITION_COUNT = 5;
  private static final long GAP_INDEX_COUNT = 1L << 32;

  private FakeCluster cluster;
  private RandomGenerator random;
  private long faultEndNanos;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.feed.seeds", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void deliversEveryChangeOnceAndInOrder(long seed) {
    String prefix = seed % 2 == 0 ? "" : "a/";
    List<Change> changes = readUnderFaults(seed, FeedOptions.fromEarliest(), prefix);
    assertThat(FeedConsumer.toChangePositions(changes))
        .isEqualTo(
            cluster.getChangePositions(
                effect -> FakeCluster.toText(effect.key()).startsWith(prefix)));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void reproducesTheStoreFromSnapshot(long seed) {
    String prefix = seed % 2 == 0 ? "" : "a/";
    List<Change> changes = readUnderFaults(seed, FeedOptions.fromSnapshot(), prefix);

    Map<String, Long> expectedIndexes = new TreeMap<>();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      cluster.getRows(partition).forEach((key, row) -> expectedIndexes.put(key, row.version()));
      cluster.getLocks(partition).forEach((name, lock) -> expectedIndexes.put(name, lock.token()));
    }
    expectedIndexes.keySet().removeIf(key -> !key.startsWith(prefix));
    Map<String, Long> actualIndexes = new TreeMap<>();
    Map<String, List<Change>> changesByKey = new TreeMap<>();
    for (Change change : changes) {
      actualIndexes.compute(
          change.key(),
          (_, _) ->
              change.kind() == Change.Kind.PUT || change.kind() == Change.Kind.LOCK_GRANT
                  ? change.index()
                  : null);
      changesByKey.computeIfAbsent(change.key(), _ -> new ArrayList<>()).add(change);
    }
    assertThat(actualIndexes).isEqualTo(expectedIndexes);
    assertThat(changes).anyMatch(Change::isSnapshot);
    assertThat(changes.stream().map(Change::id).distinct().count()).isEqualTo(changes.size());
    changesByKey.forEach(
        (key, keyChanges) ->
            assertThat(keyChanges)
                .as(key)
                .map(Change::index)
                .isEqualTo(getExpectedIndexes(keyChanges, changes)));
  }

  /** Large values and paused consumers move readers between the window, the cache and the log. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateFewSeeds")
  void deliversEveryChangeToConcurrentSlowReaders(long seed) {
    cluster = new FakeCluster(seed, PARTITION_COUNT);
    random = cluster.simulation.getRandom();
    List<FeedConsumer> consumers =
        LongStream.range(0, 3)
            .mapToObj(_ -> cluster.startConsumer(FeedOptions.fromEarliest()))
            .toList();
    faultEndNanos = cluster.simulation.getNanos() + TimeUnit.SECONDS.toNanos(10);
    repeatUntilFaultEnd(10, this::commitRandomRecord);
    repeatUntilFaultEnd(
        20, () -> cluster.commitPut(3 * random.nextInt(2), "large", random.nextInt(250_000)));
    repeatUntilFaultEnd(4_000, this::injectFault);
    consumers.getFirst().setPaused(true);
    repeatUntilFaultEnd(
        2_000, () -> consumers.get(random.nextInt(3)).setPaused(random.nextBoolean()));
    cluster.runForMillis(10_000);
    consumers.forEach(consumer -> consumer.setPaused(false));
    cluster.runForMillis(20_000);
    List<String> expectedPositions = cluster.getChangePositions(_ -> true);
    assertThat(consumers)
        .allSatisfy(
            consumer -> assertThat(consumer.getChangePositions()).isEqualTo(expectedPositions));
  }

  static LongStream generateFewSeeds() {
    return generateSeeds().filter(seed -> seed % 10 == 0);
  }

  @Test
  void replaysSeedExactly() {
    readUnderFaults(7, FeedOptions.fromSnapshot(), "");
    long traceHash = cluster.simulation.getTraceHash();
    readUnderFaults(7, FeedOptions.fromSnapshot(), "");
    assertThat(cluster.simulation.getTraceHash()).isEqualTo(traceHash);
  }

  /**
   * Returns every change of the key from the first delivered one on. Before its snapshot row, only
   * removals come (R15).
   */
  private List<Long> getExpectedIndexes(List<Change> keyChanges, List<Change> changes) {
    Change first = keyChanges.getFirst();
    boolean precedesPage =
        changes.subList(changes.indexOf(first), changes.size()).stream()
            .anyMatch(change -> change.isSnapshot() && change.partition() == first.partition());
    long rowIndex =
        !precedesPage
            ? 0
            : keyChanges.stream()
                .filter(
                    change ->
                        change.kind() == Change.Kind.PUT || change.kind() == Change.Kind.LOCK_GRANT)
                .mapToLong(Change::index)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    List<Long> indexes = new ArrayList<>();
    byte[] key = first.key().getBytes(StandardCharsets.UTF_8);
    for (long index = first.index(); index <= cluster.getLastIndex(first.partition()); index++) {
      index = cluster.getRecord(first.partition(), index).getIndex();
      for (EffectReader effects =
              RecordBody.openEffects(cluster.getRecord(first.partition(), index));
          effects.readNext(); ) {
        if (Arrays.equals(effects.copyKey(), key)
            && (index >= rowIndex
                || (effects.getKind() != EffectKind.PUT
                    && effects.getKind() != EffectKind.LOCK_GRANT))) {
          indexes.add(index);
        }
      }
    }
    return indexes;
  }

  private List<Change> readUnderFaults(long seed, FeedOptions start, String prefix) {
    cluster = new FakeCluster(seed, PARTITION_COUNT);
    random = cluster.simulation.getRandom();
    TenureClient client = cluster.connectClient();
    for (int i = 0; i < 200; i++) {
      commitRandomRecord();
    }
    faultEndNanos = cluster.simulation.getNanos() + TimeUnit.SECONDS.toNanos(8);
    repeatUntilFaultEnd(10, this::commitRandomRecord);
    repeatUntilFaultEnd(1_000, this::injectFault);

    List<Change> changes = new ArrayList<>();
    FeedOptions options = start;
    while (cluster.simulation.getNanos() < faultEndNanos) {
      try (FeedReader reader = cluster.await(client.openFeedAsync(options.prefix(prefix)))) {
        options =
            FeedOptions.from(
                FeedCursor.parse(
                    readChanges(reader, random.nextInt(random.nextBoolean() ? 10 : 300), changes)
                        .toString()));
      }
    }
    FeedConsumer last =
        new FeedConsumer(
            cluster.await(client.openFeedAsync(options.prefix(prefix).untilCaughtUp())));
    cluster.simulation.runUntil(
        () -> last.reader.isFinished() || last.failure != null, Duration.ofSeconds(30));
    assertThat(last.failure).isNull();
    changes.addAll(last.changes);
    return changes;
  }

  private FeedCursor readChanges(FeedReader reader, int limit, List<Change> output) {
    int remaining = limit;
    while (true) {
      Optional<FeedBatch> batch = cluster.await(reader.pollAsync(Duration.ofSeconds(2)));
      if (batch.isEmpty()) {
        return reader.cursor();
      }
      List<Change> changes = batch.get().changes();
      output.addAll(changes.subList(0, Math.min(remaining, changes.size())));
      if (changes.size() >= remaining) {
        return batch.get().cursorAfter(remaining);
      }
      remaining -= changes.size();
    }
  }

  private void repeatUntilFaultEnd(int maxDelayMillis, Runnable action) {
    cluster.simulation.schedule(
        Duration.ofMillis(random.nextInt(maxDelayMillis)),
        () -> {
          if (cluster.simulation.getNanos() < faultEndNanos) {
            action.run();
            repeatUntilFaultEnd(maxDelayMillis, action);
          }
        });
  }

  private void commitRandomRecord() {
    int partition = random.nextInt(PARTITION_COUNT);
    if (random.nextInt(100) == 0) {
      cluster.startEpoch(
          partition,
          cluster.getLastEpoch(partition) + 1,
          random.nextBoolean() ? 0 : GAP_INDEX_COUNT);
    }
    cluster.commitRecord(
        partition,
        random
            .ints(random.nextInt(5), 0, 50)
            .distinct()
            .<Effect>mapToObj(
                number -> {
                  String key = (number % 2 == 0 ? "a/" : "b/") + partition + "/" + number;
                  byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
                  boolean removal = random.nextInt(4) == 0;
                  if (number % 5 == 0) {
                    return new Effect.LockChange(
                        removal ? EffectKind.LOCK_EXPIRE : EffectKind.LOCK_GRANT,
                        keyBytes,
                        1,
                        cluster.getLastIndex(partition) + 1,
                        "");
                  }
                  return removal
                      ? new Effect.KeyRemoval(EffectKind.DELETE, keyBytes, 0)
                      : cluster.createPut(key, random.nextInt(50));
                })
            .toList());
  }

  private void injectFault() {
    FakeNode node = cluster.nodes.get(random.nextInt(3));
    node.readLatency = Duration.ofMillis(random.nextInt(40));
    Runnable repair =
        switch (random.nextInt(4)) {
          case 0 -> {
            node.process.kill();
            yield () -> {
              if (!node.process.isAlive()) {
                node.start();
              }
            };
          }
          case 1 -> {
            cluster.simulation.getNetwork().isolate(node.machine);
            yield cluster.simulation.getNetwork()::heal;
          }
          case 2 -> {
            node.setApplying(false);
            yield () -> node.setApplying(true);
          }
          default -> {
            node.current = false;
            yield () -> node.current = true;
          }
        };
    cluster.simulation.schedule(Duration.ofMillis(random.nextInt(1_500)), repair);
  }
}
