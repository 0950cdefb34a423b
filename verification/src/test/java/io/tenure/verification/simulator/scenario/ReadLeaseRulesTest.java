package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.request.ClockRange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R21: which reads a primary answers under its read leases, whose clock a freeze has stopped. */
class ReadLeaseRulesTest extends ScriptedPartition {
  private static final long REFUSED = -1;

  private final long sampleNanos = nodeA.getMachine().getNanos();
  private final long sampleTrueNanos = cluster.getNanos();

  @Test
  void answersLocallyUnderLeasesThatCoverCallersRange() {
    long index = acquireReadLeases();
    cluster.isolateHost(nodeA);

    assertThat(readCommitIndex(createRange())).isCompletedWithValue(index);
    assertThat(readCommitIndex(ClockRange.NONE)).isNotDone();
  }

  @Test
  void confirmsReadWhoseEstimateIncludesFreeze() {
    deposeNodeAWhileFrozen();

    assertReadIsRefused(createRange());
  }

  @Test
  void confirmsReadWhoseSampleFollowsFreeze() {
    deposeNodeAWhileFrozen();
    long nowNanos = nodeA.getMachine().getNanos();

    assertReadIsRefused(new ClockRange(nowNanos, nowNanos + 1_000_000));
  }

  @Test
  void confirmsReadWithoutRange() {
    deposeNodeAWhileFrozen();

    assertReadIsRefused(ClockRange.NONE);
  }

  private long acquireReadLeases() {
    long index = commitWrite();
    assertThat(cluster.awaitResult(readCommitIndex(ClockRange.NONE))).isEqualTo(index);
    return index;
  }

  /** Leaves A with read leases that are valid by its own clock. */
  private void deposeNodeAWhileFrozen() {
    acquireReadLeases();
    cluster.isolateHost(nodeA);
    nodeA.freeze();
    markNodesDown(nodeA);
    commitWrite();
    nodeA.unfreeze();
  }

  private void assertReadIsRefused(ClockRange range) {
    CompletableFuture<Long> index = readCommitIndex(range);
    cluster.healNetwork();
    assertThat(cluster.awaitResult(index)).isEqualTo(REFUSED);
  }

  private ClockRange createRange() {
    long ageNanos = cluster.getNanos() - sampleTrueNanos;
    return new ClockRange(sampleNanos, sampleNanos + ageNanos + ageNanos / 8);
  }

  private CompletableFuture<Long> readCommitIndex(ClockRange range) {
    CompletableFuture<Long> index = new CompletableFuture<>();
    nodeA
        .getProcess()
        .getEventLoop()
        .execute(() -> nodeA.findReplicas().readCommitIndex(0, range, index::complete));
    cluster.runFor(Duration.ofMillis(5));
    return index;
  }

  @Override
  boolean usesReadLease() {
    return true;
  }
}
