package io.tenure.core.manager.leader;

import io.tenure.core.heartbeat.ThreadHeartbeat;
import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.link.LinkFrame;
import io.tenure.core.manager.placement.NodeHistory;
import io.tenure.core.manager.placement.PlacementPlanner;
import io.tenure.core.manager.placement.ReplicaReports;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.CounterReport;
import io.tenure.core.manager.proto.Heartbeat;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership: dispatches nodes' messages to the policy classes and sends map deltas.
 *
 * <p>Reports of suspects and stalls, and closed links, are evaluated at the end of their event loop
 * iteration. Timeouts, R7 and placement wait for a tick.
 */
public final class Leader {
  private static final Logger logger = LoggerFactory.getLogger(Leader.class);
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A round of planning is followed by this many times its duration without one. */
  private static final int PLAN_PAUSE_FACTOR = 9;

  private static final long MAX_PLAN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One proposal for every partition must fit in a log entry. */
  private static final int MAX_PROPOSAL_BYTES = 384;

  private final EventLoop loop;
  private final ClusterState state;
  private final NodeLinks links;
  private final MapPublisher publisher;
  private final NodeHistory history;
  private final CounterRecorder counters;
  private final ChangeQueue queue;
  private final Registrar registrar;
  private final RevocationRelay revocations;
  private final FailureDetector detector;
  private final HealthController health;
  private final PartitionRecovery recovery;
  private final StallRecovery stalls;
  private final PlacementPlanner planner;
  private final StatusCollector statusCollector;
  private final FeatureUpgrade upgrade;
  private final SiteController site;
  private final AdminHandler adminHandler;

  /** For each partition, the base epoch of its uncommitted proposal, or 0. */
  private final long[] pendingProposalEpochs;

  /**
   * The nodes that get the map in this iteration. The others get it with their next heartbeat
   * reply.
   */
  private final BitSet affectedNodeIds = new BitSet();

  private boolean evaluationDeferred;
  private boolean planPending;
  private long nextPlanNanos = Long.MIN_VALUE;
  private boolean stopped;

  public Leader(
      EventLoop loop,
      Network network,
      Consensus consensus,
      ManagerSettings settings,
      ClusterState state) {
    this.loop = loop;
    this.state = state;
    links = new NodeLinks(state, loop.getNanos());
    history = new NodeHistory(state, settings, loop.getNanos());
    counters = new CounterRecorder(state, links, loop.getNanos());
    queue = new ChangeQueue(loop, consensus, links, counters);
    publisher = new MapPublisher(loop, state);
    revocations = new RevocationRelay(state, links, queue);
    registrar = new Registrar(consensus, state, links, publisher, queue);
    detector = new FailureDetector(state, links, history, queue);
    health = new HealthController(state, links, history, queue);
    site =
        new SiteController(
            loop,
            network,
            consensus,
            state,
            queue,
            revocations,
            new SiteSurvey(consensus, settings, state, links));
    recovery =
        new PartitionRecovery(
            state, settings, links, health, publisher, queue, site, loop.getNanos());
    stalls = new StallRecovery(state, links, history, health, queue);
    planner =
        new PlacementPlanner(
            state,
            settings,
            history,
            links::isLinked,
            links::hasDiskSpace,
            new ReplicaReports(links::getHistoryStateForPlacement, stalls::needsSpare),
            loop.getRandom());
    pendingProposalEpochs = new long[state.getPartitionCount()];
    statusCollector =
        new StatusCollector(loop, consensus, settings, state, links, planner, health, site);
    upgrade = new FeatureUpgrade(consensus, state, queue);
    adminHandler =
        new AdminHandler(
            loop, state, links, queue, recovery, statusCollector, upgrade, planner, site);
    loop.schedule(TICK_INTERVAL_NANOS, this::runTick);
  }

  public void stop() {
    stopped = true;
    queue.stop();
    site.stop();
  }

  public void handleFrame(NodeSession session, int type, ByteReader body) {
    session.lastFrameNanos = loop.getNanos();
    links.advanceClock(session.lastFrameNanos);
    if (session.getConnection().getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
      session.close();
    } else if (type == FrameTypes.MANAGER_LINK) {
      handleMessage(session, LinkFrame.decodeMessage(body));
    } else if (type == FrameTypes.THREAD_HEARTBEAT) {
      links.handleThreadHeartbeat(session, ThreadHeartbeat.decode(body));
    } else if (type == FrameTypes.ADMIN && session.member != null) {
      AdminMessage request = AdminMessage.decode(body);
      adminHandler.handleRequest(
          request.payload(),
          reply -> {
            // The operator's next map request to this node must show the effect.
            publisher.sendMap(session);
            session.getConnection().send(new AdminMessage(request.sequence(), reply.toByteArray()));
          });
    } else {
      throw new MalformedDataException(
          "frame type %d is not valid from a node in this state".formatted(type));
    }
  }

  public void onSessionClosed() {
    deferEvaluation();
  }

  public void onMapChanged(MapChange change) {
    long nowNanos = loop.getNanos();
    history.onMapChanged(change, nowNanos);
    recovery.onMapChanged(change, nowNanos);
    planner.onMapChanged(change);
    statusCollector.onMapChanged(change, nowNanos);
    if (affectedNodeIds.isEmpty()) {
      loop.defer(this::sendMapToAffectedNodes);
    }
    if (change.modeChanged()) {
      affectedNodeIds.set(0, state.getNodeCount());
    }
    change.previousConfigs().forEach(this::markAffected);
    change.partitions().forEach(partition -> markAffected(state.getConfig(partition)));
    for (NodeInfo node : change.previousNodes()) {
      revocations.onNodesChanged();
      NodeSession session = links.findLastSession(node.id());
      if (session != null && node.up() && state.isFailed(node.toMember())) {
        publisher.cancelLargeDeltas(session);
      }
      if (node.incarnation() > 0
          && node.lifecycle() != NodeInfo.Lifecycle.REMOVED
          && state.getNode(node.id()).getLossIncarnation() > node.incarnation()) {
        logger.warn(
            "Node {} has registered with an empty, damaged or old data directory, so its replicas"
                + " are not intact (R19)",
            node.name());
      }
      affectedNodeIds.set(node.id());
      state.getConfigsOfNode(node.id()).forEach(this::markAffected);
    }
  }

  private void markAffected(PartitionConfig config) {
    config.assigned().forEach(affectedNodeIds::set);
  }

  public ManagerStatus getStatus() {
    return statusCollector.collectStatus();
  }

  private void handleMessage(NodeSession session, LinkMessage message) {
    Member member = session.member;
    if (message.hasAttach()) {
      registrar.handleRequest(session, message.getAttach());
    } else if (message.hasRedundancyRequest()) {
      session.sendMessage(
          LinkMessage.newBuilder()
              .setRedundancyReply(
                  new RedundancyCheck(state, links).checkNode(message.getRedundancyRequest())));
    } else if (member != null && message.hasHeartbeat()) {
      handleHeartbeat(session, member, message.getHeartbeat());
    } else if (member != null && message.hasPositionReports()) {
      recovery.handleReports(session, message.getPositionReports(), loop.getNanos());
    } else {
      throw new MalformedDataException(
          "message %s is not valid from a node in this state".formatted(message.getKindCase()));
    }
  }

  private void handleHeartbeat(NodeSession session, Member member, Heartbeat heartbeat) {
    for (PrimaryProposal proposal : heartbeat.getProposalsList()) {
      if (proposal.getSerializedSize() > MAX_PROPOSAL_BYTES) {
        throw new MalformedDataException(
            "proposal has %d bytes; the limit is %d"
                .formatted(proposal.getSerializedSize(), MAX_PROPOSAL_BYTES));
      }
    }
    if (!heartbeat.getSuspectsList().equals(session.suspects)
        || heartbeat.getStopping() != session.stopping) {
      session.suspects = heartbeat.getSuspectsList();
      session.stopping = heartbeat.getStopping();
      deferEvaluation();
    }
    if (heartbeat.hasReport()) {
      session.report = heartbeat.getReport().toBuilder().clearRevocations().build();
      revocations.recordReport(session, heartbeat);
    }
    if (heartbeat.hasReplicas()) {
      session.replicas = heartbeat.getReplicas();
      planner.recordRefusals(
          member.nodeId(), session.replicas.getRefusedPartitionsList(), loop.getNanos());
    }
    if (heartbeat.hasSite()) {
      session.site = heartbeat.getSite();
      site.onSiteReport();
    }
    if (heartbeat.hasSpace()) {
      planner.recordSpace(member, heartbeat.getSpace());
    }
    planner.recordCopyProgress(member.nodeId(), heartbeat.getAdvancedPartitionsList());
    heartbeat.getProposalsList().forEach(proposal -> submitProposal(member, proposal));
    session.hasHeartbeat = true;
    session.diskNearlyFull = heartbeat.getDiskNearlyFull();
    if (heartbeat.hasMeasurements()
        && health.recordMeasurements(
            member.nodeId(), session, heartbeat.getMeasurements(), loop.getNanos())) {
      deferEvaluation();
    }
    if (heartbeat.getCounterSequence() > 0) {
      StoreCounter counter = new StoreCounter(member.incarnation(), heartbeat.getCounterSequence());
      session.counter =
          CounterReport.newBuilder()
              .setNodeId(member.nodeId())
              .setCounter(ManagerMessages.toJournalCounter(counter))
              .build();
    }
    if (heartbeat.hasLoad()) {
      session.lostRecordFileCount = heartbeat.getLoad().getLostRecordFileCount();
      session.damagedPartitions = heartbeat.getLoad().getDamagedPartitionsList();
    }
    planner.recordLoad(member, heartbeat.getLoad());
    session.sendMessage(
        LinkMessage.newBuilder().setHeartbeatReply(revocations.createReply(session, member)));
    publisher.sendMap(session);
  }

  private void submitProposal(Member proposer, PrimaryProposal proposal) {
    int partition = proposal.getPartition();
    long baseEpoch = proposal.getBaseEpoch();
    PartitionConfig config = state.findConfigAtEpoch(partition, baseEpoch);
    if (config == null
        || !config.primary().equals(proposer)
        || pendingProposalEpochs[partition] == baseEpoch) {
      return;
    }
    pendingProposalEpochs[partition] = baseEpoch;
    for (CounterReport report : proposal.getJoinCountersList()) {
      if (config.assigned().contains(report.getNodeId())) {
        counters.addJoinCounter(report);
      }
    }
    queue.submitChange(
        Change.newBuilder()
            .setProposal(
                proposal.toBuilder()
                    .clearJoinCounters()
                    .setProposer(ManagerMessages.toMemberId(proposer))),
        _ -> {
          if (pendingProposalEpochs[partition] == baseEpoch) {
            pendingProposalEpochs[partition] = 0;
          }
        });
  }

  private void runTick() {
    if (stopped) {
      return;
    }
    evaluateFailures();
    recovery.evaluatePartitions(loop.getNanos());
    stalls.evaluatePartitions(loop.getNanos());
    submitPlan();
    revocations.submitChange();
    upgrade.raiseToPreviousLevel();
    site.evaluateSite();
    if (counters.needsEntry(loop.getNanos())) {
      queue.submitChanges(List.of(), _ -> {});
    }
    loop.schedule(TICK_INTERVAL_NANOS, this::runTick);
  }

  private void submitPlan() {
    long startNanos = loop.getNanos();
    if (planPending
        || startNanos < nextPlanNanos
        || (state.isPlaced() && links.isInGracePeriod() && hasUnlinkedUpNode())) {
      return;
    }
    List<Change> changes = planner.planChanges(health.getCondition(), startNanos);
    long endNanos = loop.getNanos();
    nextPlanNanos =
        endNanos + Math.min(PLAN_PAUSE_FACTOR * (endNanos - startNanos), MAX_PLAN_PAUSE_NANOS);
    if (!changes.isEmpty()) {
      planPending = true;
      queue.submitChanges(changes, _ -> planPending = false);
    }
  }

  private boolean hasUnlinkedUpNode() {
    return links.getUnlinkedNodeIds().stream().anyMatch(state::isUp);
  }

  private void deferEvaluation() {
    if (!evaluationDeferred) {
      evaluationDeferred = true;
      loop.defer(
          () -> {
            evaluationDeferred = false;
            evaluateFailures();
          });
    }
  }

  private void evaluateFailures() {
    if (!stopped) {
      long nowNanos = loop.getNanos();
      links.advanceClock(nowNanos);
      detector.evaluateNodes(nowNanos);
      health.evaluateNodesIfDue(nowNanos);
    }
  }

  private void sendMapToAffectedNodes() {
    affectedNodeIds.stream()
        .mapToObj(links::findLastSession)
        .filter(Objects::nonNull)
        .forEach(publisher::pushMap);
    affectedNodeIds.clear();
  }
}
