package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R11: A and B are frozen, while the evicted C keeps running. */
class MissedTimeTest extends ScriptedPartition {
  private static final Duration PERIOD = Duration.ofSeconds(40);
  private static final Duration FREEZE = Duration.ofSeconds(10);

  private final LeaseTimeline timeline = LeaseTimeline.observeLeases(cluster);
  private final Lock oldLock = acquireLock("old");

  @Test
  void endsOlderLeaseOnTimeAndNewerOneNotEarly() {
    freezeMembers();
    Lock newLock = acquireLock("new");

    cluster.healNetwork();

    cluster.runUntil(() -> timeline.getExpiredLeaseIds().size() == 2);
    timeline.assertExpiredOnTime(oldLock, PERIOD);
    timeline.assertExpiredOnTime(newLock, PERIOD);
  }

  @Test
  void keepsLeaseThatIsRenewedAfterTheProof() {
    freezeMembers();
    cluster.healNetwork();
    cluster.awaitHealthy();

    assertThat(submitOperation(new Operation.RenewLease(oldLock.leaseId())))
        .isInstanceOf(Result.LeaseGranted.class);

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    timeline.assertExpiredOnTime(oldLock, PERIOD);
  }

  @Test
  void keepsLeaseForTheTimeThatAReplyStatedAfterTheFreeze() {
    freezeMembers();
    long sendNanos = cluster.getNanos();
    Result.LockGranted grant =
        (Result.LockGranted)
            submitOperation(
                new Operation.AwaitGrant(
                    "old".getBytes(StandardCharsets.UTF_8),
                    oldLock.leaseId(),
                    1,
                    oldLock.fencingToken()));

    cluster.healNetwork();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - sendNanos).toMillis())
        .isGreaterThan(grant.remainingMillis() * 998 / 1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsLeaseAtTheTimeThatWasShown(boolean proven) {
    freezeMembers();
    if (proven) {
      cluster.healNetwork();
      cluster.awaitHealthy();
    }
    long sendNanos = cluster.getNanos();
    Result.LeaseStatus status =
        (Result.LeaseStatus) submitOperation(new Operation.ShowLease(oldLock.leaseId()));

    cluster.healNetwork();

    cluster.runUntil(() -> !timeline.getExpiredLeaseIds().isEmpty());
    assertThat(Duration.ofNanos(cluster.getNanos() - sendNanos).toMillis())
        .isBetween(status.remainingMillis() * 998 / 1000, status.remainingMillis() + 500);
    if (proven) {
      timeline.assertExpiredOnTime(oldLock, PERIOD);
    }
  }

  private Result submitOperation(Operation operation) {
    return cluster.awaitResult(OperationClient.of(client).submitOperation(operation, null));
  }

  private Lock acquireLock(String name) {
    return cluster.awaitResult(
        client.acquireLockAsync(name, LockOptions.ttl(PERIOD).withoutRenewal()));
  }

  private void freezeMembers() {
    commitWrite();
    List<SimulatedNode> members = List.of(nodeA, nodeB);
    cluster.partitionNetwork(members, List.of(nodeC));
    evictNodeC().remove();
    commitWrite();
    members.forEach(SimulatedNode::freeze);
    cluster.runFor(FREEZE);
    members.forEach(SimulatedNode::unfreeze);
    commitWrite();
    assertThat(cluster.getPrimary(0)).isEqualTo(nodeA);
  }
}
