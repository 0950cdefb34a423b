package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.AdminAudit;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.NodeRules;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.placement.PlacementPlanner;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.AffectedPartitions;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.LifecycleChange;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.LossDeclared;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.StateCheck;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Slots;
import io.tenure.protocol.map.ClockIndex;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Answers operators' requests on the leader. */
final class AdminHandler {
  private static final long REPORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int PAGE_PARTITIONS = 1_024;

  private final EventLoop loop;
  private final ClusterState state;
  private final NodeLinks links;
  private final ChangeQueue queue;
  private final PartitionRecovery recovery;
  private final StatusCollector statusCollector;
  private final FeatureUpgrade upgrade;
  private final PlacementPlanner planner;
  private final SiteController site;
  private final SiteCommands siteCommands;

  AdminHandler(
      EventLoop loop,
      ClusterState state,
      NodeLinks links,
      ChangeQueue queue,
      PartitionRecovery recovery,
      StatusCollector statusCollector,
      FeatureUpgrade upgrade,
      PlacementPlanner planner,
      SiteController site) {
    this.site = site;
    this.siteCommands = new SiteCommands(state, site);
    this.planner = planner;
    this.loop = loop;
    this.state = state;
    this.links = links;
    this.queue = queue;
    this.recovery = recovery;
    this.statusCollector = statusCollector;
    this.upgrade = upgrade;
  }

  /**
   * Answers {@code payload}. It comes from a client, so an invalid one must not close the
   * forwarding node's link.
   */
  void handleRequest(byte[] payload, Consumer<AdminReply> callback) {
    AdminRequest request;
    try {
      request = ManagerMessages.parseAdminRequest(payload);
    } catch (IllegalArgumentException e) {
      replyError(callback, ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      return;
    }
    dispatchRequest(
        request,
        reply -> {
          if (AdminAudit.isChange(request)) {
            AdminAudit.recordOutcome(request, reply);
          }
          callback.accept(reply);
        });
  }

  private void dispatchRequest(AdminRequest request, Consumer<AdminReply> callback) {
    switch (request.getKindCase()) {
      case STATUS ->
          callback.accept(
              AdminReply.newBuilder().setStatus(statusCollector.collectStatus()).build());
      case LIFECYCLE ->
          resolveNode(
              request.getLifecycle().getNodeName(),
              callback,
              nodeId -> changeLifecycle(nodeId, request.getLifecycle(), callback));
      case DECLARE_LOST ->
          resolveNode(
              request.getDeclareLost(),
              callback,
              nodeId -> declareLost(nodeId, links.isLinked(nodeId), callback));
      case DECLARE_STORES_LOST ->
          resolveNode(
              request.getDeclareStoresLost(),
              callback,
              nodeId -> declareLost(nodeId, /* storesOnly= */ true, callback));
      case LIST_CANDIDATES -> listCandidates(request.getListCandidates(), callback);
      case LIST_AFFECTED_PARTITIONS ->
          listAffectedPartitions(request.getListAffectedPartitions(), callback);
      case RECOVER -> forceRecovery(request.getRecover(), callback);
      case RESTORE -> changeRestoreId(request.getRestore(), callback);
      case REGISTER_CONSUMER ->
          registerConsumer(request.getRegisterConsumer(), request.getConsumerNameHash(), callback);
      case ALLOW_NEW_CONSUMERS ->
          submitChange(Change.newBuilder().setNewConsumersAllowed(true), () -> true, callback);
      case FINALIZE_UPGRADE -> finalizeUpgrade(request.getFinalizeUpgrade(), callback);
      case GATEWAY_REPORT -> {
        statusCollector.recordGateway(request.getGatewayReport());
        callback.accept(
            request.getGatewayReport().getRevocationsHash() == state.getRevocationsHash()
                ? AdminReply.getDefaultInstance()
                : AdminReply.newBuilder().setRevocations(state.getRevocations()).build());
      }
      case SITE -> siteCommands.handleRequest(request.getSite(), callback);
      case SITE_EXCHANGE -> site.handleExchange(request.getSiteExchange(), callback);
      case START_BACKUP, DECLARE_HISTORY_LOST, KIND_NOT_SET ->
          replyError(callback, ErrorCode.INVALID_ARGUMENT, "admin request has an unknown kind");
    }
  }

  private void resolveNode(String name, Consumer<AdminReply> callback, IntConsumer onFound) {
    int nodeId = state.findNodeId(name);
    if (nodeId == PartitionConfig.NO_NODE) {
      replyError(
          callback,
          ErrorCode.INVALID_ARGUMENT,
          "no node is named '%s'; `tenure status` lists the nodes".formatted(name));
    } else {
      onFound.accept(nodeId);
    }
  }

  private void declareLost(int nodeId, boolean storesOnly, Consumer<AdminReply> callback) {
    LossDeclared.Builder declared = LossDeclared.newBuilder().setStoresOnly(storesOnly);
    Set<Member> members = new LinkedHashSet<>();
    for (PartitionConfig config : state.getConfigsOfNode(nodeId)) {
      Member member = config.findInSync(nodeId);
      if (member != null && (!storesOnly || state.isOnOtherStore(member))) {
        declared.addPartitions(config.partition());
        members.add(member);
      }
    }
    if (storesOnly && members.isEmpty()) {
      replyError(
          callback,
          ErrorCode.CONDITION_FAILED,
          ("node '%s' is running and connected to the manager, and no partition waits for an"
                  + " earlier data directory of it, so it cannot be declared lost")
              .formatted(state.getNodeName(nodeId)));
      return;
    }
    Collection<Member> lostMembers = storesOnly ? members : List.of(state.getMember(nodeId));
    submitChanges(
        lostMembers.stream()
            .map(
                member ->
                    Change.newBuilder()
                        .setLossDeclaration(ManagerMessages.toMemberId(member))
                        .setStoreOnly(storesOnly)
                        .build())
            .toList(),
        () ->
            storesOnly
                ? members.stream().allMatch(state::isDeclaredLost)
                : state.isLostForGood(nodeId),
        reply ->
            callback.accept(
                reply.hasError()
                    ? reply
                    : AdminReply.newBuilder().setLossDeclared(declared).build()));
  }

  private void changeLifecycle(
      int nodeId, LifecycleRequest request, Consumer<AdminReply> callback) {
    NodeLifecycle lifecycle = request.getLifecycle();
    if (lifecycle == NodeLifecycle.UNRECOGNIZED) {
      replyError(
          callback,
          ErrorCode.INVALID_ARGUMENT,
          "lifecycle %d is unknown".formatted(request.getLifecycleValue()));
      return;
    }
    String error = new NodeRules(state).findLifecycleRefusal(nodeId, lifecycle);
    if (error == null && lifecycle == NodeLifecycle.DRAINING) {
      error = planner.findDrainRefusal(nodeId, loop.getNanos());
    }
    if (error != null) {
      replyError(callback, ErrorCode.CONDITION_FAILED, error);
      return;
    }
    NodeSession session = links.findLinkedSession(nodeId);
    if (lifecycle == NodeLifecycle.REMOVED
        && session != null
        && session.replicas.getStoredReplicaCount() > 0) {
      replyError(
          callback,
          ErrorCode.UNAVAILABLE,
          ("node '%s' still stores %d replicas, which may have the last copy of some feed history;"
                  + " `tenure status` shows which partitions lack it")
              .formatted(request.getNodeName(), session.replicas.getStoredReplicaCount()));
      return;
    }
    submitChange(
        Change.newBuilder()
            .setLifecycle(LifecycleChange.newBuilder().setNodeId(nodeId).setLifecycle(lifecycle)),
        () -> state.getNode(nodeId).getLifecycle() == lifecycle,
        callback);
  }

  private void finalizeUpgrade(int level, Consumer<AdminReply> callback) {
    String refusal = upgrade.findFinalizeRefusal(level);
    if (refusal != null) {
      replyError(callback, ErrorCode.CONDITION_FAILED, refusal);
      return;
    }
    submitChange(
        Change.newBuilder().setFeatureLevel(level),
        () -> state.getFeatureLevel() >= level,
        callback);
  }

  private void changeRestoreId(RestoreChange change, Consumer<AdminReply> callback) {
    if (!state.acceptsBackup(change.getManifestHash())) {
      replyError(
          callback,
          ErrorCode.CONDITION_FAILED,
          "a restore of another backup or time has started in this cluster; complete that, or"
              + " create a new cluster");
      return;
    }
    // Only the run with the current id can have completed the restore.
    boolean current = state.getMap().getMode().restoreId() == change.getExpectedId();
    submitChange(
        Change.newBuilder().setRestore(change),
        () -> current && state.getMap().getMode().restoreId() == change.getNextId(),
        callback);
  }

  private void registerConsumer(int slot, long nameHash, Consumer<AdminReply> callback) {
    if (slot < 0 || slot >= Slots.SLOT_COUNT) {
      replyError(
          callback,
          ErrorCode.INVALID_ARGUMENT,
          "slot is %d; the limit is 0 to %d".formatted(slot, Slots.SLOT_COUNT - 1));
    } else if (!state.isPlaced()) {
      replyError(callback, ErrorCode.UNAVAILABLE, "the cluster has no partitions yet");
    } else if (state.getSite().getRole() != SiteRoleCode.SITE_ACTIVE) {
      replyError(callback, ErrorCode.UNAVAILABLE, "the site is not active");
    } else {
      submitChange(
          Change.newBuilder().setConsumerSlot(slot).setConsumerNameHash(nameHash),
          () -> true,
          reply ->
              callback.accept(
                  reply.hasError()
                      ? reply
                      : AdminReply.newBuilder()
                          .setConsumerLoss(state.getConsumers().describeLoss(slot, nameHash))
                          .build()));
    }
  }

  private void listCandidates(int partition, Consumer<AdminReply> callback) {
    AdminReply refusal = findRecoveryRefusal(partition);
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    PartitionConfig config = state.getConfig(partition);
    requestCheckedReports(
        config.assigned().stream()
            .collect(Collectors.toMap(nodeId -> nodeId, _ -> List.of(partition))),
        () ->
            callback.accept(
                AdminReply.newBuilder().setCandidates(collectCandidates(config)).build()));
  }

  private void listAffectedPartitions(int firstPartition, Consumer<AdminReply> callback) {
    AdminReply refusal = findRequestRefusal(firstPartition);
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    List<PartitionConfig> configs = new ArrayList<>();
    Map<Integer, List<Integer>> partitionsByNodeId = new TreeMap<>();
    int partition = firstPartition;
    for (; partition < state.getPartitionCount() && configs.size() < PAGE_PARTITIONS; partition++) {
      PartitionConfig config = state.findConfig(partition);
      if (config != null
          && (recovery.isLastMemberDamaged(config) || findRecoveryRefusal(partition) == null)) {
        configs.add(config);
        for (int nodeId : config.assigned()) {
          partitionsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partition);
        }
      }
    }
    AffectedPartitions.Builder page =
        AffectedPartitions.newBuilder().setNextPartition(partition % state.getPartitionCount());
    requestCheckedReports(
        partitionsByNodeId,
        () -> {
          for (PartitionConfig config : configs) {
            page.addPartitions(
                collectCandidates(config).toBuilder().setRefusal(describeRefusal(config)));
          }
          callback.accept(AdminReply.newBuilder().setAffectedPartitions(page).build());
        });
  }

  /**
   * The first request starts the checks of the rows, and the second gets the short ones' results.
   */
  private void requestCheckedReports(
      Map<Integer, List<Integer>> partitionsByNodeId, Runnable onWaited) {
    Runnable request =
        () ->
            partitionsByNodeId.forEach(
                (nodeId, partitions) ->
                    recovery.requestPositions(nodeId, partitions, /* checkState= */ true));
    request.run();
    loop.schedule(
        REPORT_WAIT_NANOS / 2,
        () -> {
          request.run();
          // The forced recovery that may follow needs the standby's answer (S8).
          var _ = site.checkNotPromoted(loop.getNanos());
        });
    loop.schedule(REPORT_WAIT_NANOS, onWaited);
  }

  /** Returns an empty text if the candidate with the newest record can be promoted. */
  private String describeRefusal(PartitionConfig config) {
    AdminReply refusal = findRecoveryRefusal(config.partition());
    if (refusal != null) {
      return refusal.getError().getMessage();
    }
    return config.assigned().stream()
        .filter(
            nodeId ->
                links.isLinked(nodeId)
                    && (!state.isUp(nodeId) || recovery.findReport(config, nodeId) == null))
        .map(
            nodeId ->
                "%s runs and may have the newest record, but has not reported yet; repeat the command"
                    .formatted(state.getNodeName(nodeId)))
        .findFirst()
        .orElseGet(() -> CandidateChecks.findRefusal(collectCandidates(config), 0));
  }

  private RecoveryCandidates collectCandidates(PartitionConfig config) {
    List<RecoveryCandidates.Candidate> candidates = new ArrayList<>();
    for (int nodeId : config.assigned()) {
      RecoveryCandidates.Candidate.Builder candidate =
          RecoveryCandidates.Candidate.newBuilder()
              .setNodeName(state.getNodeName(nodeId))
              .setInSync(state.isIntact(config, nodeId));
      Member listed = config.findInSync(nodeId);
      candidate.setStoreAbsent(listed != null && state.isStoreAbsent(listed));
      PositionReport report = recovery.findReport(config, nodeId);
      if (report != null && state.isUp(nodeId) && links.isLinked(nodeId)) {
        candidate.setReport(report);
      }
      candidates.add(candidate.build());
    }
    candidates.sort(
        Comparator.comparing(RecoveryCandidates.Candidate::hasReport)
            .thenComparing(candidate -> ManagerMessages.toPosition(candidate.getReport()))
            .thenComparing(
                candidate -> candidate.getReport().getStateCheck() == StateCheck.STATE_INTACT)
            .thenComparing(RecoveryCandidates.Candidate::getInSync)
            .reversed());
    return RecoveryCandidates.newBuilder()
        .setEpoch(config.epoch())
        .setPartition(config.partition())
        .addAllCandidates(candidates)
        .setAwaitsOnlyStores(recovery.awaitsOnlyStores(config))
        .build();
  }

  private void forceRecovery(ForcedRecovery request, Consumer<AdminReply> callback) {
    int partition = request.getPartition();
    AdminReply refusal = findRecoveryRefusal(partition);
    if (refusal == null && request.getComparedMembersCount() > 0) {
      refusal = findStaleListingRefusal(request);
    }
    if (refusal == null) {
      refusal = findDamagedChoiceRefusal(request);
    }
    if (refusal != null) {
      callback.accept(refusal);
      return;
    }
    long baseIndex = state.getConfig(partition).generationIndex();
    long primaryEpoch = state.getConfig(partition).primaryEpoch();
    Member member = ManagerMessages.toMember(request.getMember());
    PositionReport report = recovery.findReport(state.getConfig(partition), member.nodeId());
    if (!recovery.isAllowedByStandby(partition)
        || (report == null && SiteRecords.isAttached(state.getSite()))) {
      replyError(
          callback,
          ErrorCode.UNAVAILABLE,
          "the standby has not confirmed yet that it was not promoted; repeat the command, or see"
              + " `tenure site status`");
      return;
    }
    submitChange(
        Change.newBuilder()
            .setForcedRecovery(
                request.toBuilder()
                    .setReport(report == null ? PositionReport.getDefaultInstance() : report)
                    .setClockIndex(selectClockIndex(request))
                    .setLimitIndex(state.getConfig(partition).window().limitIndex())
                    .setPrimaryDamaged(recovery.isLastMemberDamaged(state.getConfig(partition)))),
        () ->
            (SiteRecords.isStandby(state.getSite())
                    ? state.getConfig(partition).primaryEpoch() > primaryEpoch
                    : state.getConfig(partition).generationIndex() > baseIndex)
                && state.getConfig(partition).primary().equals(member),
        callback);
  }

  private @Nullable AdminReply findDamagedChoiceRefusal(ForcedRecovery request) {
    RecoveryCandidates listing = collectCandidates(state.getConfig(request.getPartition()));
    for (int index = 0; index < listing.getCandidatesCount(); index++) {
      String refusal = CandidateChecks.findRefusal(listing, index);
      if (!refusal.isEmpty()
          && listing.getCandidates(index).getReport().getSender().equals(request.getMember())) {
        return ManagerMessages.createErrorReply(ErrorCode.CONDITION_FAILED, refusal);
      }
    }
    return null;
  }

  /**
   * Returns the earlier of the operator's and this leader's clock index, so that one fast clock
   * cannot pass a later restore (R15). A clock behind the reported indexes is ignored.
   */
  private long selectClockIndex(ForcedRecovery request) {
    long highestIndex =
        Math.max(
            request.getHighestIndex(), state.getConfig(request.getPartition()).generationIndex());
    return LongStream.of(
            request.getClockIndex(), ClockIndex.toIndex(Instant.ofEpochMilli(loop.getWallMillis())))
        .filter(clockIndex -> clockIndex > highestIndex)
        .min()
        .orElse(0);
  }

  /** A replica's return does not change the epoch, so {@code base_epoch} cannot detect it. */
  private @Nullable AdminReply findStaleListingRefusal(ForcedRecovery request) {
    for (int nodeId : state.getConfig(request.getPartition()).assigned()) {
      MemberId member = ManagerMessages.toMemberId(state.getMember(nodeId));
      if (links.isLinked(nodeId) && !request.getComparedMembersList().contains(member)) {
        return ManagerMessages.createErrorReply(
            ErrorCode.CONDITION_FAILED,
            ("node '%s' has returned since the candidates of partition %d were listed, and may have"
                    + " a newer record; repeat the command")
                .formatted(state.getNodeName(nodeId), request.getPartition()));
      }
    }
    return null;
  }

  private @Nullable AdminReply findRequestRefusal(int partition) {
    if (partition < 0 || partition >= state.getPartitionCount()) {
      return ManagerMessages.createErrorReply(
          ErrorCode.INVALID_ARGUMENT,
          "partition is %d; the limit is 0 to %d"
              .formatted(partition, state.getPartitionCount() - 1));
    }
    if (links.isInGracePeriod()) {
      return ManagerMessages.createErrorReply(
          ErrorCode.UNAVAILABLE,
          "the manager leader has just started and may not have heard every node; retry in a few"
              + " seconds");
    }
    return null;
  }

  private @Nullable AdminReply findRecoveryRefusal(int partition) {
    AdminReply refusal = findRequestRefusal(partition);
    if (refusal != null) {
      return refusal;
    }
    PartitionConfig config = state.findConfig(partition);
    if (config != null && recovery.isLastMemberDamaged(config)) {
      return findDamageRefusal(config);
    }
    String reason;
    if (config == null) {
      reason = "it has not been placed";
    } else if (recovery.hasReachableMember(config)) {
      reason = "a running in-sync replica has all of its data";
    } else if (recovery.canRecoverFromReports(config)) {
      reason =
          "its in-sync replicas have restarted, one with its data, so it recovers automatically";
    } else {
      return null;
    }
    return ManagerMessages.createErrorReply(
        ErrorCode.CONDITION_FAILED,
        "partition %d needs no forced recovery: %s".formatted(partition, reason));
  }

  /**
   * A forced recovery deletes the damaged keys, so it is refused while another member may have
   * them.
   */
  private @Nullable AdminReply findDamageRefusal(PartitionConfig config) {
    List<String> intactNames =
        config.inSync().stream()
            .filter(member -> !member.equals(config.primary()))
            .filter(member -> state.isIntact(member) && !state.isLostForGood(member.nodeId()))
            .map(member -> state.getNodeName(member.nodeId()))
            .toList();
    return intactNames.isEmpty()
        ? null
        : ManagerMessages.createErrorReply(
            ErrorCode.CONDITION_FAILED,
            ("the only running in-sync replica of partition %d, on node '%s', has damaged state, so"
                    + " no other can be built from it. %s may have the damaged keys. Start it; or"
                    + " stop it, run `tenure node declare-lost`, and repeat this command, which"
                    + " deletes those keys")
                .formatted(
                    config.partition(),
                    state.getNodeName(config.primary().nodeId()),
                    String.join(" or ", intactNames)));
  }

  private void submitChange(
      Change.Builder change, BooleanSupplier tookEffect, Consumer<AdminReply> callback) {
    submitChanges(List.of(change.build()), tookEffect, callback);
  }

  private void submitChanges(
      List<Change> changes, BooleanSupplier tookEffect, Consumer<AdminReply> callback) {
    queue.submitChanges(
        changes,
        applied -> {
          if (!applied) {
            replyError(
                callback,
                ErrorCode.OUTCOME_UNKNOWN,
                "the manager could not confirm the change; check `tenure status`");
          } else if (tookEffect.getAsBoolean()) {
            callback.accept(AdminReply.newBuilder().setMapVersion(state.getVersion()).build());
          } else {
            replyError(
                callback,
                ErrorCode.CONDITION_FAILED,
                "the request does not apply to map version %d; run the command again"
                    .formatted(state.getVersion()));
          }
        });
  }

  private static void replyError(Consumer<AdminReply> callback, ErrorCode code, String message) {
    callback.accept(ManagerMessages.createErrorReply(code, message));
  }
}
