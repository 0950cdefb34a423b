package io.tenure.server.raft;

import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.proto.SecurityStatus;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.Directory;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import io.tenure.server.raft.PeerReports.MemberReport;
import io.tenure.server.raft.RaftProto.Envelope;
import io.tenure.server.raft.RaftProto.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One manager's life cycle in its group.
 *
 * <pre>
 * EMPTY       -> PREPARED     first phase of bootstrap
 * PREPARED    -> WAITING      second phase, or an envelope from a manager that had it
 * (start)     -> WAITING      an intact store exists
 * EMPTY       -> WAITING      an unreadable store has become readable
 * WAITING     -> CATCHING_UP  barrier or cold start, see {@link StartupRecovery}
 * EMPTY       -> CATCHING_UP  barrier, after the leader added this manager as a learner
 * CATCHING_UP -> CURRENT      the log reached the barrier or the vote floor
 * any         -> EMPTY        barrier, after the leader removed this member to add it anew
 * WAITING     -> EMPTY        barrier or cold start, if the store is old and lists no other voter
 * any         -> REPLACED     barrier, after the leader removed this member and its address
 * </pre>
 *
 * <p>REPLACED is stored and final. A report from phase EMPTY would count as one from a bad disk, in
 * addition to the one bad disk that a cold start tolerates (R17).
 */
final class GroupParticipant implements RaftReplica.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupParticipant.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_WAIT_WARNING_TICKS = 10;
  private static final long READ_RETRY_TICKS = 10;

  private final EventLoop loop;
  private final RaftLogFile file;
  private final ConsensusStateMachine stateMachine;
  private final int snapshotInterval;
  private final long waitWarningTicks;
  private final Supplier<ServerReport> reportSupplier;
  private final Consumer<UUID> clusterListener;
  private final FailureLatch failureLatch = new FailureLatch();
  private final ManagerLinks links;
  private final PeerReports peers;

  /**
   * In phase EMPTY, the id under which this manager offers to join, at the address by which peers
   * reached it.
   */
  private @Nullable GroupMember localMember;

  private @Nullable DurableRaftStore store;
  private @Nullable ReplicatedState replicatedState;
  private @Nullable StartupRecovery recovery;
  private @Nullable RaftReplica replica;
  private @Nullable GroupSupervisor supervisor;
  private @Nullable BusyHeartbeats heartbeats;
  private Set<Address> reportTargets = new LinkedHashSet<>();
  private long tickCount;

  /**
   * Whether a read error hides the store. That may be temporary, so the file stays in place, in
   * phase EMPTY, until a leader has committed this manager's new id.
   */
  private boolean storeUnreadable;

  /** The end of the log that the state machine has previewed, until that preview ends. */
  private RaftProto.@Nullable Position previewedPosition;

  private boolean broadcastPending;
  private boolean closed;

  GroupParticipant(
      EventLoop loop,
      Network network,
      Directory directory,
      ConsensusStateMachine stateMachine,
      int snapshotInterval,
      Duration recoveryTimeout,
      Supplier<ServerReport> reportSupplier,
      Consumer<UUID> clusterListener) {
    this.loop = loop;
    this.file = new RaftLogFile(directory);
    this.stateMachine = stateMachine;
    this.snapshotInterval = snapshotInterval;
    this.waitWarningTicks =
        Math.max(MIN_WAIT_WARNING_TICKS, recoveryTimeout.toNanos() / TICK_NANOS);
    this.reportSupplier = reportSupplier;
    this.clusterListener = clusterListener;
    this.peers = new PeerReports(loop.getRandom().nextLong());
    this.links = new ManagerLinks(network, this::handleEnvelope, this::onConnectionRefused);
    links.setBusyListener(this::handleBusyHeartbeat);
  }

  void setHeartbeatThread(HeartbeatThread thread) {
    heartbeats = new BusyHeartbeats(loop, thread, getProcessId());
  }

  void start() throws IOException {
    openStore();
    loop.execute(this::runTick);
  }

  private void openStore() throws IOException {
    try {
      store = DurableRaftStore.recover(file);
    } catch (UnreadableDataException e) {
      if (!storeUnreadable) {
        LOGGER.warn(
            "This manager waits until it can read its store, or until a leader has replaced that:"
                + " {}",
            e.getMessage());
      }
      storeUnreadable = true;
      return;
    }
    storeUnreadable = false;
    if (getPhase() == Phase.REPLACED) {
      logReplacement();
    } else if (store != null && store.getIdentity().getActive()) {
      startRecovery(store);
    } else {
      LOGGER.info(
          "This manager has no cluster state: waiting for `tenure init` or for the leader of an"
              + " existing group");
    }
  }

  void close() throws IOException {
    closed = true;
    stopReplica();
    links.closeAllLinks();
    file.close();
  }

  Phase getPhase() {
    if (store == null) {
      return Phase.EMPTY;
    } else if (store.getIdentity().getReplaced()) {
      return Phase.REPLACED;
    } else if (replica == null) {
      return recovery == null ? Phase.PREPARED : Phase.WAITING;
    }
    return recovery == null ? Phase.CURRENT : Phase.CATCHING_UP;
  }

  /** Returns the cluster to which this process's state machine belongs, or an empty string. */
  String getClusterId() {
    return replicatedState == null ? "" : replicatedState.getDefinition().getClusterId();
  }

  List<Address> getManagerAddresses() {
    return replicatedState == null ? List.of() : replicatedState.getManagerAddresses();
  }

  /** Returns the reports of this manager and of the members that it hears from. */
  Map<Address, ServerReport> getManagerReports() {
    List<GroupMember> voters = replica == null ? List.of() : replica.getCommittedVoters();
    Map<Address, ServerReport> reports = new HashMap<>();
    for (MemberReport entry : peers.getReports()) {
      RaftProto.Report report = entry.report();
      if (!peers.isRefusing(entry.member().address())) {
        reports.put(
            entry.member().address(),
            ServerReport.newBuilder()
                .setSecurity(
                    SecurityStatus.newBuilder()
                        .setAccessFileHash(report.getAccessFileHash())
                        .setError(report.getSecurityError()))
                .putAllSettings(report.getSettingsMap())
                .setVersion(report.getVersion())
                .setReusesNodeIds(report.getReusesNodeIds())
                .setSupportsSites(report.getSupportsSites())
                .setVoting(report.getPhase() == Phase.CURRENT && voters.contains(entry.member()))
                .build());
      }
    }
    if (localMember != null) {
      reports.put(
          localMember.address(),
          reportSupplier.get().toBuilder().setReusesNodeIds(true).setSupportsSites(true).build());
    }
    reports.keySet().retainAll(getManagerAddresses());
    return reports;
  }

  /** Returns the highest feature level that every member supports, or 0 if one is silent. */
  int getCommonFeatureLevel() {
    return getManagerAddresses().stream()
        .filter(address -> localMember == null || !address.equals(localMember.address()))
        .mapToInt(peers::getMaxFeatureLevel)
        .reduce(ClusterMode.MAX_FEATURE_LEVEL, Math::min);
  }

  RaftProto.@Nullable Identity getIdentity() {
    return store == null ? null : store.getIdentity();
  }

  boolean isStoreUnreadable() {
    return storeUnreadable;
  }

  long getProcessId() {
    return peers.getLocalNonce().getProcessId();
  }

  @Nullable RaftReplica getReplica() {
    return replica;
  }

  Acceptor.Service getPeerService() {
    return links;
  }

  /** Stores {@code identity}, unless this manager has one or has had one. */
  void prepareBootstrap(RaftProto.Identity identity) {
    if (store == null && !storeUnreadable && replicatedState == null && !closed) {
      store = DurableRaftStore.create(file, identity.toBuilder().setActive(false).build());
    }
  }

  /** Leaves phase PREPARED if the stored identity belongs to {@code clusterId}. */
  void completeBootstrap(String clusterId) {
    if (store != null
        && getPhase() == Phase.PREPARED
        && !closed
        && store.getIdentity().getDefinition().getClusterId().equals(clusterId)) {
      store.activateIdentity();
      startRecovery(store);
      requestBroadcast();
    }
  }

  /**
   * Ends a cold start's wait for the store at {@code address}. Returns false if this manager does
   * not wait for a cold start.
   *
   * @throws GroupException if it does not wait for that store
   */
  boolean declareLost(Address address) {
    if (recovery == null || isFollowingLeader()) {
      return false;
    }
    List<MemberReport> reports = collectReports();
    if (!recovery.declareLost(address, reports)) {
      throw new GroupException(
          "manager %s runs with its store or is not a member; the group waits for %s"
              .formatted(address, listAwaitedAddresses(recovery)));
    }
    // The peers may need the declaration, and this manager's start may end at its next step.
    broadcastReport();
    return true;
  }

  /**
   * Without a leader, a member that runs Raft may be unable to catch up, and needs a cold start.
   */
  private boolean isFollowingLeader() {
    return replica != null && replica.getLeader() != null;
  }

  private List<String> listAwaitedAddresses(StartupRecovery activeRecovery) {
    return activeRecovery.listAwaitedMembers(collectReports()).stream()
        .map(RaftProto.Member::getAddress)
        .toList();
  }

  @Override
  public void sendRpc(GroupMember receiver, RaftProto.Rpc rpc) {
    if (isAllowedByRecovery(rpc)) {
      sendEnvelope(receiver, Envelope.newBuilder().setRpc(rpc));
    }
  }

  @Override
  public void onLeadershipChanged(boolean leader) {
    supervisor =
        leader
            ? new GroupSupervisor(
                Objects.requireNonNull(localMember),
                Objects.requireNonNull(replica),
                Objects.requireNonNull(replicatedState),
                peers,
                (member, result) ->
                    sendEnvelope(member, Envelope.newBuilder().setBarrierResult(result)))
            : null;
    LOGGER.info("Manager {} {} the leader", localMember, leader ? "is" : "is no longer");
    stateMachine.onLeadershipChanged(leader);
  }

  private void runTick() {
    if (closed) {
      return;
    }
    loop.schedule(TICK_NANOS, this::runTick);
    if (storeUnreadable && (tickCount + 1) % READ_RETRY_TICKS == 0) {
      try {
        openStore();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    links.closeIdleLinks();
    peers.expireReports();
    updateHeartbeatTargets();
    advanceRecovery();
    endPreviewIfApplied();
    requestBroadcast();
    if (++tickCount % waitWarningTicks == 0 && recovery != null && !isFollowingLeader()) {
      LOGGER.warn(
          "Manager {} needs a leader, or reports from the stores of all managers and of a majority,"
              + " to start. It waits for {}. Start each with its data directory or, if that is"
              + " gone, run `tenure manager declare-lost`; see docs/manager-group.md. It hears from"
              + " {}",
          localMember,
          listAwaitedAddresses(recovery),
          peers.getReports().stream()
              .map(entry -> entry.member().address() + " " + entry.report().getPhase())
              .toList());
    }
  }

  private void updateHeartbeatTargets() {
    if (heartbeats == null) {
      return;
    }
    List<Address> addresses = replica == null ? List.of() : getManagerAddresses();
    heartbeats.retainTargets(addresses);
    for (MemberReport entry : peers.getReports()) {
      if (entry.report().getAcceptsHeartbeats() && addresses.contains(entry.member().address())) {
        heartbeats.addTarget(entry.member().address());
      }
    }
  }

  /** The report shows that the process has neither stepped down nor lost its leader. */
  private void handleBusyHeartbeat(Member sender) {
    MemberReport entry = peers.recordBusyHeartbeat(sender);
    if (replica != null && entry != null && entry.report().hasLeader()) {
      replica.extendTimeout(entry.member(), GroupMember.decode(entry.report().getLeader()));
    }
  }

  private void onConnectionRefused(Address address) {
    peers.recordRefusal(address);
    if (replica != null) {
      replica.onConnectionRefused(address);
    }
  }

  private void handleEnvelope(Envelope envelope) {
    GroupMember sender = GroupMember.decode(envelope.getSender());
    GroupMember receiver = GroupMember.decode(envelope.getReceiver());
    completeBootstrap(envelope.getClusterId());
    boolean foreign =
        !getClusterId().isEmpty()
            && !envelope.getClusterId().isEmpty()
            && !getClusterId().equals(envelope.getClusterId());
    if (closed || foreign || getPhase() == Phase.PREPARED || getPhase() == Phase.REPLACED) {
      return;
    }
    if (localMember == null || !localMember.address().equals(receiver.address())) {
      if (store != null) {
        throw new MalformedDataException(
            "envelope is for address %s, but this directory belongs to manager %s"
                .formatted(receiver.address(), localMember));
      }
      localMember = new GroupMember(loop.getRandom().nextLong(), receiver.address());
    }
    if (peers.recordNonce(sender.address(), envelope.getSenderNonce())) {
      requestBroadcast();
    }
    if (envelope.hasReport()) {
      handleReport(sender, envelope);
    } else if (receiver.equals(localMember) && envelope.hasRpc()) {
      handleRpc(sender, envelope);
    } else if (receiver.equals(localMember)
        && envelope.getBarrierResult().getProcessId() == getProcessId()) {
      handleBarrierResult(envelope);
    }
  }

  private void handleRpc(GroupMember sender, Envelope envelope) {
    // A vote request from before a peer's restart may hold a vote that the peer has forgotten.
    boolean staleCandidacy =
        envelope.getRpc().hasVoteRequest()
            && !envelope.getReceiverNonce().equals(peers.getLocalNonce());
    if (replica != null && !staleCandidacy && isAllowedByRecovery(envelope.getRpc())) {
      replica.handleRpc(sender, envelope.getRpc());
      if (recovery != null) {
        loop.defer(this::finishRecoveryIfCaughtUp);
      }
    }
  }

  /** Applies to this member's own candidacy as to any other. */
  private boolean isAllowedByRecovery(RaftProto.Rpc rpc) {
    if (recovery == null || !(rpc.hasVoteRequest() || rpc.hasPreVoteRequest())) {
      return true;
    }
    return recovery.canVoteFor(
        rpc.hasVoteRequest() ? rpc.getVoteRequest().getLastPosition() : rpc.getPreVoteRequest());
  }

  private void handleReport(GroupMember sender, Envelope envelope) {
    RaftProto.Report report = envelope.getReport();
    if (envelope.getReceiverNonce().getProcessId() == getProcessId()) {
      peers.recordReport(sender, report);
      raiseTerm(report.getFenceTerm());
      if (replica != null) {
        replica.observeTerm(sender, report.getTerm());
      }
      if (supervisor != null) {
        supervisor.handleReport(sender, envelope.getSenderNonce().getProcessId(), report);
      }
      advanceRecovery();
    }
    if (!report.getReply() && !reportTargets.contains(sender.address())) {
      // Deferred like a broadcast, so that the report covers the vote requests accepted before this
      // envelope.
      loop.defer(() -> sendReport(sender.address(), createReport().setReply(true).build()));
    }
  }

  private void handleBarrierResult(Envelope envelope) {
    RaftProto.BarrierResult result = envelope.getBarrierResult();
    if (store != null) {
      store.checkLeaderPosition(GroupMember.decode(envelope.getSender()), result.getPosition());
      if (result.hasComparedPosition()) {
        store.checkLeaderPosition(
            GroupMember.decode(envelope.getSender()), result.getComparedPosition());
      }
    }
    if (result.getReplaced() && store != null) {
      stopReplica();
      recovery = null;
      store.markReplaced();
      logReplacement();
    } else if (result.getRemoved()) {
      discardStore("was removed from the manager group");
    } else if (replica == null) {
      if (storeUnreadable) {
        LOGGER.warn(
            "The unreadable store is renamed to {}; this manager copies the state from the others",
            RaftLogFile.DAMAGED_NAME);
        renameStoreFile(RaftLogFile.DAMAGED_NAME);
      }
      if (store == null) {
        store =
            DurableRaftStore.create(
                file,
                RaftProto.Identity.newBuilder()
                    .setDefinition(result.getDefinition())
                    .setMember(envelope.getReceiver())
                    .setActive(true)
                    .build());
        startRecovery(store);
      }
      store.recordElection(result.getPosition().getTerm(), envelope.getSender());
      Objects.requireNonNull(recovery).recordBarrier(result.getPosition());
      advanceRecovery();
    }
  }

  private void startRecovery(DurableRaftStore activeStore) {
    RaftProto.Identity identity = activeStore.getIdentity();
    localMember = GroupMember.decode(identity.getMember());
    recovery = new StartupRecovery(localMember, loop.getNanos());
    if (replicatedState == null) {
      replicatedState = new ReplicatedState(stateMachine, identity.getDefinition(), failureLatch);
      replicatedState.previewLog(activeStore);
      previewedPosition = activeStore.getLastPosition();
      clusterListener.accept(UUID.fromString(getClusterId()));
    }
  }

  /** An applied entry of a later term also decides the previewed entries behind it. */
  private void endPreviewIfApplied() {
    if (previewedPosition == null || store == null || replicatedState == null) {
      return;
    }
    RaftProto.Position position = store.getPosition(replicatedState.getAppliedIndex());
    if (position.getIndex() == replicatedState.getAppliedIndex()
        && LogCodec.POSITION_ORDER.compare(position, previewedPosition) >= 0) {
      previewedPosition = null;
      stateMachine.endPreview();
    }
  }

  private void advanceRecovery() {
    if (recovery == null || store == null) {
      return;
    }
    recovery.advanceColdStart(collectReports(), loop.getNanos());
    raiseTerm(recovery.getFenceTerm());
    if (replica == null && recovery.canRunRaft()) {
      // A sole voter elects itself without a vote request, so the vote floor would not stop it.
      if (isSoleVoter(store) && !recovery.isCaughtUp(store.getLastPosition())) {
        discardStore("has a store from before the other voters joined");
        return;
      }
      replica =
          new RaftReplica(
              loop,
              store,
              Objects.requireNonNull(replicatedState),
              failureLatch,
              snapshotInterval,
              this);
    }
    finishRecoveryIfCaughtUp();
  }

  private List<MemberReport> collectReports() {
    List<MemberReport> reports = new ArrayList<>(peers.getReports());
    reports.add(new MemberReport(Objects.requireNonNull(localMember), createReport().build()));
    return reports;
  }

  private static boolean isSoleVoter(DurableRaftStore store) {
    return store
        .getLastMemberships()
        .getFirst()
        .getVotersList()
        .equals(List.of(store.getIdentity().getMember()));
  }

  private void finishRecoveryIfCaughtUp() {
    if (recovery != null && store != null && recovery.isCaughtUp(store.getLastPosition())) {
      LOGGER.info(
          "Manager {} of cluster {} is current at log index {}",
          localMember,
          getClusterId(),
          store.getLastPosition().getIndex());
      recovery = null;
      requestBroadcast();
    }
  }

  private void raiseTerm(int term) {
    if (store == null || term <= store.getTerm()) {
      return;
    }
    if (replica == null) {
      store.raiseTerm(term);
    } else {
      replica.raiseTerm(term);
    }
    requestBroadcast();
  }

  private static void logReplacement() {
    LOGGER.warn(
        "This manager was replaced and takes no further part in its group. Stop it, and start no"
            + " empty manager at its address except to add it with `tenure manager replace`");
  }

  private void discardStore(String cause) {
    LOGGER.warn(
        "Member {} {} and renames its store to {}. It rejoins under a new id",
        localMember,
        cause,
        RaftLogFile.REMOVED_NAME);
    stopReplica();
    store = null;
    recovery = null;
    localMember =
        new GroupMember(loop.getRandom().nextLong(), Objects.requireNonNull(localMember).address());
    reportTargets.clear();
    renameStoreFile(RaftLogFile.REMOVED_NAME);
  }

  private void renameStoreFile(String newName) {
    storeUnreadable = false;
    try {
      file.renameFile(newName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopReplica() {
    if (replica != null) {
      replica.stop();
      replica = null;
    }
  }

  /**
   * Sends a report to the peers after Raft has handled every message of this iteration, which takes
   * two deferrals.
   */
  private void requestBroadcast() {
    if (!broadcastPending) {
      broadcastPending = true;
      loop.defer(() -> loop.defer(this::broadcastReport));
    }
  }

  private void broadcastReport() {
    broadcastPending = false;
    if (recovery != null || replica != null) {
      RaftProto.Report report = createReport().build();
      reportTargets = findReportTargets(report);
      reportTargets.forEach(address -> sendReport(address, report));
    }
  }

  /**
   * Returns the managers that this one knows of. Its store may be old, so until it is current it
   * also uses the memberships of its peers.
   */
  private Set<Address> findReportTargets(RaftProto.Report localReport) {
    List<RaftProto.Report> reports = new ArrayList<>(List.of(localReport));
    peers.getReports().forEach(entry -> reports.add(entry.report()));
    Set<RaftProto.Member> members =
        new LinkedHashSet<>(localReport.getMemberships(0).getMembersList());
    for (RaftProto.Report report : reports) {
      if (report.hasLeader()) {
        members.add(report.getLeader());
      }
      if (recovery != null) {
        report
            .getMembershipsList()
            .forEach(membership -> members.addAll(membership.getMembersList()));
      }
    }
    Set<Address> targets =
        new LinkedHashSet<>(supervisor == null ? List.of() : getManagerAddresses());
    members.forEach(member -> targets.add(Address.parse(member.getAddress())));
    targets.remove(Objects.requireNonNull(localMember).address());
    return targets;
  }

  private RaftProto.Report.Builder createReport() {
    var report =
        RaftProto.Report.newBuilder()
            .setPhase(getPhase())
            .setMaxFeatureLevel(ClusterMode.MAX_FEATURE_LEVEL)
            .setAccessFileHash(reportSupplier.get().getSecurity().getAccessFileHash())
            .setSecurityError(reportSupplier.get().getSecurity().getError())
            .putAllSettings(reportSupplier.get().getSettingsMap())
            .setVersion(reportSupplier.get().getVersion())
            .setReusesNodeIds(true)
            .setSupportsSites(true)
            .setAcceptsHeartbeats(true)
            .setFenceTerm(recovery == null ? 0 : recovery.getFenceTerm())
            .addAllLostMembers(recovery == null ? List.of() : recovery.getLostMembers());
    if (store != null && !closed) {
      store.flush();
      report
          .setTerm(store.getTerm())
          .setLastPosition(store.getLastPosition())
          .setCommittedPosition(store.getCommittedPosition())
          .addAllMemberships(store.getLastMemberships());
    }
    GroupMember leader = replica == null ? null : replica.getLeader();
    return leader == null ? report : report.setLeader(GroupMember.encode(leader));
  }

  private void sendReport(Address address, RaftProto.Report report) {
    sendEnvelope(new GroupMember(0, address), Envelope.newBuilder().setReport(report));
  }

  private void sendEnvelope(GroupMember receiver, Envelope.Builder envelope) {
    if (!closed && getPhase() != Phase.REPLACED) {
      links.sendEnvelope(
          receiver.address(),
          envelope
              .setClusterId(getClusterId())
              .setSender(GroupMember.encode(Objects.requireNonNull(localMember)))
              .setReceiver(GroupMember.encode(receiver))
              .setSenderNonce(peers.getLocalNonce())
              .setReceiverNonce(peers.getNonce(receiver.address()))
              .build());
    }
  }
}
