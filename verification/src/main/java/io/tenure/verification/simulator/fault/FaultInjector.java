package io.tenure.verification.simulator.fault;

import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SimulatedServer;
import io.tenure.verification.simulator.workload.ClientLoad;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects a random subset of the kinds of fault, at random times and in rare states, and restarts
 * the servers that have ended.
 */
public final class FaultInjector {
  private static final Duration RESTART_INTERVAL = Duration.ofMillis(200);

  /** The faults that keep state alive in a process or a connection, for as long as they last. */
  private static final Set<String> LONG_FAULT_NAMES =
      Set.of(
          "pause",
          "freeze",
          "client_pause",
          "client_freeze",
          "client_freeze_before_retry",
          "client_partition",
          "gateway_pause",
          "gateway_freeze",
          "gateway_partition",
          "connection_stall",
          "isolation",
          "one_way_partition",
          "stuck_sync",
          "kill",
          "crash_of_all_replicas");

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final RandomChoices choices;
  private final List<Fault> enabledFaults;
  private final List<Fault> tolerableFaults;
  private final List<Fault> longFaults;
  private final Fault faultAfterIdleTime;
  private long nextTriggerNanos;
  private long suspensionEndNanos;
  private boolean stopped;
  private boolean restartsServers = true;

  public FaultInjector(SimulatedCluster cluster, ClientLoad workload, FaultSpec spec) {
    this(cluster, workload, spec, _ -> true);
  }

  /** Draws the enabled faults only from those whose names pass {@code filter}. */
  public FaultInjector(
      SimulatedCluster cluster, ClientLoad workload, FaultSpec spec, Predicate<String> filter) {
    this.context = new FaultContext(cluster, workload, spec);
    this.cluster = cluster;
    this.choices = context.choices;
    DataLossFaults dataLossFaults = new DataLossFaults(context);

    List<Fault> faults =
        Stream.of(
                new NetworkFaults(context).listFaults(),
                new ProcessFaults(context).listFaults(),
                new ProcessFaults(context).listSharedProcessFaults(),
                new FreezeFaults(context).listFaults(),
                new DiskFaults(context).listFaults(),
                new GatewayFaults(context).listFaults(),
                new LoadFaults(context).listFaults(),
                dataLossFaults.listFaults(),
                new TopologyFaults(context, dataLossFaults).listFaults())
            .flatMap(List::stream)
            .toList();
    enabledFaults =
        faults.stream()
            .filter(
                fault -> choices.drawBoolean(spec.kindProbability()) && filter.test(fault.name()))
            .toList();
    tolerableFaults = faults.stream().filter(Fault::tolerable).toList();
    longFaults = faults.stream().filter(fault -> LONG_FAULT_NAMES.contains(fault.name())).toList();
    faultAfterIdleTime =
        faults.stream()
            .filter(fault -> fault.name().equals(ProcessFaults.DELAYED_FAILOVER))
            .findFirst()
            .orElseThrow();
    superviseServers();
  }

  /**
   * Gives one node, and sometimes the manager leader, a tolerable fault that lasts until {@link
   * #start}.
   */
  public void injectLastingFaults() {
    applyFault(
        choices.drawElement(tolerableFaults), "lasting", choices.drawElement(cluster.getNodes()));
    if (choices.drawBoolean(0.3)) {
      applyFault(choices.drawElement(tolerableFaults), "lasting", cluster.awaitManagerLeader());
    }
  }

  /** Repairs the lasting faults, and starts the random ones. */
  public void start() {
    context.repairAll();
    context.repairsScheduled = true;
    cluster.addTraceLine("enabled faults: %s", enabledFaults.stream().map(Fault::name).toList());
    RareStateDetector detector =
        cluster.getMonitor().addObserver(new RareStateDetector(cluster, this::handleRareState));
    cluster.getFrameRules().addListener(detector::observeFrame);
    scheduleRandomFault();
  }

  /** Injects up to two faults, each of which lasts {@code duration} longer than usual. */
  public void injectLongFaults(Duration duration) {
    context.extraDuration = duration;
    for (int count = choices.drawInt(0, 2); count > 0; count--) {
      applyFault(choices.drawElement(longFaults), "long", context.drawServer());
    }
    context.extraDuration = Duration.ZERO;
  }

  /**
   * Injects no fault for {@code duration}, and often one right then, while clock samples are old.
   */
  public void suspendFaults(Duration duration) {
    suspensionEndNanos = cluster.getNanos() + duration.toNanos();
    if (choices.drawBoolean(0.5)) {
      cluster
          .getSimulation()
          .schedule(
              duration, () -> applyFault(faultAfterIdleTime, "idle_time", context.drawServer()));
    }
  }

  /** Repairs every active fault, and injects none until {@link #resumeFaults}. */
  public void pauseFaults(boolean restartsServers) {
    this.restartsServers = restartsServers;
    suspensionEndNanos = Long.MAX_VALUE;
    context.repairAll();
  }

  public void resumeFaults() {
    restartsServers = true;
    suspensionEndNanos = 0;
  }

  /** Repairs every active fault and injects no further one. */
  public void stop() {
    stopped = true;
    context.repairAll();
  }

  /** Returns whether {@code node} will never run again. */
  public boolean isDestroyed(SimulatedNode node) {
    return context.isDestroyed(node);
  }

  private void scheduleRandomFault() {
    cluster
        .getSimulation()
        .schedule(
            Duration.ofMillis(choices.drawInt(1, context.spec.maxIntervalMillis())),
            () -> {
              if (!stopped) {
                injectFault("random", context.drawServer());
                scheduleRandomFault();
              }
            });
  }

  private void superviseServers() {
    if (restartsServers) {
      context.restartEndedServers();
    }
    cluster.getSimulation().schedule(RESTART_INTERVAL, this::superviseServers);
  }

  private void handleRareState(String stateName, SimulatedServer server) {
    if (cluster.getNanos() >= nextTriggerNanos
        && choices.drawBoolean(context.spec.triggerProbability())) {
      nextTriggerNanos =
          cluster.getNanos()
              + choices.drawMillis(10, 2 * context.spec.maxIntervalMillis()).toNanos();
      cluster
          .getSimulation()
          .schedule(
              Duration.ofNanos(choices.drawLogUniform(10_000, 10_000_000)),
              () ->
                  injectFault(stateName, choices.drawBoolean(0.7) ? server : context.drawServer()));
    }
  }

  private void injectFault(String triggerName, SimulatedServer server) {
    if (!stopped
        && cluster.getNanos() >= suspensionEndNanos
        && !enabledFaults.isEmpty()
        && context.canStartFault()) {
      applyFault(choices.drawElement(enabledFaults), triggerName, server);
    }
  }

  private void applyFault(Fault fault, String triggerName, SimulatedServer server) {
    cluster.addTraceLine("FAULT %s at %s, trigger %s", fault.name(), server, triggerName);
    cluster.getCoverage().increment("fault." + fault.name());
    cluster.getCoverage().increment("trigger." + triggerName);
    fault.action().accept(server);
  }
}
