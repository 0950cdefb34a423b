package io.tenure.server.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A running MicroRaft node. This is the only class that uses MicroRaft's internal state, which is
 * safe because the node runs on the caller's event loop.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Outcomes are read from the node's state, and callbacks report
// through the failure latch.
final class RaftReplica {
  private static final int MAX_PENDING_ENTRIES = 1024;

  /** Receives a replica's output. */
  interface Listener {
    void sendRpc(GroupMember receiver, RaftProto.Rpc rpc);

    void onLeadershipChanged(boolean leader);
  }

  private final DurableRaftStore store;
  private final FailureLatch failureLatch;
  private final Listener listener;
  private final RaftScheduler scheduler;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final Map<RaftEndpoint, Long> appendedIndexByFollower = new HashMap<>();
  private final Set<GroupMember> rolledBackFollowers = new HashSet<>();
  private int lastTermWithLeader;
  private boolean leader;

  RaftReplica(
      EventLoop loop,
      DurableRaftStore store,
      ReplicatedState replicatedState,
      FailureLatch failureLatch,
      int snapshotInterval,
      Listener listener) {
    this.store = store;
    this.failureLatch = failureLatch;
    this.listener = listener;
    this.scheduler = new RaftScheduler(loop, this::finishTask);
    this.lastTermWithLeader = store.getTerm();
    this.node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RpcCodec.GROUP_ID)
                .setRestoredState(store.toRestoredState())
                .setConfig(
                    RaftScheduler.createTimingConfig()
                        .setCommitCountToTakeSnapshot(snapshotInterval)
                        .setMaxPendingLogEntryCount(MAX_PENDING_ENTRIES)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(scheduler)
                .setClock(scheduler.withZone(ZoneOffset.UTC))
                .setRandom(new ElectionJitter())
                .setTransport(new FlushingTransport())
                .setStore(store)
                .setStateMachine(replicatedState)
                .build();
    this.state = node.state();
    store.setBeforeSync(scheduler::measureSync);
    node.start();
  }

  void stop() {
    scheduler.stop();
    setLeader(false);
  }

  /** Returns whether this member leads and has committed an entry of its term. */
  boolean isLeader() {
    return leader;
  }

  @Nullable GroupMember getLeader() {
    return (GroupMember) state.leader();
  }

  List<GroupMember> getCommittedMembers() {
    return state.committedGroupMembers().getMembers().stream()
        .map(GroupMember.class::cast)
        .toList();
  }

  List<GroupMember> getCommittedVoters() {
    return state.committedGroupMembers().getVotingMembers().stream()
        .map(GroupMember.class::cast)
        .toList();
  }

  /** See {@link DurableRaftStore#getPosition}. */
  RaftProto.Position getPosition(long index) {
    return store.getPosition(index);
  }

  /** Returns whether a membership change or a leadership transfer is in progress. */
  boolean isReconfiguring() {
    return node.getStatus() != RaftNodeStatus.ACTIVE || state.leadershipTransferState() != null;
  }

  /** Returns whether {@code follower} lacks an entry that it acknowledged to this leader. */
  boolean isRolledBack(GroupMember follower) {
    return rolledBackFollowers.contains(follower);
  }

  /** Commits {@code operation}, and passes its position to {@code onApplied}. */
  void replicate(
      RaftProto.Operation operation, Consumer<RaftProto.Position> onApplied, Runnable onFailure) {
    node.replicate(operation)
        .whenComplete(
            (result, failure) ->
                failureLatch.runGuarded(
                    () -> {
                      updateLeadership();
                      if (failure == null) {
                        onApplied.accept(
                            LogCodec.encodePosition(state.term(), result.getCommitIndex()));
                      } else {
                        onFailure.run();
                      }
                    }));
  }

  void changeMembership(GroupMember member, MembershipChangeMode mode) {
    node.changeMembership(member, mode, state.committedGroupMembers().getLogIndex());
  }

  void transferLeadership(GroupMember successor) {
    node.transferLeadership(successor);
  }

  /** Becomes a follower in {@code term}, unless the current term is at least as high. */
  void raiseTerm(int term) {
    scheduler.execute(
        () -> {
          if (term > state.term()) {
            node.toFollower(term);
          }
        });
  }

  /**
   * Adopts a member's term while there is no leader. MicroRaft ignores the term of a refused
   * pre-vote, so the newest log could otherwise stay unelectable.
   */
  void observeTerm(GroupMember member, int term) {
    if (state.leader() == null && state.isKnownMember(member)) {
      raiseTerm(term);
    }
  }

  /** Skips the rest of the leader timeout if the leader's address is {@code address}. */
  void onConnectionRefused(Address address) {
    GroupMember currentLeader = getLeader();
    if (currentLeader != null
        && state.leaderState() == null
        && currentLeader.address().equals(address)) {
      scheduler.expireLeaderTimeout();
    }
  }

  /**
   * Counts the busy {@code member} as heard, if {@code memberLeader} is this replica's leader too.
   */
  void extendTimeout(GroupMember member, GroupMember memberLeader) {
    if (!memberLeader.equals(state.leader())) {
      return;
    }
    if (member.equals(memberLeader)) {
      node.leaderHeartbeatReceived();
    } else if (state.leaderState() != null) {
      FollowerState follower = state.leaderState().getFollowerStateOrNull(member);
      if (follower != null) {
        follower.responseReceived(/* flowControlSequenceNumber= */ -1, scheduler.millis());
      }
    }
  }

  void handleRpc(GroupMember sender, RaftProto.Rpc rpc) {
    if (rpc.getTerm() >= state.term() && rpc.hasAppend()) {
      store.checkLeaderPosition(sender, rpc.getAppend().getPreviousPosition());
      rpc.getAppend()
          .getEntriesList()
          .forEach(entry -> store.checkLeaderPosition(sender, entry.getPosition()));
    }
    FollowerState follower =
        state.leaderState() == null || rpc.getTerm() != state.term()
            ? null
            : state.leaderState().getFollowerStateOrNull(sender);
    if (follower != null && rpc.hasAppendedIndex()) {
      if (rpc.getAppendedIndex() >= follower.matchIndex()) {
        rolledBackFollowers.remove(sender); // A snapshot has repaired it.
      }
      appendedIndexByFollower.merge(sender, rpc.getAppendedIndex(), Math::max);
      node.handle(
          RpcCodec.decode(
              sender,
              rpc.toBuilder()
                  .setAppendedIndex(Math.min(rpc.getAppendedIndex(), getAcknowledgementLimit()))
                  .build()));
      return;
    }
    if (follower != null
        && follower.matchIndex() > 0
        && rpc.getRejectedNextIndex() == follower.matchIndex() + 1) {
      rolledBackFollowers.add(sender);
    }
    node.handle(RpcCodec.decode(sender, rpc));
  }

  /**
   * Returns the highest acknowledged index that MicroRaft may see. With 4 or 6 voters it commits on
   * half of them, and that half need not intersect a majority of the next membership. Limiting
   * acknowledgements to what a majority holds restores the majority rule.
   */
  private long getAcknowledgementLimit() {
    int voterCount = state.votingMemberCount();
    if (voterCount % 2 == 1 || voterCount == 2) {
      return Long.MAX_VALUE;
    }
    store.flush(); // The majority includes the leader.
    long[] indices =
        state.remoteVotingMembers().stream()
            .mapToLong(voter -> appendedIndexByFollower.getOrDefault(voter, 0L))
            .sorted()
            .toArray();
    return indices[indices.length - voterCount / 2];
  }

  private void finishTask() {
    failureLatch.throwIfFailed();
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      store.flush(); // Throws the cause, if that was a disk failure.
      throw new IllegalStateException(
          "Raft member %s terminated; the log names the cause".formatted(state.localEndpoint()));
    }
    store.recordCommit(state.commitIndex());
    if (state.leaderState() != null && !hasResponsiveMajority()) {
      node.toFollower(state.term());
    }
    updateLeadership();
  }

  /**
   * Replaces MicroRaft's check, which counts learners and accepts half of an even number of voters.
   */
  private boolean hasResponsiveMajority() {
    int responsiveCount = 1;
    for (RaftEndpoint voter : state.remoteVotingMembers()) {
      if (scheduler.isWithinLeaderTimeout(
          state.leaderState().getFollowerState(voter).responseTimestamp())) {
        responsiveCount++;
      }
    }
    return responsiveCount >= state.leaderElectionQuorumSize();
  }

  private void updateLeadership() {
    if (state.leader() != null) {
      lastTermWithLeader = state.term();
    }
    if (state.leaderState() == null) {
      appendedIndexByFollower.clear();
      rolledBackFollowers.clear();
      setLeader(false);
    } else if (!leader) {
      RaftLog log = state.log();
      long appliedIndex = state.lastApplied();
      setLeader(
          (appliedIndex == log.snapshotIndex()
                      ? log.snapshotEntry()
                      : log.getLogEntry(appliedIndex))
                  .getTerm()
              == state.term());
    }
  }

  private void setLeader(boolean leader) {
    if (this.leader != leader) {
      this.leader = leader;
      listener.onLeadershipChanged(leader);
    }
  }

  /**
   * Returns the index of the uncommitted entry that makes {@code member} a voter: 0 if that is
   * committed, and {@link Long#MAX_VALUE} for a learner.
   */
  private long getPromotionIndex(GroupMember member) {
    if (!state.isVotingMember(member)) {
      return Long.MAX_VALUE;
    }
    return state.committedGroupMembers().getVotingMembers().contains(member)
        ? 0
        : state.effectiveGroupMembers().getLogIndex();
  }

  private final class FlushingTransport implements Transport {
    @Override
    public void send(@Nullable RaftEndpoint target, RaftMessage message) {
      // The snapshot handler replies to the leader even if it knows none.
      if (target instanceof GroupMember receiver) {
        failureLatch.runGuarded(
            () -> {
              // MicroRaft counts the leader's copy of an entry only after its own flush task.
              if (!(message instanceof AppendEntriesRequest)) {
                store.flush();
              }
              listener.sendRpc(receiver, RpcCodec.encode(message, getPromotionIndex(receiver)));
            });
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true; // Only consulted for snapshot transfers from followers, which are off.
    }
  }

  /**
   * MicroRaft's only use of its random source is to add {@code nextInt(100)} ms to an election
   * timeout, which is too little at our time scale.
   */
  @SuppressWarnings("serial") // Never serialized.
  private final class ElectionJitter extends Random {
    @Override
    public int nextInt(int bound) {
      return scheduler.drawElectionJitterMillis(
          state.candidateState() == null ? 0 : state.term() - lastTermWithLeader - 1);
    }
  }
}
