package io.tenure.verification.simulator.scenario;

import io.tenure.verification.simulator.ClusterSpec;

/** The cases of {@link HoldRulesTest} on record ages. */
class AgesHoldRulesTest extends HoldRulesTest {
  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = true;
  }
}
