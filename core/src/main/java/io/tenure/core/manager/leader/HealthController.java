package io.tenure.core.manager.leader;

import io.tenure.core.manager.classifier.Classification;
import io.tenure.core.manager.classifier.ClusterCondition;
import io.tenure.core.manager.classifier.CommitDelays;
import io.tenure.core.manager.classifier.NodeClassifier;
import io.tenure.core.manager.classifier.NodeObservation;
import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.classifier.NodeState;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.link.LinkTiming;
import io.tenure.core.manager.placement.NodeHistory;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.SuppressionChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the leader's observations to the {@link NodeClassifier}, and carries out its decisions.
 */
final class HealthController {
  private static final Logger logger = LoggerFactory.getLogger(HealthController.class);

  /** The least interval between rounds, per node, which bounds their share of the CPU. */
  private static final long MIN_INTERVAL_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(20);

  /** The interval between rounds while no stall is reported. */
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A node repeats a lasting stall, so an older report may be of one that has ended. */
  private static final long MAX_STALL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A heartbeat that is this late is missed. */
  private static final long HEARTBEAT_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ClusterState state;
  private final NodeLinks links;
  private final NodeHistory history;
  private final ChangeQueue queue;
  private final NodeClassifier classifier = new NodeClassifier();
  private ClusterCondition condition = ClusterCondition.NORMAL;
  private List<NodeObservation> lastObservations = List.of();
  private long lastRoundNanos;
  private boolean stallReported;
  private boolean changePending;

  HealthController(ClusterState state, NodeLinks links, NodeHistory history, ChangeQueue queue) {
    this.state = state;
    this.links = links;
    this.history = history;
    this.queue = queue;
  }

  List<ManagerStatus.CommitDelay> findCommitDelays() {
    return CommitDelays.findDelays(lastObservations);
  }

  ClusterCondition getCondition() {
    return condition;
  }

  /** Returns how long evidence from one source must last before the node loses its primaries. */
  long getToleranceNanos(int nodeId) {
    return links.isBusy(nodeId)
        ? NodeClassifier.BUSY_TOLERANCE_NANOS
        : 2 * condition.toleratedNanos();
  }

  /** Stores a node's measurements, and returns whether they need a round at once. */
  boolean recordMeasurements(
      int nodeId, NodeSession session, HealthMeasurements measurements, long nowNanos) {
    session.measurements = measurements;
    session.measurementNanos = nowNanos;
    history.recordLoopLoad(
        nodeId, measurements.getLoopUtilization(), measurements.getLoopDelayNanos(), nowNanos);
    stallReported |= hasStall(measurements);
    return stallReported;
  }

  void evaluateNodesIfDue(long nowNanos) {
    long intervalNanos =
        stallReported ? MIN_INTERVAL_NANOS_PER_NODE * state.getNodeCount() : IDLE_INTERVAL_NANOS;
    if (nowNanos - lastRoundNanos < intervalNanos) {
      return;
    }
    lastRoundNanos = nowNanos;
    stallReported = false;
    List<NodeObservation> nodes = new ArrayList<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      nodes.add(observeNode(nodeId, nowNanos));
    }
    lastObservations = nodes;
    Classification classification = classifier.classifyNodes(nodes, nowNanos);
    condition = classification.condition();
    for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
      Classification.Decision decision = classification.nodes().get(nodeId);
      sendVerdict(nodeId, decision.verdict());
      if (decision.failing() || decision.state() == NodeState.DOWN || links.isImpaired(nodeId)) {
        history.delayPrimaries(nodeId, nowNanos);
      }
      if (decision.cause() == Classification.Cause.SLOW) {
        history.recordSlowness(nodeId, nowNanos);
      }
    }
    if (!changePending && !links.isInGracePeriod()) {
      submitSuppressions(nodes, classification);
    }
  }

  private NodeObservation observeNode(int nodeId, long nowNanos) {
    NodeObservation node = history.observeNode(nodeId, nowNanos);
    Set<Fact> facts = node.facts();
    if (links.isBusy(nodeId)) {
      facts.add(Fact.BUSY);
    }
    if (links.isImpaired(nodeId)) {
      facts.add(Fact.IMPAIRED);
    }
    if (links.listStalledConfigs(nodeId).stream()
        .anyMatch(config -> config.inSync().stream().allMatch(state::isHealthy))) {
      facts.add(Fact.STALLED);
    }
    if (links.getSilenceNanos(nodeId)
        >= LinkTiming.getHeartbeatIntervalNanos(state.getNodeCount()) + HEARTBEAT_MARGIN_NANOS) {
      facts.add(Fact.SILENT);
    }
    NodeSession session = links.findLinkedSession(nodeId);
    if (session == null || session.measurements == null) {
      return node;
    }
    if (nowNanos - session.measurementNanos > MAX_STALL_AGE_NANOS
        && hasStall(session.measurements)) {
      session.measurements = clearStalls(session.measurements);
    }
    return new NodeObservation(node.member(), node.host(), facts, session.measurements);
  }

  private static boolean hasStall(HealthMeasurements measurements) {
    return measurements.getJournalStallNanos() > 0
        || measurements.getLinksList().stream().anyMatch(link -> link.getStallNanos() > 0);
  }

  private static HealthMeasurements clearStalls(HealthMeasurements measurements) {
    HealthMeasurements.Builder cleared = measurements.toBuilder().clearJournalStallNanos();
    cleared.getLinksBuilderList().forEach(LinkMeasurement.Builder::clearStallNanos);
    return cleared.build();
  }

  private void sendVerdict(int nodeId, HealthVerdict verdict) {
    NodeSession session = links.findLinkedSession(nodeId);
    if (session == null
        || session.measurements == null
        || Objects.equals(verdict, session.sentVerdict)) {
      return;
    }
    session.sentVerdict = verdict;
    session.sendMessage(LinkMessage.newBuilder().setHealthVerdict(verdict));
  }

  /** A node that is down stays suppressed or not, so that its return changes nothing. */
  private void submitSuppressions(List<NodeObservation> nodes, Classification classification) {
    List<Change> changes = new ArrayList<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      Classification.Decision decision = classification.nodes().get(nodeId);
      boolean suppressed = decision.state() != NodeState.HEALTHY;
      if (decision.state() == NodeState.DOWN || suppressed == state.isSuppressed(nodeId)) {
        continue;
      }
      logger.info(
          "Node {} is {}: its delay is {} ms, {} ms is ordinary, and its loop is {} ms late",
          state.getNodeName(nodeId),
          suppressed
              ? "suppressed as " + decision.cause().name().toLowerCase(Locale.ROOT)
              : "no longer suppressed",
          TimeUnit.NANOSECONDS.toMillis(decision.delayNanos()),
          TimeUnit.NANOSECONDS.toMillis(decision.verdict().getOrdinaryDelayNanos()),
          TimeUnit.NANOSECONDS.toMillis(nodes.get(nodeId).measurements().getLoopDelayNanos()));
      MemberId member = ManagerMessages.toMemberId(state.getMember(nodeId));
      changes.add(
          Change.newBuilder()
              .setSuppression(
                  SuppressionChange.newBuilder().setMember(member).setSuppressed(suppressed))
              .build());
    }
    if (!changes.isEmpty()) {
      changePending = true;
      queue.submitChanges(changes, _ -> changePending = false);
    }
  }
}
