package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.simulation.SimulatedCpu;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Many clients with few calls each overload a node through a gateway. */
abstract class SmallCallersScenario {
  private static final int CLIENT_COUNT = 150;

  /** About what the primary completes per second, at 1 ms for each frame, task and timer. */
  static final int CAPACITY = 800;

  final SimulatedCluster cluster;
  final List<Lock> locks;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<TenureClient> clients;
  final List<Duration> latencies = new ArrayList<>();
  int failureCount;

  SmallCallersScenario(int partitionCount) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.gatewayCount = 1;
              spec.partitionCount = partitionCount;
            });
    clients =
        Stream.generate(
                () -> cluster.startClient(cluster.createClientOptions(cluster.getGateways())))
            .map(client -> cluster.awaitResult(client.getConnection()))
            .limit(CLIENT_COUNT)
            .toList();
    locks =
        IntStream.range(0, 30)
            .mapToObj(
                index ->
                    clients.get(index).acquireLockAsync("lock-" + index, LockOptions.defaults()))
            .map(cluster::awaitResult)
            .toList();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getMachine().setCpu(new SimulatedCpu(cluster.getSimulation(), 1, ofMillis(1)));
    }
  }

  /** Starts calls at {@code load} times {@link #CAPACITY}, and discards the earlier results. */
  void offerLoad(double load, Duration duration) {
    latencies.clear();
    failureCount = 0;
    for (long step = 0; step < duration.dividedBy(ofMillis(20)); step++) {
      for (int count = 0; count < load * CAPACITY / 50; count++) {
        startCall(clients.get(random.nextInt(CLIENT_COUNT)));
      }
      cluster.runFor(ofMillis(20));
    }
  }

  private void startCall(TenureClient client) {
    long startNanos = cluster.getSimulation().getNanos();
    String key = "key-" + random.nextInt(1000);
    CompletableFuture<?> call =
        random.nextInt(4) == 0 ? client.putAsync(key, "value") : client.getAsync(key);
    var _ =
        call.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                latencies.add(ofNanos(cluster.getSimulation().getNanos() - startNanos));
              } else {
                failureCount++;
              }
            });
  }

  Duration getLatencyQuantile(double quantile) {
    return latencies.stream().sorted().toList().get((int) (quantile * (latencies.size() - 1)));
  }
}
