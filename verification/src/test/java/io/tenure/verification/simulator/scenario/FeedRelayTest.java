package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.gateway.forward.GatewayCounters;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers that share the streams of a gateway, on real nodes. */
class FeedRelayTest {
  private static final int PARTITION_COUNT = 6;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.gatewayCount = 2;
            spec.partitionCount = PARTITION_COUNT;
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
          });
  private final TenureClient writer = cluster.connectClient().getApi();
  private final List<String> writtenKeys = new ArrayList<>();

  private record Reader(SimulatedClient host, List<Change> changes, CompletableFuture<?> end) {}

  private List<Reader> startReaders(int readerCount, FeedOptions options) {
    return IntStream.range(0, readerCount).mapToObj(_ -> startReader(options)).toList();
  }

  private Reader startReader(FeedOptions options) {
    SimulatedClient host = cluster.startClient(cluster.createClientOptions(cluster.getGateways()));
    cluster.awaitResult(host.getConnection());
    FeedReader reader = cluster.awaitResult(host.getApi().openFeedAsync(options));
    List<Change> changes = new ArrayList<>();
    return new Reader(host, changes, FeedScenario.drainReader(reader, changes));
  }

  private void putKeys(int keyCount, int valueBytes) {
    for (int count = 0; count < keyCount; count++) {
      String key = (count % 2 == 0 ? "even/" : "odd/") + writtenKeys.size();
      byte[] value = new byte[valueBytes];
      cluster.getSimulation().getRandom().nextBytes(value);
      cluster.awaitResult(writer.putAsync(key, value));
      writtenKeys.add(key);
      cluster.runFor(ofMillis(10));
    }
  }

  private void assertDelivered(List<Reader> readers, List<String> expectedKeys) {
    for (Reader reader : readers) {
      assertThat(reader.end.isDone()).isFalse();
      assertThat(reader.changes).map(Change::key).containsExactlyInAnyOrderElementsOf(expectedKeys);
    }
  }

  /** Writes 100 kB, and returns how many times the nodes have sent it. */
  private long countCopies() {
    cluster.runFor(ofSeconds(3));
    long earlierBytes = cluster.getCount(Counters.Event.FEED_BYTES_SENT);
    putKeys(20, 5_000);
    cluster.runFor(ofMillis(300));
    return Math.round((cluster.getCount(Counters.Event.FEED_BYTES_SENT) - earlierBytes) / 1e5);
  }

  @Test
  void sendsEachChangeOncePerFilter() {
    List<Reader> whole = startReaders(8, FeedOptions.fromLatest());
    List<Reader> even = startReaders(4, FeedOptions.fromLatest().prefix("even/"));
    List<Reader> odd = startReaders(4, FeedOptions.fromLatest().prefix("odd/"));
    Reader partial = startReader(FeedOptions.fromLatest().partitions(List.of(0, 1)));

    assertThat(countCopies()).isEqualTo(2);
    assertDelivered(whole, writtenKeys);
    assertDelivered(even, writtenKeys.stream().filter(key -> key.startsWith("even/")).toList());
    assertDelivered(odd, writtenKeys.stream().filter(key -> key.startsWith("odd/")).toList());
    assertDelivered(
        List.of(partial),
        writtenKeys.stream().filter(key -> cluster.getPartition(key) < 2).toList());
  }

  @Test
  void joinsReadersFromTheirBacklogDuringWrites() {
    List<Reader> readers = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      readers.add(
          startReader(count % 2 == 0 ? FeedOptions.fromEarliest() : FeedOptions.fromSnapshot()));
      putKeys(40, 100);
    }

    assertThat(countCopies()).isOne();
    assertDelivered(readers, writtenKeys);
  }

  @Test
  void sharesAgainAfterTheLossOfAGatewayAndOfANode() {
    List<Reader> readers = startReaders(4, FeedOptions.fromLatest());
    assertThat(countCopies()).isOne();

    cluster.getGateways().getFirst().kill();
    putKeys(100, 100);
    assertThat(countCopies()).isOne();
    cluster.getPrimary(0).kill();
    putKeys(100, 100);

    assertThat(countCopies()).isOne();
    assertDelivered(readers, writtenKeys);
  }

  @Test
  void servesReadersWhileOnlyTheSharedStreamIsSilent() {
    List<Reader> readers = startReaders(3, FeedOptions.fromLatest());
    assertThat(countCopies()).isOne();
    SimulatedGateway gateway = cluster.getGateways().getFirst();
    int[] heldCount = {0};
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .holdFrames(
                frame ->
                    frame.type() == FrameTypes.FEED_CHANGES
                        && frame.target().equals(gateway.getMachine())
                        && frame.body().getRemaining() > 7_000
                        && heldCount[0]++ == 0);

    putKeys(1, 7_000);
    cluster.runFor(ofSeconds(1));

    assertThat(rule.hasMatched()).isTrue();
    assertDelivered(readers, writtenKeys);
    assertThat(countCopies()).isOne();
  }

  @Test
  void keepsServingTheOthersWhileAReaderDoesNotRead() {
    List<Reader> readers = startReaders(3, FeedOptions.fromLatest());
    assertThat(countCopies()).isOne();
    SimulatedGateway gateway = cluster.getGateways().getFirst();
    long earlierFrameCount =
        GatewayScenario.getCount(gateway, GatewayCounters.Event.RELAYED_FEED_FRAMES);

    readers.getFirst().host.pause();
    putKeys(100, 200_000);
    cluster.runFor(ofMillis(300));
    assertDelivered(readers.subList(1, 3), writtenKeys);
    assertThat(GatewayScenario.getCount(gateway, GatewayCounters.Event.RELAYED_FEED_FRAMES))
        .isGreaterThan(earlierFrameCount + 100);
    readers.getFirst().host.resume();

    assertThat(countCopies()).isOne();
    assertDelivered(readers, writtenKeys);
  }
}
