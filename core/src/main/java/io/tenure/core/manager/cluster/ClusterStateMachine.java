package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.LostHistory;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Invariants;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies the manager group's log. Every precondition is checked here, so a change that was planned
 * on outdated state, or is delivered twice, has no effect.
 */
public final class ClusterStateMachine {
  private @Nullable ClusterState state;

  /** Returns the state, or null before the bootstrap command. */
  public @Nullable ClusterState findState() {
    return state;
  }

  public MapChange applyCommand(Command command) {
    if (state == null) {
      Invariants.checkInvariant(
          command.getChangesCount() > 0 && command.getChanges(0).hasBootstrap(),
          "the first command of the manager log is not the bootstrap command");
      state = new ClusterState(command.getChanges(0).getBootstrap());
    }
    BitSet unlinkedNodeIds = new BitSet();
    command.getUnlinkedNodeIdsList().forEach(unlinkedNodeIds::set);
    NodeRules nodeRules = new NodeRules(state);
    ConfigRules configRules = new ConfigRules(state);
    PromotionRules promotionRules =
        new PromotionRules(state, unlinkedNodeIds, command.getFloorCountsHosts());
    StoreRules storeRules = new StoreRules(state);
    command.getCountersList().forEach(storeRules::applyCounter);
    if (command.hasRevocationChange()) {
      state.applyRevocationChange(command.getRevocationChange());
    }
    for (Change change : command.getChangesList()) {
      switch (change.getKindCase()) {
        case REGISTRATION -> nodeRules.applyRegistration(change.getRegistration());
        case REUSING_REGISTRATION ->
            nodeRules.applyReusingRegistration(change.getReusingRegistration());
        case LIVENESS -> nodeRules.applyLiveness(change.getLiveness());
        case SUPPRESSION -> nodeRules.applySuppression(change.getSuppression());
        case FEATURE_LEVEL ->
            state.raiseFeatureLevel(change.getFeatureLevel(), command.getLevelSkipsDepartedNodes());
        case INITIAL_FEATURE_LEVEL -> state.setFeatureLevel(change.getInitialFeatureLevel());
        case LIFECYCLE -> nodeRules.applyLifecycle(change.getLifecycle());
        case LOSS_DECLARATION -> {
          Member member = ManagerMessages.toMember(change.getLossDeclaration());
          if (change.getStoreOnly()) {
            storeRules.applyStoreLoss(member);
          } else {
            nodeRules.applyLossDeclaration(member);
          }
        }
        case ASSIGNMENT -> configRules.applyAssignment(change.getAssignment());
        case PROPOSAL -> configRules.applyProposal(change.getProposal());
        case PROMOTION -> promotionRules.applyPromotion(change.getPromotion());
        case RESTART_PROMOTION ->
            promotionRules.applyRestartPromotion(change.getRestartPromotion());
        case FORCED_RECOVERY -> promotionRules.applyForcedRecovery(change.getForcedRecovery());
        case RESTORE -> state.applyRestoreChange(change.getRestore());
        case CONSUMER_SLOT ->
            state
                .getConsumers()
                .registerConsumer(change.getConsumerSlot(), change.getConsumerNameHash());
        case NEW_CONSUMERS_ALLOWED -> state.getConsumers().allowNewConsumers();
        case SITE -> new SiteRules(state).applyChange(change.getSite());
        case BOOTSTRAP -> {}
        case LOST_HISTORY -> haltOnLostHistory(change.getLostHistory(), state.getVersion());
        case KIND_NOT_SET ->
            throw new IllegalStateException(
                "the manager log has a change of unknown kind after map version "
                    + state.getVersion());
      }
    }

    promotionRules.failOverChangedNodes();

    MapChange mapChange = state.publishChanges();
    if (!mapChange.isEmpty()) {
      state.getLeaderHistory().recordVersion(state.getVersion(), command.getLeaderId());
    }
    return mapChange;
  }

  private static void haltOnLostHistory(LostHistory evidence, long mapVersion) {
    Invariants.checkInvariant(
        false,
        "the managers have lost committed entries (R17): node '%s' has seen map version %d of"
            + " leader id %x, which their history up to version %d lacks. Restart no node, keep"
            + " every manager's data directory, and follow 'Managers lost committed entries' in"
            + " docs/runbook.md",
        evidence.getNodeName(),
        evidence.getMapVersion(),
        evidence.getLeaderId(),
        mapVersion);
  }

  public byte[] takeSnapshot() {
    return state == null ? new byte[0] : state.toSnapshot().toByteArray();
  }

  public void installSnapshot(byte[] snapshot) {
    state =
        snapshot.length == 0
            ? null
            : ClusterState.fromSnapshot(
                ManagerMessages.parseMessage(StateSnapshot.parser(), snapshot));
  }
}
