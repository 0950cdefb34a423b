package io.tenure.server.process;

import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On two CPUs, confines every thread but the event loop to the first. Otherwise Linux often puts a
 * compaction, the compiler or the garbage collector on the loop's CPU, and the loop waits for a
 * timer tick. See journal/throughput.md.
 *
 * <p>The loop may use both CPUs, so nodes that share theirs do not compete for one. The reservation
 * is lifted while the other threads need more than one CPU.
 */
public final class CpuReservation {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuReservation.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final int CPU_COUNT = 2;

  // Limits of the mean number of threads that wait for a CPU.
  private static final double MAX_QUEUE_LENGTH_TO_KEEP = 1.5;
  private static final double MAX_QUEUE_LENGTH_TO_START = 0.75;

  /** A loop that is runnable for more than this fraction of the time has no CPU to spare. */
  private static final double BUSY_LOOP_FRACTION = 0.75;

  /** A busy loop multiplies the limits by this, so that it keeps its CPU through a compaction. */
  private static final double BUSY_LOOP_FACTOR = 2;

  // A busy thread of the feed's sockets may use the time that the loop leaves.
  private static final double BUSY_OFFLOAD_FRACTION = 0.4;
  private static final double MAX_SHARING_LOOP_FRACTION = 0.85;

  private Map<LinuxThread, LinuxThread.Times> timesByThread = Map.of();
  private long lastUpdateNanos = System.nanoTime();
  private boolean reserved;

  CpuReservation() {}

  /** Starts a thread that maintains the reservation. It affects the whole JVM. */
  public static void startReservingCpu(NodeProcess process) {
    Thread.ofPlatform()
        .name("cpu-reservation")
        .daemon()
        .start(
            () -> {
              try {
                new CpuReservation().runUpdates(process);
              } catch (IOException | InterruptedException exception) {
                LOGGER.warn("Cannot reserve a CPU for the event loop: {}", exception.toString());
              }
            });
  }

  private void runUpdates(NodeProcess process) throws IOException, InterruptedException {
    // The main thread is never confined, so it shows the CPUs that the operator allows.
    LinuxThread mainThread = new LinuxThread(Math.toIntExact(ProcessHandle.current().pid()));
    while (!process.isTerminated()) {
      Thread.sleep(UPDATE_INTERVAL);
      BitSet allowedCpus = mainThread.getAffinity();
      if (reserved || allowedCpus.cardinality() == CPU_COUNT) {
        List<LinuxThread> otherThreads = new ArrayList<>(LinuxThread.listThreads());
        otherThreads.remove(mainThread);
        LinuxThread loop = findLoopThread(process);
        otherThreads.remove(loop);
        updateAffinities(allowedCpus, loop, otherThreads);
      }
    }
  }

  /** Returns null while the node starts or replaces its loop. */
  private static @Nullable LinuxThread findLoopThread(NodeProcess process) {
    NodeProcess.Parts parts = process.findParts();
    try {
      return parts == null ? null : parts.loop().submit(LinuxThread::getCurrentThread).join();
    } catch (CompletionException exception) {
      return null;
    }
  }

  void updateAffinities(
      BitSet allowedCpus, @Nullable LinuxThread loop, List<LinuxThread> otherThreads) {
    Map<LinuxThread, LinuxThread.Times> previousTimes = timesByThread;
    timesByThread = readTimes(loop, otherThreads);
    long elapsedNanos = System.nanoTime() - lastUpdateNanos;
    lastUpdateNanos += elapsedNanos;
    List<LinuxThread.Times> otherTimes = subtractTimes(otherThreads, previousTimes);
    double queueLength =
        otherTimes.stream().mapToDouble(LinuxThread.Times::queueNanos).sum() / elapsedNanos;
    boolean loopBusy =
        loop != null && isRunnableFor(loop, previousTimes, BUSY_LOOP_FRACTION * elapsedNanos);
    double maxQueueLength =
        (reserved ? MAX_QUEUE_LENGTH_TO_KEEP : MAX_QUEUE_LENGTH_TO_START)
            * (loopBusy ? BUSY_LOOP_FACTOR : 1);
    reserved =
        !otherTimes.isEmpty()
            && queueLength <= maxQueueLength
            && allowedCpus.cardinality() == CPU_COUNT
            && loop != null;
    BitSet otherCpus = reserved ? allowedCpus.get(0, allowedCpus.length() - 1) : allowedCpus;
    if (loop != null) {
      // A new loop inherits the affinity of the thread that starts it.
      loop.setAffinity(allowedCpus);
    }
    boolean loopHasSpareTime =
        loop != null
            && subtractTimes(List.of(loop), previousTimes).stream()
                .anyMatch(times -> times.runNanos() < MAX_SHARING_LOOP_FRACTION * elapsedNanos);
    for (LinuxThread thread : otherThreads) {
      boolean sharesLoopCpu =
          loopHasSpareTime
              && isRunnableFor(thread, previousTimes, BUSY_OFFLOAD_FRACTION * elapsedNanos)
              && thread.hasName(NettyEventLoop.OFFLOAD_THREAD_NAME);
      thread.setAffinity(sharesLoopCpu ? allowedCpus : otherCpus);
    }
  }

  private boolean isRunnableFor(
      LinuxThread thread, Map<LinuxThread, LinuxThread.Times> previousTimes, double nanos) {
    return subtractTimes(List.of(thread), previousTimes).stream()
        .anyMatch(times -> times.runNanos() + times.queueNanos() > nanos);
  }

  private static Map<LinuxThread, LinuxThread.Times> readTimes(
      @Nullable LinuxThread loop, List<LinuxThread> otherThreads) {
    Map<LinuxThread, LinuxThread.Times> times = new HashMap<>();
    Stream.concat(Stream.ofNullable(loop), otherThreads.stream())
        .forEach(thread -> times.computeIfAbsent(thread, LinuxThread::readTimes));
    return times;
  }

  /** Returns the times since the last update, of those {@code threads} that have two samples. */
  private List<LinuxThread.Times> subtractTimes(
      List<LinuxThread> threads, Map<LinuxThread, LinuxThread.Times> previousTimes) {
    List<LinuxThread.Times> differences = new ArrayList<>();
    for (LinuxThread thread : threads) {
      LinuxThread.Times current = timesByThread.get(thread);
      LinuxThread.Times previous = previousTimes.get(thread);
      if (current != null && previous != null) {
        differences.add(
            new LinuxThread.Times(
                current.runNanos() - previous.runNanos(),
                current.queueNanos() - previous.queueNanos()));
      }
    }
    return differences;
  }
}
