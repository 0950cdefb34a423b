package io.tenure.core.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.link.NetworkManagerLink;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * A node with a real manager link and no data. As a primary it proposes every join and handover at
 * once.
 */
final class ModelNode implements ManagerLink.Listener {
  final SimulatedMachine machine;
  String name;
  UUID clusterId = ModelManagerGroup.CLUSTER_ID;
  UUID storeId;
  LogPosition lastPosition = new LogPosition(1, 1);
  long savedMapVersion;
  StoreCounter counter = StoreCounter.ZERO;
  long savedLeaderId;
  SimulatedProcess process;
  NetworkManagerLink link;
  Member self;
  ClusterMap map;

  ModelNode(SimulatedMachine machine) {
    this.machine = machine;
    name = machine.getHost();
    storeId = machine.getBootId();
  }

  void startProcess(List<Address> managerAddresses) {
    self = null;
    process = machine.startProcess("node");
    LogStore logStore =
        (LogStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LogStore.class},
                (_, method, arguments) -> {
                  switch (method.getName()) {
                    case "saveMapVersion" -> {
                      savedMapVersion = (long) arguments[0];
                      savedLeaderId = (long) arguments[1];
                    }
                    case "getMapLeaderId" -> {
                      return savedLeaderId;
                    }
                    case "startIncarnation" -> counter = counter.advance((long) arguments[0]);
                    case "requestSync" -> process.getEventLoop().execute((Runnable) arguments[0]);
                    case "getSyncedCounter" -> {
                      return counter;
                    }
                    default -> {}
                  }
                  return savedMapVersion;
                });
    link =
        new NetworkManagerLink(
            createContext(process),
            logStore,
            managerAddresses,
            new NodeDescriptor(name, machine.getAddress(7400), machine.getHost(), "", storeId));
    process.getEventLoop().execute(() -> link.start(this));
  }

  NodeContext createContext(SimulatedProcess owner) {
    return new NodeContext(
        clusterId,
        new NodeSettings(),
        owner.getEventLoop(),
        owner.getNetwork(),
        owner,
        new Counters());
  }

  void reportSuspects(ModelNode... suspects) {
    List<Member> members = Arrays.stream(suspects).map(suspect -> suspect.self).toList();
    process.getEventLoop().execute(() -> link.reportSuspects(members));
  }

  @Override
  public void onRegistered(Member self, ClusterMap map) {
    assertThat(this.self).isNull();
    assertThat(map.getNode(self.nodeId()).toMember()).isEqualTo(self);
    this.self = self;
    this.map = map;
  }

  @Override
  public void onMapUpdated(MapUpdate update) {
    for (PartitionConfig config : map.createUpdate(0).configs()) {
      if (!config.primary().equals(self) || !map.getNode(self.nodeId()).up()) {
        continue;
      }
      List<Member> upMembers =
          config.assigned().stream()
              .map(map::getNode)
              .filter(NodeInfo::up)
              .map(NodeInfo::toMember)
              .toList();
      if (!config.inSync().containsAll(upMembers)) {
        link.submitProposal(new Proposal(config.partition(), config.epoch(), self, upMembers));
      } else if (config.handoverTarget() != PartitionConfig.NO_NODE) {
        link.submitProposal(
            new Proposal(
                config.partition(),
                config.epoch(),
                config.findInSync(config.handoverTarget()),
                config.inSync()));
      }
    }
  }

  @Override
  public boolean isStateDamaged(int partition) {
    return false;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return false;
  }

  @Override
  public LogPosition getLastPosition(int partition) {
    return lastPosition;
  }

  /** The request rate of partition 0, per millisecond. The other partitions are idle. */
  long requestsPerMillisecond;

  @Override
  public long getRequestCount(int partition) {
    return partition == 0
        ? requestsPerMillisecond * TimeUnit.NANOSECONDS.toMillis(machine.getNanos())
        : 0;
  }
}
