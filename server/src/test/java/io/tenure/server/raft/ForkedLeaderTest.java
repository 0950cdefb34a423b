package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.server.raft.RaftProto.Envelope;
import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Each kind of message from a leader that lacks a committed entry must halt its receiver by itself
 * (R17). The test sends that one message, so no other check can stand in.
 */
final class ForkedLeaderTest {
  private final SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
  private final Manager intact = group.getFollowers().getFirst();

  /** A position that a later term has, although the group has committed more in an earlier one. */
  private final RaftProto.Position forkedPosition = LogCodec.encodePosition(1000, 2);

  @Test
  void haltsAtAnAppend() {
    var append =
        RaftProto.Append.newBuilder()
            .setPreviousPosition(LogCodec.encodePosition(0, 0))
            .addEntries(
                RaftProto.Entry.newBuilder()
                    .setPosition(LogCodec.encodePosition(forkedPosition.getTerm(), 1))
                    .setOperation(ReplicatedState.NO_OP));
    assertHaltsAt(
        Envelope.newBuilder()
            .setRpc(
                RaftProto.Rpc.newBuilder().setTerm(forkedPosition.getTerm()).setAppend(append)));
  }

  /** A leader of an earlier release sends no compared position. */
  @Test
  void haltsAtABarrierThatRemovesIt() throws IOException {
    RaftProto.Identity identity =
        DurableRaftStore.read(new RaftLogFile(intact.getDirectory())).getIdentity();
    assertHaltsAt(
        Envelope.newBuilder()
            .setBarrierResult(
                RaftProto.BarrierResult.newBuilder()
                    .setProcessId(queryProcessId())
                    .setPosition(forkedPosition)
                    .setDefinition(identity.getDefinition())
                    .setRemoved(true)));
  }

  private long queryProcessId() {
    SimulatedProcess operator = group.startOperator();
    var calls =
        new GroupCalls(operator.getEventLoop(), operator.getNetwork(), SimulatedGroup.TIMEOUT);
    return group
        .awaitResult(calls.callManager(intact.getAddress(), GroupCalls.QUERY))
        .getProcessId();
  }

  private void assertHaltsAt(Envelope.Builder envelope) {
    group.commitCommands(10);
    group.awaitConvergence();
    Manager leader = group.awaitLeader();
    for (GroupMember voter : group.getVoters()) {
      if (voter.address().equals(leader.getAddress())) {
        envelope.setSender(GroupMember.encode(voter));
      } else if (voter.address().equals(intact.getAddress())) {
        envelope.setReceiver(GroupMember.encode(voter));
      }
    }
    group.managers.stream()
        .filter(manager -> !manager.equals(intact))
        .forEach(manager -> manager.process.kill());
    List<Throwable> failures = new ArrayList<>();
    group.simulation.setFailureHandler((_, failure) -> failures.add(failure));
    SimulatedProcess sender = group.startOperator();
    ManagerLinks links = new ManagerLinks(sender.getNetwork(), _ -> {}, _ -> {});

    sender.getEventLoop().execute(() -> links.sendEnvelope(intact.getAddress(), envelope.build()));
    group.simulation.runFor(Duration.ofSeconds(1));

    assertThat(failures).hasSize(1);
    assertThat(failures.getFirst()).hasMessageContaining("lost committed entries (R17)");
    assertThat(intact.getDirectory().listFiles()).containsExactly(RaftLogFile.NAME);
  }
}
