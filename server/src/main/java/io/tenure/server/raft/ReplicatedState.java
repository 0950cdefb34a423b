package io.tenure.server.raft;

import com.google.protobuf.ByteString;
import io.microraft.statemachine.StateMachine;
import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.runtime.Address;
import io.tenure.runtime.Invariants;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the group replicates: the caller's state machine and the addresses at which the group is
 * meant to have members. It outlives a rejoin under a new id, so it skips what it has applied
 * before.
 */
final class ReplicatedState implements StateMachine {
  static final RaftProto.Operation NO_OP = RaftProto.Operation.getDefaultInstance();
  private static final int CHUNK_BYTES = 512 << 10;

  private final ConsensusStateMachine stateMachine;
  private final RaftProto.GroupDefinition definition;
  private final FailureLatch failureLatch;
  private List<Address> managerAddresses;
  private long appliedIndex;

  ReplicatedState(
      ConsensusStateMachine stateMachine,
      RaftProto.GroupDefinition definition,
      FailureLatch failureLatch) {
    this.stateMachine = stateMachine;
    this.definition = definition;
    this.failureLatch = failureLatch;
    this.managerAddresses =
        definition.getInitialMembersList().stream()
            .map(member -> Address.parse(member.getAddress()))
            .toList();
  }

  RaftProto.GroupDefinition getDefinition() {
    return definition;
  }

  List<Address> getManagerAddresses() {
    return managerAddresses;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** See {@link ConsensusStateMachine#previewLog}. */
  void previewLog(DurableRaftStore store) {
    stateMachine.previewLog(
        joinStateParts(store.getSnapshot().stream().map(RaftProto.Chunk::getContent).toList()),
        store.getEntries().stream()
            .map(RaftProto.Entry::getOperation)
            .filter(RaftProto.Operation::hasCommand)
            .map(operation -> operation.getCommand().toByteArray())
            .toList());
  }

  private static byte[] joinStateParts(List<RaftProto.SnapshotContent> contents) {
    return ByteString.copyFrom(
            contents.stream().map(RaftProto.SnapshotContent::getStatePart).toList())
        .toByteArray();
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    if (commitIndex > appliedIndex) {
      appliedIndex = commitIndex;
      failureLatch.runGuarded(() -> applyOperation((RaftProto.Operation) operation));
    }
    return NO_OP;
  }

  private void applyOperation(RaftProto.Operation operation) {
    if (appliedIndex == 1) {
      // The first entry of every log is the no-op of a new term.
      stateMachine.applyCommand(definition.getFirstCommand().toByteArray());
    } else if (operation.hasCommand()) {
      stateMachine.applyCommand(operation.getCommand().toByteArray());
    } else if (operation.hasReplacement()) {
      Address oldAddress = Address.parse(operation.getReplacement().getOldAddress());
      Address newAddress = Address.parse(operation.getReplacement().getNewAddress());
      if (!managerAddresses.contains(newAddress)) {
        managerAddresses =
            managerAddresses.stream()
                .map(address -> address.equals(oldAddress) ? newAddress : address)
                .toList();
      }
    }
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    failureLatch.runGuarded(
        () -> {
          Invariants.checkInvariant(
              commitIndex >= appliedIndex,
              "snapshot index %d is below appliedIndex %d",
              commitIndex,
              appliedIndex);
          byte[] state = stateMachine.takeSnapshot();
          var content =
              RaftProto.SnapshotContent.newBuilder()
                  .addAllManagerAddresses(
                      managerAddresses.stream().map(Address::toString).toList());
          for (int offset = 0; offset == 0 || offset < state.length; offset += CHUNK_BYTES) {
            chunkConsumer.accept(
                content
                    .setStatePart(
                        ByteString.copyFrom(
                            state, offset, Math.min(CHUNK_BYTES, state.length - offset)))
                    .build());
          }
        });
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    if (commitIndex > appliedIndex) {
      appliedIndex = commitIndex;
      failureLatch.runGuarded(
          () -> {
            List<RaftProto.SnapshotContent> contents =
                chunks.stream().map(RaftProto.SnapshotContent.class::cast).toList();
            managerAddresses =
                contents.getFirst().getManagerAddressesList().stream().map(Address::parse).toList();
            stateMachine.installSnapshot(joinStateParts(contents));
          });
    }
  }

  @Override
  public Object getNewTermOperation() {
    return NO_OP;
  }
}
