package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.internal.facade.Clients;
import io.tenure.protocol.channel.ChannelProvider;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The streams of an HTTP caller, whose server does not forward its calls. */
class CutOffCallerTest {
  private static final Duration POLL_TIMEOUT = ofSeconds(40);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 5;
            spec.partitionCount = 10;
          });
  private final SimulatedClient server = cluster.connectClient();
  private final int partition = cluster.getPartition("{billing}");
  private final TenureClient caller = createCaller();

  @Test
  void endsConsumerWhoseServerDoesNotReachThePrimary() {
    FeedConsumer consumer = openConsumer();
    cluster.partitionNetwork(List.of(server), List.of(cluster.getPrimary(partition)));

    assertCutOff(consumer.pollAsync(POLL_TIMEOUT));
  }

  @Test
  void endsSnapshotWhoseServerDoesNotReachThePrimary() {
    FeedReader reader =
        cluster.awaitResult(
            caller.openFeedAsync(FeedOptions.fromSnapshot().partitions(List.of(partition))));
    cluster.partitionNetwork(List.of(server), List.of(cluster.getPrimary(partition)));

    assertCutOff(reader.pollAsync(POLL_TIMEOUT));
  }

  @Test
  void keepsConsumerWhileItsPartitionIsUnavailableForEveryServer() {
    FeedConsumer consumer = openConsumer();
    List<SimulatedNode> stoppedNodes = new ArrayList<>(cluster.getSecondaries(partition));
    stoppedNodes.add(cluster.getPrimary(partition));
    stoppedNodes.forEach(SimulatedNode::losePower);
    assertThat(cluster.awaitResult(consumer.pollAsync(POLL_TIMEOUT))).isEmpty();

    stoppedNodes.forEach(SimulatedNode::start);
    cluster.awaitHealthy();
    cluster.awaitResult(cluster.connectClient().getApi().putAsync("order/1", "new"));
    assertThat(cluster.awaitResult(consumer.pollAsync(POLL_TIMEOUT)))
        .map(Change::key)
        .containsExactly("order/1");
  }

  private FeedConsumer openConsumer() {
    FeedConsumer consumer =
        cluster.awaitResult(
            new Consumers(caller)
                .openInstanceAsync(
                    "billing", ConsumerOptions.of(FeedOptions.fromLatest().prefix("order/"))));
    cluster.awaitResult(consumer.pollAsync(ofSeconds(1)));
    return consumer;
  }

  private void assertCutOff(CompletableFuture<?> poll) {
    cluster.runUntil(poll::isDone);
    assertThat(poll.isCompletedExceptionally()).as("the poll failed").isTrue();
    assertThat(poll.exceptionNow())
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("resume on another server");
  }

  private TenureClient createCaller() {
    Network network = server.getProcess().getNetwork();
    return Clients.createCallerView(
        server.getApi(),
        network,
        new ChannelProvider() {
          @Override
          public Connection openChannel(
              int nodeId, Address address, boolean urgent, ConnectionHandler handler) {
            return network.connect(address, handler);
          }

          @Override
          public void close() {}
        });
  }
}
