package io.tenure.core.manager.health;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The verdict that {@code tenure status}, the status page and the metrics share. A cluster is
 * healthy only without any problem.
 *
 * @param partitions in order of partition
 * @param problems the most urgent first
 */
public record HealthReport(List<PartitionHealth> partitions, List<Problem> problems) {
  public static HealthReport create(ClusterHealth health) {
    List<PartitionHealth> partitions =
        IntStream.range(0, health.getMap().getPartitionCount())
            .mapToObj(health::computePartitionHealth)
            .toList();
    List<Problem> problems = listPartitionProblems(partitions);
    problems.addAll(ServerProblems.listProblems(health));
    problems.sort(Comparator.comparing(Problem::kind).thenComparing(Problem::reason));
    return new HealthReport(partitions, List.copyOf(problems));
  }

  public HealthState getState() {
    return problems.isEmpty() ? HealthState.HEALTHY : problems.getFirst().kind().getState();
  }

  /** Returns whether every partition, and a group of several managers, outlasts a restart. */
  public boolean isSafeToRestart() {
    return problems.stream().noneMatch(problem -> problem.kind().blocksRestart());
  }

  public long countPartitions(HealthState state) {
    return partitions.stream().filter(partition -> partition.state() == state).count();
  }

  private static List<Problem> listPartitionProblems(List<PartitionHealth> partitions) {
    Map<PartitionHealth, List<Integer>> partitionsByHealth = new HashMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      partitionsByHealth
          .computeIfAbsent(partitions.get(partition), _ -> new ArrayList<>())
          .add(partition);
    }
    partitionsByHealth.remove(PartitionHealth.HEALTHY);
    List<Problem> problems = new ArrayList<>();
    partitionsByHealth.forEach(
        (health, numbers) ->
            problems.add(
                new Problem(
                    switch (health.state()) {
                      case UNAVAILABLE -> Problem.Kind.PARTITIONS_UNAVAILABLE;
                      case UNKNOWN -> Problem.Kind.PARTITIONS_UNKNOWN;
                      case DEGRADED, HEALTHY -> Problem.Kind.PARTITIONS_DEGRADED;
                    },
                    health.cause(),
                    health.action(),
                    health.nodeNames(),
                    numbers)));
    return problems;
  }
}
