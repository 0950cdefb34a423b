package io.tenure.verification.harness;

import io.tenure.cli.TenureCommand;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.Credentials;
import io.tenure.client.system.ClientNetworks;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.runtime.Address;
import io.tenure.runtime.Network;
import io.tenure.server.raft.GroupClient;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.storage.disk.FileOperations;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
    description = "Measures manager processes under simulated nodes that hold no data.")
public final class ManagerLoadCommand implements Callable<Integer> {
  private static final String ELECTION_TEXT = "is the leader";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The options with which {@code tenure manager run} starts. */
  private static final List<String> MANAGER_JAVA_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=200000",
          "-XX:Tier4MinInvocationThreshold=24000",
          "-XX:Tier4CompileThreshold=600000",
          "-XX:Tier4BackEdgeThreshold=1600000",
          "-XX:MetaspaceSize=128m",
          "-XX:+UseSerialGC",
          "-Xmx512m",
          "-Dtenure.log.level=INFO");

  @Option(names = "--nodes", description = "The number of simulated nodes.")
  int nodeCount = 1000;

  @Option(names = "--managers", description = "The number of managers.")
  int managerCount = 3;

  @Option(names = "--tls", description = "Use mutual TLS on every connection.")
  boolean tls;

  @Option(names = "--base-port", description = "The first port, or 0 for free ports.")
  int basePort;

  @Option(names = "--partitions", description = "The number of partitions.")
  int partitionCount = 16_384;

  @Option(names = "--seconds", description = "The length of the idle and the churn case.")
  int caseSeconds = 20;

  @Option(names = "--threads", description = "The number of event loops for the nodes.")
  int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  private final List<TenureProcess> managers = new ArrayList<>();
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<Network> networks = new ArrayList<>();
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
        (basePort == 0
                ? ClusterLayout.createOnFreePorts(ClusterSettings.REPLICA_COUNT, managerCount, 1)
                : new ClusterLayout(ClusterSettings.REPLICA_COUNT, managerCount, 1, basePort))
            .listManagerAddresses();
    Path directory = Files.createTempDirectory("tenure-managers");
    System.out.println("The managers' logs are in " + directory + " until the run succeeds");
    IntStream.range(0, threadCount).forEach(i -> loops.add(NettyEventLoop.start("nodes-" + i)));
    try {
      Network adminNetwork = createNetworks(directory);
      startManagers(directory);
      clusterId =
          new GroupClient(loops.getFirst(), adminNetwork)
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

  /** Creates the network of each loop's nodes, and returns an admin's on the first loop. */
  private Network createNetworks(Path directory) throws IOException {
    if (!tls) {
      loops.forEach(loop -> networks.add(loop.getNetwork()));
      return networks.getFirst();
    }
    SecurityDirectory security = LocalCluster.getSecurityDirectory(directory);
    security.initialize(List.of(), Instant.now().plus(Duration.ofDays(365)));
    ServerSecurity nodeSecurity = new ServerSecurity(security.path(), CertificateKind.NODE);
    loops.forEach(loop -> networks.add(nodeSecurity.createHeartbeatNetwork(loop)));
    return ClientNetworks.createNetwork(
        loops.getFirst(),
        Credentials.certificate(
            security.getCaFile(), security.getCertificateFile(SecurityDirectory.ADMIN)));
  }

  private void measureCases(Path directory) throws Exception {
    Action sleep = () -> TimeUnit.SECONDS.sleep(caseSeconds);
    measureCase("First placement", this::restartNodes);
    measureCase("Warm-up", sleep);
    measureCase("No fault", sleep);
    measureSilentLeader(directory);
    measureCase("One node restarts per second", this::runChurn);
    measureCase("Every node restarts", this::restartNodes);
    measureCase("Balancing", sleep);
    TenureProcess leader = findLeader();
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

  /** Pauses the leader and kills a node, as the loss of their machine would, and restarts both. */
  private void measureSilentLeader(Path directory) throws Exception {
    TenureProcess leader = findLeader();
    int managerIndex = managers.indexOf(leader);
    managers.remove(leader);
    try (leader) {
      measureCase(
          "The leader and a node fall silent",
          () -> {
            leader.pause();
            killNode(0);
          });
      measureCase("The next 5 s", () -> TimeUnit.SECONDS.sleep(5));
    }
    managers.add(managerIndex, startManager(directory, managerIndex));
    nodes.addFirst(startNode(0));
    awaitNodes(StatelessNode::checkReplicated);
    managers.get(managerIndex).awaitOutput("is current");
  }

  private TenureProcess findLeader() throws IOException {
    for (TenureProcess manager : managers) {
      if (countLines(manager, ELECTION_TEXT) > countLines(manager, "is no longer the leader")) {
        return manager;
      }
    }
    throw new IllegalStateException("no manager leads");
  }

  private long countElections() throws IOException {
    long electionCount = 0;
    for (TenureProcess manager : managers) {
      electionCount += countLines(manager, ELECTION_TEXT);
    }
    return electionCount;
  }

  private static long countLines(TenureProcess manager, String text) throws IOException {
    return manager.readOutput().stream().filter(line -> line.contains(text)).count();
  }

  /** Prints the duration of {@code action}, its elections, and the cores that each manager used. */
  private void measureCase(String name, Action action) throws Exception {
    List<Duration> startCpuTimes = managers.stream().map(TenureProcess::getCpuTime).toList();
    long startElectionCount = countElections();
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
        Locale.ROOT,
        "%-33s %6.2f s, %d elections, cores %s%n",
        name,
        elapsedNanos / 1e9,
        countElections() - startElectionCount,
        coreCounts);
  }

  private void startManagers(Path directory) throws IOException {
    managers.clear();
    for (int index = 0; index < managerCount; index++) {
      managers.add(startManager(directory, index));
    }
  }

  private TenureProcess startManager(Path directory, int index) throws IOException {
    Path dataDirectory = directory.resolve("manager-" + index);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "manager",
                "run",
                "--listen=" + managerAddresses.get(index),
                "--data-dir=" + dataDirectory));
    if (tls) {
      arguments.add("--security-dir=" + LocalCluster.getSecurityDirectory(directory).path());
    }
    return new TenureProcess(
        TenureCommand.class,
        MANAGER_JAVA_OPTIONS,
        arguments,
        Map.of(LocalProcess.EXIT_WITH_PARENT, "true"),
        Files.createTempFile(directory, dataDirectory.getFileName() + "-", ".log"));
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
        new StatelessNode(
            index,
            loops.get(index % threadCount),
            networks.get(index % threadCount),
            clusterId,
            managerAddresses);
    node.start();
    return node;
  }

  /** Kills a node per second, and times how long it takes until all its peers know of that. */
  private void runChurn() throws Exception {
    SplittableRandom random = new SplittableRandom();
    long[] failoverMillis = new long[caseSeconds];
    for (int second = 0; second < caseSeconds; second++) {
      int index = random.nextInt(nodeCount);
      long startNanos = System.nanoTime();
      killNode(index);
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

  /** Kills the node at {@code index}, and waits until the map of each of its peers shows that. */
  private void killNode(int index) throws Exception {
    StatelessNode victim = nodes.remove(index);
    victim.kill();
    CompletableFuture.allOf(
            nodes.stream()
                .map(node -> node.reportFailure(victim.getMember()))
                .toArray(CompletableFuture[]::new))
        .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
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
