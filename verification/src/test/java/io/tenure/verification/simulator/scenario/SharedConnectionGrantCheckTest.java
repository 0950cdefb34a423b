package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The checks of grants on connections that carry the appends of both nodes too. */
class SharedConnectionGrantCheckTest extends GrantCheckTest {
  /** A held answer also holds its sender's appends, so the lock's partition gets a new primary. */
  @Test
  @Override
  void failsDefinitelyWhileLockPartitionIsSilent() {
    holdAnswersToAllNodes();

    awaitSuccess(holder.putAsync(key, "new", fenced));

    assertThat(cluster.getPrimary(LOCK_PARTITION)).isNotEqualTo(lockPrimary);
    moveLock();
    assertStale(holder.putAsync(key, "late", fenced));
    assertThat(readValue(key)).isEqualTo("new");
  }

  @Override
  boolean sharesConnections() {
    return true;
  }
}
