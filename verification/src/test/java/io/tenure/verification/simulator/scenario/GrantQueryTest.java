package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.core.Counters;
import io.tenure.core.fence.GrantAnswer;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.ClusterSpec;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R18: whose answers prove, in one round trip, that a grant in partition 0 is current. */
class GrantQueryTest extends ScriptedPartition {
  private final List<SimulatedNode> members = List.of(nodeA, nodeB, nodeC);
  private final int keyPartition =
      IntStream.range(1, cluster.getSpec().partitionCount)
          .filter(partition -> !members.contains(cluster.getPrimary(partition)))
          .findFirst()
          .orElseThrow();
  private final SimulatedNode keyPrimary = cluster.getPrimary(keyPartition);
  private final SimulatedNode nodeD =
      cluster.getNodes().stream()
          .filter(node -> !members.contains(node) && !node.equals(keyPrimary))
          .findFirst()
          .orElseThrow();
  private final String key = cluster.findHashTag(keyPartition);
  private final String lockName = cluster.findHashTag(0);
  private final Lock lock =
      cluster.awaitResult(
          client.acquireLockAsync(lockName, LockOptions.defaults().ttl(ofMinutes(2))));
  private final PutOptions fenced = PutOptions.defaults().fencedBy(lockName, lock.fencingToken());

  GrantQueryTest() {
    cluster.awaitResult(client.putAsync(key, "old", fenced));
  }

  @Test
  void checksGrantInOneRoundTrip() {
    for (SimulatedNode member : members) {
      for (SimulatedNode other : cluster.getNodes()) {
        if (members.contains(other) || other.equals(keyPrimary)) {
          cluster.getNetwork().setExtraDelay(other.getMachine(), member.getMachine(), ofMillis(10));
        }
      }
    }
    long startNanos = cluster.getNanos();
    long index = keyPrimary.getLog(keyPartition).getLastIndex();

    var _ = client.putAsync(key, "new", fenced);
    cluster.runUntil(() -> keyPrimary.getLog(keyPartition).getLastIndex() > index);

    assertThat(cluster.getNanos() - startNanos).isBetween(10_000_000L, 15_000_000L);
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FALLBACKS)).isZero();
  }

  @Test
  void waitsForSilentSecondaryOnlyOnce() {
    FrameRules.Rule answers =
        rules.holdFrames(FrameRules.selectFrames(nodeB, keyPrimary, FrameTypes.GRANT_ANSWER));
    cluster.awaitResult(client.putAsync(key, "first", fenced));

    CompletableFuture<Long> put = client.putAsync(key, "second", fenced);
    cluster.runFor(ofMillis(10));
    assertThat(put).isCompleted();
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FAILURES)).isZero();

    answers.remove();
    deliverMessages();
    cluster.awaitResult(client.putAsync(key, "third", fenced));
    assertThat(cluster.getCount(Counters.Event.GRANT_CHECK_FALLBACKS)).isEqualTo(2);
  }

  @Test
  void takesNoAnswerFromDeposedPrimaryAlone() {
    holdLaterMaps(keyPrimary);
    holdLaterMaps(nodeA);

    replacePrimary(nodeB, List.of(nodeA));

    assertWriteIsStale(nodeA);
  }

  @Test
  void takesNoAnswerFromMajorityThatWasEvicted() {
    List.of(keyPrimary, nodeA, nodeC).forEach(this::holdLaterMaps);

    replacePrimary(nodeB, List.of(nodeA, nodeC));

    assertWriteIsStale(nodeA, nodeC);
  }

  @Test
  void takesNoAnswersThatLackJoinedMember() {
    FrameRules.Rule appends = evictNodeC();
    holdLaterMaps(keyPrimary);
    appends.remove();
    cluster.runUntil(() -> nodeA.findKnownConfig(0).inSync().size() == 3);
    List.of(nodeA, nodeB).forEach(this::holdLaterMaps);

    replacePrimary(nodeC, List.of(nodeA, nodeB));

    assertWriteIsStale(nodeB);
  }

  @Test
  void takesNoAnswersThatLackProposedMember() {
    FrameRules.Rule appends = evictNodeC();
    List.of(keyPrimary, nodeA, nodeB).forEach(this::holdLaterMaps);
    appends.remove();
    cluster.runUntil(() -> getConfig().inSync().size() == 3);

    replacePrimary(nodeC, List.of(nodeA, nodeB));

    assertWriteIsStale(nodeB);
  }

  @Test
  void takesNoAnswerFromPrimaryBeforeItServes() {
    long releaseIndex = nodeA.getLog(0).getLastIndex() + 1;
    rules.holdFrames(
        selectAppends(
            nodeB, append -> append.partition() == 0 && append.commitIndex() >= releaseIndex));
    cluster.awaitResult(lock.releaseAsync());
    holdEpochStartRecords();
    promoteNode(nodeB);
    deliverMessages();

    CompletableFuture<Long> put = client.putAsync(key, "late", fenced);
    deliverMessages();
    rules.removeRules();

    assertStale(put);
  }

  @Test
  void takesNoAnswerForGrantThatMayNeverCommit() {
    cluster.awaitResult(lock.releaseAsync());
    long token = nodeA.getLog(0).getLastIndex() + 1;
    holdAppends(nodeA, nodeB);
    var _ = client.acquireLockAsync(lockName);
    awaitSync(nodeA, token);

    CompletableFuture<Long> put =
        client.putAsync(key, "new", PutOptions.defaults().fencedBy(lockName, token));
    deliverMessages();
    assertThat(put).isNotDone();

    rules.removeRules();
    cluster.awaitResult(put);
  }

  /** Moves the lock at {@code successor}, while {@code cutOffNodes} learn nothing of it. */
  private void replacePrimary(SimulatedNode successor, List<SimulatedNode> cutOffNodes) {
    cluster.partitionNetwork(
        cutOffNodes,
        List.of(nodeB, nodeC, nodeD).stream().filter(node -> !cutOffNodes.contains(node)).toList());
    rules.holdFrames(
        frame -> frame.type() == FrameTypes.REQUEST && frame.target().equals(nodeA.getMachine()));
    promoteNode(successor);
    // With three members in sync, the managers would withdraw the fourth assignment.
    cluster.commitChanges(createProposal(successor, nodeB, nodeC));
    assignNodes(nodeA, nodeB, nodeC, nodeD);
    deliverMessages();
    awaitSync(nodeD, successor.getLog(0).getLastIndex());
    cluster.commitChanges(createProposal(successor, successor, nodeD));
    cluster.runUntil(() -> successor.isServing(0));
    cluster.awaitResult(lock.releaseAsync());
    cluster.awaitResult(client.acquireLockAsync(lockName));
  }

  private void assertWriteIsStale(SimulatedNode... confirmingNodes) {
    List<FrameRules.Rule> confirmations =
        List.of(confirmingNodes).stream()
            .map(node -> FrameRules.selectFrames(node, keyPrimary, FrameTypes.GRANT_ANSWER))
            .map(answers -> answers.and(frame -> GrantAnswer.decode(frame.body()).confirmed()))
            .map(rules::countFrames)
            .toList();
    FrameRules.Rule refusals =
        rules.holdFrames(
            frame ->
                frame.type() == FrameTypes.GRANT_ANSWER
                    && !GrantAnswer.decode(frame.body()).confirmed());

    CompletableFuture<Long> put = client.putAsync(key, "late", fenced);
    cluster.runFor(ofMillis(10));
    if (!confirmations.stream().allMatch(FrameRules.Rule::hasMatched) || !nodeA.isServing(0)) {
      throw new IllegalStateException("the outdated members did not confirm");
    }
    refusals.remove();
    cluster.runFor(ofMillis(10));
    rules.removeRules();
    cluster.healNetwork();

    assertStale(put);
  }

  private void assertStale(CompletableFuture<Long> put) {
    cluster.runUntil(put::isDone);
    assertThat(put).isCompletedExceptionally();
    assertThat(put.exceptionNow()).isInstanceOf(StaleTokenException.class);
  }

  @Override
  void configureCluster(ClusterSpec spec) {
    spec.nodeCount = 6;
    spec.partitionCount = 12;
  }
}
