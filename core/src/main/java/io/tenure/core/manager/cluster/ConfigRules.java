package io.tenure.core.manager.cluster;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Bootstrap;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import java.util.List;

/** The rules for primaries' proposals and for the leader's assignments (R2, R3). */
final class ConfigRules {
  private final ClusterState state;

  ConfigRules(ClusterState state) {
    this.state = state;
  }

  void applyProposal(PrimaryProposal proposal) {
    PartitionConfig config =
        state.findConfigAtEpoch(proposal.getPartition(), proposal.getBaseEpoch());
    Member proposer = ManagerMessages.toMember(proposal.getProposer());
    if (config == null || !proposer.equals(config.primary()) || !state.isCurrent(proposer)) {
      return;
    }
    Member primary = ManagerMessages.toMember(proposal.getPrimary());
    List<Member> inSync = proposal.getInSyncList().stream().map(ManagerMessages::toMember).toList();
    long limitIndex = Math.min(proposal.getLimitIndex(), ClusterSettings.MAX_BASE_INDEX);
    IndexWindow window = new SiteRules(state).boundWindow(config.window().raiseLimit(limitIndex));
    ConfigBuilder builder = new ConfigBuilder(config).setWindow(window);
    if (!isAcceptable(config, primary, inSync)) {
      // The proposal stays pending at the primary until it sees a higher epoch (R1).
      state.putConfig(builder.build());
    } else if (primary.equals(proposer)) {
      if (proposal.getEpochStartSynced() && !SiteRecords.isStandby(state.getSite())) {
        builder.setWindow(window.mergeOldRecoveries());
      }
      state.putConfig(builder.setInSync(inSync).build());
    } else {
      state.putConfig(builder.setInSync(inSync).promoteMember(primary).markHandedOver().build());
    }
  }

  void applyAssignment(Assignment assignment) {
    List<Integer> nodeIds = List.copyOf(assignment.getNodeIdsList());
    if (nodeIds.size() < ClusterSettings.getReplicaCount(state.getSettings().getInitialNodeCount())
        || nodeIds.stream()
                .filter(nodeId -> nodeId >= 0 && nodeId < state.getNodeCount())
                .distinct()
                .count()
            != nodeIds.size()) {
      return;
    }
    if (assignment.getBaseEpoch() == 0 && state.findConfig(assignment.getPartition()) == null) {
      List<Member> members = nodeIds.stream().map(state::getMember).toList();
      Bootstrap settings = state.getSettings();
      long epoch = SiteState.getFirstNumber(state.getSite().getTerm()) + 1;
      PartitionConfig first =
          new PartitionConfig(
              assignment.getPartition(),
              epoch,
              epoch,
              members.getFirst(),
              members,
              nodeIds,
              PartitionConfig.NO_NODE,
              /* handedOver= */ epoch > 1,
              settings.getBaseIndex(),
              settings.getHoldersStopped());
      IndexWindow window =
          settings.getFollowsClockIndex()
              ? IndexWindow.createSmall(first.generationIndex())
              : first.window();
      state.putConfig(first.withRecoveryState(false, new SiteRules(state).boundWindow(window)));
      return;
    }
    PartitionConfig config =
        state.findConfigAtEpoch(assignment.getPartition(), assignment.getBaseEpoch());
    if (config == null) {
      return;
    }
    List<Member> inSync =
        config.inSync().stream().filter(member -> nodeIds.contains(member.nodeId())).toList();
    boolean deletesReplica = !nodeIds.containsAll(config.assigned());
    if (deletesReplica
        && (!inSync.contains(config.primary())
            || inSync.stream().filter(state::isHealthy).count() < ClusterSettings.REPLICA_COUNT)) {
      return;
    }
    state.putConfig(
        new ConfigBuilder(config)
            .setAssigned(nodeIds)
            .setInSync(inSync)
            .setHandoverTarget(assignment.getHandoverTarget())
            .build());
  }

  private boolean isAcceptable(PartitionConfig config, Member primary, List<Member> inSync) {
    return ConfigBuilder.isValidInSyncSet(inSync, primary, config.assigned())
        && inSync.stream()
            .allMatch(member -> config.inSync().contains(member) || state.isCurrent(member))
        && (primary.equals(config.primary())
            || (config.inSync().contains(primary) && state.isHealthy(primary)));
  }
}
