package io.tenure.simulation;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * A machine's disk: latency, capacity and faults, shared by its directories.
 *
 * <p>A worker's sync is durable only when its latency has passed. A sync on an event loop is
 * durable at once, and blocks the loop and its outgoing frames for the latency. Calls from test
 * code outside any process take no time.
 */
public final class SimulatedDisk {
  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<String, SimulatedDirectory> directoriesByName = new TreeMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Runnable> stuckSyncs = new ArrayList<>();
  private long minSyncNanos = 100_000;
  private long maxSyncNanos = 1_000_000;
  private long totalBytes = 1L << 40;
  private LongSupplier externalBytes = () -> 0;
  private boolean syncStuck;
  private boolean syncFailing;
  private long callsUntilFault = -1;
  private Runnable fault = () -> {};
  private int powerLossCount;

  /** The content of every directory at one instant. */
  public static final class Image {
    private final Map<String, Map<String, byte[]>> filesByDirectory = new TreeMap<>();

    private Image() {}
  }

  SimulatedDisk(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the range of a sync's duration. The default is 0.1 to 1 ms. */
  public void setSyncLatency(Duration minimum, Duration maximum) {
    minSyncNanos = minimum.toNanos();
    maxSyncNanos = maximum.toNanos();
  }

  /** While {@code stuck}, no sync completes. */
  public void setSyncStuck(boolean stuck) {
    syncStuck = stuck;
    if (!stuck) {
      stuckSyncs.forEach(Runnable::run);
      stuckSyncs.clear();
    }
  }

  /** While {@code failing}, every sync throws an {@link IOException} and makes nothing durable. */
  public void setSyncFailing(boolean failing) {
    syncFailing = failing;
  }

  /**
   * Sets the capacity. A write that needs more stores what fits and throws an {@link IOException}.
   * The default is 1 TiB.
   */
  public void setTotalBytes(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  /** Counts data that is kept elsewhere, as by a {@link MemoryStateStore}, as used space. */
  public void setExternalBytes(LongSupplier externalBytes) {
    this.externalBytes = externalBytes;
  }

  public long getUsedBytes() {
    long usedBytes = externalBytes.getAsLong();
    for (SimulatedDirectory directory : directoriesByName.values()) {
      usedBytes += directory.getUsedBytes();
    }
    return usedBytes;
  }

  /**
   * Lets {@code callCount} more writes, truncations, syncs and directory changes complete, and runs
   * {@code fault}, such as {@code machine::losePower}, before the next.
   */
  public void injectFaultAfterCalls(int callCount, Runnable fault) {
    this.callsUntilFault = callCount;
    this.fault = fault;
  }

  /** Cancels a fault of {@link #injectFaultAfterCalls} that has not run. */
  public void cancelInjectedFault() {
    callsUntilFault = -1;
  }

  /** Copies every directory as a kill of all processes would leave it. */
  public Image copyImage() {
    Image image = new Image();
    directoriesByName.forEach(
        (name, directory) -> image.filesByDirectory.put(name, directory.copyFiles()));
    return image;
  }

  /** Rolls every directory back to {@code image}. No process may be using the disk. */
  public void restoreImage(Image image) {
    directoriesByName.forEach(
        (name, directory) ->
            directory.restoreFiles(image.filesByDirectory.getOrDefault(name, Map.of())));
  }

  /** Empties every directory. No process may be using the disk. */
  public void wipe() {
    restoreImage(new Image());
  }

  SimulatedDirectory getDirectory(String name) {
    return directoriesByName.computeIfAbsent(
        name, unused -> new SimulatedDirectory(this, random.split()));
  }

  long getFreeBytes() {
    return Math.max(0, totalBytes - getUsedBytes());
  }

  void submitChange(Runnable viewUpdate, Runnable completion) {
    submitCall(new DiskCall(false, viewUpdate, completion));
  }

  void syncFile(Inode inode) throws IOException {
    if (syncFailing) {
      // The writes that precede a sync have reached the page cache when it fails.
      SimulatedWorker worker = simulation.getCurrentWorker();
      while (worker != null && !worker.getPendingCalls().isEmpty()) {
        worker.getPendingCalls().remove().completion().run();
      }
      inode.failSync();
    }
    submitSync(inode::sync);
  }

  void submitSync(Runnable completion) throws IOException {
    if (syncFailing) {
      throw new SimulatedIoException("Input/output error");
    }
    submitCall(new DiskCall(true, () -> {}, completion));
  }

  private void submitCall(DiskCall call) {
    SimulatedProcess process = simulation.getCurrentProcess();
    SimulatedWorker worker = simulation.getCurrentWorker();
    int previousPowerLossCount = powerLossCount;
    if (worker == null) {
      countCall();
    }
    if (powerLossCount != previousPowerLossCount || (process != null && !process.isAlive())) {
      throw new SimulatedCrashError();
    }
    call.viewUpdate().run();
    if (worker != null) {
      worker.getPendingCalls().add(call);
      return;
    }
    call.completion().run();
    if (call.sync() && process != null) {
      process.getSimulatedLoop().addSyncTime(drawSyncNanos());
    }
  }

  void countCall() {
    if (callsUntilFault-- == 0) {
      fault.run();
    }
  }

  long drawSyncNanos() {
    return Math.max(1, random.nextLong(minSyncNanos, maxSyncNanos + 1));
  }

  /** Runs {@code continuation} once {@code durationNanos} have passed and syncs are not stuck. */
  void awaitSync(SimulatedProcess process, long durationNanos, Runnable continuation) {
    process.scheduleAt(
        simulation.getNanos() + durationNanos,
        () -> {
          if (syncStuck) {
            stuckSyncs.add(() -> awaitSync(process, 0, continuation));
          } else {
            continuation.run();
          }
        });
  }

  void addWorker(SimulatedWorker worker) {
    workers.add(worker);
  }

  /** Undoes the calls that {@code abortedWorkers} have not completed. */
  void abortWorkers(List<SimulatedWorker> abortedWorkers) {
    workers.removeAll(abortedWorkers);
    if (abortedWorkers.stream().anyMatch(worker -> !worker.getPendingCalls().isEmpty())) {
      directoriesByName.values().forEach(SimulatedDirectory::resetView);
      workers.forEach(worker -> worker.getPendingCalls().forEach(call -> call.viewUpdate().run()));
    }
  }

  void losePower() {
    powerLossCount++;
    directoriesByName.values().forEach(SimulatedDirectory::losePower);
  }
}
