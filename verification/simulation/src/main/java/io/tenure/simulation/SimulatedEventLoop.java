package io.tenure.simulation;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs a process's iterations: I/O, tasks, timers, deferred tasks, then the write of queued frames.
 */
final class SimulatedEventLoop implements EventLoop {
  /** What arrives during one iteration forms one batch. */
  private static final long MAX_ITERATION_NANOS = 50_000;

  private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final SplittableRandom timingRandom;
  private final SplittableRandom processRandom;
  private final ArrayDeque<Runnable> ioEvents = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final ArrayDeque<SimulatedConnection> unflushedConnections = new ArrayDeque<>();

  /** Whether an iteration is scheduled, running or blocked in a sync. */
  private boolean active;

  private long busyUntilNanos;
  private long syncNanos;

  /** The frames, tasks and timers of the present iteration. */
  private int eventCount;

  private long cpuNanos;
  private LoopStall stall = LoopStall.NONE;
  private long stallStartNanos;
  private boolean iterationStalled;

  SimulatedEventLoop(Simulation simulation, SimulatedProcess process, SplittableRandom random) {
    this.simulation = simulation;
    this.process = process;
    this.timingRandom = random;
    this.processRandom = random.split();
  }

  @Override
  public long getWallMillis() {
    return process.getMachine().getWallMillis();
  }

  @Override
  public long getNanos() {
    return process.getMachine().getNanos();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleIteration();
  }

  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
    scheduleIteration();
  }

  @Override
  public ScheduledTask schedule(long delayNanos, Runnable task) {
    return new Timer(getNanos() + Math.max(0, Math.min(delayNanos, MAX_DELAY_NANOS)), task);
  }

  @Override
  public RandomGenerator getRandom() {
    return processRandom;
  }

  @Override
  public long getCpuNanos() {
    return cpuNanos + (stall == LoopStall.COMPUTING ? simulation.getNanos() - stallStartNanos : 0);
  }

  void setStall(LoopStall newStall) {
    cpuNanos = getCpuNanos();
    stall = newStall;
    stallStartNanos = simulation.getNanos();
    if (stall == LoopStall.NONE && iterationStalled) {
      iterationStalled = false;
      process.scheduleAt(simulation.getNanos(), this::runIteration);
    }
  }

  /** Charges the present iteration the CPU time of one event. */
  void countEvent() {
    eventCount++;
  }

  void addIoEvent(Runnable ioEvent) {
    ioEvents.add(ioEvent);
    scheduleIteration();
  }

  void requestFlush(SimulatedConnection connection) {
    unflushedConnections.add(connection);
    scheduleIteration();
  }

  /**
   * Accounts for a sync on the loop itself, which delays this iteration's frames and the next
   * iteration.
   */
  void addSyncTime(long durationNanos) {
    syncNanos += durationNanos;
  }

  /** Recomputes the true due time of every pending timer, after the clock's rate has changed. */
  void rescheduleTimers() {
    for (Timer timer : simulation.findPendingActions(Timer.class)) {
      if (timer.belongsTo(this)) {
        timer.reschedule();
      }
    }
  }

  private void scheduleIteration() {
    if (!active) {
      active = true;
      process.scheduleAt(busyUntilNanos, this::runIteration);
    }
  }

  private void runIteration() {
    if (stall != LoopStall.NONE) {
      iterationStalled = true;
      return;
    }
    eventCount = tasks.size() + dueTimers.size();
    simulation.runInProcess(
        process,
        null,
        () -> {
          runQueued(ioEvents);
          runQueued(tasks);
          runQueued(dueTimers);
          while (!deferredTasks.isEmpty() && process.isAlive()) {
            runQueued(deferredTasks);
          }
          return true;
        });
    SimulatedCpu cpu = process.getMachine().findCpu();
    if (cpu == null) {
      awaitSyncs();
    } else {
      cpu.spendEvents(
          eventCount,
          usedNanos -> cpuNanos += usedNanos,
          () -> process.scheduleAt(simulation.getNanos(), this::awaitSyncs));
    }
  }

  private void awaitSyncs() {
    if (syncNanos > 0) {
      process.getMachine().getDisk().awaitSync(process, syncNanos, this::finishIteration);
      syncNanos = 0;
    } else if (process.isAlive()) {
      finishIteration();
    }
  }

  private void runQueued(ArrayDeque<Runnable> queue) {
    for (int count = queue.size(); count > 0 && process.isAlive(); count--) {
      queue.remove().run();
    }
  }

  private void finishIteration() {
    while (!unflushedConnections.isEmpty()) {
      unflushedConnections.remove().flush();
    }
    busyUntilNanos = simulation.getNanos() + timingRandom.nextLong(MAX_ITERATION_NANOS + 1);
    active = false;
    if (!ioEvents.isEmpty()
        || !tasks.isEmpty()
        || !dueTimers.isEmpty()
        || !deferredTasks.isEmpty()) {
      scheduleIteration();
    }
  }

  private final class Timer implements ScheduledTask, Runnable {
    private final long deadlineNanos;
    private final Runnable task;
    private ScheduledTask event;
    private boolean cancelled;

    Timer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
      this.event = scheduleExpiry();
    }

    private ScheduledTask scheduleExpiry() {
      return simulation.scheduleAt(process.getMachine().toTrueNanos(deadlineNanos), this);
    }

    boolean belongsTo(SimulatedEventLoop eventLoop) {
      return eventLoop.equals(SimulatedEventLoop.this);
    }

    void reschedule() {
      event.cancel();
      event = scheduleExpiry();
    }

    @Override
    public void run() {
      if (!process.isAlive()) {
        return;
      }
      if (getNanos() < deadlineNanos) {
        event = scheduleExpiry();
        return;
      }
      dueTimers.add(
          () -> {
            if (!cancelled) {
              task.run();
            }
          });
      scheduleIteration();
    }

    @Override
    public void cancel() {
      cancelled = true;
      event.cancel();
    }
  }
}
