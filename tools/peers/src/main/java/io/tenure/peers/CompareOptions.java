package io.tenure.peers;

import io.tenure.peers.cluster.ClusterSpec;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.tenure.TenureCluster;
import io.tenure.protocol.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The command line, which the command and each of its trial processes parse. */
@Command(
    name = "bench-peers/compare",
    sortOptions = false,
    description = "Measure Tenure and other stores with one generator on the same cores.")
final class CompareOptions {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description =
          "A new or empty directory for results, logs and, during a trial, the servers' data.")
  Path outputDirectory;

  @Option(
      names = "--cores",
      required = true,
      paramLabel = "LIST",
      description =
          "CPU numbers, such as 0-15: two for each of three servers, then the generator's. Repeat"
              + " the option to run trials in parallel.")
  List<CpuSet> cpuSets;

  @Option(
      names = "--peers",
      paramLabel = "DIR",
      description = "The directory with the executables etcd, valkey-server and oxia.")
  Path peerDirectory = Path.of(".");

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Default: ${COMPLETION-CANDIDATES}.")
  List<StoreSystem> systems = List.of(StoreSystem.values());

  @Option(
      names = "--cases",
      split = ",",
      paramLabel = "NAME",
      description = "Default: ${COMPLETION-CANDIDATES}.")
  List<BenchmarkCase> cases = List.of(BenchmarkCase.values());

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description = "Trials per system, each on a new cluster. Default: ${DEFAULT-VALUE}.")
  int repeatCount = 3;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured time of a run. Default: ${DEFAULT-VALUE}.")
  int durationSeconds = 3;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "The warm-up of a run. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 2;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Client instances. The default depends on the system.")
  @Nullable Integer clientCount;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description = "Concurrent operations at saturation. The default depends on the system.")
  @Nullable Integer inFlightCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions or shards. The default depends on the system.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Run mixed-p99 and factory once at N operations/s, without a search.")
  @Nullable Integer fixedRate;

  @Option(
      names = "--stall-rate",
      paramLabel = "N",
      description = "Operations/s during a fault. Default: ${DEFAULT-VALUE}.")
  int stallRate = 1000;

  @Option(
      names = "--data-scale",
      paramLabel = "X",
      description = "The data scale of factory. Default: ${DEFAULT-VALUE}.")
  double dataScale = 0.001;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "Each CPU set uses 100 loopback ports, starting here. Default: ${DEFAULT-VALUE}.")
  int basePort = 20_000;

  @Option(
      names = "--tenure",
      paramLabel = "FILE",
      defaultValue = "${sys:tenure.launcher}",
      description = "The launcher of Tenure's servers. Default: this checkout's.")
  Path tenureLauncher;

  @Option(
      names = "--nodes-per-server",
      paramLabel = "N",
      description =
          "Tenure's nodes on each server, which share 4 GiB of heap. Default: ${DEFAULT-VALUE}.")
  int nodesPerServer = 1;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of Tenure's nodes.")
  List<String> nodeSettings = new ArrayList<>();

  @Option(
      names = "--node-java-option",
      paramLabel = "OPTION",
      description = "A JVM option of Tenure's nodes.")
  List<String> nodeJavaOptions = new ArrayList<>();

  @Option(
      names = "--generator-java-option",
      paramLabel = "OPTION",
      description = "A JVM option of the generator.")
  List<String> generatorJavaOptions = new ArrayList<>();

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean helpRequested;

  CommandLine createParser() {
    return new CommandLine(this)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(
            CpuSet.class,
            text -> {
              try {
                return CpuSet.parse(text);
              } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
              }
            });
  }

  void validate() {
    Limits.checkRange("--repeats", repeatCount, 1, 100);
    Limits.checkRange("--seconds", durationSeconds, 1, 86_400);
    Limits.checkRange("--warmup-seconds", warmupSeconds, 1, 3600);
    Limits.checkRange("--clients", Objects.requireNonNullElse(clientCount, 1), 1, 10_000);
    Limits.checkRange("--in-flight", Objects.requireNonNullElse(inFlightCount, 1), 1, 100_000);
    Limits.checkRange(
        "--partitions", Objects.requireNonNullElse(partitionCount, 1), 1, Limits.MAX_PARTITIONS);
    Limits.checkRange("--rate", Objects.requireNonNullElse(fixedRate, 1), 1, 10_000_000);
    Limits.checkRange("--nodes-per-server", nodesPerServer, 1, TenureCluster.MAX_NODES_PER_SERVER);
    Limits.checkRange("--stall-rate", stallRate, 1, 10_000_000);
    Limits.checkRange(
        "--base-port", basePort, 1024, 65_536 - (long) cpuSets.size() * ClusterSpec.PORT_COUNT);
    Set<Integer> usedCpus = new HashSet<>();
    for (CpuSet cpuSet : cpuSets) {
      for (int cpu : cpuSet.cpus()) {
        if (!usedCpus.add(cpu)) {
          throw new IllegalArgumentException("--cores lists CPU %d twice".formatted(cpu));
        }
        if (!Files.exists(CpuSet.getSiblingsFile(cpu))) {
          throw new IllegalArgumentException(
              "--cores lists CPU %d, which this machine does not have".formatted(cpu));
        }
      }
    }
    for (StoreSystem system : systems) {
      Path executable = system.getExecutable(this);
      if (!Files.isRegularFile(executable) || !Files.isExecutable(executable)) {
        throw new IllegalArgumentException(
            "%s needs the executable %s; set %s or omit it from --systems"
                .formatted(
                    system, executable, system == StoreSystem.TENURE ? "--tenure" : "--peers"));
      }
    }
  }

  /** Returns the selected cases that apply to {@code system}, in execution order. */
  List<BenchmarkCase> listCases(StoreSystem system) {
    return cases.stream().distinct().sorted().filter(system::supportsCase).toList();
  }

  Path getTrialDirectory(StoreSystem system, int repeat) {
    return outputDirectory.toAbsolutePath().resolve(system + "-" + repeat);
  }

  Path getResultFile() {
    return outputDirectory.resolve("results.jsonl");
  }
}
