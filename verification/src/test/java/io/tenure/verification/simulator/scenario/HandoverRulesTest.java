package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.protocol.request.ClockRange;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R8: a primary serves while its handover is pending, but under no read lease. */
class HandoverRulesTest extends ScriptedPartition {
  @Test
  void servesWhileHandoverIsUndelivered() {
    commitWrite();
    holdProposals();
    proposeHandover();

    CompletableFuture<Long> write = client.putAsync("key", "value");
    deliverMessages();
    var read = client.getAsync("key");
    deliverMessages();

    assertThat(write).isCompleted();
    assertThat(read).isCompleted();
    assertThat(getConfig().primaryEpoch()).isOne();
  }

  @Test
  void usesNoReadLeaseWhileHandoverIsPending() {
    commitWrite();
    long sampleNanos = nodeA.getMachine().getNanos();
    FrameRules.Rule proposals = holdProposals();
    proposeHandover();
    cluster.awaitResult(readCommitIndex(ClockRange.NONE));
    cluster.blockLink(nodeB, nodeA);
    cluster.blockLink(nodeC, nodeA);
    holdLaterMaps(nodeA);
    proposals.remove();
    cluster.runUntil(() -> getConfig().primaryEpoch() > 1);
    markNodesDown(nodeA);
    cluster.runUntil(() -> nodeB.isServing(0) || nodeC.isServing(0), Duration.ofMillis(50));

    CompletableFuture<Long> staleRead =
        readCommitIndex(new ClockRange(sampleNanos, nodeA.getMachine().getNanos()));
    deliverMessages();

    assertThat(staleRead).isNotDone();
    cluster.healNetwork();
    assertThat(cluster.awaitResult(staleRead)).isEqualTo(-1);
  }

  /** The node stays up for the managers, as one with a slow disk does. */
  private void proposeHandover() {
    nodeA.getProcess().getEventLoop().execute(() -> nodeA.findReplicas().beginShutdown());
    cluster.runUntil(() -> getCount(nodeA, Counters.Event.HANDOVERS_PROPOSED) > 0);
  }

  private CompletableFuture<Long> readCommitIndex(ClockRange range) {
    CompletableFuture<Long> index = new CompletableFuture<>();
    nodeA
        .getProcess()
        .getEventLoop()
        .execute(() -> nodeA.findReplicas().readCommitIndex(0, range, index::complete));
    return index;
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
