package io.tenure.core.manager.link;

import io.tenure.core.NodeContext;
import io.tenure.core.heartbeat.Heartbeats;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.NodeDescriptor;
import io.tenure.core.manager.Proposal;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.proto.AttachReply;
import io.tenure.core.manager.proto.AttachRequest;
import io.tenure.core.manager.proto.CounterReport;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.Heartbeat;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.PositionReports;
import io.tenure.core.manager.proto.PositionRequest;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.manager.proto.SiteReport;
import io.tenure.core.manager.proto.SpaceReport;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.AdminMessage;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.GrowingTimeout;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ManagerLink} of a node process. It throws on the event loop when the node is
 * superseded, removed or refused.
 */
public final class NetworkManagerLink implements ManagerLink {
  private static final long ATTACH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * How long a heartbeat may be unanswered, besides twice the last round-trip time and the delay
   * that the cluster tolerates.
   */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Bounds the heartbeats that wait for an overdue leader while no other manager leads. */
  private static final long MAX_REPLY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long RESEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CONFLICT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SPACE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Keeps the measurement of many replicas below a thousandth of the event loop's time. */
  private static final long SPACE_NANOS_PER_PRIMARY = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Heartbeats heartbeats;
  private final LogStore logStore;
  private final NodeProcess process;
  private final LeaderConnector connector;
  private final AdminForwarder adminForwarder;
  private final LoadSampler loadSampler = new LoadSampler();
  private final Map<Integer, PrimaryProposal> proposalsByPartition = new TreeMap<>();
  private final StateChecks stateChecks = new StateChecks();
  private final BitSet sentProposals = new BitSet();
  private final GrowingTimeout attachTimeout = new GrowingTimeout();

  /** The send times of the requests that the leader has not answered. */
  private final Deque<Long> unansweredSendNanos = new ArrayDeque<>();

  private @Nullable Listener listener;
  private @Nullable ClusterMap map;
  private @Nullable Member self;
  private List<Member> suspects = List.of();
  private @Nullable HealthMeasurements unsentMeasurements;
  private Consumer<HealthVerdict> verdictListener = _ -> {};
  private boolean leaderClassifying;
  private long toleratedDelayNanos;
  private Heartbeats.Target heartbeatTarget = () -> {};
  private @Nullable Address heartbeatAddress;
  private boolean stopping;
  private boolean attached;

  /**
   * Whether the incarnation is synced. Until then the node reports and acknowledges nothing (R19).
   */
  private boolean incarnationSynced;

  private boolean heartbeatDeferred;
  private long nextSpaceReportNanos;
  private long roundTripNanos;
  private long lastTimerNanos;
  private long nextHeartbeatNanos;
  private long nextResendNanos;
  private long nextSaveNanos;
  private long savedMapVersion;

  /** The manager leader that wrote the highest map version that this node has seen (R17). */
  private long mapLeaderId;

  private long announcedLeaderId;
  private Supplier<ServerReport> reportSupplier = ServerReport::getDefaultInstance;
  private Consumer<Revocations> revocationListener = _ -> {};
  private @Nullable Integer storedRevocationsHash;
  private boolean leaderAcceptsHash;
  private boolean revocationsRequested;
  private @Nullable ServerReport sentReport;
  private ReplicaReport replicaReport = ReplicaReport.getDefaultInstance();
  private @Nullable ReplicaReport sentReplicaReport;
  private @Nullable SiteReport siteReport;
  private boolean siteReportSent;
  private long conflictDeadlineNanos = NEVER;

  public NetworkManagerLink(
      NodeContext context,
      LogStore logStore,
      List<Address> managerAddresses,
      NodeDescriptor descriptor) {
    if (managerAddresses.isEmpty()) {
      throw new IllegalArgumentException(
          "managers is empty; a node needs at least one manager address");
    }
    this.loop = context.loop();
    this.heartbeats = context.heartbeats();
    this.logStore = logStore;
    UUID processId = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    this.process =
        NodeProcess.newBuilder()
            .setName(descriptor.name())
            .setAddress(descriptor.address().toString())
            .setHost(descriptor.host())
            .setZone(descriptor.zone())
            .setStoreId(descriptor.storeId().toString())
            .setProcessId(processId.toString())
            .setMaxFeatureLevel(ClusterMode.MAX_FEATURE_LEVEL)
            .setSupportsSites(true)
            .build();
    this.connector = new LeaderConnector(context, managerAddresses, new LeaderListener());
    this.adminForwarder = new AdminForwarder(loop);
  }

  @Override
  public void start(Listener listener) {
    this.listener = listener;
    savedMapVersion = logStore.getMapVersion();
    mapLeaderId = logStore.getMapLeaderId();
    connector.reconnect();
    runTimers();
  }

  @Override
  public void submitProposal(Proposal proposal) {
    PartitionConfig config = Objects.requireNonNull(map).findConfig(proposal.partition());
    if (config != null && config.epoch() > proposal.baseEpoch()) {
      return;
    }
    proposalsByPartition.put(
        proposal.partition(),
        PrimaryProposal.newBuilder()
            .setLimitIndex(proposal.limitIndex())
            .setEpochStartSynced(proposal.epochStartSynced())
            .setPartition(proposal.partition())
            .setBaseEpoch(proposal.baseEpoch())
            .setPrimary(ManagerMessages.toMemberId(proposal.primary()))
            .addAllInSync(proposal.inSync().stream().map(ManagerMessages::toMemberId).toList())
            .addAllJoinCounters(listJoinCounters(proposal))
            .build());
    sentProposals.clear(proposal.partition());
    deferHeartbeat();
  }

  private static List<CounterReport> listJoinCounters(Proposal proposal) {
    List<CounterReport> reports = new ArrayList<>();
    for (Member member : proposal.inSync()) {
      Long sequence = proposal.joinCounterSequences().get(member);
      if (sequence != null) {
        StoreCounter counter = new StoreCounter(member.incarnation(), sequence);
        reports.add(
            CounterReport.newBuilder()
                .setNodeId(member.nodeId())
                .setCounter(ManagerMessages.toJournalCounter(counter))
                .build());
      }
    }
    return reports;
  }

  @Override
  public void reportSuspects(List<Member> suspects) {
    if (!this.suspects.equals(suspects)) {
      this.suspects = List.copyOf(suspects);
      deferHeartbeat();
    }
  }

  @Override
  public void reportMeasurements(HealthMeasurements measurements, boolean urgent) {
    unsentMeasurements = measurements;
    if (urgent) {
      deferHeartbeat();
    }
  }

  @Override
  public void setVerdictListener(Consumer<HealthVerdict> listener) {
    verdictListener = listener;
  }

  @Override
  public boolean isLeaderClassifying() {
    return leaderClassifying;
  }

  @Override
  public void reportReplicas(ReplicaReport report) {
    if (report.getStarting() != replicaReport.getStarting()) {
      deferHeartbeat();
    }
    replicaReport = report;
  }

  @Override
  public void reportSite(SiteReport report, boolean urgent) {
    siteReport = report;
    siteReportSent = false;
    if (urgent) {
      deferHeartbeat();
    }
  }

  @Override
  public void announceShutdown() {
    stopping = true;
    deferHeartbeat();
  }

  @Override
  public void forwardAdminRequest(byte[] request, Consumer<byte[]> callback) {
    adminForwarder.addRequest(request, callback);
    if (isAttached()) {
      adminForwarder.sendRequests(connector);
    }
  }

  @Override
  public boolean isAttached() {
    return attached && !connector.isSearching();
  }

  /** Returns the managers that a leader last announced, or none. Thread-safe. */
  public List<Address> getManagerAddresses() {
    return connector.getConfirmedAddresses();
  }

  /** Sets the source of what this node reports about itself. */
  public void setReportSupplier(Supplier<ServerReport> reportSupplier) {
    this.reportSupplier = reportSupplier;
  }

  /** Sets the receiver of the revocations that the managers store. */
  public void setRevocationListener(Consumer<Revocations> revocationListener) {
    this.revocationListener = revocationListener;
  }

  private void runTimers() {
    long nowNanos = loop.getNanos();
    long timerIntervalNanos = LinkTiming.getHeartbeatIntervalNanos(0);
    // A late loop may have sent its request late, which is no delay of the leader.
    long lateNanos = nowNanos - lastTimerNanos - timerIntervalNanos;
    lastTimerNanos = nowNanos;
    Long oldestSendNanos = unansweredSendNanos.peekFirst();
    long waitNanos = oldestSendNanos == null ? 0 : nowNanos - oldestSendNanos;
    if (attached
        ? waitNanos > MAX_REPLY_WAIT_NANOS
        : attachTimeout.checkExpiry(waitNanos, ATTACH_TIMEOUT_NANOS)) {
      connector.reconnect();
    } else if (attached
        && waitNanos
            > REPLY_TIMEOUT_NANOS + 2 * roundTripNanos + Math.max(lateNanos, toleratedDelayNanos)) {
      connector.setLeaderOverdue(true);
    }
    if (nowNanos >= nextResendNanos) {
      nextResendNanos = nowNanos + RESEND_INTERVAL_NANOS;
      sentProposals.clear();
    }
    if (nowNanos + timerIntervalNanos / 2 >= nextHeartbeatNanos) {
      nextHeartbeatNanos =
          nowNanos + LinkTiming.getHeartbeatIntervalNanos(map == null ? 0 : map.getNodes().size());
      deferHeartbeat();
    }
    saveMapVersion();
    loop.schedule(timerIntervalNanos, this::runTimers);
  }

  private void deferHeartbeat() {
    if (!heartbeatDeferred) {
      heartbeatDeferred = true;
      loop.defer(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat() {
    heartbeatDeferred = false;
    if (!attached || self == null || map == null || listener == null) {
      return;
    }
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder().setStopping(stopping).setDiskNearlyFull(listener.isDiskNearlyFull());
    if (incarnationSynced) {
      heartbeat.setCounterSequence(logStore.getSyncedCounter().sequence());
    }
    heartbeat.addAllAdvancedPartitions(listener.takeAdvancedPartitions());
    suspects.forEach(suspect -> heartbeat.addSuspects(ManagerMessages.toMemberId(suspect)));
    if (unsentMeasurements != null) {
      heartbeat.setMeasurements(unsentMeasurements);
      unsentMeasurements = null;
    }
    if (revocationsRequested || !Objects.equals(reportSupplier.get(), sentReport)) {
      sentReport = reportSupplier.get();
      if (leaderAcceptsHash && !revocationsRequested) {
        heartbeat
            .setReport(sentReport.toBuilder().clearRevocations())
            .setRevocationsHash(RevocationSets.computeHash(sentReport.getRevocations()));
      } else {
        heartbeat.setReport(sentReport);
      }
      revocationsRequested = false;
    }
    if (!Objects.equals(replicaReport, sentReplicaReport)) {
      sentReplicaReport = replicaReport;
      heartbeat.setReplicas(replicaReport);
    }
    if (siteReport != null && !siteReportSent) {
      siteReportSent = true;
      heartbeat.setSite(siteReport);
    }
    for (PrimaryProposal proposal : proposalsByPartition.values()) {
      if (!sentProposals.get(proposal.getPartition())) {
        sentProposals.set(proposal.getPartition());
        heartbeat.addProposals(proposal);
      }
    }
    long nowNanos = loop.getNanos();
    if (incarnationSynced && loadSampler.isSampleDue(nowNanos)) {
      heartbeat.setLoad(loadSampler.takeSample(nowNanos, self, map, listener));
    }
    if (nowNanos >= nextSpaceReportNanos) {
      SpaceReport space = listener.createSpaceReport(this::isPrimary);
      if (space != null) {
        heartbeat.setSpace(space);
        nextSpaceReportNanos =
            nowNanos
                + Math.max(
                    SPACE_INTERVAL_NANOS, SPACE_NANOS_PER_PRIMARY * space.getReplicasCount());
      }
    }
    sendRequest(LinkMessage.newBuilder().setHeartbeat(heartbeat));
  }

  private boolean isPrimary(int partition) {
    PartitionConfig config = Objects.requireNonNull(map).findConfig(partition);
    return config != null && config.primary().equals(self);
  }

  private void sendAttachRequest(long baseIncarnation) {
    long mapVersion = map == null ? 0 : map.getVersion();
    AttachRequest.Builder request =
        AttachRequest.newBuilder()
            .setProcess(process)
            .setBaseIncarnation(baseIncarnation)
            .setCounter(ManagerMessages.toJournalCounter(logStore.getSyncedCounter()))
            .setMapVersion(mapVersion)
            .setMapLeaderId(mapLeaderId)
            .setHighestMapVersion(Math.max(mapVersion, savedMapVersion));
    if (self != null) {
      request.setMember(ManagerMessages.toMemberId(self));
    }
    if (storedRevocationsHash != null) {
      request.setRevocationsHash(storedRevocationsHash);
    }
    sendRequest(LinkMessage.newBuilder().setAttach(request));
  }

  private void acceptRevocations(Revocations revocations) {
    storedRevocationsHash = RevocationSets.computeHash(revocations);
    revocationListener.accept(revocations);
  }

  private void sendRequest(LinkMessage.Builder request) {
    unansweredSendNanos.addLast(loop.getNanos());
    connector.sendMessage(new LinkFrame(request));
  }

  private void recordReply() {
    if (connector.isSearching()) {
      connector.setLeaderOverdue(false);
      adminForwarder.sendRequests(connector);
    }
    Long sendNanos = unansweredSendNanos.pollFirst();
    if (sendNanos != null) {
      roundTripNanos = Math.min(loop.getNanos() - sendNanos, ATTACH_TIMEOUT_NANOS);
    }
  }

  private void handleAttachReply(AttachReply reply) {
    recordReply();
    switch (reply.getOutcomeCase()) {
      case MEMBER -> {
        if (reply.hasRevocations()) {
          acceptRevocations(reply.getRevocations());
        }
        leaderAcceptsHash = reply.getAcceptsRevocationsHash();
        leaderClassifying = reply.getClassifiesNodes();
        completeAttach(reply);
      }
      case BASE_INCARNATION -> sendAttachRequest(reply.getBaseIncarnation());
      case CONFLICT, CLONE_CONFLICT -> {
        conflictDeadlineNanos =
            Math.min(conflictDeadlineNanos, loop.getNanos() + CONFLICT_TIMEOUT_NANOS);
        if (loop.getNanos() >= conflictDeadlineNanos) {
          // A clone that kept restarting would take over at its original's next restart.
          throw reply.hasCloneConflict()
              ? new NodeRejectedException(reply.getCloneConflict())
              : new IllegalStateException(reply.getConflict());
        }
        connector.reconnect();
      }
      case REJECTION ->
          // A rejection of a registered process may concern only its incarnation.
          throw self == null || reply.getRemoved()
              ? new NodeRejectedException(reply.getRejection())
              : new IllegalStateException(reply.getRejection());
      case OUTCOME_NOT_SET -> throw new MalformedDataException("attach reply has no outcome");
    }
  }

  private void completeAttach(AttachReply reply) {
    Member member = ManagerMessages.toMember(reply.getMember());
    if (map == null) {
      throw new MalformedDataException("attach reply arrived before the map");
    }
    attached = true;
    attachTimeout.reset();
    sentReport = null;
    sentReplicaReport = null;
    siteReportSent = false;
    nextSpaceReportNanos = Long.MIN_VALUE;
    if (self == null) {
      self = member;
      if (logStore.getSyncedCounter().incarnation() < reply.getMinJournalIncarnation()) {
        Objects.requireNonNull(listener)
            .onStoreOutdated(member.nodeId(), reply.getIntactIncarnationsList(), map);
      }
      logStore.startIncarnation(member.incarnation());
      logStore.requestSync(() -> completeRegistration(member));
    }
    if (!connector.getLeaderAddress().equals(heartbeatAddress)) {
      heartbeatAddress = connector.getLeaderAddress();
      heartbeatTarget.remove();
      heartbeatTarget =
          heartbeats.addTarget(
              heartbeatAddress,
              Role.NODE,
              member,
              LinkTiming.getBusyIntervalNanos(map.getNodes().size()));
    }
    sentProposals.clear();
    deferHeartbeat();
    adminForwarder.sendRequests(connector);
  }

  private void completeRegistration(Member member) {
    incarnationSynced = true;
    Objects.requireNonNull(listener).onRegistered(member, Objects.requireNonNull(map));
    deferHeartbeat();
  }

  private void applyMapUpdate(MapUpdate update) {
    if (map == null) {
      map = new ClusterMap(update.partitionCount());
    }
    if (!map.applyUpdate(update)) {
      throw new MalformedDataException(
          "map update from version %d to %d does not apply to version %d"
              .formatted(update.baseVersion(), update.version(), map.getVersion()));
    }
    mapLeaderId = announcedLeaderId;
    saveMapVersion();
    for (PartitionConfig config : update.configs()) {
      PrimaryProposal proposal = proposalsByPartition.get(config.partition());
      if (proposal != null && proposal.getBaseEpoch() < config.epoch()) {
        proposalsByPartition.remove(config.partition());
      }
    }
    if (self != null) {
      NodeInfo node = map.getNode(self.nodeId());
      String error = findMembershipError(node, self);
      if (error != null) {
        throw node.lifecycle() == NodeInfo.Lifecycle.REMOVED
            ? new NodeRejectedException(error)
            : new IllegalStateException(error);
      }
      if (incarnationSynced) {
        Objects.requireNonNull(listener).onMapUpdated(update);
      }
    }
  }

  /**
   * Returns why the process {@code member} must end now that the map lists {@code node}, or null if
   * it may continue.
   */
  public static @Nullable String findMembershipError(NodeInfo node, Member member) {
    if (node.lifecycle() == NodeInfo.Lifecycle.REMOVED) {
      return "node '%s' was removed from the cluster".formatted(node.name());
    }
    return node.incarnation() == member.incarnation()
        ? null
        : "incarnation %d of node '%s' was superseded by incarnation %d at %s; another process runs under this name"
            .formatted(member.incarnation(), node.name(), node.incarnation(), node.address());
  }

  private void saveMapVersion() {
    if (map != null && map.getVersion() > savedMapVersion && loop.getNanos() >= nextSaveNanos) {
      savedMapVersion = map.getVersion();
      nextSaveNanos = loop.getNanos() + SAVE_INTERVAL_NANOS;
      logStore.saveMapVersion(savedMapVersion, mapLeaderId);
    }
  }

  private final class LeaderListener implements LeaderConnector.Listener {
    private long connectionNumber;

    @Override
    public void onLeaderConnected() {
      announcedLeaderId = 0;
      sendAttachRequest(0);
    }

    @Override
    public void onLeaderFrame(int type, ByteReader body) {
      switch (type) {
        case FrameTypes.MAP_UPDATE -> applyMapUpdate(MapUpdate.decode(body));
        case FrameTypes.ADMIN -> adminForwarder.handleReply(AdminMessage.decode(body));
        default ->
            throw new MalformedDataException(
                "frame type %d is not valid from a manager".formatted(type));
      }
    }

    @Override
    public void onLeaderMessage(LinkMessage message) {
      switch (message.getKindCase()) {
        case ATTACH_REPLY -> handleAttachReply(message.getAttachReply());
        case MAP_LEADER_ID -> announcedLeaderId = message.getMapLeaderId();
        case HEARTBEAT_REPLY -> {
          recordReply();
          if (message.getHeartbeatReply().hasRevocations()) {
            acceptRevocations(message.getHeartbeatReply().getRevocations());
          }
          revocationsRequested |= message.getHeartbeatReply().getRequestsRevocations();
        }
        case HEALTH_VERDICT -> {
          toleratedDelayNanos = message.getHealthVerdict().getToleratedDelayNanos();
          verdictListener.accept(message.getHealthVerdict());
        }
        case POSITION_REQUEST -> reportPositions(message.getPositionRequest());
        default ->
            throw new MalformedDataException(
                "message %s is not valid from a manager".formatted(message.getKindCase()));
      }
    }

    @Override
    public void onLeaderLost() {
      connectionNumber++;
      attached = false;
      unansweredSendNanos.clear();
    }

    private void reportPositions(PositionRequest request) {
      if (self == null || map == null || listener == null) {
        throw new MalformedDataException("position request arrived before the attach reply");
      }
      PositionReports.Builder reports = PositionReports.newBuilder();
      for (int partition : request.getPartitionsList()) {
        PartitionConfig config = map.findConfig(partition);
        LogPosition position = incarnationSynced ? listener.getLastPosition(partition) : null;
        if (config != null && position != null) {
          if (request.getCheckState()) {
            stateChecks.startCheck(partition, config.epoch(), position, listener);
          }
          reports.addReports(
              PositionReport.newBuilder()
                  .setPartition(partition)
                  .setEpoch(config.epoch())
                  .setSender(ManagerMessages.toMemberId(self))
                  .setStateCheck(stateChecks.getResult(partition, config.epoch(), position))
                  .setPrimaryEpoch(position.primaryEpoch())
                  .setIndex(position.index()));
        }
      }
      // A promotion lists the sender as intact, so a power loss must not shorten what it reported.
      long requestConnectionNumber = connectionNumber;
      logStore.requestSync(
          () -> {
            if (connectionNumber == requestConnectionNumber) {
              connector.sendMessage(
                  new LinkFrame(LinkMessage.newBuilder().setPositionReports(reports)));
            }
          });
    }
  }
}
