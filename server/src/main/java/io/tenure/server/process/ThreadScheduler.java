package io.tenure.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.tenure.runtime.ProcessLimits;
import io.tenure.runtime.YieldPoints;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps requests from waiting for a CPU behind a compaction, the garbage collector or the compiler:
 * it applies {@link ThreadPriority} and {@link AffinityPolicy} to every thread of the JVM,
 * including those of native libraries. See journal/thread-scheduling.md.
 */
public final class ThreadScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduler.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);

  /** A loop with fewer runs per update rarely sleeps, and its waits are preemptions. */
  private static final int MIN_RUN_COUNT = 250;

  /** It runs the safepoints, during which the loop's CPU is idle. */
  private static final String VM_THREAD_NAME = "VM Thread";

  /** Is never changed, so it shows the CPUs and the nice value that the operator has set. */
  private final LinuxThread referenceThread;

  private final AffinityPolicy policy;
  private Map<LinuxThread, LinuxThread.Times> timesByThread = Map.of();
  private Map<LinuxThread, Rank> ranksByThread = Map.of();
  private final Map<LinuxThread, Long> waitNanosByLoop = new HashMap<>();
  private long lastUpdateNanos = System.nanoTime();

  private record Rank(@Nullable ThreadPriority priority, boolean confirmed) {}

  ThreadScheduler(LinuxThread referenceThread, int quotaCpuCount) {
    this.policy =
        new AffinityPolicy(
            new Random(), quotaCpuCount, /* pinsLoop= */ ProcessLimits.getNodeCount() == 1);
    this.referenceThread = referenceThread;
  }

  /** Starts a thread that schedules the others. {@code nodes} supplies the JVM's present nodes. */
  public static void startScheduling(Supplier<List<NodeProcess>> nodes) {
    YieldPoints.setHandler(CpuYielder::yieldIfDue);
    Thread.ofPlatform().name("scheduler").daemon().start(() -> runUpdates(nodes));
  }

  private static void runUpdates(Supplier<List<NodeProcess>> nodes) {
    LinuxThread mainThread = new LinuxThread(Math.toIntExact(ProcessHandle.current().pid()));
    ThreadScheduler scheduler = new ThreadScheduler(mainThread, readQuotaCpuCount(mainThread));
    try {
      while (true) {
        Thread.sleep(UPDATE_INTERVAL);
        Map<LinuxThread, NettyEventLoop> loopsByThread = new HashMap<>();
        for (NodeProcess node : nodes.get()) {
          NodeProcess.Parts parts = node.findParts();
          if (parts != null && !node.isTerminated()) {
            loopsByThread.put(new LinuxThread(parts.loopThreadId()), parts.loop());
          }
        }
        scheduler.updateThreads(loopsByThread.keySet(), LinuxThread.listThreads());
        loopsByThread.forEach(
            (thread, loop) -> loop.reportCpuWait(scheduler.getLoopWaitNanos(thread)));
      }
    } catch (IOException | InterruptedException exception) {
      LOGGER.warn("Cannot set the priorities and CPUs of threads: {}", exception.toString());
    }
  }

  /**
   * The JVM counts fewer CPUs than the affinity has if a cgroup quota is lower. A count from {@code
   * -XX:ActiveProcessorCount} only sizes thread pools, and is no reason to leave other CPUs idle.
   */
  static int readQuotaCpuCount(LinuxThread mainThread) {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    return cpuCount < mainThread.getAffinity().cardinality() && !isProcessorCountConfigured()
        ? cpuCount
        : Integer.MAX_VALUE;
  }

  private static boolean isProcessorCountConfigured() {
    VMOption option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ActiveProcessorCount");
    return Integer.parseInt(option.getValue()) > 0;
  }

  void updateThreads(Set<LinuxThread> loops, List<LinuxThread> threads) {
    Map<LinuxThread, LinuxThread.Times> previousTimes = timesByThread;
    timesByThread = new HashMap<>();
    long elapsedNanos = System.nanoTime() - lastUpdateNanos;
    lastUpdateNanos += elapsedNanos;

    BitSet allowedCpus = referenceThread.getAffinity();
    boolean needsUsage = policy.canConfine(allowedCpus);
    rankThreads(threads);
    List<AffinityPolicy.Usage> loopUsages = new ArrayList<>();
    List<AffinityPolicy.Usage> otherUsages = new ArrayList<>();
    for (LinuxThread thread : needsUsage ? threads : List.<LinuxThread>of()) {
      ThreadPriority priority = Objects.requireNonNull(ranksByThread.get(thread)).priority;
      if (loops.contains(thread)) {
        loopUsages.add(measureUsage(thread, ThreadPriority.NORMAL, previousTimes, elapsedNanos));
      } else if (priority != null) {
        otherUsages.add(measureUsage(thread, priority, previousTimes, elapsedNanos));
      }
    }

    waitNanosByLoop.clear();
    loops.forEach(loop -> waitNanosByLoop.put(loop, measureMeanWait(loop, previousTimes)));

    boolean wasConfined = policy.isConfining();
    // Of several loops, the one that waits longest shows whether the quota's CPUs are contended.
    AffinityPolicy.Usage loopUsage =
        loopUsages.stream()
            .max(Comparator.comparingDouble(AffinityPolicy.Usage::queueFraction))
            .orElse(null);
    loopUsages.remove(loopUsage);
    otherUsages.addAll(loopUsages);
    policy.updateUsage(allowedCpus, loopUsage, otherUsages);
    // A new thread inherits its creator's CPUs, so an unchanged decision is applied again.
    if (wasConfined
        || policy.isConfining()
        || allowedCpus.cardinality() <= AffinityPolicy.MAX_CPU_COUNT) {
      for (AffinityPolicy.Usage usage : otherUsages) {
        new LinuxThread(usage.threadId()).setAffinity(policy.getThreadCpus(usage.threadId()));
      }
      loops.forEach(loop -> loop.setAffinity(policy.getLoopCpus()));
    }
  }

  /** Returns the mean wait of {@code loop} for a CPU between the last two updates. */
  long getLoopWaitNanos(LinuxThread loop) {
    return waitNanosByLoop.getOrDefault(loop, 0L);
  }

  private long measureMeanWait(
      LinuxThread thread, Map<LinuxThread, LinuxThread.Times> previousTimes) {
    LinuxThread.Times current = timesByThread.computeIfAbsent(thread, LinuxThread::readTimes);
    LinuxThread.Times previous = previousTimes.get(thread);
    return current == null || previous == null
        ? 0
        : (current.queueNanos() - previous.queueNanos())
            / Math.max(MIN_RUN_COUNT, current.runCount() - previous.runCount());
  }

  /** Reads the name of a new thread twice, because a thread names itself after its start. */
  private void rankThreads(List<LinuxThread> threads) {
    Map<LinuxThread, Rank> previousRanks = ranksByThread;
    ranksByThread = new HashMap<>();
    for (LinuxThread thread : threads) {
      Rank rank = previousRanks.get(thread);
      if (rank == null || !rank.confirmed) {
        rank = new Rank(applyPriority(thread), /* confirmed= */ rank != null);
      }
      ranksByThread.put(thread, rank);
    }
  }

  /** Returns null for a thread that is never changed. */
  private @Nullable ThreadPriority applyPriority(LinuxThread thread) {
    String name = thread.readName();
    if (thread.equals(referenceThread) || name.equals(VM_THREAD_NAME)) {
      return null;
    }
    ThreadPriority priority = ThreadPriority.selectForThread(name);
    if (priority != ThreadPriority.NORMAL) {
      SchedulingAttributes.lowerPriority(thread, referenceThread, priority);
    }
    return priority;
  }

  /** A thread that lacks a sample counts as idle. */
  private AffinityPolicy.Usage measureUsage(
      LinuxThread thread,
      ThreadPriority priority,
      Map<LinuxThread, LinuxThread.Times> previousTimes,
      long elapsedNanos) {
    LinuxThread.Times current = timesByThread.computeIfAbsent(thread, LinuxThread::readTimes);
    LinuxThread.Times previous = previousTimes.get(thread);
    if (current == null || previous == null) {
      return new AffinityPolicy.Usage(thread.threadId(), priority, 0, 0);
    }
    return new AffinityPolicy.Usage(
        thread.threadId(),
        priority,
        (double) (current.runNanos() - previous.runNanos()) / elapsedNanos,
        (double) (current.queueNanos() - previous.queueNanos()) / elapsedNanos);
  }
}
