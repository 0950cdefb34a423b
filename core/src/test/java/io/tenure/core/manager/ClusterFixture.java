package io.tenure.core.manager;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ClusterStateMachine;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.proto.Assignment;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.CounterReport;
import io.tenure.core.manager.proto.LifecycleChange;
import io.tenure.core.manager.proto.Liveness;
import io.tenure.core.manager.proto.LivenessChange;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.NodeProcess;
import io.tenure.core.manager.proto.PrimaryProposal;
import io.tenure.core.manager.proto.Registration;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A state machine with methods that apply one command each. */
public final class ClusterFixture {
  public final ClusterStateMachine machine = new ClusterStateMachine();
  public final ClusterState state;

  /** Every applied command, in order. */
  public final List<Command> commands = new ArrayList<>();

  /** The nodes that later commands list as unlinked. */
  public final Set<Integer> unlinkedNodeIds = new TreeSet<>();

  private int processCount;

  public ClusterFixture(ClusterSettings settings) {
    commands.add(
        ManagerMessages.parseMessage(
            Command.parser(), settings.toBootstrapCommand(/* featureLevel= */ 0)));
    machine.applyCommand(commands.getFirst());
    state = machine.findState();
  }

  /** Creates nodes on distinct hosts, and partitions on nodes 0 (the primary), 1 and 2. */
  public static ClusterFixture createPlaced(int partitionCount, int nodeCount) {
    return createPlaced(new ClusterSettings(partitionCount, 3), nodeCount);
  }

  public static ClusterFixture createPlaced(ClusterSettings settings, int nodeCount) {
    ClusterFixture fixture = new ClusterFixture(settings);
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      fixture.addNode("host-" + nodeId, "");
    }
    fixture.applyChanges(
        IntStream.range(0, settings.partitionCount())
            .mapToObj(
                partition ->
                    Change.newBuilder()
                        .setAssignment(
                            Assignment.newBuilder()
                                .setPartition(partition)
                                .addAllNodeIds(List.of(0, 1, 2)))
                        .build())
            .toList());
    return fixture;
  }

  public MapChange applyChanges(List<Change> changes) {
    commands.add(
        Command.newBuilder().addAllChanges(changes).addAllUnlinkedNodeIds(unlinkedNodeIds).build());
    return machine.applyCommand(commands.getLast());
  }

  public MapChange applyChange(Change.Builder change) {
    return applyChanges(List.of(change.build()));
  }

  public MapChange addNode(String host, String zone) {
    int nodeId = state.getNodeCount();
    return registerProcess(
        NodeProcess.newBuilder()
            .setName("node-" + nodeId)
            .setAddress(host + ":" + (7400 + nodeId))
            .setHost(host)
            .setZone(zone)
            .setStoreId("store-" + nodeId)
            .setProcessId("process-" + processCount++),
        0);
  }

  public NodeProcess.Builder createNextProcess(int nodeId) {
    return state.getNode(nodeId).getProcess().toBuilder().setProcessId("process-" + processCount++);
  }

  /** Registers {@code process} with a counter that the superseded incarnation may have synced. */
  public MapChange registerProcess(NodeProcess.Builder process, long baseIncarnation) {
    return registerProcess(process, baseIncarnation, new StoreCounter(baseIncarnation, 1));
  }

  public MapChange registerProcess(
      NodeProcess.Builder process, long baseIncarnation, StoreCounter counter) {
    return applyChange(
        Change.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setProcess(process)
                    .setBaseIncarnation(baseIncarnation)
                    .setCounter(ManagerMessages.toJournalCounter(counter))));
  }

  public MapChange restartNode(int nodeId) {
    return registerProcess(createNextProcess(nodeId), state.getNode(nodeId).getIncarnation());
  }

  public MapChange restartWipedNode(int nodeId) {
    return registerProcess(
        createNextProcess(nodeId).setStoreId("wiped-" + processCount),
        state.getNode(nodeId).getIncarnation());
  }

  public MapChange restartNode(int nodeId, String storeId, StoreCounter counter) {
    return registerProcess(
        createNextProcess(nodeId).setStoreId(storeId),
        state.getNode(nodeId).getIncarnation(),
        counter);
  }

  public MapChange storeCounter(int nodeId, StoreCounter counter) {
    commands.add(
        Command.newBuilder()
            .addCounters(
                CounterReport.newBuilder()
                    .setNodeId(nodeId)
                    .setCounter(ManagerMessages.toJournalCounter(counter)))
            .build());
    return machine.applyCommand(commands.getLast());
  }

  public MapChange declareLost(int nodeId) {
    return applyChange(
        Change.newBuilder()
            .setLossDeclaration(ManagerMessages.toMemberId(state.getMember(nodeId))));
  }

  public MapChange setLiveness(int nodeId, Liveness liveness) {
    return applyChange(
        Change.newBuilder()
            .setLiveness(
                LivenessChange.newBuilder()
                    .setMember(ManagerMessages.toMemberId(state.getMember(nodeId)))
                    .setLiveness(liveness)));
  }

  public MapChange setLifecycle(int nodeId, NodeLifecycle lifecycle) {
    return applyChange(
        Change.newBuilder()
            .setLifecycle(LifecycleChange.newBuilder().setNodeId(nodeId).setLifecycle(lifecycle)));
  }

  /** Returns a proposal by the primary of {@code base}. */
  public static Change.Builder createProposal(
      PartitionConfig base, Member primary, List<Member> inSync) {
    return Change.newBuilder()
        .setProposal(
            PrimaryProposal.newBuilder()
                .setPartition(base.partition())
                .setBaseEpoch(base.epoch())
                .setProposer(ManagerMessages.toMemberId(base.primary()))
                .setPrimary(ManagerMessages.toMemberId(primary))
                .addAllInSync(inSync.stream().map(ManagerMessages::toMemberId).toList()));
  }

  public List<PartitionConfig> getConfigs() {
    return IntStream.range(0, state.getPartitionCount()).mapToObj(state::getConfig).toList();
  }
}
