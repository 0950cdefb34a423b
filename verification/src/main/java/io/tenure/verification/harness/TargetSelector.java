package io.tenure.verification.harness;

import io.tenure.protocol.Slots;
import io.tenure.protocol.map.ClusterMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Resolves the targets of a fault when it starts. */
final class TargetSelector {
  private static final String PRIMARY_PREFIX = "primary:";
  private static final List<String> KEYWORDS =
      List.of("any-node", "any-manager", "manager-leader", "nodes", "managers", "all");

  private TargetSelector() {}

  static void validateTarget(String target, FaultSchedule schedule, boolean allowsClients) {
    List<String> names = new ArrayList<>(KEYWORDS);
    IntStream.range(0, schedule.nodes / schedule.nodesPerProcess)
        .forEach(index -> names.add("node-" + index));
    IntStream.range(0, schedule.managers).forEach(index -> names.add("manager-" + index));
    if (schedule.gateways > 0) {
      names.addAll(List.of("any-gateway", "gateways"));
      IntStream.range(0, schedule.gateways).forEach(index -> names.add("gateway-" + index));
    }
    if (allowsClients) {
      names.add("clients");
    }
    if (!target.startsWith(PRIMARY_PREFIX) && !names.contains(target)) {
      throw new IllegalArgumentException(
          "a fault's target is '%s'; expected primary:KEY or one of %s".formatted(target, names));
    }
  }

  /** Returns distinct hosts, none of which is in {@code excluded}. */
  static List<Host> selectHosts(
      HarnessCluster cluster, List<String> targets, List<Host> excluded, RandomGenerator random)
      throws IOException, InterruptedException {
    List<Host> selected = new ArrayList<>();
    for (String target : targets) {
      List<Host> candidates = new ArrayList<>(listCandidates(cluster, target));
      candidates.removeAll(excluded);
      candidates.removeAll(selected);
      selected.addAll(
          target.startsWith("any-") && !candidates.isEmpty()
              ? List.of(candidates.get(random.nextInt(candidates.size())))
              : candidates);
    }
    return selected;
  }

  private static List<? extends Host> listCandidates(HarnessCluster cluster, String target)
      throws IOException, InterruptedException {
    if (target.equals("clients")) {
      return List.of(cluster.clients);
    }
    Predicate<ServerHost> filter =
        switch (target) {
          case "all" -> _ -> true;
          case "nodes", "any-node" -> server -> server.kind == ServerHost.Kind.NODE;
          case "gateways", "any-gateway" -> server -> server.kind == ServerHost.Kind.GATEWAY;
          case "managers", "any-manager" -> ServerHost::isManager;
          case "manager-leader" -> {
            String address =
                Objects.requireNonNull(cluster.awaitManagerLeader().findManagerStatus())
                    .getLeaderAddress();
            yield server -> server.process.getAddress().toString().equals(address);
          }
          default -> {
            String name =
                target.startsWith(PRIMARY_PREFIX)
                    ? getPrimaryName(
                        cluster.awaitManagerLeader().getMap(),
                        target.substring(PRIMARY_PREFIX.length()))
                    : target;
            yield server -> server.name.equals(name) || name.startsWith(server.name + "-");
          }
        };
    return cluster.servers.stream().filter(filter).toList();
  }

  private static String getPrimaryName(ClusterMap map, String key) {
    int partition =
        Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), map.getPartitionCount());
    return map.getNode(Objects.requireNonNull(map.findConfig(partition)).primary().nodeId()).name();
  }
}
