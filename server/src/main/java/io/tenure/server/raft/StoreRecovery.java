package io.tenure.server.raft;

import io.microraft.report.RaftGroupMembers;
import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ClusterStateMachine;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.runtime.Address;
import io.tenure.runtime.Directory;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a manager group from the store of one stopped manager, after the other stores were lost
 * or have lost committed entries. The nodes check that the operator chose a complete one (R17).
 */
public final class StoreRecovery implements Closeable {
  /** Makes the recovered log newer than that of any former member. */
  private static final int TERM_INCREMENT = 100_000;

  private final RaftLogFile file;
  private final DurableRaftStore store;

  private StoreRecovery(RaftLogFile file, DurableRaftStore store) {
    this.file = file;
    this.store = store;
  }

  /**
   * Reads the store and changes no file. Throws {@link GroupException} if it cannot seed a group.
   */
  public static StoreRecovery openStore(Directory directory) throws IOException {
    RaftLogFile file = new RaftLogFile(directory);
    DurableRaftStore store = DurableRaftStore.read(file);
    if (store == null || store.getLastPosition().getIndex() == 0) {
      file.close();
      throw new GroupException("this manager's store is empty or damaged; use another manager's");
    }
    if (store.getIdentity().getReplaced()) {
      file.close();
      throw new GroupException("this manager was replaced; use the store of its successor");
    }
    return new StoreRecovery(file, store);
  }

  /** Returns the address at which this manager must run. */
  public String getAddress() {
    return store.getIdentity().getMember().getAddress();
  }

  /** Returns the state that {@link #removeOtherMembers} would continue from. */
  public @Nullable ClusterState replayLog() {
    ClusterStateMachine stateMachine = new ClusterStateMachine();
    var _ = replayLogInto(stateMachine);
    return stateMachine.findState();
  }

  /** Returns the addresses at which managers must run before the recovered group starts. */
  public List<Address> findRequiredPeers() {
    return replayLogInto(new ClusterStateMachine()).getManagerAddresses().stream()
        .filter(address -> !address.toString().equals(getAddress()))
        .limit(RaftGroupMembers.MAX_LEARNER_COUNT)
        .toList();
  }

  private ReplicatedState replayLogInto(ClusterStateMachine stateMachine) {
    ReplicatedState state =
        new ReplicatedState(
            new OfflineStateMachine(stateMachine),
            store.getIdentity().getDefinition(),
            new FailureLatch());
    List<RaftProto.Chunk> snapshot = store.getSnapshot();
    if (!snapshot.isEmpty()) {
      state.installSnapshot(
          snapshot.getFirst().getPosition().getIndex(),
          snapshot.stream().<Object>map(RaftProto.Chunk::getContent).toList());
    }
    store.getEntries().stream()
        .takeWhile(entry -> !haltsGroup(entry))
        .forEach(entry -> state.runOperation(entry.getPosition().getIndex(), entry.getOperation()));
    return state;
  }

  /**
   * Makes this manager the only voter, and withdraws a halt. Once it runs, it adds the empty
   * managers at the group's other addresses.
   *
   * <p>The membership gets learners that no process is, because a cold start waits for reports from
   * their addresses. Without them, a later rollback to this store would start a second history.
   */
  public void removeOtherMembers() {
    store.getEntries().stream()
        .filter(StoreRecovery::haltsGroup)
        .findFirst()
        .ifPresent(entry -> store.truncateLogEntriesFrom(entry.getPosition().getIndex()));
    store.raiseTerm(Math.addExact(store.getTerm(), TERM_INCREMENT));
    long index = store.getLastPosition().getIndex() + 1;
    RaftProto.Member member = store.getIdentity().getMember();
    var entry =
        RaftProto.Entry.newBuilder().setPosition(LogCodec.encodePosition(store.getTerm(), index));
    var membership =
        entry
            .getOperationBuilder()
            .getMembershipChangeBuilder()
            .setMode(RaftProto.MembershipChange.Mode.ADD_OR_PROMOTE_TO_FOLLOWER)
            .setMember(member)
            .getResultBuilder()
            .setLogIndex(index)
            .addMembers(member)
            .addVoters(member);
    for (Address address : findRequiredPeers()) {
      membership.addMembers(GroupMember.encode(new GroupMember(store.getTerm(), address)));
    }
    store.persistLogEntries(List.of(LogCodec.decodeEntry(entry.build())));
    store.recordCommit(index);
    store.flush();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static boolean haltsGroup(RaftProto.Entry entry) {
    return parseCommand(entry.getOperation().getCommand().toByteArray()).getChangesList().stream()
        .anyMatch(Change::hasLostHistory);
  }

  private static Command parseCommand(byte[] command) {
    return ManagerMessages.parseMessage(Command.parser(), command);
  }

  private record OfflineStateMachine(ClusterStateMachine delegate)
      implements ConsensusStateMachine {
    @Override
    public void applyCommand(byte[] command) {
      delegate.applyCommand(parseCommand(command));
    }

    @Override
    public byte[] takeSnapshot() {
      return delegate.takeSnapshot();
    }

    @Override
    public void installSnapshot(byte[] snapshot) {
      delegate.installSnapshot(snapshot);
    }

    @Override
    public void onLeadershipChanged(boolean leader) {}
  }
}
