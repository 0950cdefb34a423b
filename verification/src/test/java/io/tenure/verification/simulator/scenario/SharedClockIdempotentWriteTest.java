package io.tenure.verification.simulator.scenario;

import io.tenure.verification.simulator.ClusterSpec;
import org.junit.jupiter.api.Test;

/** R10 on the shared clock, whose partition time jumps after a freeze of the primary. */
class SharedClockIdempotentWriteTest extends IdempotentWriteTest {
  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeSettings.recordAges = false;
  }

  /** Declared here, because a broken variant names it. */
  @Test
  @Override
  void repeatsResultOfWriteThatFollowedFreezeOfFormerPrimary() {
    retryWriteAfterFreezeAndFailover();
  }
}
