package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.PutOptions;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R11: a TTL is counted from a time that a joining learner has not confirmed. */
class TtlJoinTest extends ScriptedPartition {
  private static final PutOptions TTL = PutOptions.defaults().ttl(ofSeconds(5));

  @Test
  void keepsKeyWhenLearnersAnswerFromBeforeFreezeArrives() {
    commitWrite();
    cluster.runFor(ofSeconds(2));
    FrameRules.Rule heldAppends = evictNodeC();
    FrameRules.Rule heldAnswers = holdJoiningAnswer(heldAppends);
    List<SimulatedHost> hosts = new ArrayList<>(List.of(nodeA, nodeB));
    hosts.addAll(cluster.getManagers());
    hosts.forEach(SimulatedHost::freeze);
    cluster.runFor(ofSeconds(10));
    hosts.forEach(SimulatedHost::unfreeze);

    nodeA.getDisk().setSyncStuck(true);
    CompletableFuture<Long> put = client.putAsync("key", "value", TTL);
    long index = nodeA.getLog(0).getLastIndex() + 1;
    awaitSync(nodeB, index);
    heldAnswers.remove();
    deliverMessages();
    nodeA.getDisk().setSyncStuck(false);
    cluster.awaitResult(put);

    cluster.runFor(ofSeconds(4));
    assertThat(cluster.awaitResult(client.getAsync("key"))).isPresent();
    assertThat(getConfig().inSync()).hasSize(3);
  }

  /** These puts fail their condition, so they leave no record that the learner acknowledges. */
  @Test
  void admitsDistantLearnerBesideContinuousPutsWithTtl() {
    cluster.awaitResult(client.putAsync("key", "value"));
    cluster.runFor(ofSeconds(2));
    FrameRules.Rule heldAppends = evictNodeC();
    cluster.getNetwork().setExtraDelay(nodeC.getMachine(), nodeA.getMachine(), ofMillis(30));
    for (int i = 0; i < 200; i++) {
      var _ = client.putAsync("key", "value", TTL.ifAbsent());
      cluster.runFor(ofMillis(5));
      if (i == 10) {
        heldAppends.remove();
      }
    }
    assertThat(getConfig().inSync()).hasSize(3);
  }

  /** Holds the answer of C to the first replacement of its time, and its later frames. */
  private FrameRules.Rule holdJoiningAnswer(FrameRules.Rule heldAppends) {
    FrameRules.Rule heldAnswers =
        rules.holdFrames(
            FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT)
                .and(frame -> Acknowledgement.decode(frame.body()).replacementCount() > 0));
    heldAppends.remove();
    cluster.runUntil(heldAnswers::hasMatched);
    return heldAnswers;
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }
}
