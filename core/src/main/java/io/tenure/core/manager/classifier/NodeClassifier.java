package io.tenure.core.manager.classifier;

import io.tenure.core.manager.classifier.Classification.Cause;
import io.tenure.core.manager.classifier.Classification.Decision;
import io.tenure.core.manager.classifier.NodeObservation.Fact;
import io.tenure.core.manager.classifier.StallRules.Judgement;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.protocol.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from all nodes' measurements, which running nodes lose their primaries or leave the
 * in-sync sets. It has no I/O or clock: the same observations give the same decisions.
 *
 * <p>At most a <em>budget</em> of running nodes and slow links are out of sync at once. A member
 * that is silent, is impaired or makes no progress needs no share of it. See docs/health.md.
 */
public final class NodeClassifier {
  /** How long a busy node may hold up commits, or seem to be down. */
  public static final long BUSY_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** How long a stall's verdict outlasts its report, so that every primary acts on it. */
  private static final long VERDICT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a node keeps its share of the budget after a stall, which it needs to rejoin. */
  private static final long REJOIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long an earlier leader's suppression lasts without new evidence. */
  private static final long INHERITANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A longer interval between two rounds is the leader's pause, in which nothing was measured. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A slow node takes the share of one whose delay is shorter by this factor. */
  private static final int DISPLACEMENT_FACTOR = 4;

  // A verdict's delays are rounded down to these steps, so that it changes seldom.
  private static final long TOLERANCE_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long DELAY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Why a node or link should be out of sync, from the most urgent reason on. */
  private enum Reason {
    STALL,
    SLOW_NODE,
    SLOW_LINK,
    FLAPPING
  }

  /** A node, if both ids are equal, or the link between two nodes. */
  private record Subject(int lowerId, int higherId) {
    static Subject create(int nodeId, int otherId) {
      return new Subject(Math.min(nodeId, otherId), Math.max(nodeId, otherId));
    }
  }

  /** What is remembered of one incarnation. A restart may be the cure, so it forgets that. */
  private static final class Memory {
    final Member member;
    final SlownessTimer slowness = new SlownessTimer();
    final Penalty penalty = new Penalty();

    /** The members that this node may treat as failed, by node id, with the verdicts' ends. */
    final Map<Integer, Long> verdictEndNanosByNodeId = new TreeMap<>();

    long inheritedUntilNanos;
    long rejoinedNanos;
    long failingUntilNanos;

    Memory(Member member) {
      this.member = member;
    }
  }

  /** A report that {@code nodeId} holds up the commits of {@code reporterId}. */
  private record Stall(int reporterId, int nodeId, Judgement judgement, boolean isIncident) {}

  private final List<Memory> memories = new ArrayList<>();
  private final Map<Subject, SlownessTimer> slownessByLink = new HashMap<>();
  private Set<Subject> outOfSyncSubjects = Set.of();
  private long lastRoundNanos = Long.MAX_VALUE;

  /** Runs one round. {@code nodes} has every node, by id. */
  public Classification classifyNodes(List<NodeObservation> nodes, long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - lastRoundNanos, 0, MAX_INTERVAL_NANOS);
    lastRoundNanos = nowNanos;
    Round round = new Round(nodes, nowNanos);
    round.updateMemories(elapsedNanos);
    round.updateSlowLinks(elapsedNanos);
    List<Stall> stalls = round.judgeStalls();
    outOfSyncSubjects = round.spendBudget(stalls);
    stalls.forEach(round::recordVerdict);
    return round.createClassification();
  }

  private final class Round {
    private final List<NodeObservation> nodes;
    private final long nowNanos;
    private final NodeDelays delays;
    private final ClusterCondition condition;
    private final int budget;
    private final boolean mostAreImpaired;

    /** Why each running node should have no primaries, by node id. */
    private final List<Cause> causes = new ArrayList<>();

    Round(List<NodeObservation> nodes, long nowNanos) {
      this.nodes = nodes;
      this.nowNanos = nowNanos;
      delays = new NodeDelays(nodes);
      condition =
          ClusterCondition.assessNodes(
              nodes, roundDown(delays.computeToleratedNanos(), TOLERANCE_STEP_NANOS));
      budget = ClusterCondition.computeBudget(nodes);
      mostAreImpaired =
          isMajority(nodes.stream().filter(node -> node.hasFact(Fact.IMPAIRED)).count());
    }

    private boolean isMajority(long nodeCount) {
      return nodeCount > ClusterCondition.countNodes(nodes) / 2;
    }

    void updateMemories(long elapsedNanos) {
      for (NodeObservation node : nodes) {
        int nodeId = node.member().nodeId();
        Memory memory = getMemory(node);
        boolean impaired = node.hasFact(Fact.IMPAIRED) && !mostAreImpaired;
        memory.slowness.addInterval(impaired || delays.isNodeSlow(nodeId), elapsedNanos);
        memory.verdictEndNanosByNodeId.values().removeIf(endNanos -> endNanos <= nowNanos);
        if (!node.hasFact(Fact.UP)) {
          memory.penalty.recordSymptom(nowNanos);
        }
        causes.add(findCause(node, memory, impaired));
      }
      if (isMajority(causes.stream().filter(Cause.FLAPPING::equals).count())) {
        causes.replaceAll(cause -> cause == Cause.FLAPPING ? Cause.NONE : cause);
      }
    }

    private Memory getMemory(NodeObservation node) {
      int nodeId = node.member().nodeId();
      if (nodeId == memories.size()) {
        memories.add(new Memory(node.member()));
        if (node.hasFact(Fact.SUPPRESSED)) {
          memories.getLast().inheritedUntilNanos = nowNanos + INHERITANCE_NANOS;
          memories.getLast().penalty.recordSymptom(nowNanos);
        }
      } else if (!memories.get(nodeId).member.equals(node.member())) {
        memories.set(nodeId, new Memory(node.member()));
        memories.forEach(memory -> memory.verdictEndNanosByNodeId.remove(nodeId));
        slownessByLink.keySet().removeIf(link -> link.lowerId == nodeId || link.higherId == nodeId);
      }
      return memories.get(nodeId);
    }

    private Cause findCause(NodeObservation node, Memory memory, boolean impaired) {
      if (node.hasFact(Fact.REMOVED)) {
        return Cause.NONE;
      } else if (impaired) {
        return Cause.IMPAIRED;
      } else if (memory.slowness.justifiesHandover()) {
        return Cause.SLOW;
      } else if (memory.penalty.isDamped(nowNanos)) {
        return Cause.FLAPPING;
      }
      return nowNanos < memory.inheritedUntilNanos ? Cause.INHERITED : Cause.NONE;
    }

    void updateSlowLinks(long elapsedNanos) {
      Set<Subject> slowLinks = new HashSet<>();
      for (NodeObservation node : nodes) {
        int nodeId = node.member().nodeId();
        for (LinkMeasurement link : node.measurements().getLinksList()) {
          NodeObservation peer = delays.findPeer(link);
          if (peer != null && peer.hasFact(Fact.UP) && delays.isLinkSlow(nodeId, link)) {
            slowLinks.add(Subject.create(nodeId, peer.member().nodeId()));
          }
        }
      }
      slowLinks.forEach(link -> slownessByLink.computeIfAbsent(link, _ -> new SlownessTimer()));
      slownessByLink.forEach(
          (link, timer) -> timer.addInterval(slowLinks.contains(link), elapsedNanos));
      slownessByLink.values().removeIf(SlownessTimer::hasRecovered);
    }

    List<Stall> judgeStalls() {
      StallRules rules = new StallRules(delays, condition.toleratedNanos());
      List<Stall> stalls = new ArrayList<>();
      for (NodeObservation node : nodes) {
        int nodeId = node.member().nodeId();
        if (node.measurements().getJournalStallNanos() > 0) {
          stalls.add(new Stall(nodeId, nodeId, rules.judgeJournal(node), /* isIncident= */ true));
        }
        for (LinkMeasurement link : node.measurements().getLinksList()) {
          NodeObservation peer = link.getStallNanos() > 0 ? delays.findPeer(link) : null;
          if (peer != null) {
            boolean isIncident =
                node.hasFact(Fact.UP)
                    && !node.hasFact(Fact.SUPPRESSED)
                    && rules.isPeerAtFault(node, link, peer);
            stalls.add(
                new Stall(
                    nodeId, peer.member().nodeId(), rules.judgeLink(node, link, peer), isIncident));
          }
        }
      }
      stalls.removeIf(stall -> stall.judgement == Judgement.WAIT);
      return stalls;
    }

    /** Returns the nodes and links that may be out of sync, at most {@link #budget}. */
    Set<Subject> spendBudget(List<Stall> stalls) {
      Map<Subject, Reason> reasons = new HashMap<>();
      Set<Integer> stalledNodeIds = new HashSet<>();
      stalls.stream()
          .filter(stall -> stall.judgement == Judgement.EVICT_WITHIN_BUDGET)
          .forEach(stall -> stalledNodeIds.add(stall.nodeId));
      for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
        Memory memory = memories.get(nodeId);
        Subject subject = new Subject(nodeId, nodeId);
        if (!nodes.get(nodeId).hasFact(Fact.UP) || causes.get(nodeId) == Cause.IMPAIRED) {
          continue;
        }
        if (stalledNodeIds.contains(nodeId) || nowNanos < memory.rejoinedNanos) {
          reasons.put(subject, Reason.STALL);
        } else if (memory.slowness.justifiesEviction()) {
          reasons.put(subject, Reason.SLOW_NODE);
        } else if (causes.get(nodeId) == Cause.FLAPPING) {
          reasons.put(subject, Reason.FLAPPING);
        }
      }
      slownessByLink.forEach(
          (link, timer) -> {
            if (timer.justifiesEviction()) {
              reasons.put(link, Reason.SLOW_LINK);
            }
          });
      // A subject that has a share keeps it against its equals, so that two do not take turns.
      return Set.copyOf(
          reasons.keySet().stream()
              .sorted(
                  Comparator.<Subject, Reason>comparing(reasons::get)
                      .thenComparingLong(subject -> -rateSlowness(subject, reasons.get(subject)))
                      .thenComparing(subject -> !outOfSyncSubjects.contains(subject))
                      .thenComparingInt(Subject::lowerId)
                      .thenComparingInt(Subject::higherId))
              .limit(budget)
              .toList());
    }

    /** Orders the slow nodes. One without a share must be far slower to take another's. */
    private long rateSlowness(Subject subject, @Nullable Reason reason) {
      return reason != Reason.SLOW_NODE
          ? 0
          : delays.getDelayNanos(subject.lowerId)
              * (outOfSyncSubjects.contains(subject) ? DISPLACEMENT_FACTOR : 1);
    }

    void recordVerdict(Stall stall) {
      Memory memory = memories.get(stall.nodeId);
      if (stall.judgement == Judgement.EVICT_WITHIN_BUDGET
          && causes.get(stall.nodeId) != Cause.IMPAIRED) {
        if (!outOfSyncSubjects.contains(new Subject(stall.nodeId, stall.nodeId))) {
          return;
        }
        memory.rejoinedNanos = nowNanos + REJOIN_NANOS;
      }
      memories
          .get(stall.reporterId)
          .verdictEndNanosByNodeId
          .put(stall.nodeId, nowNanos + VERDICT_NANOS);
      if (stall.isIncident) {
        memory.failingUntilNanos = nowNanos + VERDICT_NANOS;
      }
    }

    Classification createClassification() {
      List<NodeState> states = selectStates();
      List<Decision> decisions = new ArrayList<>();
      for (int nodeId = 0; nodeId < nodes.size(); nodeId++) {
        Memory memory = memories.get(nodeId);
        boolean failing = nowNanos < memory.failingUntilNanos;
        if (failing) {
          memory.penalty.recordSymptom(nowNanos);
        }
        decisions.add(
            new Decision(
                states.get(nodeId),
                causes.get(nodeId),
                failing,
                delays.getDelayNanos(nodeId),
                createVerdict(nodeId, states)));
      }
      return new Classification(condition, decisions);
    }

    /** The budget also limits the nodes without primaries, whose load the others take. */
    private List<NodeState> selectStates() {
      List<NodeState> states = new ArrayList<>();
      nodes.forEach(node -> states.add(node.hasFact(Fact.UP) ? NodeState.HEALTHY : NodeState.DOWN));
      List<NodeObservation> candidates =
          nodes.stream()
              .filter(node -> node.hasFact(Fact.UP) && getCause(node) != Cause.NONE)
              .sorted(
                  Comparator.<NodeObservation, Boolean>comparing(node -> !isOutOfSync(node))
                      .thenComparing(this::getCause)
                      .thenComparing(node -> !node.hasFact(Fact.SUPPRESSED)))
              .toList();
      int shareCount = 0;
      for (NodeObservation node : candidates) {
        if (getCause(node) == Cause.IMPAIRED || shareCount++ < budget) {
          states.set(
              node.member().nodeId(),
              isOutOfSync(node) ? NodeState.OUT_OF_SYNC : NodeState.NO_PRIMARIES);
        }
      }
      return states;
    }

    private Cause getCause(NodeObservation node) {
      return causes.get(node.member().nodeId());
    }

    /** A share for a stall alone lets only the reporter evict the node. */
    private boolean isOutOfSync(NodeObservation node) {
      int nodeId = node.member().nodeId();
      return (causes.get(nodeId) == Cause.IMPAIRED
              || outOfSyncSubjects.contains(new Subject(nodeId, nodeId)))
          && (causes.get(nodeId) == Cause.FLAPPING
              || memories.get(nodeId).slowness.justifiesEviction());
    }

    private HealthVerdict createVerdict(int nodeId, List<NodeState> states) {
      HealthVerdict.Builder verdict =
          HealthVerdict.newBuilder()
              .setToleratedDelayNanos(condition.toleratedNanos())
              .setOrdinaryDelayNanos(roundDown(delays.getOrdinaryNanos(), DELAY_STEP_NANOS));
      for (int failedId : memories.get(nodeId).verdictEndNanosByNodeId.keySet()) {
        verdict.addFailedMembers(
            MemberId.newBuilder()
                .setNodeId(failedId)
                .setIncarnation(nodes.get(failedId).member().incarnation()));
      }
      for (LinkMeasurement link : nodes.get(nodeId).measurements().getLinksList()) {
        int peerId = link.getPeer().getNodeId();
        if (delays.findPeer(link) != null
            && (states.get(peerId) == NodeState.OUT_OF_SYNC
                || outOfSyncSubjects.contains(Subject.create(nodeId, peerId)))) {
          verdict.addSlowPeers(link.getPeer());
        }
      }
      return verdict.build();
    }
  }

  private static long roundDown(long nanos, long stepNanos) {
    return nanos - nanos % stepNanos;
  }
}
