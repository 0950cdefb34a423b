package io.tenure.verification.simulator;

import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.leader.ManagerService;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.CounterReport;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.server.raft.RaftManager;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedDisk;
import io.tenure.simulation.SimulatedProcess;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The production manager service on its Raft group member. */
public final class SimulatedManager extends SimulatedServer {
  private @Nullable RaftManager raft;
  private boolean leader;

  SimulatedManager(SimulatedCluster cluster, String name) {
    super(cluster, name);
  }

  @Override
  public void start() {
    SimulatedProcess process = startProcess();
    ClusterSpec spec = cluster.getSpec();
    RaftManager newRaft =
        new RaftManager(
            process.getEventLoop(),
            process.getNetwork(),
            getDirectory(),
            spec.managerSettings,
            spec.managerSnapshotInterval);
    ManagerService service =
        new ManagerService(
            process.getEventLoop(), process.getNetwork(), newRaft, spec.managerSettings);
    newRaft.setHeartbeatThread(process.startHeartbeatThread());
    raft = newRaft;
    leader = false;
    executeOnLoop(() -> newRaft.start(getAddress(), new ObservedStateMachine(service), service));
  }

  /** Returns whether this manager believes that it leads. */
  public boolean isLeader() {
    return isAlive() && leader;
  }

  /** Returns whether this manager belongs to the group and has caught up since its start. */
  public boolean isCurrent() {
    return isAlive() && raft != null && raft.isCurrent();
  }

  /** Returns false if the store was wiped, or was renamed as damaged or removed. */
  public boolean hasStore() {
    return getDirectory().listFiles().contains("raft.log");
  }

  @Override
  public Backup takeBackup() {
    SimulatedDisk.Image image = getDisk().copyImage();
    return () -> {
      beginDiskReplacement("rolled back");
      getDisk().restoreImage(image);
    };
  }

  @Override
  public void wipeDisk() {
    beginDiskReplacement("wiped");
    getDisk().wipe();
  }

  @Override
  public void flipRandomBit() {
    cluster.addTraceLine("%s: a bit flips", this);
    getDirectory().flipRandomBit();
  }

  /** Appends {@code command} to the group's log. The result tells whether it was applied. */
  CompletableFuture<Boolean> submitCommand(byte[] command) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    executeOnLoop(
        () ->
            Objects.requireNonNull(raft)
                .replicate(command, () -> applied.complete(true), () -> applied.complete(false)));
    return applied;
  }

  private SimulatedDirectory getDirectory() {
    return getMachine().getDirectory("raft");
  }

  private final class ObservedStateMachine implements ConsensusStateMachine {
    private final ManagerService service;

    ObservedStateMachine(ManagerService service) {
      this.service = service;
    }

    @Override
    public void applyCommand(byte[] command) {
      Command parsed = ManagerMessages.parseMessage(Command.parser(), command);
      for (CounterReport report : parsed.getCountersList()) {
        cluster
            .getNode(report.getNodeId())
            .recordCommittedCounter(ManagerMessages.toCounter(report.getCounter()));
      }
      cluster.getMonitor().notifyObservers(observer -> observer.onManagerCommand(parsed));
      service.applyCommand(command);
      reportMap();
    }

    @Override
    public byte[] takeSnapshot() {
      return service.takeSnapshot();
    }

    @Override
    public void installSnapshot(byte[] snapshot) {
      service.installSnapshot(snapshot);
      reportMap();
    }

    @Override
    public void onLeadershipChanged(boolean leading) {
      leader = leading;
      service.onLeadershipChanged(leading);
    }

    private void reportMap() {
      ClusterMap map = service.findMap();
      if (map != null) {
        cluster.getMonitor().reportMap(SimulatedManager.this, map);
      }
    }
  }
}
