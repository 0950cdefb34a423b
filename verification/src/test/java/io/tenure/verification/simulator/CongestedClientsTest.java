package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Many clients with leases share one network link while a zone is cut off. Their watches, probes,
 * reconnects and map requests must not keep that link congested.
 */
@Tag("slow")
class CongestedClientsTest {
  private static final Logger LOG = LoggerFactory.getLogger(CongestedClientsTest.class);
  private static final int CLIENT_COUNT = 20;
  private static final int CALLS_PER_CLIENT_PER_SECOND = 30;
  private static final int KEY_COUNT = 20_000;

  /** Twice the requests and responses without a fault. */
  private static final int PACKETS_PER_SECOND = 4 * CLIENT_COUNT * CALLS_PER_CLIENT_PER_SECOND;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 60;
            spec.partitionCount = 2048;
            spec.zoneCount = 3;
          });
  private final List<SimulatedClient> clients =
      Stream.generate(cluster::connectClient).limit(CLIENT_COUNT).toList();
  private final SplittableRandom random = new SplittableRandom(1);
  private long maxLatencyNanos;
  private int pendingCallCount;
  private int failureCount;

  @Test
  void keepsLeasesThroughALostZoneAndRecoversFromCongestion() {
    List<Lock> locks =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(i -> cluster.awaitResult(clients.get(i).getApi().acquireLockAsync("l" + i)))
            .toList();
    runLoad(10);
    setPacketRate(PACKETS_PER_SECOND);
    isolateZone("zone-1");
    assertThat(runLoad(8)).isLessThan(Duration.ofSeconds(1));
    cluster.healNetwork();
    assertThat(runLoad(12)).isLessThan(Duration.ofSeconds(1));
    assertThat(locks).allMatch(Lock::isHeld);

    isolateZone("zone-0");
    setPacketRate(PACKETS_PER_SECOND / 4);
    runLoad(2);
    setPacketRate(PACKETS_PER_SECOND);
    runLoad(17);
    assertThat(runLoad(1)).isLessThan(Duration.ofMillis(100));
    assertThat(pendingCallCount).isLessThan(CLIENT_COUNT);
    assertThat(failureCount).isZero();
  }

  private void isolateZone(String zone) {
    cluster.getNodes().stream()
        .filter(node -> node.findInfo().zone().equals(zone))
        .forEach(cluster::isolateHost);
  }

  private void setPacketRate(int packetsPerSecond) {
    cluster
        .getNetwork()
        .setBottleneck(
            clients.stream().map(SimulatedClient::getMachine).toList(), packetsPerSecond);
  }

  /** Runs an open loop, and returns the highest latency of the calls that completed meanwhile. */
  private Duration runLoad(int seconds) {
    maxLatencyNanos = 0;
    int callsPerSecond = CLIENT_COUNT * CALLS_PER_CLIENT_PER_SECOND;
    for (int i = 0; i < seconds * callsPerSecond; i++) {
      startCall(clients.get(random.nextInt(CLIENT_COUNT)));
      cluster.runFor(Duration.ofSeconds(1).dividedBy(callsPerSecond));
    }
    Duration maxLatency = Duration.ofNanos(maxLatencyNanos);
    LOG.info("{} s: latency up to {}, {} calls pending", seconds, maxLatency, pendingCallCount);
    return maxLatency;
  }

  private void startCall(SimulatedClient client) {
    String key = "key-" + random.nextInt(KEY_COUNT);
    long startNanos = cluster.getNanos();
    pendingCallCount++;
    var _ =
        (random.nextInt(4) == 0
                ? client.getApi().putAsync(key, "value")
                : client.getApi().getAsync(key))
            .whenComplete(
                (_, failure) -> {
                  pendingCallCount--;
                  failureCount += failure == null ? 0 : 1;
                  maxLatencyNanos = Math.max(maxLatencyNanos, cluster.getNanos() - startNanos);
                });
  }
}
