package io.tenure.server.process;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Decides from the threads' recent CPU usage whether each event loop has a CPU to itself, and which
 * threads may share it. See journal/thread-scheduling.md.
 */
final class AffinityPolicy {
  /** With more CPUs, Linux finds an idle one for a loop. */
  private static final int MAX_CPUS_PER_LOOP = 4;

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

  /** The fractions of the last interval for which a thread ran, and waited for a CPU. */
  record Usage(int threadId, ThreadPriority priority, double runFraction, double queueFraction) {}

  private final RandomGenerator random;
  private final int quotaCpuCount;
  private final int loopCount;
  private final IntUnaryOperator coreLookup;
  private final Map<Integer, Long> sharingEndsByThreadId = new HashMap<>();
  private final Map<Integer, Long> backoffEndsByLoopId = new HashMap<>();
  private final Map<Integer, Integer> cpusByPinnedLoopId = new HashMap<>();

  /** The CPUs of the pinned loops that share them with no thread. */
  private final BitSet exclusiveCpus = new BitSet();

  private BitSet allowedCpus = new BitSet();

  /** The allowed CPUs, or as many of them as the quota pays for. */
  private BitSet usedCpus = new BitSet();

  private long updateCount;

  /**
   * @param quotaCpuCount the CPU quota. On more CPUs, a burst of background work would use it up,
   *     and Linux would then stop the loops too.
   * @param loopCount the number of nodes in the process, whether or not they run
   * @param coreLookup maps the CPUs that are threads of one core to the same number
   */
  AffinityPolicy(
      RandomGenerator random, int quotaCpuCount, int loopCount, IntUnaryOperator coreLookup) {
    this.quotaCpuCount = quotaCpuCount;
    this.random = random;
    this.loopCount = loopCount;
    this.coreLookup = coreLookup;
  }

  /** Accounts for one interval. {@code loops} omits a node that starts or replaces its loop. */
  void updateUsage(BitSet allowedCpus, List<Usage> loops, List<Usage> otherThreads) {
    updateCount++;
    List<Usage> contendedLoops =
        loops.stream()
            .filter(loop -> isConfining() && isContended(loop, loops, otherThreads))
            .toList();
    boolean hasSpareCpus = allowedCpus.cardinality() > quotaCpuCount;
    if (!allowedCpus.equals(this.allowedCpus) || (!contendedLoops.isEmpty() && hasSpareCpus)) {
      this.allowedCpus = allowedCpus;
      usedCpus = selectCpus();
      cpusByPinnedLoopId.clear();
    } else {
      contendedLoops.forEach(
          loop -> backoffEndsByLoopId.put(loop.threadId, updateCount + BACKOFF_UPDATE_COUNT));
    }
    backoffEndsByLoopId.values().removeIf(end -> end <= updateCount);
    updatePins(loops);

    if (!loops.isEmpty() && loops.stream().allMatch(AffinityPolicy::isTooBusyToShare)) {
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

  /** Returns the largest number of CPUs on which loops are pinned. */
  int getMaxCpuCount() {
    return MAX_CPUS_PER_LOOP * loopCount;
  }

  /** Returns whether the threads' usage can matter with {@code cpus} as the allowed CPUs. */
  boolean canConfine(BitSet cpus) {
    return isConfining()
        || cpus.cardinality() <= getMaxCpuCount()
        || cpus.cardinality() > quotaCpuCount;
  }

  boolean isConfining() {
    return !cpusByPinnedLoopId.isEmpty() || !usedCpus.equals(allowedCpus);
  }

  BitSet getLoopCpus(int threadId) {
    Integer cpu = cpusByPinnedLoopId.get(threadId);
    if (cpu == null) {
      return getFreeCpus();
    }
    BitSet cpus = new BitSet();
    cpus.set(cpu);
    return cpus;
  }

  /** Returns the CPUs of a thread other than a loop. */
  BitSet getThreadCpus(int threadId) {
    if (!sharingEndsByThreadId.containsKey(threadId)) {
      return getFreeCpus();
    }
    BitSet cpus = (BitSet) usedCpus.clone();
    cpus.andNot(exclusiveCpus);
    return cpus;
  }

  private BitSet getFreeCpus() {
    BitSet cpus = (BitSet) usedCpus.clone();
    cpusByPinnedLoopId.values().forEach(cpus::clear);
    return cpus;
  }

  private void updatePins(List<Usage> loops) {
    List<Usage> pinnedLoops = loops.stream().filter(this::needsPin).toList();
    cpusByPinnedLoopId.keySet().retainAll(pinnedLoops.stream().map(Usage::threadId).toList());
    exclusiveCpus.clear();
    for (Usage loop : pinnedLoops) {
      if (!cpusByPinnedLoopId.containsKey(loop.threadId)) {
        cpusByPinnedLoopId.put(loop.threadId, selectLoopCpu());
      }
      if (isTooBusyToShare(loop)) {
        exclusiveCpus.or(getLoopCpus(loop.threadId));
      }
    }
  }

  private boolean needsPin(Usage loop) {
    boolean pinned = cpusByPinnedLoopId.containsKey(loop.threadId);
    return usedCpus.cardinality() >= 2 * loopCount
        && usedCpus.cardinality() <= getMaxCpuCount()
        && !backoffEndsByLoopId.containsKey(loop.threadId)
        && loop.runFraction + loop.queueFraction
            >= (pinned ? MIN_LOOP_FRACTION_TO_STAY : MIN_LOOP_FRACTION_TO_PIN);
  }

  private static boolean isTooBusyToShare(Usage loop) {
    return loop.runFraction > MAX_LOOP_FRACTION_TO_SHARE;
  }

  /**
   * Prefers a core without a loop. The choice is random, so that processes with the same CPUs do
   * not keep selecting the same one.
   */
  private int selectLoopCpu() {
    List<Integer> loopCores =
        cpusByPinnedLoopId.values().stream().map(coreLookup::applyAsInt).toList();
    int[] preferredCpus =
        getFreeCpus().stream()
            .filter(cpu -> !loopCores.contains(coreLookup.applyAsInt(cpu)))
            .toArray();
    int[] cpus = preferredCpus.length > 0 ? preferredCpus : getFreeCpus().stream().toArray();
    return cpus[random.nextInt(cpus.length)];
  }

  private BitSet selectCpus() {
    BitSet cpus = (BitSet) allowedCpus.clone();
    while (cpus.cardinality() > quotaCpuCount) {
      cpus.clear(cpus.stream().toArray()[random.nextInt(cpus.cardinality())]);
    }
    return cpus;
  }

  /** Returns whether {@code loop} waited for longer than this process's threads can explain. */
  private boolean isContended(Usage loop, List<Usage> loops, List<Usage> otherThreads) {
    Stream<Usage> competitors =
        cpusByPinnedLoopId.containsKey(loop.threadId)
            ? otherThreads.stream()
                .filter(
                    thread -> getThreadCpus(thread.threadId).intersects(getLoopCpus(loop.threadId)))
            : Stream.concat(
                otherThreads.stream(), loops.stream().filter(other -> !other.equals(loop)));
    return loop.queueFraction - competitors.mapToDouble(Usage::runFraction).sum()
        > MAX_FOREIGN_QUEUE_FRACTION;
  }
}
