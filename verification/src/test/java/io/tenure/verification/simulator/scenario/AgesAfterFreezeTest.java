package io.tenure.verification.simulator.scenario;

import io.tenure.verification.simulator.ClusterSpec;

/** R11: record ages meet every case of {@link MissedTimeTest}. */
class AgesAfterFreezeTest extends MissedTimeTest {
  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = true;
  }
}
