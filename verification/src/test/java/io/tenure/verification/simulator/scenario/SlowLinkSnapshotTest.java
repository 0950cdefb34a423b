package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.system.Backups;
import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import io.tenure.runtime.Network;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.io.Closeable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Readers whose connections each need twice the call timeout for one value. */
class SlowLinkSnapshotTest {
  private static final int VALUE_BYTES = 1_000_000;
  private static final long NANOS_PER_BYTE = 10_000;
  private static final Duration CALL_TIMEOUT = ofSeconds(5);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 2);
  private final SimulatedClient host = cluster.connectClient();
  private final EventLoop loop = host.getProcess().getEventLoop();
  private final Random random = new Random(1);
  private long receivedBytes;
  private boolean feedBlocked;

  /** Delivers each frame after the transfer time of itself and the frames before it. */
  private final class SlowConnection extends ConnectionFilter {
    private long frameStartNanos;
    private long queueEndNanos;
    private boolean feedStream;

    SlowConnection(Connection connection) {
      super(connection);
    }

    @Override
    public void send(Message message) {
      feedStream |= message instanceof FeedOpen;
      super.send(message);
    }

    @Override
    public int getPartialFrameBytes() {
      long nowNanos = loop.getNanos();
      return nowNanos < queueEndNanos ? (int) ((nowNanos - frameStartNanos) / NANOS_PER_BYTE) : 0;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      byte[] bytes =
          Arrays.copyOfRange(
              body.getArray(), body.getOffset(), body.getOffset() + body.getRemaining());
      body.skip(bytes.length);
      if (feedStream && feedBlocked) {
        return;
      }
      long nowNanos = loop.getNanos();
      if (nowNanos >= queueEndNanos) {
        frameStartNanos = nowNanos;
        queueEndNanos = nowNanos;
      }
      queueEndNanos += (bytes.length + 1) * NANOS_PER_BYTE;
      receivedBytes += bytes.length;
      loop.schedule(
          queueEndNanos - nowNanos,
          () -> {
            frameStartNanos = loop.getNanos();
            if (isOpen()) {
              super.onFrame(type, new ByteReader(bytes));
            }
          });
    }
  }

  @Test
  void receivesEachPageOnce() {
    putValue(0, "a");
    putValue(1, "a");

    assertThat(readWithoutStall(openSnapshot())).hasSize(2);
    assertThat(receivedBytes).isLessThan(3 * VALUE_BYTES);
  }

  @Test
  void countsTheLogBeforeAPageAsProgress() {
    List.of("a", "b", "c").forEach(name -> putValue(0, name));
    FeedReader reader = openSnapshot();
    List.of("a", "a").forEach(name -> putValue(0, name));

    assertThat(readWithoutStall(reader)).filteredOn(change -> !change.isSnapshot()).hasSize(2);
    assertThat(receivedBytes).isLessThan(6 * VALUE_BYTES);
  }

  @Test
  void countsNoLaterChangeAsProgress() {
    putValue(0, "a");
    FeedReader reader = openSnapshot();
    cluster.runFor(ofSeconds(2));
    assertThat(Backups.takeProgress(reader)).isTrue();
    FeedReader live = openReader(FeedOptions.fromLatest());
    cluster.awaitResult(host.getApi().putAsync("key", "value"));

    assertThat(cluster.awaitResult(live.pollAsync(CALL_TIMEOUT))).isPresent();
    assertThat(Backups.takeProgress(live)).isFalse();
  }

  @Test
  void countsNoRepeatedPageAsProgress() {
    List.of("a", "b", "c").forEach(name -> putValue(0, name));
    FeedReader reader = openSnapshot();
    feedBlocked = true;
    putValue(0, "a");
    cluster.runFor(ofSeconds(50));
    assertThat(Backups.takeProgress(reader)).isTrue();

    cluster.runFor(ofSeconds(50));
    assertThat(Backups.takeProgress(reader)).isFalse();
  }

  @Test
  void keepsConsumerInstanceWhoseCallsWaitBehindPages() {
    for (int partition = 0; partition < 2; partition++) {
      for (String name : List.of("a", "b", "c", "d")) {
        putValue(partition, name);
      }
    }
    ConsumerOptions options =
        ConsumerOptions.of(FeedOptions.fromSnapshot().kinds(Change.Kind.PUT).untilCaughtUp())
            .processingTimeout(CALL_TIMEOUT);
    FeedConsumer consumer =
        cluster.awaitResult(new Consumers(connectSlowClient()).openInstanceAsync("copy", options));
    List<Change> changes = new ArrayList<>();
    long startNanos = cluster.getNanos();
    while (!consumer.isFinished()) {
      changes.addAll(cluster.awaitResult(consumer.pollAsync(ofMillis(100))));
      consumer.acknowledge();
      assertThat(consumer.getPartitions()).hasSize(2);
      assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(200));
    }

    assertThat(changes).hasSize(8);
  }

  @Test
  void timesOutConsumerCallBesideSlowGetsWithoutSnapshot() {
    int consumerPartition = Slots.getPartition("{copy}".getBytes(StandardCharsets.UTF_8), 2);
    putValue(1 - consumerPartition, "a");
    TenureClient client = connectSlowClient();
    FeedConsumer consumer =
        cluster.awaitResult(
            new Consumers(client)
                .openInstanceAsync("copy", ConsumerOptions.of(FeedOptions.fromLatest())));
    cluster.awaitResult(consumer.pollAsync(ofMillis(100)));
    cluster.runFor(ofSeconds(1));
    SimulatedNode primary = cluster.getPrimary(consumerPartition);
    assertThat(cluster.getPrimary(1 - consumerPartition)).isNotSameAs(primary);
    cluster.getFrameRules().blockForwarding();
    cluster.getNetwork().blockLink(host.getMachine(), primary.getMachine());

    CompletableFuture<?> poll = consumer.pollAsync(ofMillis(100));
    for (int second = 0; second <= CALL_TIMEOUT.toSeconds(); second++) {
      var _ = client.getAsync(cluster.findHashTag(1 - consumerPartition) + "a");
      cluster.runFor(ofSeconds(1));
    }
    assertThat(poll).isDone();
  }

  private void putValue(int partition, String name) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    cluster.awaitResult(host.getApi().putAsync(cluster.findHashTag(partition) + name, value));
  }

  private List<Change> readWithoutStall(FeedReader reader) {
    List<Change> changes = new ArrayList<>();
    long startNanos = cluster.getNanos();
    long progressNanos = startNanos;
    while (!reader.isFinished()) {
      cluster
          .awaitResult(reader.pollAsync(ofMillis(100)))
          .ifPresent(batch -> changes.addAll(batch.changes()));
      progressNanos = Backups.takeProgress(reader) ? cluster.getNanos() : progressNanos;
      assertThat(Duration.ofNanos(cluster.getNanos() - progressNanos)).isLessThan(CALL_TIMEOUT);
      assertThat(Duration.ofNanos(cluster.getNanos() - startNanos)).isLessThan(ofSeconds(100));
    }
    return changes;
  }

  private FeedReader openSnapshot() {
    return openReader(FeedOptions.fromSnapshot().kinds(Change.Kind.PUT).untilCaughtUp());
  }

  private FeedReader openReader(FeedOptions options) {
    return cluster.awaitResult(connectSlowClient().openFeedAsync(options));
  }

  private TenureClient connectSlowClient() {
    Network network =
        new Network() {
          @Override
          public Connection connect(Address address, ConnectionHandler handler) {
            Connection slow =
                new SlowConnection(host.getProcess().getNetwork().connect(address, handler));
            slow.setHandler(handler);
            return slow;
          }

          @Override
          public Closeable listen(
              Address address, Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException("the reader accepts no connection");
          }
        };
    return cluster.awaitResult(
        Clients.connectAsync(
            loop, network, cluster.createClientOptions().callTimeout(CALL_TIMEOUT)));
  }
}
