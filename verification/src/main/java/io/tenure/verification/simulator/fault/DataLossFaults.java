package io.tenure.verification.simulator.fault;

import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Wiped, rolled-back, unmounted and corrupt disks, and altered rows.
 *
 * <p>One manager per run loses data (R17). Most faults hit another node only after the previous
 * one's replicas are repaired, so that runs seldom end in a forced recovery. Two faults hit several
 * replicas of one partition at once (R19). Archived history is damaged on all nodes at once.
 */
final class DataLossFaults {
  private static final int MAX_BACKUP_COUNT = 3;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final SimulatedManager faultyManager;
  private final Map<SimulatedServer, List<SimulatedServer.Backup>> backupsByServer =
      new LinkedHashMap<>();
  private final Set<SimulatedServer> unmountedServers = new HashSet<>();
  private final List<String> unalteredKeys;
  private SimulatedNode faultyNode;

  DataLossFaults(FaultContext context) {
    this.context = context;
    this.cluster = context.cluster;
    this.faultyManager = context.choices.drawElement(cluster.getManagers());
    this.faultyNode = context.choices.drawElement(cluster.getNodes());
    this.unalteredKeys = new ArrayList<>(context.workload.getUnreadKeys());
  }

  List<Fault> listFaults() {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                new Fault(
                    "wiped_disk",
                    server -> replaceDisk(selectFaultyServer(server), SimulatedServer::wipeDisk)),
                new Fault(
                    "rolled_back_disk", server -> scheduleRollback(selectFaultyServer(server))),
                new Fault("several_bad_disks", _ -> scheduleSeveralLosses()),
                new Fault("unmounted_volumes", _ -> unmountVolumes()),
                new Fault("last_history_copy", _ -> isolateLastHistoryCopy()),
                new Fault(
                    "rolled_back_state",
                    _ ->
                        scheduleStateRollback(
                            selectFaultyNode(context.choices.drawElement(cluster.getNodes())))),
                new Fault(
                    "archive_bit_flip",
                    _ -> cluster.getNodes().forEach(SimulatedNode::flipArchiveBit)),
                new Fault("bit_flip", server -> flipBits(selectFaultyServer(server)))));
    if (cluster.getSpec().nodeSettings.scrubInterval.compareTo(Duration.ofSeconds(10)) <= 0) {
      faults.add(new Fault("altered_row", _ -> alterRow()));
    }
    return faults;
  }

  /** Returns {@code candidate} if it may lose its data now, and otherwise the node that may. */
  SimulatedNode selectFaultyNode(SimulatedNode candidate) {
    if (cluster.isHealthy() && !faultyNode.hasFlippedBits()) {
      faultyNode = candidate;
    }
    return faultyNode;
  }

  private SimulatedServer selectFaultyServer(SimulatedServer candidate) {
    return candidate instanceof SimulatedNode node ? selectFaultyNode(node) : faultyManager;
  }

  private void replaceDisk(SimulatedServer server, Consumer<SimulatedServer> replacement) {
    context.crashHost(server);
    replacement.accept(server);
    context.delayRestart(server);
  }

  private void takeBackup(SimulatedServer server) {
    List<SimulatedServer.Backup> backups =
        backupsByServer.computeIfAbsent(server, _ -> new ArrayList<>());
    if (backups.size() == MAX_BACKUP_COUNT) {
      backups.removeFirst();
    }
    cluster.addTraceLine("%s: the disk is backed up", server);
    backups.add(server.takeBackup());
  }

  /** R19 would judge an unmounted volume old once a copy of it had registered in its place. */
  private void rollBackDisk(SimulatedServer server) {
    if (!unmountedServers.contains(server)) {
      List<SimulatedServer.Backup> backups = Objects.requireNonNull(backupsByServer.get(server));
      replaceDisk(server, _ -> context.choices.drawElement(backups).restoreDisk());
    }
  }

  /** Returns the nodes of one partition, in random order. */
  private List<SimulatedNode> drawReplicas() {
    int partition = context.choices.drawInt(0, cluster.getSpec().partitionCount - 1);
    List<SimulatedNode> nodes =
        new ArrayList<>(
            cluster.getConfig(partition).assigned().stream().map(cluster::getNode).toList());
    Collections.shuffle(nodes, cluster.getSimulation().getRandom());
    return nodes;
  }

  private boolean isIntactEverywhere(SimulatedNode node) {
    return !context.isDestroyed(node)
        && IntStream.range(0, cluster.getSpec().partitionCount)
            .mapToObj(cluster::getConfig)
            .filter(config -> config.assigned().contains(node.getNodeId()))
            .map(config -> config.findInSync(node.getNodeId()))
            .allMatch(member -> member != null && !node.hasLostData(member));
  }

  /** Replaces the disks of all replicas of a partition but one, which often restarts too. */
  private void scheduleSeveralLosses() {
    List<SimulatedNode> nodes = drawReplicas();
    nodes.forEach(this::takeBackup);
    context.scheduleRepair(
        () -> {
          // A survivor without its data would only lead to a forced recovery.
          SimulatedNode survivor =
              nodes.stream().filter(this::isIntactEverywhere).findFirst().orElse(null);
          if (survivor == null) {
            return;
          }
          nodes.remove(survivor);
          faultyNode = faultyNode.hasFlippedBits() ? faultyNode : nodes.getFirst();
          for (SimulatedNode node : nodes) {
            if (context.choices.drawBoolean(0.25)) {
              replaceDisk(node, SimulatedServer::wipeDisk);
            } else {
              rollBackDisk(node);
            }
          }
          if (context.choices.drawBoolean(0.7)) {
            replaceDisk(survivor, _ -> {});
          }
        });
  }

  /** Restarts the replicas of a partition, some or all of them on an empty mount point. */
  private void unmountVolumes() {
    drawReplicas().forEach(node -> crashAndUnmount(node, /* unmountProbability= */ 0.75));
  }

  private void crashAndUnmount(SimulatedNode node, double unmountProbability) {
    context.crashHost(node);
    if (context.choices.drawBoolean(unmountProbability) && unmountedServers.add(node)) {
      SimulatedServer.Backup volume = node.unmountVolume();
      context.scheduleRepair(
          () -> {
            replaceDisk(node, _ -> volume.restoreDisk());
            unmountedServers.remove(node);
          });
    }
  }

  /**
   * Rebuilds all replicas of a partition but one while no history can be copied, and then stops
   * that one, which may return without its volume (R23).
   */
  private void isolateLastHistoryCopy() {
    if (!cluster.isHealthy() || faultyNode.hasFlippedBits()) {
      return;
    }
    List<SimulatedNode> nodes = drawReplicas();
    SimulatedNode survivor = nodes.removeLast();
    FrameRules.Rule rule =
        cluster
            .getFrameRules()
            .dropFrames(
                frame ->
                    frame.type() == FrameTypes.TRANSFER_REQUEST
                        && TransferRequest.decode(frame.body()).content()
                            == TransferRequest.Content.HISTORY);
    faultyNode = nodes.getFirst();
    for (SimulatedNode node : nodes) {
      context.crashHost(node);
      node.wipeDisk();
    }
    context.scheduleRepair(
        () -> {
          crashAndUnmount(survivor, /* unmountProbability= */ 0.5);
          if (context.choices.drawBoolean(0.5)) {
            context.delayRestart(survivor);
          }
          rule.remove();
        });
  }

  private void scheduleStateRollback(SimulatedNode node) {
    SimulatedServer.Backup backup = node.takeStateBackup();
    context.scheduleRepair(
        () -> {
          if (selectFaultyNode(node).equals(node)) {
            replaceDisk(node, _ -> backup.restoreDisk());
          }
        });
  }

  private void scheduleRollback(SimulatedServer server) {
    takeBackup(server);
    context.scheduleRepair(
        () -> {
          if (!selectFaultyServer(server).equals(server)) {
            return;
          }
          rollBackDisk(server);
          if (context.choices.drawBoolean(0.3)) {
            // With no peer left running, only the comparison of logs can detect the rollback.
            (server instanceof SimulatedNode ? cluster.getNodes() : cluster.getManagers())
                .forEach(context::crashHost);
          }
        });
  }

  private void flipBits(SimulatedServer server) {
    for (int count = context.choices.drawInt(1, 3); count > 0; count--) {
      server.flipRandomBit();
    }
    if (context.choices.drawBoolean(0.5)) {
      context.crashHost(server);
    }
  }

  /** Alters one replica per partition at most, because a scrub needs a majority. */
  private void alterRow() {
    if (!unalteredKeys.isEmpty()) {
      String key = context.choices.drawElement(unalteredKeys);
      int nodeId =
          context.choices.drawElement(cluster.getConfig(cluster.getPartition(key)).assigned());
      if (cluster.getNode(nodeId).alterStoredValue(key)) {
        unalteredKeys.remove(key);
      }
    }
  }
}
