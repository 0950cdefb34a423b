package io.tenure.verification.simulator.scenario;

import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;

/** A scripted partition to which a learner is added. */
abstract class JoinScenario extends ScriptedPartition {
  /**
   * Lets {@code learner} sync the whole log, and returns the rule that holds its acknowledgement.
   */
  FrameRules.Rule assignLearner(SimulatedNode learner) {
    cluster.runUntil(() -> learner.findReplicas() != null);
    FrameRules.Rule acknowledgements =
        rules.holdFrames(selectAcknowledgements(learner, commitWrite()));
    assignNodes(nodeA, nodeB, learner, nodeC);
    cluster.runUntil(acknowledgements::hasMatched);
    return acknowledgements;
  }
}
