package io.tenure.verification.harness;

import io.tenure.bench.workload.WorkloadParser;
import io.tenure.yaml.StrictYaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schedule file. docs/fault-testing.md describes its keys. */
final class FaultSchedule {
  public int nodes = 3;
  public int nodesPerProcess = 1;
  public int managers = 3;
  public int gateways;
  public int partitions = 64;
  public Map<String, String> settings = Map.of();
  public boolean audit;
  public String workload = "factory";
  public List<String> benchOptions = List.of();
  public Duration duration = Duration.ofMinutes(1);
  public List<FaultSpec> timedFaults = List.of();
  public List<FaultSpec> randomFaults = List.of();
  public Duration randomGap = Duration.ofSeconds(3);
  public List<FaultSpec> finalFaults = List.of();
  public @Nullable Duration maxStall;
  public long maxLeasesLost = Long.MAX_VALUE;
  public long maxFailedRequests = Long.MAX_VALUE;
  public Duration recoveryTimeout = Duration.ofMinutes(2);

  static FaultSchedule readFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException("schedule %s is not a file".formatted(file));
    }
    FaultSchedule schedule =
        Objects.requireNonNullElseGet(
            StrictYaml.readFile("schedule " + file, file, FaultSchedule.class), FaultSchedule::new);
    if (Files.isRegularFile(file.resolveSibling(schedule.workload))) {
      schedule.workload = file.resolveSibling(schedule.workload).toString();
    }
    WorkloadParser.loadWorkload(schedule.workload).validate();
    return schedule;
  }

  void validate() {
    if (nodesPerProcess < 1 || nodes % nodesPerProcess != 0) {
      throw new IllegalArgumentException(
          "nodes_per_process is %d; expected a divisor of nodes, which is %d"
              .formatted(nodesPerProcess, nodes));
    }
    if (nodesPerProcess > 1
        && listFaults().stream().anyMatch(fault -> fault.getType().replacesFiles())) {
      throw new IllegalArgumentException(
          "wiped_disk, old_disk and corrupt_disk need nodes_per_process: 1");
    }
    listFaults().forEach(fault -> fault.validate(this));
    for (FaultSpec fault : timedFaults) {
      if (fault.at.compareTo(duration) >= 0) {
        throw new IllegalArgumentException(
            "a timed fault is at %d s, but duration is %d s"
                .formatted(fault.at.toSeconds(), duration.toSeconds()));
      }
    }
  }

  boolean needsProxies() {
    return listFaults().stream().anyMatch(fault -> fault.getType().blocksLinks());
  }

  private List<FaultSpec> listFaults() {
    return Stream.of(timedFaults, randomFaults, finalFaults).flatMap(List::stream).toList();
  }
}
