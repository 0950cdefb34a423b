package io.tenure.server.process;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the threads' recent CPU usage whether the event loop has a CPU to itself, and which
 * threads may share it. See journal/thread-scheduling.md.
 */
final class AffinityPolicy {
  /** With more CPUs, Linux finds an idle one for the loop. */
  static final int MAX_CPU_COUNT = 4;

  /** A starving thread may use the loop's CPU for this many updates. */
  static final int SHARING_UPDATE_COUNT = 4;

  /** After another process has competed for the loop's CPU, the loop is free for this many. */
  static final int BACKOFF_UPDATE_COUNT = 20;

  // Fractions of the time for which the loop is runnable. A lighter loop leaves its CPU to the
  // rest.
  private static final double MIN_LOOP_FRACTION_TO_PIN = 0.25;
  private static final double MIN_LOOP_FRACTION_TO_STAY = 0.15;

  /**
   * A busier loop shares its CPU with no thread. It has little time to spare, and it rarely sleeps,
   * so even a thread of the lowest priority would keep the CPU until the next scheduler tick.
   */
  private static final double MAX_LOOP_FRACTION_TO_SHARE = 0.6;

  /** A pinned loop may wait behind other processes for this fraction of the time. */
  private static final double MAX_FOREIGN_QUEUE_FRACTION = 0.2;

  private static final int NO_CPU = -1;

  /** The fractions of the last interval for which a thread ran, and waited for a CPU. */
  record Usage(int threadId, ThreadPriority priority, double runFraction, double queueFraction) {}

  private final RandomGenerator random;
  private final int quotaCpuCount;
  private final boolean pinsLoop;
  private final Map<Integer, Long> sharingEndsByThreadId = new HashMap<>();
  private BitSet allowedCpus = new BitSet();

  /** The allowed CPUs, or as many of them as the quota pays for. */
  private BitSet usedCpus = new BitSet();

  private int loopCpu = NO_CPU;
  private long updateCount;
  private long backoffEnd;

  /**
   * @param quotaCpuCount the CPU quota. On more CPUs, a burst of background work would use it up,
   *     and Linux would then stop the loop too.
   * @param pinsLoop false in a process of several nodes, where pins raised the latency; see
   *     journal/large-machines.md
   */
  AffinityPolicy(RandomGenerator random, int quotaCpuCount, boolean pinsLoop) {
    this.pinsLoop = pinsLoop;
    this.quotaCpuCount = quotaCpuCount;
    this.random = random;
  }

  /** Accounts for one interval. {@code loop} is null while the node starts or replaces its loop. */
  void updateUsage(BitSet allowedCpus, @Nullable Usage loop, List<Usage> otherThreads) {
    updateCount++;
    boolean contended = isConfining() && loop != null && isContended(loop, otherThreads);
    boolean hasSpareCpus = allowedCpus.cardinality() > quotaCpuCount;
    if (!allowedCpus.equals(this.allowedCpus) || (contended && hasSpareCpus)) {
      this.allowedCpus = allowedCpus;
      usedCpus = selectCpus();
      loopCpu = NO_CPU;
    } else if (contended) {
      backoffEnd = updateCount + BACKOFF_UPDATE_COUNT;
    }
    boolean pinned = isLoopPinned();
    int cpuCount = usedCpus.cardinality();
    if (!pinsLoop
        || cpuCount < 2
        || cpuCount > MAX_CPU_COUNT
        || updateCount < backoffEnd
        || loop == null
        || loop.runFraction + loop.queueFraction
            < (pinned ? MIN_LOOP_FRACTION_TO_STAY : MIN_LOOP_FRACTION_TO_PIN)) {
      loopCpu = NO_CPU;
    } else if (!pinned) {
      // Random, so that nodes with the same CPUs do not keep selecting the same one.
      loopCpu = usedCpus.stream().toArray()[random.nextInt(cpuCount)];
    }

    if (loop != null && loop.runFraction > MAX_LOOP_FRACTION_TO_SHARE) {
      sharingEndsByThreadId.clear();
      return;
    }
    sharingEndsByThreadId.values().removeIf(end -> end <= updateCount);
    for (Usage thread : otherThreads) {
      if (thread.queueFraction > thread.priority.maxQueueFraction) {
        sharingEndsByThreadId.put(thread.threadId, updateCount + SHARING_UPDATE_COUNT);
      }
    }
  }

  /** Returns whether the threads' usage can matter with {@code cpus} as the allowed CPUs. */
  boolean canConfine(BitSet cpus) {
    return isConfining()
        || cpus.cardinality() <= MAX_CPU_COUNT
        || cpus.cardinality() > quotaCpuCount;
  }

  boolean isConfining() {
    return isLoopPinned() || !usedCpus.equals(allowedCpus);
  }

  private boolean isLoopPinned() {
    return loopCpu != NO_CPU;
  }

  BitSet getLoopCpus() {
    if (!isLoopPinned()) {
      return usedCpus;
    }
    BitSet cpus = new BitSet();
    cpus.set(loopCpu);
    return cpus;
  }

  /** Returns the CPUs of a thread other than the loop. */
  BitSet getThreadCpus(int threadId) {
    BitSet cpus = (BitSet) usedCpus.clone();
    if (isLoopPinned() && !sharingEndsByThreadId.containsKey(threadId)) {
      cpus.clear(loopCpu);
    }
    return cpus;
  }

  private BitSet selectCpus() {
    BitSet cpus = (BitSet) allowedCpus.clone();
    while (cpus.cardinality() > quotaCpuCount) {
      cpus.clear(cpus.stream().toArray()[random.nextInt(cpus.cardinality())]);
    }
    return cpus;
  }

  /** Returns whether the loop waited for longer than this process's threads can explain. */
  private boolean isContended(Usage loop, List<Usage> otherThreads) {
    double sharedFraction =
        otherThreads.stream()
            .filter(thread -> !isLoopPinned() || sharingEndsByThreadId.containsKey(thread.threadId))
            .mapToDouble(Usage::runFraction)
            .sum();
    return loop.queueFraction - sharedFraction > MAX_FOREIGN_QUEUE_FRACTION;
  }
}
