package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SitePair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Two sites that are 60 ms apart, with two partitions whose primaries are on different nodes. */
final class SiteScenario {
  static final Duration MAX_LEASE_PERIOD = Duration.ofSeconds(10);

  final SitePair pair;
  final SimulatedCluster cluster;
  final TenureClient client;

  /** Starts only the first site. */
  SiteScenario(Consumer<ClusterSpec> customizer) {
    ClusterSpec spec = new ClusterSpec();
    spec.partitionCount = 2;
    spec.managerSettings.maxLeasePeriod = MAX_LEASE_PERIOD;
    customizer.accept(spec);
    pair = new SitePair(/* seed= */ 1, spec);
    cluster = pair.getCluster();
    pair.start();
    client = cluster.connectClient().getApi();
  }

  static SiteScenario startSites() {
    return new SiteScenario(_ -> {}).startStandby();
  }

  SiteScenario startStandby() {
    pair.startStandby();
    pair.setLinkDelay(Duration.ofMillis(30));
    pair.awaitStandby();
    // The active site learns of that with the managers' next exchange.
    cluster.runFor(Duration.ofSeconds(2));
    return this;
  }

  /** Connects a client that reaches only {@code site}. */
  TenureClient connectLocalClient(SimulatedCluster site) {
    SimulatedClient host = site.startClient(site.createClientOptions());
    pair.getSites().stream()
        .filter(other -> !other.equals(site))
        .forEach(other -> cluster.partitionNetwork(List.of(host), other.getServers()));
    return cluster.awaitResult(host.getConnection());
  }

  String createKey(int partition, String name) {
    return cluster.findHashTag(partition) + name;
  }

  long putKey(int partition, String name) {
    return cluster.awaitResult(client.putAsync(createKey(partition, name), name));
  }

  /** Cuts the standby's nodes off from the active primary of {@code partition}. */
  void blockCopy(int partition) {
    cluster.partitionNetwork(
        List.of(pair.getActive().getPrimary(partition)), pair.getStandby().getNodes());
  }

  /** Returns the keys of the next {@code count} changes. */
  List<String> readKeys(FeedReader reader, int count) {
    List<String> keys = new ArrayList<>();
    while (keys.size() < count) {
      Optional<FeedBatch> batch = cluster.awaitResult(reader.pollAsync(Duration.ofSeconds(30)));
      assertThat(batch).as("batch after %d changes", keys.size()).isPresent();
      batch.orElseThrow().changes().stream().map(Change::key).forEach(keys::add);
    }
    return keys;
  }

  CompletableFuture<Lock> acquireLock(TenureClient holder, String name) {
    return holder.acquireLockAsync(name, LockOptions.ttl(MAX_LEASE_PERIOD));
  }

  /** Repeats the acquisition while {@code holder}'s site refuses it. */
  Lock awaitLock(TenureClient holder, String name) {
    long deadlineNanos = cluster.getNanos() + Duration.ofMinutes(2).toNanos();
    while (true) {
      Optional<Lock> lock =
          cluster.awaitResult(
              acquireLock(holder, name).handle((granted, _) -> Optional.ofNullable(granted)));
      if (lock.isPresent()) {
        return lock.orElseThrow();
      }
      assertThat(cluster.getNanos())
          .as("time without a grant of %s", name)
          .isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofMillis(100));
    }
  }
}
