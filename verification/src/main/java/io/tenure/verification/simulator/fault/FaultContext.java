package io.tenure.verification.simulator.fault;

import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.workload.ClientLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What all faults share: their pending repairs, and the servers that must stay down. */
final class FaultContext {
  private static final int MIN_DURATION_MILLIS = 20;

  final SimulatedCluster cluster;
  final ClientLoad workload;
  final FaultSpec spec;
  final RandomChoices choices;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final List<SimulatedServer> stoppedServers = new ArrayList<>();
  private final List<SimulatedServer> destroyedServers = new ArrayList<>();

  /** While this is false, a fault lasts until {@link #repairAll}. */
  boolean repairsScheduled;

  /** What is added to the duration of the faults that start now. */
  Duration extraDuration = Duration.ZERO;

  FaultContext(SimulatedCluster cluster, ClientLoad workload, FaultSpec spec) {
    this.cluster = cluster;
    this.workload = workload;
    this.spec = spec;
    this.choices = new RandomChoices(cluster.getSimulation().getRandom());
  }

  /** Runs {@code repair} after a random duration, or when the fault phase ends. */
  void scheduleRepair(Runnable repair) {
    pendingRepairs.add(repair);
    if (!repairsScheduled) {
      return;
    }
    int minMillis = choices.drawBoolean(0.5) ? MIN_DURATION_MILLIS : spec.maxDurationMillis() / 4;
    cluster
        .getSimulation()
        .schedule(
            choices.drawMillis(minMillis, spec.maxDurationMillis()).plus(extraDuration),
            () -> {
              if (pendingRepairs.remove(repair)) {
                repair.run();
              }
            });
  }

  /** Runs {@code step} a few calls later, unless the fault is repaired first. */
  void scheduleSecondStep(Runnable step) {
    scheduleRepair(cluster.getSimulation().schedule(choices.drawMillis(50, 200), step)::cancel);
  }

  boolean canStartFault() {
    return pendingRepairs.size() < spec.maxActiveCount();
  }

  void repairAll() {
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  /** Keeps {@code server} from restarting for a random duration. */
  void delayRestart(SimulatedServer server) {
    stoppedServers.add(server);
    scheduleRepair(
        () -> {
          stoppedServers.remove(server);
          restartEndedServers();
        });
  }

  /** Kills {@code host} or cuts its power. */
  void crashHost(SimulatedHost host) {
    if (choices.drawBoolean(0.5)) {
      host.kill();
    } else {
      host.losePower();
    }
  }

  void destroyServer(SimulatedServer server) {
    cluster.addTraceLine("%s is destroyed", server);
    server.losePower();
    destroyedServers.add(server);
  }

  boolean isDestroyed(SimulatedServer server) {
    return destroyedServers.contains(server);
  }

  /** Acts as a service manager does. */
  void restartEndedServers() {
    for (SimulatedServer server : cluster.getServers()) {
      if (!server.isAlive() && !stoppedServers.contains(server) && !isDestroyed(server)) {
        server.start();
      }
    }
  }

  /** Returns a node, a manager or, as often as all other managers together, their leader. */
  SimulatedServer drawServer() {
    if (choices.drawBoolean(0.75)) {
      return choices.drawElement(cluster.getNodes());
    }
    SimulatedManager manager = choices.drawElement(cluster.getManagers());
    return choices.drawBoolean(0.5)
        ? manager
        : cluster.getManagers().stream()
            .filter(SimulatedManager::isLeader)
            .findFirst()
            .orElse(manager);
  }

  SimulatedClient drawClient() {
    return choices.drawElement(workload.getHosts());
  }
}
