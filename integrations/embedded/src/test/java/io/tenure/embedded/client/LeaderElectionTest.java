package io.tenure.embedded.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tenure.client.LeaderElection;
import io.tenure.client.LeaderElection.Leader;
import io.tenure.client.LeaderElection.Leadership;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.embedded.TenureExtension;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
final class LeaderElectionTest {
  private static final Duration TTL = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  private final TenureClient client = TENURE.getClient();
  private final String name = "{" + UUID.randomUUID() + "}";
  private final LeaderElection election = new LeaderElection(client, name);

  @Test
  void resignationElectsTheNextRemainingCandidate() {
    try (LeaderElection.Observer observer = election.observe()) {
      assertThat(observer.getLeader()).isEmpty();
      Leadership first = election.campaign("first", TTL);
      assertThat(observer.awaitChange(TIMEOUT)).isTrue();
      assertThat(observer.getLeader()).contains(new Leader("first", first.term()));

      CompletableFuture<Leadership> withdrawn = election.campaignAsync("withdrawn", TTL);
      awaitWaiterCount(1);
      CompletableFuture<Leadership> second = election.campaignAsync("second", TTL);
      awaitWaiterCount(2);
      withdrawn.cancel(false);
      awaitWaiterCount(1);
      assertThat(observer.awaitChange(Duration.ofMillis(100))).isFalse();

      first.resign();
      assertThat(second.join().term()).isGreaterThan(first.term());
      assertThat(observer.awaitChange(TIMEOUT)).isTrue();
      assertThat(observer.getLeader()).contains(new Leader("second", second.join().term()));
      second.join().resign();
      assertThat(observer.awaitChange(TIMEOUT)).isTrue();
      assertThat(observer.getLeader()).isEmpty();
    }
  }

  @Test
  void crashedLeaderIsReplacedAndFenced() {
    Leadership crashed = election.campaign("crashed", Duration.ofSeconds(1));
    crashed.lock().abandon();
    try (Leadership successor = election.campaign("successor", TTL)) {
      assertThat(crashed.lock().isHeld()).isFalse();
      assertThatThrownBy(
              () -> client.put(name, "stale", PutOptions.defaults().fencedBy(crashed.lock())))
          .isInstanceOf(StaleTokenException.class);
      crashed.resign();
      assertThat(election.getLeader()).contains(new Leader("successor", successor.term()));
    }
  }

  @Test
  void closedLeaderStopsBeforeItsSuccessorIsElected() {
    TenureClient leaderClient = TenureClient.connect(TENURE.getCluster().getEndpoints());
    Leadership leader =
        new LeaderElection(leaderClient, name).campaign("leader", Duration.ofHours(1));
    CompletableFuture<Boolean> stopping = new CompletableFuture<>();
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    leader
        .lock()
        .onLost(
            () -> {
              leaderClient.close();
              stopping.complete(true);
              stopped.join();
            });
    CompletableFuture<Leadership> successor = election.campaignAsync("successor", TTL);
    awaitWaiterCount(1);

    CompletableFuture<Void> close = leaderClient.closeAsync();
    stopping.join();
    leader.resign();
    client.put(name, "a commit after the resignation");
    assertThat(election.getLeader()).contains(new Leader("leader", leader.term()));
    assertThat(close).isNotDone();

    stopped.complete(true);
    close.join();
    successor.join().resign();
  }

  private void awaitWaiterCount(int expectedCount) {
    await()
        .atMost(TIMEOUT)
        .until(() -> client.getLockInfo(name).orElseThrow().waiterCount() == expectedCount);
  }
}
