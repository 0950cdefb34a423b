package io.tenure.core.manager;

import io.tenure.core.manager.leader.ManagerService;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.runtime.Address;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Three manager services on one shared log. The test appoints the leader. */
final class ModelManagerGroup {
  static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final long COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final List<Manager> managers = new ArrayList<>();
  final List<byte[]> log = new ArrayList<>();
  Manager leader;
  int commonFeatureLevel;

  /** If not null, the members that managers announce, as before they have applied their logs. */
  List<Address> outdatedAddresses;

  ModelManagerGroup(Simulation simulation, ClusterSettings settings) {
    this(simulation, "", settings.toBootstrapCommand(/* featureLevel= */ 0), new ManagerSettings());
  }

  ModelManagerGroup(
      Simulation simulation, String hostPrefix, byte[] bootstrapCommand, ManagerSettings settings) {
    log.add(bootstrapCommand);
    for (int i = 0; i < 3; i++) {
      managers.add(
          new Manager(
              simulation.addMachine(hostPrefix + "manager-" + i).startProcess("manager"),
              settings));
    }
    electLeader(0);
  }

  /** Makes a manager the leader. The previous leader is not told, but can no longer commit. */
  void electLeader(int index) {
    Manager manager = managers.get(index);
    leader = manager;
    manager
        .process
        .getEventLoop()
        .execute(
            () -> {
              manager.applyLog();
              manager.service.onLeadershipChanged(true);
            });
  }

  List<Address> getAddresses() {
    return managers.stream().map(manager -> manager.address).toList();
  }

  final class Manager implements Consensus {
    final SimulatedProcess process;
    final ManagerService service;
    final Address address;
    private int appliedCount;

    Manager(SimulatedProcess process, ManagerSettings settings) {
      this.process = process;
      address = process.getMachine().getAddress(7500);
      service = new ManagerService(process.getEventLoop(), process.getNetwork(), this, settings);
      Acceptor acceptor = new Acceptor(process.getEventLoop(), CLUSTER_ID);
      acceptor.addService(Role.NODE, service);
      try {
        process.getNetwork().listen(address, acceptor::startHandshake);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public Address getLeaderAddress() {
      return leader.address;
    }

    @Override
    public List<Address> getMemberAddresses() {
      return outdatedAddresses == null ? getAddresses() : outdatedAddresses;
    }

    @Override
    public int getCommonFeatureLevel() {
      return commonFeatureLevel;
    }

    @Override
    public Map<Address, ServerReport> getManagerReports() {
      ServerReport report = ServerReport.newBuilder().setSupportsSites(true).build();
      return getAddresses().stream().collect(Collectors.toMap(member -> member, _ -> report));
    }

    @Override
    public void replicate(byte[] command, Runnable onApplied, Runnable onFailure) {
      process
          .getEventLoop()
          .schedule(
              COMMIT_NANOS,
              () -> {
                if (equals(leader)) {
                  log.add(command);
                  applyLog();
                  onApplied.run();
                } else {
                  onFailure.run();
                }
              });
    }

    private void applyLog() {
      while (appliedCount < log.size()) {
        service.applyCommand(log.get(appliedCount++));
      }
    }
  }
}
