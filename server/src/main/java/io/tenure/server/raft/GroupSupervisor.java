package io.tenure.server.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.report.RaftGroupMembers;
import io.tenure.runtime.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's duties to its group, for one term: it commits start barriers, and changes the
 * membership until each manager address has one voter with a current store.
 */
final class GroupSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);

  private final GroupMember localMember;
  private final RaftReplica replica;
  private final ReplicatedState replicatedState;
  private final PeerReports peers;
  private final BiConsumer<GroupMember, RaftProto.BarrierResult> resultSender;
  private final Map<Address, Barrier> barriersByAddress = new HashMap<>();

  /** A barrier for one process; {@code result} is null until it commits. */
  private record Barrier(
      GroupMember member, long processId, RaftProto.@Nullable BarrierResult result) {}

  GroupSupervisor(
      GroupMember localMember,
      RaftReplica replica,
      ReplicatedState replicatedState,
      PeerReports peers,
      BiConsumer<GroupMember, RaftProto.BarrierResult> resultSender) {
    this.localMember = localMember;
    this.replica = replica;
    this.replicatedState = replicatedState;
    this.peers = peers;
    this.resultSender = resultSender;
  }

  void handleReport(GroupMember sender, long processId, RaftProto.Report report) {
    RaftProto.Phase phase = report.getPhase();
    // A removal is also announced after a barrier, because a deposed leader may not know a new
    // member.
    boolean barrierNeeded =
        replica.getCommittedMembers().contains(sender)
            ? phase == RaftProto.Phase.EMPTY || phase == RaftProto.Phase.WAITING
            : phase != RaftProto.Phase.EMPTY;
    if (barrierNeeded) {
      answerWithBarrier(sender, processId, report.getCommittedPosition().getIndex());
    }
    if (!replica.isReconfiguring()) {
      reconcileMembership();
    }
  }

  private void answerWithBarrier(GroupMember member, long processId, long comparedIndex) {
    Barrier barrier = barriersByAddress.get(member.address());
    if (barrier != null && barrier.member().equals(member) && barrier.processId() == processId) {
      RaftProto.BarrierResult result = barrier.result();
      if (result == null) {
        return;
      } else if (result.getRemoved() == isRemoved(member)
          && result.getReplaced() == isReplaced(member)) {
        resultSender.accept(member, result);
        return;
      }
    }
    Barrier pendingBarrier = new Barrier(member, processId, null);
    barriersByAddress.put(member.address(), pendingBarrier);
    replica.replicate(
        ReplicatedState.NO_OP,
        position -> {
          var result =
              RaftProto.BarrierResult.newBuilder()
                  .setProcessId(processId)
                  .setPosition(position)
                  .setComparedPosition(
                      replica.getPosition(Math.min(comparedIndex, position.getIndex())))
                  .setRemoved(isRemoved(member))
                  .setReplaced(isReplaced(member))
                  .setDefinition(replicatedState.getDefinition())
                  .build();
          barriersByAddress.replace(
              member.address(), pendingBarrier, new Barrier(member, processId, result));
          resultSender.accept(member, result);
        },
        () -> barriersByAddress.remove(member.address(), pendingBarrier));
  }

  private boolean isRemoved(GroupMember member) {
    return !replica.getCommittedMembers().contains(member);
  }

  private boolean isReplaced(GroupMember member) {
    return isRemoved(member) && !replicatedState.getManagerAddresses().contains(member.address());
  }

  /** Starts at most one change: a promotion, else an addition, else a removal. */
  private void reconcileMembership() {
    List<Address> addresses = replicatedState.getManagerAddresses();
    List<GroupMember> members = replica.getCommittedMembers();
    List<GroupMember> voters = replica.getCommittedVoters();
    List<GroupMember> currentPeers = peers.getMembersInPhase(RaftProto.Phase.CURRENT);
    List<GroupMember> joiners =
        peers.getMembersInPhase(RaftProto.Phase.EMPTY).stream()
            .filter(peer -> addresses.contains(peer.address()) && !members.contains(peer))
            .toList();
    // A replaced voter stays until its successor votes, so that the group still survives a bad
    // disk.
    boolean surplusVoterExists = voters.size() > addresses.size();
    List<GroupMember> obsoleteMembers =
        members.stream()
            .filter(
                member ->
                    (!addresses.contains(member.address())
                            && (surplusVoterExists || !voters.contains(member)))
                        || containsAddress(joiners, member.address())
                        || replica.isRolledBack(member))
            .toList();

    for (GroupMember member : members) {
      if (!voters.contains(member)
          && currentPeers.contains(member)
          && !obsoleteMembers.contains(member)) {
        changeMembership(member, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        return;
      }
    }
    for (GroupMember joiner : joiners) {
      if (!containsAddress(members, joiner.address())
          && members.size() - voters.size() < RaftGroupMembers.MAX_LEARNER_COUNT) {
        changeMembership(joiner, MembershipChangeMode.ADD_LEARNER);
        return;
      }
    }
    for (GroupMember member : obsoleteMembers) {
      List<GroupMember> remainingLiveVoters =
          voters.stream()
              .filter(
                  voter ->
                      !voter.equals(member)
                          && (voter.equals(localMember) || currentPeers.contains(voter)))
              .toList();
      // The live voters that remain must be a majority both of the new membership and of the full
      // group.
      if (voters.contains(member)
          && remainingLiveVoters.size() <= Math.max(voters.size() - 1, addresses.size()) / 2) {
        continue;
      }
      if (member.equals(localMember)) {
        // A MicroRaft member whose log holds its own removal still counts its own vote, so a
        // successor commits the removal.
        replica.transferLeadership(remainingLiveVoters.getFirst());
      } else {
        changeMembership(member, MembershipChangeMode.REMOVE_MEMBER);
      }
      return;
    }
  }

  private void changeMembership(GroupMember member, MembershipChangeMode mode) {
    LOGGER.info("Changing the manager group: {} {}", mode, member);
    replica.changeMembership(member, mode);
  }

  private static boolean containsAddress(List<GroupMember> members, Address address) {
    return members.stream().anyMatch(member -> member.address().equals(address));
  }
}
