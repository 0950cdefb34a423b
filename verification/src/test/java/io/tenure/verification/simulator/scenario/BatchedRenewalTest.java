package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leases that one client has in one partition are renewed together. */
class BatchedRenewalTest {
  private static final int LOCK_COUNT = 600;
  private static final LockOptions OPTIONS = LockOptions.ttl(ofSeconds(10));

  private SimulatedCluster cluster;
  private TenureClient holder;
  private List<Lock> locks;

  @Test
  void writesEveryRenewalToTheFeedInFewRecords() {
    acquireLocks(ClusterMode.MAX_FEATURE_LEVEL);
    FeedReader reader = cluster.awaitResult(holder.openFeedAsync(FeedOptions.fromLatest()));
    cluster.runFor(ofSeconds(3));

    List<Change> changes = new ArrayList<>();
    for (int count = -1; count < changes.size(); ) {
      count = changes.size();
      cluster
          .awaitResult(reader.pollAsync(ofMillis(100)))
          .ifPresent(batch -> changes.addAll(batch.changes()));
    }
    assertThat(changes).allMatch(change -> change.kind() == Change.Kind.LEASE_RENEW);
    assertThat(changes.stream().map(Change::lease))
        .containsExactlyInAnyOrderElementsOf(locks.stream().map(Lock::leaseId).toList());
    assertThat(changes.stream().map(Change::id)).doesNotHaveDuplicates();
    assertThat(changes.stream().map(Change::index).distinct()).hasSizeBetween(2, 4);
  }

  @Test
  void writesOneChangeForTwoRenewalsOfALeaseInOneBatch() {
    acquireLocks(ClusterMode.MAX_FEATURE_LEVEL);
    FeedReader reader = cluster.awaitResult(holder.openFeedAsync(FeedOptions.fromLatest()));
    long leaseId = locks.getFirst().leaseId();
    Stream.of(leaseId, leaseId).map(holder::renewLeaseAsync).toList().forEach(cluster::awaitResult);

    assertThat(cluster.awaitResult(reader.pollAsync(ofSeconds(1))).orElseThrow().changes())
        .extracting(Change::lease)
        .containsExactly(leaseId);
  }

  @Test
  void reportsTheLossOfOnlyTheRevokedLease() {
    acquireLocks(ClusterMode.MAX_FEATURE_LEVEL);
    TenureClient other = cluster.connectClient().getApi();
    Lock revoked = locks.get(7);
    cluster.awaitResult(other.revokeLeaseAsync(revoked.leaseId()));
    cluster.runFor(ofSeconds(3));

    assertThat(locks).filteredOn(lock -> !lock.isHeld()).containsExactly(revoked);
  }

  @Test
  void keepsEveryLeaseThroughAFailover() {
    acquireLocks(ClusterMode.MAX_FEATURE_LEVEL);
    cluster.runFor(ofSeconds(2));
    cluster.isolateHost(cluster.getPrimary(0));
    cluster.runFor(ofSeconds(25));

    assertAllLocksHeld();
  }

  @Test
  void renewsSinglyBelowFeatureLevel3() {
    acquireLocks(ClusterMode.PREVIOUS_FEATURE_LEVEL);
    cluster.runFor(ofSeconds(25));

    assertAllLocksHeld();
  }

  private void acquireLocks(int featureLevel) {
    cluster = SimulatedCluster.startCluster(1, spec -> spec.featureLevel = featureLevel);
    holder = cluster.connectClient().getApi();
    List<CompletableFuture<Lock>> acquisitions =
        IntStream.range(0, LOCK_COUNT)
            .mapToObj(index -> holder.acquireLockAsync("lock/" + index, OPTIONS))
            .toList();
    locks = acquisitions.stream().map(cluster::awaitResult).toList();
  }

  private void assertAllLocksHeld() {
    assertThat(locks).allMatch(Lock::isHeld);
    assertThat(cluster.awaitResult(holder.listLocksAsync("lock/"))).hasSize(LOCK_COUNT);
  }
}
