package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedOptions;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

class GatewayFeedTest {
  private static final int PARTITION_COUNT = 256;

  @Test
  void resubscribesAtEachPrimaryAfterAChangeOfGateway() {
    SimulatedCluster cluster =
        SimulatedCluster.startCluster(
            1,
            spec -> {
              spec.gatewayCount = 2;
              spec.partitionCount = PARTITION_COUNT;
            });
    SimulatedClient host = cluster.startClient(cluster.createClientOptions(cluster.getGateways()));
    cluster.awaitResult(host.getConnection());
    cluster.awaitResult(host.getApi().openFeedAsync(FeedOptions.fromLatest()));
    cluster.runFor(ofSeconds(5));
    FrameRules.Rule subscriptionsAtPrimaries =
        cluster
            .getFrameRules()
            .countFrames(
                frame -> {
                  if (frame.type() != FrameTypes.FEED_SUBSCRIBE) {
                    return false;
                  }
                  int partition = FeedSubscribe.decode(frame.body()).partition();
                  return frame.target().equals(cluster.getPrimary(partition).getMachine());
                });

    FrameRules.Rule slowHandshake =
        cluster
            .getFrameRules()
            .holdFrames(
                FrameRules.selectFrames(
                    cluster.getPrimary(0), cluster.getGateways().getLast(), FrameTypes.WELCOME));

    cluster.getGateways().getFirst().pause();
    cluster.runUntil(slowHandshake::hasMatched, ofSeconds(2));
    cluster.runFor(ofMillis(300));
    slowHandshake.remove();
    cluster.runFor(ofSeconds(2));

    assertThat(subscriptionsAtPrimaries.getMatchCount()).isEqualTo(PARTITION_COUNT);
  }
}
