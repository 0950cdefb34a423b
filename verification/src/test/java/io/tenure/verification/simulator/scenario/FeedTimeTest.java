package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wall-clock time of changes, and starts at a time. */
class FeedTimeTest extends FeedScenario {
  @Test
  void startsAtFirstChangeOfEachTimeAcrossFailoversAndPowerFailure() {
    for (int index = 0; index < 40; index++) {
      // A probe of the search reads only a few of these values.
      cluster.awaitResult(client.putAsync("order/" + index, "v".repeat(6000)));
      cluster.runFor(Duration.ofMillis(5));
      if (index == 10) {
        cluster.getPrimary(0).restart();
      } else if (index == 25) {
        cluster.getNodes().forEach(node -> node.losePower());
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNodes().forEach(node -> node.start());
        cluster.awaitHealthy();
      }
    }
    List<Change> changes = readChanges(FeedOptions.fromTime(Instant.EPOCH));
    List<String> keys = changes.stream().map(Change::key).toList();
    assertThat(keys).hasSize(40);

    for (int index = 0; index < keys.size(); index++) {
      Instant time = changes.get(index).time().orElseThrow();
      assertThat(readKeys(time)).isEqualTo(keys.subList(index, keys.size()));
      assertThat(readKeys(time.plusMillis(1))).isEqualTo(keys.subList(index + 1, keys.size()));
    }
  }

  /** The clocks are wrong from change 10 to change 29, and the start is before change 5 or 15. */
  @ParameterizedTest
  @CsvSource({"-7200,5", "-7200,15", "-30,5", "7200,5", "7200,15", "7200,35"})
  void skipsNoLaterChangeAcrossAStepOfTheWallClocks(long stepSeconds, int startIndex) {
    cluster.getSpec().nodeSettings.retention = Duration.ofDays(1);
    SimulatedClient observer = cluster.connectClient();
    Instant time = Instant.EPOCH;
    for (int index = 0; index < 40; index++) {
      Duration offset = Duration.ofSeconds(index >= 10 && index < 30 ? stepSeconds : 0);
      cluster.getNodes().forEach(node -> node.getMachine().setWallOffset(offset));
      if (index == startIndex) {
        time = Instant.ofEpochMilli(observer.getMachine().getWallMillis());
      }
      cluster.runFor(Duration.ofMillis(1100));
      cluster.awaitResult(client.putAsync("order/" + index, "v".repeat(6000)));
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(readKeys(time)).contains("order/" + startIndex).doesNotContain("order/4");
  }

  @Test
  void refusesTimeOfDeletedHistoryButNotIdleTimeWithinRetention() {
    putOrders(1);
    Instant deletedTime = readChanges(FeedOptions.fromEarliest()).getFirst().time().orElseThrow();
    expireHistory();
    cluster.awaitResult(client.putAsync("recent", "value"));
    Instant recentTime = readChanges(FeedOptions.fromEarliest()).getFirst().time().orElseThrow();

    assertExpired(FeedOptions.fromTime(deletedTime));
    assertThat(readKeys(recentTime.minusSeconds(30))).containsExactly("recent");
  }

  @Test
  void refusesTimeOfDeletedHistoryAfterRetentionIsRaised() {
    putOrders(1);
    Instant deletedTime = readChanges(FeedOptions.fromEarliest()).getFirst().time().orElseThrow();
    expireHistory();
    // A restart would undo a deletion whose manifest is not written yet.
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getSpec().nodeSettings.retention = Duration.ofDays(1);
    cluster.getNodes().forEach(node -> node.kill());
    cluster.getNodes().forEach(node -> node.start());
    cluster.awaitHealthy();
    cluster.awaitResult(client.putAsync("recent", "value"));

    assertExpired(FeedOptions.fromTime(deletedTime));
    assertThat(readKeys(deletedTime.plusSeconds(30))).containsExactly("recent");
  }

  @Test
  void refusesTimeOfHistoryThatRebuiltReplicaNeverHad() {
    putOrders(1);
    Instant deletedTime = readChanges(FeedOptions.fromEarliest()).getFirst().time().orElseThrow();
    expireHistory();
    cluster.getSpec().nodeSettings.retention = Duration.ofDays(1);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.wipeDisk();
      node.start();
      cluster.awaitHealthy();
    }

    assertExpired(FeedOptions.fromTime(deletedTime));
  }

  /** Partition time follows the fastest replica, so it cannot date the epoch-start record. */
  @Test
  void startsJustBeforeFailoverLongAfterItOnDriftingClocks() {
    cluster.getSpec().nodeSettings.retention = Duration.ofDays(1);
    cluster.getNodes().forEach(node -> node.getMachine().setClockDrift(0.001));
    for (int index = 0; index < 16; index++) {
      cluster.awaitResult(client.putAsync("order/" + index, "v".repeat(20_000)));
      cluster.runFor(Duration.ofMillis(2));
      if (index % 4 == 3) {
        cluster.getPrimary(0).restart();
        cluster.awaitHealthy();
      }
    }
    List<Change> changes = readChanges(FeedOptions.fromEarliest());
    List<String> keys = changes.stream().map(Change::key).toList();
    cluster.runFor(Duration.ofMinutes(10));

    for (int index = 0; index < keys.size(); index++) {
      assertThat(readKeys(changes.get(index).time().orElseThrow()))
          .isEqualTo(keys.subList(index, keys.size()));
    }
  }

  @Test
  void deliversNoEarlierChangeIfDeposedPrimaryIsAskedForTheStart() {
    SimulatedNode primary = cluster.getPrimary(0);
    SimulatedClient reader = cluster.connectClient();
    cluster.awaitResult(reader.getApi().putAsync("first", "value"));
    primary.getProcess().pause();
    cluster.partitionNetwork(
        List.of(primary, reader),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(primary) && cluster.isServing(0));
    putOrders(3);
    cluster.runFor(Duration.ofMillis(100));
    Instant time = Instant.ofEpochMilli(primary.getMachine().getWallMillis());

    primary.getProcess().resume();
    CompletableFuture<FeedReader> opening =
        reader.getApi().openFeedAsync(FeedOptions.fromTime(time));
    cluster.runFor(Duration.ofMillis(100));
    cluster.healNetwork();

    assertThat(readChanges(FeedOptions.from(cluster.awaitResult(opening).cursor()))).isEmpty();
  }

  /**
   * The rebuilt primary dates its missing history by the rebuild, so only a secondary can answer.
   */
  @Test
  void startsAtTheEndOfAQuietPartitionWhosePrimaryWasRebuilt() {
    putOrders(1);
    expireHistory();
    cluster.runFor(Duration.ofSeconds(10));
    SimulatedNode rebuilt = cluster.getSecondaries(0).getFirst();
    Instant time = Instant.ofEpochMilli(rebuilt.getMachine().getWallMillis()).minusSeconds(5);
    rebuilt.kill();
    rebuilt.wipeDisk();
    rebuilt.start();
    cluster.awaitHealthy();
    for (int restartCount = 0; !cluster.getPrimary(0).equals(rebuilt); restartCount++) {
      assertThat(restartCount).isLessThan(4);
      cluster.getPrimary(0).restart();
      cluster.awaitHealthy();
    }

    assertThat(readKeys(time)).isEmpty();
  }

  private List<String> readKeys(Instant time) {
    return readChanges(FeedOptions.fromTime(time)).stream().map(Change::key).toList();
  }
}
