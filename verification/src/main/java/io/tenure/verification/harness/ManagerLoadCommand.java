package io.tenure.verification.harness;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalProcess;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import io.tenure.storage.disk.FileOperations;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code verification/load-managers}. */
@Command(
    name = "load-managers",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measures three manager processes under simulated nodes that hold no data.")
public final class ManagerLoadCommand implements Callable<Integer> {
  private static final int MANAGER_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The options with which {@code tenure manager run} starts. */
  private static final List<String> MANAGER_JAVA_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xmx512m", "-Dtenure.log.level=INFO");

  @Option(names = "--nodes", description = "The number of simulated nodes.")
  int nodeCount = 1000;

  @Option(names = "--partitions", description = "The number of partitions.")
  int partitionCount = 16_384;

  @Option(names = "--seconds", description = "The length of the idle and the churn case.")
  int caseSeconds = 20;

  @Option(names = "--threads", description = "The number of event loops for the nodes.")
  int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private final List<TenureProcess> managers = new ArrayList<>();
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<StatelessNode> nodes = new ArrayList<>();
  private List<Address> managerAddresses = List.of();
  private UUID clusterId = new UUID(0, 0);

  private interface Action {
    void run() throws Exception;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ManagerLoadCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    ClusterSettings settings = new ClusterSettings(partitionCount, nodeCount);
    managerAddresses =
        ClusterLayout.createOnFreePorts(ClusterSettings.REPLICA_COUNT, MANAGER_COUNT, 1)
            .listManagerAddresses();
    Path directory = Files.createTempDirectory("tenure-managers");
    System.out.println("The managers' logs are in " + directory + " until the run succeeds");
    IntStream.range(0, threadCount).forEach(i -> loops.add(NettyEventLoop.start("nodes-" + i)));
    try {
      startManagers(directory);
      clusterId =
          new GroupClient(loops.getFirst(), loops.getFirst().getNetwork())
              .bootstrap(managerAddresses, _ -> settings.toBootstrapCommand(), TIMEOUT)
              .join();
      measureCases(directory);
    } finally {
      loops.forEach(NettyEventLoop::close);
      managers.forEach(TenureProcess::close);
    }
    FileOperations.deleteTree(directory);
    return 0;
  }

  private void measureCases(Path directory) throws Exception {
    Action sleep = () -> TimeUnit.SECONDS.sleep(caseSeconds);
    measureCase("First placement", this::restartNodes);
    measureCase("Warm-up", sleep);
    measureCase("No fault", sleep);
    measureCase("One node restarts per second", this::runChurn);
    measureCase("Every node restarts", this::restartNodes);
    measureCase("Balancing", sleep);
    TenureProcess leader =
        managers.stream().max(Comparator.comparing(TenureProcess::getCpuTime)).orElseThrow();
    managers.remove(leader);
    measureCase(
        "The leader is killed",
        () -> {
          leader.close();
          Thread.sleep(POLL_INTERVAL);
          awaitNodes(StatelessNode::checkAttached);
        });
    nodes.forEach(StatelessNode::kill);
    managers.forEach(TenureProcess::close);
    startManagers(directory);
    measureCase("Every manager and node restarts", this::restartNodes);
  }

  /** Prints the duration of {@code action} and the cores that each manager used, highest first. */
  private void measureCase(String name, Action action) throws Exception {
    List<Duration> startCpuTimes = managers.stream().map(TenureProcess::getCpuTime).toList();
    long startNanos = System.nanoTime();
    action.run();
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    List<String> coreCounts =
        IntStream.range(0, managers.size())
            .mapToObj(i -> managers.get(i).getCpuTime().minus(startCpuTimes.get(i)))
            .sorted(Comparator.reverseOrder())
            .map(cpuTime -> String.format(Locale.ROOT, "%.2f", cpuTime.toNanos() / elapsedNanos))
            .toList();
    System.out.printf(
        Locale.ROOT, "%-32s %5.1f s, cores %s%n", name, elapsedNanos / 1e9, coreCounts);
  }

  private void startManagers(Path directory) throws IOException {
    managers.clear();
    for (Address address : managerAddresses) {
      Path dataDirectory = directory.resolve("manager-" + managers.size());
      managers.add(
          new TenureProcess(
              TenureCommand.class,
              MANAGER_JAVA_OPTIONS,
              List.of("manager", "run", "--listen=" + address, "--data-dir=" + dataDirectory),
              Map.of(LocalProcess.EXIT_WITH_PARENT, "true"),
              Files.createTempFile(directory, dataDirectory.getFileName() + "-", ".log")));
    }
  }

  /** Restarts every node, and waits until every partition has three replicas. */
  private void restartNodes() throws InterruptedException, TimeoutException {
    nodes.forEach(StatelessNode::kill);
    nodes.clear();
    IntStream.range(0, nodeCount).forEach(index -> nodes.add(startNode(index)));
    awaitNodes(StatelessNode::checkReplicated);
  }

  private StatelessNode startNode(int index) {
    StatelessNode node =
        new StatelessNode(index, loops.get(index % threadCount), clusterId, managerAddresses);
    node.start();
    return node;
  }

  /** Kills a node per second, and times how long it takes until all its peers know of that. */
  private void runChurn() throws Exception {
    SplittableRandom random = new SplittableRandom();
    long[] failoverMillis = new long[caseSeconds];
    for (int second = 0; second < caseSeconds; second++) {
      int index = random.nextInt(nodeCount);
      StatelessNode victim = nodes.remove(index);
      long startNanos = System.nanoTime();
      victim.kill();
      CompletableFuture.allOf(
              nodes.stream()
                  .map(node -> node.reportFailure(victim.getMember()))
                  .toArray(CompletableFuture[]::new))
          .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      failoverMillis[second] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      nodes.add(index, startNode(index));
      awaitNodes(StatelessNode::checkReplicated);
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(1) - System.nanoTime());
    }
    Arrays.sort(failoverMillis);
    System.out.printf(
        "From a kill to the new map at every peer: median %d ms, maximum %d ms%n",
        failoverMillis[caseSeconds / 2], failoverMillis[caseSeconds - 1]);
  }

  private void awaitNodes(Function<StatelessNode, CompletableFuture<Boolean>> condition)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    while (!nodes.stream().map(condition).toList().stream().allMatch(CompletableFuture::join)) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "the nodes did not recover within %d s".formatted(TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
