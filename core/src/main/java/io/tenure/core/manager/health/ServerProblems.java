package io.tenure.core.manager.health;

import io.tenure.core.manager.health.Problem.Kind;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.map.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the problems of managers and nodes, beyond those of their partitions. */
final class ServerProblems {
  private final List<Problem> problems = new ArrayList<>();

  private ServerProblems() {}

  static List<Problem> listProblems(ClusterHealth health) {
    ServerProblems finder = new ServerProblems();
    for (NodeHealth node : health.computeNodeHealth()) {
      if (node.node().lifecycle() == NodeInfo.Lifecycle.ACTIVE || node.replicaCount() > 0) {
        finder.checkNode(node);
      }
    }
    ManagerStatus status = health.findManagerStatus();
    if (status == null) {
      finder.problems.add(
          new Problem(
              Kind.NO_MANAGER_LEADER,
              "no manager leader answers, so no partition can fail over",
              "start the managers, or repair the network to them, and restart no node meanwhile. If"
                  + " they wait for one whose disk is gone, run `tenure manager declare-lost`",
              List.of(),
              List.of()));
      return finder.problems;
    }
    health.computeManagerHealth().forEach(finder::checkManager);
    status.getReportsByServerMap().forEach(finder::checkStores);
    status.getStorageFaultsByNodeMap().forEach(finder::checkStorage);
    status.getStuckMovesList().forEach(finder::addStuckMoves);
    if (status.hasSite()) {
      finder.problems.addAll(new SiteHealth(status.getSite()).listProblems());
    }
    finder.checkSettings(status.getReportsByServerMap());
    finder.problems.addAll(SecurityWarnings.fromStatus(status).listProblems());
    return finder.problems;
  }

  private void checkNode(NodeHealth node) {
    String name = node.node().name();
    switch (node.state()) {
      case UP -> {}
      case DOWN, UNREACHABLE ->
          addProblem(
              Kind.NODE_DOWN,
              name,
              node.state() == NodeHealth.State.DOWN ? "is down" : "does not answer",
              "start it at %s, or run `tenure node remove %s` if it will not return"
                  .formatted(node.node().address(), name));
      case UNLINKED ->
          addProblem(
              Kind.NODE_DOWN,
              name,
              "has no link to the manager leader",
              "check its log, and the network and certificates between it and the managers");
      case SUPPRESSED ->
          addProblem(
              Kind.NODE_SUPPRESSED,
              name,
              "is slow or has failed repeatedly, and is kept out of the in-sync sets",
              "check its disk, network and CPU, or run `tenure node drain %s`".formatted(name));
      case FULL ->
          addProblem(
              Kind.DISK_FULL,
              name,
              "has less free disk space than disk_reserve_bytes, and refuses puts",
              "enlarge its disk, remove other files from it, delete keys, or add nodes");
    }
  }

  private void checkManager(ManagerHealth manager) {
    String name = ManagerHealth.formatName(manager.address());
    switch (manager.state()) {
      case LEADER, FOLLOWER -> {}
      case CATCHING_UP ->
          addProblem(
              Kind.MANAGER_DOWN,
              name,
              "is catching up, and does not vote yet",
              "wait, and restart no other manager meanwhile");
      case DOWN ->
          addProblem(
              Kind.MANAGER_DOWN,
              name,
              "is down",
              "start it, or run `tenure manager replace`, before you restart another manager");
    }
  }

  private void checkStores(String name, ServerReport report) {
    if (report.getDamagedCopiesCount() > 0) {
      addProblem(
          Kind.STORES_REPLACED,
          name,
          "found its stores damaged, moved them to %s and started empty"
              .formatted(String.join(", ", report.getDamagedCopiesList())),
          "check its disk, and delete that directory once no partition is degraded or"
              + " unavailable");
    }
  }

  private void checkStorage(String name, ManagerStatus.StorageFaults faults) {
    if (faults.getImpaired()) {
      addProblem(
          Kind.NODE_SUPPRESSED,
          name,
          "has a disk that does not answer, or cannot connect to most of its peers",
          "check its disk and network");
    }
    if (faults.getLostRecordFileCount() > 0) {
      addProblem(
          Kind.LOST_RECORDS,
          name,
          "has saved writes that a recovery left out, in %d files journal/lost-records-*"
              .formatted(faults.getLostRecordFileCount()),
          "repeat the writes that are still needed, and move the files out of its data directory");
    }
    if (faults.getDamagedPartitionsCount() > 0) {
      problems.add(
          new Problem(
              Kind.DATA_DAMAGED,
              name + " has replicas with damaged state",
              "check its disk; they are rebuilt once two others are in sync; if no intact replica"
                  + " is left, run `tenure partition recover`",
              List.of(name),
              faults.getDamagedPartitionsList()));
    }
  }

  private void addStuckMoves(ManagerStatus.StuckMoves moves) {
    problems.add(
        new Problem(
            Kind.MOVE_STUCK,
            (moves.getStarted()
                    ? "moves of replicas to %s have not completed in %d s"
                    : "no replica has started to move away from %s in %d s")
                .formatted(moves.getNodeName(), moves.getAgeSeconds()),
            moves.getStarted()
                ? "check its log, disk and network; for large replicas, wait or raise"
                    + " rebuild_bytes_per_second"
                : "add a node with free disk space on another host, or cancel the drain",
            List.of(moves.getNodeName()),
            moves.getPartitionsList()));
  }

  /** Nodes and managers have different keys, and so may two releases. */
  private void checkSettings(Map<String, ServerReport> reportsByServer) {
    Map<String, Map<String, List<String>>> serversByKeyAndValue = new TreeMap<>();
    new TreeMap<>(reportsByServer)
        .forEach(
            (server, report) ->
                report
                    .getSettingsMap()
                    .forEach(
                        (key, value) ->
                            serversByKeyAndValue
                                .computeIfAbsent(key, _ -> new TreeMap<>())
                                .computeIfAbsent(value, _ -> new ArrayList<>())
                                .add(server)));
    serversByKeyAndValue.forEach(
        (key, serversByValue) -> {
          if (serversByValue.size() > 1) {
            problems.add(
                new Problem(
                    Kind.SETTINGS_DIFFER,
                    "the setting %s is %s"
                        .formatted(
                            key,
                            serversByValue.entrySet().stream()
                                .map(
                                    entry ->
                                        entry.getKey()
                                            + " on "
                                            + SecurityWarnings.formatServers(entry.getValue()))
                                .collect(Collectors.joining("; "))),
                    "restart the servers that have the wrong value, one machine at a time, and run"
                        + " `tenure status --wait 10m` between them",
                    serversByValue.values().stream().flatMap(List::stream).toList(),
                    List.of()));
          }
        });
  }

  private void addProblem(Kind kind, String server, String predicate, String action) {
    problems.add(new Problem(kind, server + " " + predicate, action, List.of(server), List.of()));
  }
}
