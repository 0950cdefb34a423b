package io.tenure.core.manager.classifier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.protocol.map.Member;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A classifier with the observations of nodes that are all peers, and prompt unless changed. */
final class ClassifierFixture {
  private static final int ROUND_MILLIS = 50;

  private final NodeClassifier classifier = new NodeClassifier();
  private final List<Set<Fact>> facts = new ArrayList<>();
  private final List<HealthMeasurements.Builder> measurements = new ArrayList<>();
  private final long[] incarnations;
  private long nowNanos = MILLISECONDS.toNanos(1000);
  private Classification result;

  ClassifierFixture(int nodeCount) {
    incarnations = new long[nodeCount];
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      facts.add(EnumSet.of(Fact.UP));
      HealthMeasurements.Builder node =
          HealthMeasurements.newBuilder()
              .setSyncing(true)
              .setMinSlowDelayNanos(MILLISECONDS.toNanos(20));
      for (int peerId = 0; peerId < nodeCount; peerId++) {
        if (peerId != nodeId) {
          node.addLinksBuilder()
              .setPeer(MemberId.newBuilder().setNodeId(peerId))
              .setDelayNanos(MILLISECONDS.toNanos(1));
        }
      }
      measurements.add(node);
    }
  }

  Set<Fact> getFacts(int nodeId) {
    return facts.get(nodeId);
  }

  HealthMeasurements.Builder getMeasurements(int nodeId) {
    return measurements.get(nodeId);
  }

  LinkMeasurement.Builder getLink(int reporterId, int peerId) {
    return measurements.get(reporterId).getLinksBuilder(peerId < reporterId ? peerId : peerId - 1);
  }

  /** Applies {@code change} to every other node's link to {@code peerId}. */
  void changeLinksTo(int peerId, Consumer<LinkMeasurement.Builder> change) {
    IntStream.range(0, facts.size())
        .filter(reporterId -> reporterId != peerId)
        .forEach(reporterId -> change.accept(getLink(reporterId, peerId)));
  }

  void setDelay(int nodeId, int delayMillis) {
    changeLinksTo(nodeId, link -> link.setDelayNanos(MILLISECONDS.toNanos(delayMillis)));
  }

  /** A silent peer has not answered a ping for as long as the stall has lasted. */
  void setStall(int reporterId, int peerId, int stallMillis, boolean silent) {
    getLink(reporterId, peerId)
        .setStallNanos(MILLISECONDS.toNanos(stallMillis))
        .setRoundTripNanos(silent ? MILLISECONDS.toNanos(stallMillis) : 0)
        .setSilent(silent);
  }

  void restartNode(int nodeId) {
    incarnations[nodeId]++;
    changeLinksTo(nodeId, link -> link.getPeerBuilder().setIncarnation(incarnations[nodeId]));
  }

  void runRound() {
    runFor(ROUND_MILLIS);
  }

  void runFor(int durationMillis) {
    for (int count = durationMillis / ROUND_MILLIS; count > 0; count--) {
      nowNanos += MILLISECONDS.toNanos(ROUND_MILLIS);
      result =
          classifier.classifyNodes(
              IntStream.range(0, facts.size()).mapToObj(this::observeNode).toList(), nowNanos);
      for (int nodeId = 0; nodeId < facts.size(); nodeId++) {
        if (getState(nodeId) == NodeState.HEALTHY) {
          facts.get(nodeId).remove(Fact.SUPPRESSED);
        } else if (getState(nodeId) != NodeState.DOWN) {
          facts.get(nodeId).add(Fact.SUPPRESSED);
        }
      }
    }
  }

  ClusterCondition getCondition() {
    return result.condition();
  }

  NodeState getState(int nodeId) {
    return result.nodes().get(nodeId).state();
  }

  List<Integer> listNodes(NodeState state) {
    return IntStream.range(0, facts.size()).filter(id -> getState(id) == state).boxed().toList();
  }

  List<Integer> listFailedIds(int reporterId) {
    return getVerdict(reporterId).getFailedMembersList().stream().map(MemberId::getNodeId).toList();
  }

  List<Integer> listSlowIds(int reporterId) {
    return getVerdict(reporterId).getSlowPeersList().stream().map(MemberId::getNodeId).toList();
  }

  private HealthVerdict getVerdict(int nodeId) {
    return result.nodes().get(nodeId).verdict();
  }

  private NodeObservation observeNode(int nodeId) {
    return new NodeObservation(
        new Member(nodeId, incarnations[nodeId]),
        "host-" + nodeId,
        Set.copyOf(facts.get(nodeId)),
        measurements.get(nodeId).build());
  }
}
