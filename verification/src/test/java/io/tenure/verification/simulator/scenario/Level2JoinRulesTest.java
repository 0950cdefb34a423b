package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import org.junit.jupiter.api.Test;

/**
 * R6 at feature level 2, where a learner deletes its replica without its primary. At level 3 only a
 * full disk does that (R23).
 */
class Level2JoinRulesTest extends JoinScenario {
  @Override
  int getFeatureLevel() {
    return ClusterMode.PREVIOUS_FEATURE_LEVEL;
  }

  @Test
  void ignoresDeleteOrderOlderThanEpochOfAppend() {
    SimulatedNode learner = cluster.addNode();
    assignLearner(learner);
    FrameRules.Rule deleteOrder = holdLaterMaps(learner);
    assignNodes(nodeA, nodeB, nodeC);
    long deleteEpoch = getConfig().epoch();
    cluster.runUntil(deleteOrder::hasMatched);
    holdLaterMaps(learner);
    assignNodes(nodeA, nodeB, learner, nodeC);
    awaitFrame(selectAppends(learner, append -> append.epoch() > deleteEpoch));

    deleteOrder.remove();
    awaitEpoch(learner, deleteEpoch);
    deliverMessages();

    assertThat(getCount(learner, Counters.Event.REPLICAS_DELETED)).as("deleted replicas").isZero();
    assertThat(learner.getLog(0).getDurableIndex()).isEqualTo(getCommitIndex());
    assertRecovery();
  }

  @Test
  void discardsLearnerProgressFromEarlierEpoch() {
    SimulatedNode learner = cluster.addNode();
    FrameRules.Rule acknowledgements = assignLearner(learner);
    deliverMessages(); // The learner also acknowledges the scrub record that its assignment causes.
    // A reconnects to the manager, and gets one delta that omits the epoch of the deletion.
    FrameRules.Rule mapsToA = rules.dropFrames(selectLaterMaps(nodeA));
    holdAppends(nodeA, learner);
    assignNodes(nodeA, nodeB, nodeC);
    cluster.runUntil(() -> learner.getLog(0).getLastIndex() == 0 && mapsToA.hasMatched());
    assignNodes(nodeA, nodeB, learner, nodeC);
    evictNodeC(); // A fourth member would also wait for a scrub.
    mapsToA.remove();
    awaitEpoch(nodeA, getConfig().epoch());

    acknowledgements.remove();
    awaitFrame(selectAcknowledgements(learner, getCommitIndex()));

    assertJoinCount(nodeA, 0);
    assertThat(learner.getLog(0).getLastIndex()).isZero();
    assertRecovery();
  }
}
