package io.tenure.verification.simulator.campaign;

import io.tenure.core.Counters;
import io.tenure.core.NodeSettings;
import io.tenure.history.History;
import io.tenure.history.check.CheckResult;
import io.tenure.history.check.HistoryChecks;
import io.tenure.protocol.FrameTypes;
import io.tenure.simulation.Simulation;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedOperator;
import io.tenure.verification.simulator.fault.FaultInjector;
import io.tenure.verification.simulator.invariant.DeposedPrimariesCannotRead;
import io.tenure.verification.simulator.invariant.RestartsKeepCommittedRecords;
import io.tenure.verification.simulator.invariant.TrafficIsBounded;
import io.tenure.verification.simulator.workload.Workload;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;

/**
 * One run: start-up, a workload under faults, the liveness phase and the history checkers. The seed
 * decides everything.
 */
public final class SeededRun {
  /** Far above any correct run, so that a livelock fails and does not hang. */
  private static final long MAX_EVENT_COUNT = 30_000_000;

  /** Far above the few thousand frames of a correct run's busiest second. */
  private static final int MAX_FRAMES_PER_SECOND = 200_000;

  private static final Duration IDLE_MARGIN = Duration.ofSeconds(2);
  private static final Duration FINALIZE_RETRY_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_IDLE_SCRUB_COUNT = 200;

  private final RunPlan plan;
  private final SimulatedCluster cluster;

  public SeededRun(long seed) {
    plan = RunPlan.drawPlan(seed);
    cluster = new SimulatedCluster(seed, plan.cluster());
  }

  /** Returns the cluster, so that a trace can be enabled before {@link #execute}. */
  public SimulatedCluster getCluster() {
    return cluster;
  }

  /** Runs the seed. Call it once. */
  public SeedResult execute() {
    return runToResult(cluster, this::runPhases);
  }

  @SuppressWarnings("AssertionFailureIgnored")
  static SeedResult runToResult(SimulatedCluster cluster, Runnable phases) {
    Throwable failure = null;
    try {
      phases.run();
    } catch (RestartsKeepCommittedRecords.AllCopiesLostError e) {
      cluster.addTraceLine("the run ends, because no in-sync copy is left: %s", e.getMessage());
      cluster.getCoverage().increment("run.all_copies_lost");
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    for (Counters.Event event : Counters.Event.values()) {
      cluster
          .getCoverage()
          .add("node." + event.name().toLowerCase(Locale.ROOT), cluster.getCount(event));
    }
    Simulation simulation = cluster.getSimulation();
    return new SeedResult(
        simulation.getSeed(),
        simulation.getTraceHash(),
        simulation.getEventCount(),
        simulation.getNanos(),
        cluster.getCoverage(),
        failure);
  }

  /** Lets a long time pass cheaply. Clients and random faults are active only at its two ends. */
  private void runIdlePhase(Workload workload, FaultInjector faults) {
    cluster.getCoverage().increment("run.idle_phases");
    faults.injectLongFaults(plan.idlePhase());
    cluster.runFor(IDLE_MARGIN);
    Duration idleTime = plan.idlePhase().minus(IDLE_MARGIN.multipliedBy(2));
    workload.suspendSteps(idleTime);
    faults.suspendFaults(idleTime);
    runWithFewerScrubs(idleTime);
    cluster.runFor(IDLE_MARGIN);
  }

  /**
   * Each scrub adds records and reads the whole archive, so the event count of a correct run grows
   * with the square of the number of scrubs. The drawn interval applies again early enough that no
   * scrub is postponed beyond {@code idleTime}.
   */
  private void runWithFewerScrubs(Duration idleTime) {
    NodeSettings settings = cluster.getSpec().nodeSettings;
    Duration drawnInterval = settings.scrubInterval;
    Duration idleInterval = idleTime.dividedBy(MAX_IDLE_SCRUB_COUNT);
    if (drawnInterval.compareTo(idleInterval) < 0) {
      settings.scrubInterval = idleInterval;
    }
    cluster.runFor(idleTime.minus(idleInterval));
    settings.scrubInterval = drawnInterval;
    cluster.runFor(idleInterval);
  }

  /** Repeats the request until it succeeds, since faults can delay or refuse it. */
  private void scheduleFinalize(Duration delay) {
    SimulatedOperator operator = cluster.getOperator();
    operator
        .getProcess()
        .getEventLoop()
        .schedule(
            delay.toNanos(),
            () -> {
              var _ =
                  operator
                      .finalizeUpgrade()
                      .whenComplete(
                          (reply, failure) -> {
                            if (failure != null || reply.hasError()) {
                              scheduleFinalize(FINALIZE_RETRY_INTERVAL);
                            } else {
                              cluster.getCoverage().increment("run.finalized_upgrades");
                            }
                          });
            });
  }

  static void limitEventCount(SimulatedCluster cluster, long maxEventCount) {
    cluster
        .getMonitor()
        .addObserver(
            new ClusterObserver.EventObserver() {
              @Override
              public void onEventEnded() {
                if (cluster.getSimulation().getEventCount() > maxEventCount) {
                  throw new AssertionError(
                      "Livelock: the run exceeds " + maxEventCount + " events");
                }
              }
            });
  }

  private void runPhases() {
    cluster.addTraceLine("%s", plan.describePlan());
    limitEventCount(cluster, MAX_EVENT_COUNT);
    cluster.getNetwork().setDelay(Duration.ofNanos(50_000), plan.maxNetworkDelay());
    cluster.getMonitor().addObserver(new DeposedPrimariesCannotRead(cluster));
    RestartsKeepCommittedRecords restarts =
        cluster.getMonitor().addObserver(new RestartsKeepCommittedRecords(cluster));
    cluster
        .getFrameRules()
        .addListener(new TrafficIsBounded(cluster, MAX_FRAMES_PER_SECOND)::countFrame);
    cluster
        .getFrameRules()
        .addListener(
            frame -> {
              if (frame.type() == FrameTypes.FEED_HAND_OFF) {
                cluster.getCoverage().increment("gateway.feed_hand_offs");
              }
            });
    cluster.start();
    Workload workload = new Workload(cluster, plan.workload());
    workload.start();
    FaultInjector faults = new FaultInjector(cluster, workload, plan.faults());
    if (plan.degradedPhase().isPositive()) {
      workload.probeAvailability(faults::injectLastingFaults, plan.degradedPhase());
    }
    faults.start();
    if (plan.finalizeDelay() != null) {
      scheduleFinalize(plan.finalizeDelay());
    }
    cluster.runFor(plan.faultPhase().dividedBy(2));
    if (plan.idlePhase().isPositive()) {
      runIdlePhase(workload, faults);
    }
    cluster.runFor(plan.faultPhase().dividedBy(2));
    new LivenessPhase(cluster, workload, faults).awaitRecovery();
    Set<Integer> lostPartitions = restarts.getPartitionsWithAcceptedLoss();
    if (!lostPartitions.isEmpty()) {
      cluster.getCoverage().increment("run.accepted_losses");
    }
    checkHistory(cluster, workload.finishHistory(lostPartitions), Set.of());
  }

  static void checkHistory(SimulatedCluster cluster, History history, Set<String> ignoredChecks) {
    cluster.throwReportedFailure();
    for (CheckResult result :
        HistoryChecks.checkHistoryWithReadLease(
            history, cluster.getSpec().nodeSettings.readLease)) {
      cluster
          .getCoverage()
          .add("history." + result.name().replace(' ', '_'), result.checkedCount());
      if (result.isViolated() && !ignoredChecks.contains(result.name())) {
        throw new AssertionError(
            "History: %s: %s %s".formatted(result.name(), result.summary(), result.evidence()));
      }
    }
  }
}
