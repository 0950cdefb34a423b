package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.SimulatedFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which frames two nodes exchange, and on which connection. Each node has one primary. */
class PeerTrafficTest {
  private static final int PARTITION_COUNT = 3;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = PARTITION_COUNT;
            spec.nodeSettings.connectionSharingWritesPerSecond = 20;
          });
  private final FrameRules rules = cluster.getFrameRules();
  private final TenureClient client = cluster.connectClient().getApi();
  private final SimulatedNode lowerNode = cluster.getNode(0);
  private final SimulatedNode higherNode = cluster.getNode(1);

  @Test
  void sharesConnectionOnlyUnderLoad() {
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(isConnectionShared()).isFalse();

    loadAllPrimaries();

    assertThat(isConnectionShared()).isTrue();
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
  }

  @Test
  void sharesNewConnectionAfterReset() {
    loadAllPrimaries();
    for (SimulatedNode source : new SimulatedNode[] {lowerNode, higherNode}) {
      SimulatedNode target = source.equals(lowerNode) ? higherNode : lowerNode;
      FrameRules.Rule reset =
          rules.dropFrames(FrameRules.selectFrames(source, target, FrameTypes.APPEND));
      CompletableFuture<Long> write = client.putAsync(findKey(source), "value");
      cluster.runUntil(reset::hasMatched);
      reset.remove();
      cluster.awaitResult(write);
      assertThat(isConnectionShared()).isFalse();

      loadAllPrimaries();

      assertThat(isConnectionShared()).isTrue();
    }
    assertThat(cluster.getCount(Counters.Event.EVICTIONS_PROPOSED)).isZero();
  }

  @Test
  void sendsCommitIndexesWithOtherFramesOfBusyConnection() {
    readAndWriteFor(Duration.ofMillis(500));
    FrameRules.Rule notices = rules.countFrames(frame -> frame.type() == FrameTypes.COMMIT_NOTICE);
    FrameRules.Rule commitAppends =
        rules.countFrames(
            frame ->
                frame.type() == FrameTypes.APPEND
                    && Append.decode(frame.body()).order() == Append.Order.COMMIT);

    readAndWriteFor(Duration.ofSeconds(1));

    assertThat(notices.hasMatched()).isTrue();
    assertThat(commitAppends.getMatchCount()).isZero();
  }

  @Test
  void sendsHeldCommitIndexWhenConnectionBecomesIdle() {
    readAndWriteFor(Duration.ofMillis(500));
    String key = findKey(lowerNode);

    long index = cluster.awaitResult(client.putAsync(key, "last"));
    cluster.runFor(Duration.ofMillis(65));

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.findReplicas().getLog(cluster.getPartition(key)).getCommitIndex())
          .as("commit index of %s", node)
          .isEqualTo(index);
    }
  }

  @Test
  void samplesDelayFromPingsOfReads() {
    readAndWriteFor(Duration.ofMillis(500));
    FrameRules.Rule pings =
        rules.countFrames(FrameRules.selectFrames(lowerNode, higherNode, FrameTypes.PING));
    int readCount = 40;

    for (int i = 0; i < readCount; i++) {
      var _ = client.putAsync(findKey(lowerNode), "value");
      cluster.awaitResult(client.getAsync(findKey(lowerNode)));
      cluster.runFor(Duration.ofMillis(40));
    }

    assertThat(pings.getMatchCount()).isBetween(readCount, readCount + 1);
  }

  /** A held append of the lower node delays its pongs only if they use the same connection. */
  private boolean isConnectionShared() {
    Predicate<SimulatedFrame> appends =
        FrameRules.selectFrames(lowerNode, higherNode, FrameTypes.APPEND);
    cluster.awaitResult(client.getAsync(findKey(higherNode)));
    FrameRules.Rule hold = rules.holdFrames(appends);
    var _ = client.putAsync(findKey(lowerNode), "value");
    cluster.runUntil(hold::hasMatched);

    CompletableFuture<?> read = client.getAsync(findKey(higherNode));
    cluster.runFor(Duration.ofMillis(50));
    boolean delayed = !read.isDone();

    hold.remove();
    cluster.awaitResult(read);
    return delayed;
  }

  /** Waits for every call, so that none is lost while the link moves. */
  private void loadAllPrimaries() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int step = 0; step < 4_000; step++) {
      for (SimulatedNode node : List.of(lowerNode, higherNode)) {
        calls.add(
            step % 20 == 0
                ? client.putAsync(findKey(node), "value")
                : client.getAsync(findKey(node)));
      }
      cluster.runFor(Duration.ofNanos(300_000));
    }
    calls.forEach(cluster::awaitResult);
  }

  /** Reads from every primary each 5 ms, and writes to it each 50 ms. */
  private void readAndWriteFor(Duration duration) {
    for (int step = 0; step < duration.toMillis() / 5; step++) {
      for (SimulatedNode node : cluster.getNodes()) {
        var _ = client.getAsync(findKey(node));
        if (step % 10 == 0) {
          var _ = client.putAsync(findKey(node), "value");
        }
      }
      cluster.runFor(Duration.ofMillis(5));
    }
  }

  private String findKey(SimulatedNode primary) {
    int partition =
        IntStream.range(0, PARTITION_COUNT)
            .filter(candidate -> cluster.getPrimary(candidate).equals(primary))
            .findFirst()
            .orElseThrow();
    return cluster.findHashTag(partition) + "key";
  }
}
