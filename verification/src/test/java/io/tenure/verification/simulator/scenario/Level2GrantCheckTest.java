package io.tenure.verification.simulator.scenario;

import org.junit.jupiter.api.Test;

/** Below feature level 3 every check is a confirmed read, which is otherwise only the fallback. */
class Level2GrantCheckTest extends GrantCheckTest {
  /** A broken variant names this scenario, which only a confirmed read can fail. */
  @Test
  @SuppressWarnings("JUnitMethodInvoked")
  @Override
  void answersCheckWhileLockPartitionHasQueuedWrites() {
    super.answersCheckWhileLockPartitionHasQueuedWrites();
  }

  @Override
  int getFeatureLevel() {
    return 2;
  }
}
