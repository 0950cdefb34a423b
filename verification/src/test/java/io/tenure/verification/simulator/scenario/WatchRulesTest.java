package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.WatchOptions;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A watch delivers the current state and then every change, through any fault, at a cost that
 * follows its matches.
 */
class WatchRulesTest extends FeedScenario {
  private final TenureClient watcher = cluster.connectClient().getApi();

  @Test
  void deliversCurrentValueThenEachChangeWithoutBatchingDelay() {
    putValue("job", "old");
    putValue("job", "current");
    FeedReader watch = openWatch(WatchOptions.key("job"));
    assertThat(pollChanges(watch))
        .singleElement()
        .matches(Change::isSnapshot)
        .extracting(Change::valueAsString)
        .isEqualTo("current");

    for (int round = 0; round < 20; round++) {
      putValue("job/other", "");
      CompletableFuture<Optional<FeedBatch>> poll = watch.pollAsync(POLL_TIMEOUT);
      putValue("job", "v" + round);
      cluster.runFor(Duration.ofMillis(3));
      assertThat(poll.resultNow().orElseThrow().changes())
          .map(Change::valueAsString)
          .containsExactly("v" + round);
    }
    cluster.awaitResult(client.deleteAsync("job"));
    assertThat(pollChanges(watch)).map(Change::kind).containsExactly(Change.Kind.DELETE);
  }

  @Test
  void startsWithEmptyBatchForAbsentLockAndFollowsItsGrants() {
    FeedReader watch = openWatch(WatchOptions.lock("leader"));
    assertThat(pollChanges(watch)).isEmpty();
    putValue("leader", "a key of the same name");
    Lock lock = cluster.awaitResult(client.acquireLockAsync("leader"));
    assertThat(pollChanges(openWatch(WatchOptions.lock("leader"))))
        .map(Change::token)
        .containsExactly(lock.fencingToken());
    cluster.awaitResult(lock.releaseAsync());
    assertThat(collectChanges(watch, 2))
        .map(Change::kind)
        .containsExactly(Change.Kind.LOCK_GRANT, Change.Kind.LOCK_RELEASE);
  }

  @Test
  void deliversEveryPageOfPrefixAndRefusesOneWithoutHashTag() {
    IntStream.range(0, 2_500)
        .mapToObj(index -> client.putAsync("{job}/" + index, ""))
        .toList()
        .forEach(cluster::awaitResult);
    FeedReader watch = openWatch(WatchOptions.prefix("{job}/"));
    putValue("{job}x", "");
    putValue("{job}/new", "");
    assertThat(collectChanges(watch, 2_501))
        .map(Change::key)
        .doesNotHaveDuplicates()
        .endsWith("{job}/new");
    assertThatThrownBy(() -> WatchOptions.prefix("job/")).hasMessageContaining("hash tag");
  }

  @Test
  void sharesLogReadsAndMissesNothingAfterFailover() {
    List<FeedReader> watches =
        IntStream.range(0, 300)
            .mapToObj(index -> watcher.watchAsync(WatchOptions.key("order/" + index)))
            .toList()
            .stream()
            .map(cluster::awaitResult)
            .toList();
    watches.forEach(this::pollChanges);
    SimulatedNode primary = cluster.getPrimary(0);
    long readCount = countEvents(Counters.Event.FEED_BACKLOG_READS, primary);
    cluster
        .getFrameRules()
        .dropFrames(frame -> frame.type() == FrameTypes.WATCH_PUSH && primary.isAlive());
    putOrders(300);
    cluster.runFor(Duration.ofMillis(100));
    primary.kill();
    putValue("order/7", "paid");

    for (int index = 0; index < watches.size(); index++) {
      List<String> expected = index == 7 ? List.of("new", "paid") : List.of("new");
      assertThat(collectChanges(watches.get(index), expected.size()))
          .map(Change::valueAsString)
          .isEqualTo(expected);
    }
    assertThat(countEvents(Counters.Event.FEED_BACKLOG_READS, primary) - readCount)
        .isBetween(1L, 30L);
  }

  @Test
  void leavesSilentPrimary() {
    FeedReader watch = openWatch(WatchOptions.key("job"));
    pollChanges(watch);
    cluster.getPrimary(0).getProcess().pause();
    putValue("job", "after");
    assertThat(pollChanges(watch)).map(Change::valueAsString).containsExactly("after");
  }

  @Test
  void deliversEveryChangeToWatcherThatStalled() {
    FeedReader watch = openWatch(WatchOptions.key("job"));
    pollChanges(watch);
    List<Long> versions =
        IntStream.range(0, 30)
            .mapToObj(_ -> client.putAsync("job", new byte[100_000]))
            .toList()
            .stream()
            .map(cluster::awaitResult)
            .toList();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(collectChanges(watch, versions.size())).map(Change::index).isEqualTo(versions);
  }

  @Test
  void resumesSavedCursorUntilItsHistoryExpires() {
    WatchOptions options = WatchOptions.key("job");
    FeedReader watch = openWatch(options);
    pollChanges(watch);
    FeedCursor cursor = FeedCursor.parse(watch.cursor().toString());
    watch.close();
    putValue("job", "a");
    putValue("job", "b");
    try (FeedReader resumed = openWatch(options.resumeAfter(cursor))) {
      assertThat(collectChanges(resumed, 2)).map(Change::valueAsString).containsExactly("a", "b");
    }
    assertThat(awaitFailure(watcher.watchAsync(WatchOptions.key("jo").resumeAfter(cursor))))
        .hasMessageContaining("would skip changes");

    expireHistory();
    assertCode(
        watcher.watchAsync(options.resumeAfter(cursor)), TenureException.Code.CURSOR_EXPIRED);
  }

  @Test
  void repeatsNoRowWhenOneNameResumesWithinSnapshotOfPrefix() {
    cluster.awaitResult(client.acquireLockAsync("{job}/a"));
    cluster.awaitResult(client.acquireLockAsync("{job}/b"));
    putValue("{job}/a", "old");
    putValue("{job}/b", "old");
    FeedBatch snapshot =
        cluster
            .awaitResult(openWatch(WatchOptions.prefix("{job}/")).pollAsync(POLL_TIMEOUT))
            .orElseThrow();
    assertThat(snapshot.changes()).hasSize(4);
    putValue("{job}/a", "new");

    FeedReader lock = openWatch(WatchOptions.lock("{job}/a").resumeAfter(snapshot.cursorAfter(1)));
    FeedCursor afterFirstKey = snapshot.cursorAfter(3);
    FeedReader firstKey = openWatch(WatchOptions.key("{job}/a").resumeAfter(afterFirstKey));
    FeedReader secondKey = openWatch(WatchOptions.key("{job}/b").resumeAfter(afterFirstKey));

    assertThat(pollChanges(firstKey)).map(Change::valueAsString).containsExactly("new");
    assertThat(pollChanges(secondKey)).map(Change::valueAsString).containsExactly("old");
    assertThat(pollChanges(lock)).isEmpty();
  }

  @Test
  void keepsIdleWatchAheadOfRetention() {
    FeedReader watch = openWatch(WatchOptions.key("job"));
    pollChanges(watch);
    putOrders(3);
    expireHistory();
    cluster.getPrimary(0).kill();
    putValue("job", "late");
    assertThat(collectChanges(watch, 1)).map(Change::valueAsString).containsExactly("late");
  }

  private long countEvents(Counters.Event event, SimulatedNode excludedNode) {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(excludedNode))
        .mapToLong(node -> node.getCounters().getCount(event))
        .sum();
  }

  private void putValue(String key, String value) {
    cluster.awaitResult(client.putAsync(key, value));
  }

  private FeedReader openWatch(WatchOptions options) {
    return cluster.awaitResult(watcher.watchAsync(options));
  }

  private List<Change> pollChanges(FeedReader watch) {
    return cluster
        .awaitResult(watch.pollAsync(POLL_TIMEOUT))
        .orElseThrow(() -> new AssertionError("the watch delivered no batch"))
        .changes();
  }

  private List<Change> collectChanges(FeedReader watch, int changeCount) {
    List<Change> changes = new ArrayList<>();
    while (changes.size() < changeCount) {
      changes.addAll(pollChanges(watch));
    }
    return changes;
  }
}
