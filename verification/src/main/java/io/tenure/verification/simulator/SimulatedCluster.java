package io.tenure.verification.simulator;

import io.tenure.client.ClientOptions;
import io.tenure.core.Counters;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.node.Replicas;
import io.tenure.protocol.Slots;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import io.tenure.simulation.SimulatedNetwork;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import io.tenure.verification.simulator.invariant.Invariant;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Production nodes, managers and clients on simulated machines. The server invariants are checked
 * throughout: a violation, or an exception that no injected fault explains, is thrown from the call
 * that advances time.
 *
 * <pre>{@code
 * SimulatedCluster cluster = SimulatedCluster.startCluster(seed);
 * TenureClient client = cluster.connectClient().getApi();
 * long version = cluster.awaitResult(client.putAsync("key", "value"));
 * cluster.getPrimary(cluster.getPartition("key")).losePower();
 * assertThat(cluster.awaitResult(client.getAsync("key")).get().version()).isEqualTo(version);
 * }</pre>
 */
public final class SimulatedCluster {
  /** The simulated time after which a wait without an explicit timeout fails. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

  private final ClusterSpec spec;
  private final Simulation simulation;
  private final ClusterMonitor monitor;
  private final FrameRules frameRules;
  private final SimulatedOperator operator;
  private final Coverage coverage = new Coverage();

  /** Set in the cluster that stands for a pair of sites. It has no servers of its own. */
  private final @Nullable SitePair pair;

  /** For a site of a pair, the cluster that stands for both, and otherwise this one. */
  private final SimulatedCluster root;

  private final String namePrefix;
  private final List<SimulatedManager> managers = new ArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final Map<String, SimulatedServer> serversByName = new LinkedHashMap<>();
  private @Nullable Consumer<String> traceSink;
  private @Nullable AssertionError firstFailure;
  private int clientCount;
  private @Nullable UUID clusterId;

  /** Creates a cluster without servers, so that observers can be added before {@link #start}. */
  public SimulatedCluster(long seed, ClusterSpec spec) {
    this(seed, spec, /* pair= */ null);
  }

  SimulatedCluster(long seed, ClusterSpec spec, @Nullable SitePair pair) {
    this.spec = spec;
    this.pair = pair;
    root = this;
    namePrefix = "";
    simulation = new Simulation(seed);
    simulation.setMaxClockDrift(Invariant.MAX_CLOCK_DRIFT);
    monitor = new ClusterMonitor(simulation, spec.partitionCount, pair);
    frameRules = new FrameRules(simulation.getNetwork());
    operator = new SimulatedOperator(this);
    simulation.setFailureHandler(this::handleProcessFailure);
    simulation.setEventHook(this::finishEvent);
    (pair == null ? Invariant.createServerInvariants(this) : Invariant.createLogInvariants(this))
        .forEach(monitor::addObserver);
  }

  /** Creates one site of the pair that {@code root} stands for. */
  SimulatedCluster(SimulatedCluster root, String namePrefix) {
    this.root = root;
    this.namePrefix = namePrefix;
    pair = null;
    spec = root.spec;
    simulation = root.simulation;
    monitor = new ClusterMonitor(root.monitor, this);
    frameRules = root.frameRules;
    operator = new SimulatedOperator(this);
    Invariant.createSiteInvariants(this).forEach(monitor::addObserver);
  }

  /** Starts three nodes, three managers and one partition. */
  public static SimulatedCluster startCluster(long seed) {
    return startCluster(seed, _ -> {});
  }

  /** Starts a cluster whose default spec {@code customizer} has modified. */
  public static SimulatedCluster startCluster(long seed, Consumer<ClusterSpec> customizer) {
    ClusterSpec spec = new ClusterSpec();
    customizer.accept(spec);
    SimulatedCluster cluster = new SimulatedCluster(seed, spec);
    cluster.start();
    return cluster;
  }

  /** Starts the servers, initializes the cluster and waits until it is healthy. */
  public void start() {
    startServers(/* activeClusterId= */ null, List.of());
    awaitHealthy();
    for (int i = 0; i < spec.gatewayCount; i++) {
      SimulatedGateway gateway = new SimulatedGateway(this, "gateway-" + i);
      gateways.add(gateway);
      gateway.start();
      runUntil(gateway::isReady);
    }
  }

  /** Creates the cluster, which with an {@code activeClusterId} is a standby. */
  void startServers(@Nullable UUID activeClusterId, List<Address> activeEndpoints) {
    for (int i = 0; i < spec.managerCount; i++) {
      addManager();
    }
    for (int i = 0; i < spec.nodeCount; i++) {
      addNode();
    }
    ClusterSettings settings =
        new ClusterSettings(
            spec.partitionCount, spec.nodeCount, spec.scatterWidth, spec.baseIndex, false);
    GroupClient group = operator.createGroupClient();
    clusterId =
        awaitResult(
            activeClusterId == null
                ? group.bootstrap(
                    getManagerAddresses(),
                    _ -> settings.toBootstrapCommand(spec.featureLevel),
                    DEFAULT_TIMEOUT)
                : group.bootstrap(
                    getManagerAddresses(),
                    activeClusterId,
                    id ->
                        settings.toStandbyBootstrapCommand(
                            id, /* siteId= */ 2, /* activeTerm= */ 0, activeEndpoints),
                    _ -> false,
                    DEFAULT_TIMEOUT));
    runUntil(() -> managers.stream().allMatch(SimulatedManager::isCurrent));
  }

  UUID getClusterId() {
    return Objects.requireNonNull(clusterId, "the cluster has not started");
  }

  String getNamePrefix() {
    return namePrefix;
  }

  /** Returns whether this cluster stands for a {@link SitePair}. */
  public boolean isPair() {
    return pair != null;
  }

  // Hosts.

  /** Starts a node with an empty disk on a new machine. */
  public SimulatedNode addNode() {
    return addNode("node-" + getNextHostIndex());
  }

  /** Like {@link #addNode()}, with {@code hostLabel}. The node still has a machine of its own. */
  public SimulatedNode addNode(String hostLabel) {
    String zone = spec.zoneCount == 0 ? "" : "zone-" + getNextHostIndex() % spec.zoneCount;
    return startServer(
        new SimulatedNode(this, namePrefix + "node-" + nodes.size(), hostLabel, zone), nodes);
  }

  private int getNextHostIndex() {
    return spec.hostCount > 0 && nodes.size() < spec.nodeCount
        ? nodes.size() % spec.hostCount
        : nodes.size();
  }

  /** Starts a manager with an empty disk, which joins the group only if the operator adds it. */
  public SimulatedManager addManager() {
    return startServer(
        new SimulatedManager(this, namePrefix + "manager-" + managers.size()), managers);
  }

  /** Starts a client on a new machine, and waits until it has connected. */
  public SimulatedClient connectClient() {
    SimulatedClient client = startClient(createClientOptions());
    awaitResult(client.getConnection());
    return client;
  }

  /** Starts a client on a new machine without advancing time. */
  public SimulatedClient startClient(ClientOptions options) {
    return new SimulatedClient(this, "client-" + root.clientCount++, options);
  }

  /** Returns the default options, with every node as an endpoint. */
  public ClientOptions createClientOptions() {
    return ClientOptions.endpoints(
        getNodes().stream()
            .map(node -> node.getAddress().toString())
            .collect(Collectors.joining(",")));
  }

  /** Returns the default options, with {@code endpoints} as the only ones. */
  public ClientOptions createClientOptions(List<SimulatedGateway> endpoints) {
    return ClientOptions.endpoints(
        endpoints.stream()
            .map(gateway -> gateway.getAddress().toString())
            .collect(Collectors.joining(",")));
  }

  public List<SimulatedGateway> getGateways() {
    return pair == null
        ? Collections.unmodifiableList(gateways)
        : pair.getSites().getFirst().getGateways();
  }

  public List<SimulatedNode> getNodes() {
    return pair == null
        ? Collections.unmodifiableList(nodes)
        : pair.getSites().stream().flatMap(site -> site.nodes.stream()).toList();
  }

  /** Returns the node that has {@code nodeId} in the map. */
  public SimulatedNode getNode(int nodeId) {
    return (SimulatedNode)
        Objects.requireNonNull(serversByName.get(getMap().getNode(nodeId).name()));
  }

  public List<SimulatedManager> getManagers() {
    return Collections.unmodifiableList(managers);
  }

  public List<Address> getManagerAddresses() {
    return managers.stream().map(SimulatedManager::getAddress).toList();
  }

  /** Returns the managers and the nodes. */
  public List<SimulatedServer> getServers() {
    return List.copyOf(serversByName.values());
  }

  public SimulatedOperator getOperator() {
    return operator;
  }

  // Configurations and logs.

  /** Returns the newest map that any manager has applied. */
  public ClusterMap getMap() {
    return monitor.getMap();
  }

  public PartitionConfig getConfig(int partition) {
    return Objects.requireNonNull(getMap().findConfig(partition), "the partition is not placed");
  }

  public int getPartition(String key) {
    return Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), spec.partitionCount);
  }

  /** Returns a hash tag, with its braces, that belongs to {@code partition}. */
  public String findHashTag(int partition) {
    Objects.checkIndex(partition, spec.partitionCount);
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "{" + i + "}")
        .filter(tag -> getPartition(tag) == partition)
        .findFirst()
        .orElseThrow();
  }

  public SimulatedNode getPrimary(int partition) {
    return getNode(getConfig(partition).primary().nodeId());
  }

  /** Returns the nodes of the in-sync members other than the primary. */
  public List<SimulatedNode> getSecondaries(int partition) {
    PartitionConfig config = getConfig(partition);
    return config.inSync().stream()
        .filter(member -> !member.equals(config.primary()))
        .map(member -> getNode(member.nodeId()))
        .toList();
  }

  public CommittedLog getCommittedLog(int partition) {
    return monitor.getCommittedLog(partition);
  }

  /** Returns how often {@code event} has occurred on all nodes. */
  public long getCount(Counters.Event event) {
    long count = 0;
    for (SimulatedNode node : getNodes()) {
      count += node.getCounters().getCount(event);
    }
    return count;
  }

  /** Returns whether the process of {@code member} is alive and has registered. */
  public boolean isRunning(Member member) {
    SimulatedNode node = getNode(member.nodeId());
    return node.findReplicas() != null && node.getMember().equals(member);
  }

  /** Returns whether the newest configuration's primary serves. */
  public boolean isServing(int partition) {
    PartitionConfig config = getMap().findConfig(partition);
    Replicas replicas = config == null ? null : getPrimary(partition).findReplicas();
    return config != null
        && replicas != null
        && replicas.findServingState(partition, config.primaryEpoch()) != null;
  }

  /** Returns whether the partition serves with exactly three replicas, all running and in sync. */
  public boolean isHealthy(int partition) {
    PartitionConfig config = getMap().findConfig(partition);
    return config != null
        && config.assigned().size() == ClusterSettings.REPLICA_COUNT
        && config.inSync().size() == ClusterSettings.REPLICA_COUNT
        && isServing(partition)
        && config.inSync().stream().allMatch(this::isRunning);
  }

  public boolean isHealthy() {
    return IntStream.range(0, spec.partitionCount).allMatch(this::isHealthy);
  }

  /**
   * Commits {@code changes} as one command of the manager leader, which lists the dead nodes as
   * unlinked. The managers' state machine still checks every precondition.
   */
  public void commitChanges(Change... changes) {
    Command.Builder command = Command.newBuilder().addAllChanges(List.of(changes));
    nodes.stream()
        .filter(node -> !node.isAlive())
        .forEach(node -> command.addUnlinkedNodeIds(node.getNodeId()));
    if (!awaitResult(awaitManagerLeader().submitCommand(command.build().toByteArray()))) {
      throw new IllegalStateException("the manager leader did not commit " + command);
    }
  }

  // Network faults.

  /** Holds everything that {@code source} sends to {@code target}: a one-way partition. */
  public void blockLink(SimulatedHost source, SimulatedHost target) {
    addTraceLine("the link from %s to %s is blocked", source, target);
    getNetwork().blockLink(source.getMachine(), target.getMachine());
  }

  public void unblockLink(SimulatedHost source, SimulatedHost target) {
    addTraceLine("the link from %s to %s is unblocked", source, target);
    getNetwork().unblockLink(source.getMachine(), target.getMachine());
  }

  /** Blocks both directions between the two sides. */
  public void partitionNetwork(
      List<? extends SimulatedHost> firstSide, List<? extends SimulatedHost> secondSide) {
    addTraceLine("the network is partitioned between %s and %s", firstSide, secondSide);
    getNetwork()
        .partition(
            firstSide.stream().map(SimulatedHost::getMachine).toList(),
            secondSide.stream().map(SimulatedHost::getMachine).toList());
  }

  /** Blocks both directions between {@code host} and every existing machine. */
  public void isolateHost(SimulatedHost host) {
    addTraceLine("%s is isolated", host);
    getNetwork().isolate(host.getMachine());
  }

  /** Unblocks every link. Frame rules stay active. */
  public void healNetwork() {
    addTraceLine("the network heals");
    getNetwork().heal();
  }

  public FrameRules getFrameRules() {
    return frameRules;
  }

  /** Returns the network, which sets delay, loss and resets. */
  public SimulatedNetwork getNetwork() {
    return simulation.getNetwork();
  }

  // Time.

  /** Returns the true time since the start. */
  public long getNanos() {
    return simulation.getNanos();
  }

  public void runFor(Duration duration) {
    simulation.runFor(duration);
  }

  /**
   * Runs until {@code condition}, which is evaluated after every event, holds. Fails if {@code
   * timeout} passes first.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    simulation.runUntil(condition, timeout);
  }

  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT);
  }

  /** Runs until {@code future} completes, and returns its result or throws its exception. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  public void awaitHealthy() {
    do {
      IntStream.range(0, spec.partitionCount)
          .forEach(partition -> runUntil(() -> isHealthy(partition)));
    } while (!isHealthy());
  }

  /** Runs until exactly one manager leads, and returns it. */
  public SimulatedManager awaitManagerLeader() {
    runUntil(() -> managers.stream().filter(SimulatedManager::isLeader).count() == 1);
    return managers.stream().filter(SimulatedManager::isLeader).findFirst().orElseThrow();
  }

  // Observation.

  public ClusterSpec getSpec() {
    return spec;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public ClusterMonitor getMonitor() {
    return monitor;
  }

  public Coverage getCoverage() {
    return root.coverage;
  }

  /**
   * Passes a line to {@code sink} for every later fault, configuration and commit. Tracing does not
   * change the run.
   */
  public void enableTrace(Consumer<String> sink) {
    traceSink = sink;
    monitor.addObserver(new ClusterTracer(this));
    if (pair != null) {
      pair.getSites().forEach(site -> site.monitor.addObserver(new ClusterTracer(site)));
    }
  }

  /** Adds a line with the true time and the running process, if the trace is enabled. */
  @SuppressWarnings("AnnotateFormatMethod")
  public void addTraceLine(String format, @Nullable Object... arguments) {
    if (root.traceSink != null) {
      SimulatedProcess process = simulation.getCurrentProcess();
      root.traceSink.accept(
          String.format(
              Locale.ROOT,
              "%11.6f %-10s %s",
              getNanos() / 1e9,
              process == null ? "-" : process.getMachine(),
              format.formatted(arguments)));
    }
  }

  /**
   * Fails the run at the end of the current event. Throwing at once would let the code under test
   * catch the error.
   */
  public void reportFailure(AssertionError failure) {
    if (root.firstFailure == null) {
      addTraceLine("FAILURE %s", failure.getMessage());
      root.firstFailure = failure;
    }
  }

  /** Throws the first reported failure, if any. */
  public void throwReportedFailure() {
    if (root.firstFailure != null) {
      throw root.firstFailure;
    }
  }

  private <T extends SimulatedServer> T startServer(T server, List<T> servers) {
    servers.add(server);
    serversByName.put(server.getName(), server);
    root.serversByName.put(server.getName(), server);
    server.start();
    return server;
  }

  private void finishEvent() {
    monitor.reportEventEnd();
    throwReportedFailure();
  }

  private void handleProcessFailure(SimulatedProcess process, Throwable failure) {
    addTraceLine("%s ends with %s", process.getMachine(), failure);
    SimulatedServer server = serversByName.get(process.getMachine().getHost());
    if (server == null || !server.handleFailure(failure)) {
      reportFailure(
          new AssertionError(
              "ProcessFailure: %s ended with %s (seed %d)"
                  .formatted(process.getMachine(), failure, simulation.getSeed()),
              failure));
    }
  }
}
