package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.fence.GrantQuery;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R18: the routes of grant queries to a lock's primary that is no neighbor of the key's. */
class QueryLinkTest {
  private static final int GRID_WIDTH = 16;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeCount = 21;
            spec.partitionCount = 21;
          });
  private final FrameRules rules = cluster.getFrameRules();
  private final SimulatedNode lockPrimary = cluster.getPrimary(0);
  private final int keyPartition =
      IntStream.range(1, cluster.getSpec().partitionCount)
          .filter(partition -> isFarFromLock(cluster.getPrimary(partition)))
          .findFirst()
          .orElseThrow();
  private final SimulatedNode keyPrimary = cluster.getPrimary(keyPartition);
  private final String key = cluster.findHashTag(keyPartition);
  private final TenureClient client = cluster.connectClient().getApi();
  private final Lock lock = cluster.awaitResult(client.acquireLockAsync(cluster.findHashTag(0)));
  private final PutOptions fenced = PutOptions.defaults().fencedBy(lock);

  @Test
  void opensShortcutForRepeatedChecksAndClosesItWhenIdle() {
    assertThat(isPutCheckedDirectly()).isFalse();
    openShortcuts();
    assertThat(isPutCheckedDirectly()).isTrue();

    cluster.runFor(ofSeconds(31));
    FrameRules.Rule handshakes =
        rules.holdFrames(
            frame ->
                frame.type() == FrameTypes.HELLO
                    && Hello.decode(frame.body()).role() == Role.GRANT_QUERY);

    assertThat(isPutCheckedDirectly()).isFalse();
    assertThat(handshakes.hasMatched()).isFalse();
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FALLBACKS)).isZero();
  }

  @Test
  void refusesStaleTokenThroughNeighbor() {
    cluster.awaitResult(lock.releaseAsync());

    CompletableFuture<Long> put = client.putAsync(key, "late", fenced);

    cluster.runUntil(put::isDone, ofMillis(25));
    assertThat(put.exceptionNow()).isInstanceOf(StaleTokenException.class);
  }

  @Test
  void checksGrantWhileNeighborLosesQueries() {
    rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.GRANT_QUERY
                && !frame.source().equals(keyPrimary.getMachine()));

    cluster.awaitResult(client.putAsync(key, "new", fenced));

    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FALLBACKS)).isOne();
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FAILURES)).isZero();
  }

  private void openShortcuts() {
    for (int count = 0; count < 3; count++) {
      cluster.awaitResult(client.putAsync(key, "value", fenced));
      cluster.runFor(ofMillis(10));
    }
  }

  private boolean isPutCheckedDirectly() {
    FrameRules.Rule queries =
        rules.countFrames(
            FrameRules.selectFrames(keyPrimary, lockPrimary, FrameTypes.GRANT_QUERY)
                .and(frame -> GrantQuery.decode(frame.body()).isForPrimary()));
    cluster.awaitResult(client.putAsync(key, "value", fenced));
    queries.remove();
    return queries.hasMatched();
  }

  private boolean isFarFromLock(SimulatedNode node) {
    int nodeId = node.getNodeId();
    return nodeId / GRID_WIDTH != lockPrimary.getNodeId() / GRID_WIDTH
        && nodeId % GRID_WIDTH != lockPrimary.getNodeId() % GRID_WIDTH
        && IntStream.range(0, cluster.getSpec().partitionCount)
            .mapToObj(partition -> cluster.getConfig(partition).assigned())
            .noneMatch(ids -> ids.contains(nodeId) && ids.contains(lockPrimary.getNodeId()));
  }
}
