package io.tenure.simulation;

import io.tenure.runtime.Worker;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * A worker without a thread. A task's code runs at one instant and sees its own changes. Its disk
 * calls then reach the page cache and the medium one at a time in virtual time, and the callback
 * follows the last one. A crash meanwhile discards the remaining calls, as if the task had stopped
 * there.
 */
final class SimulatedWorker implements Worker {
  private static final long MAX_STEP_NANOS = 20_000;

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final SplittableRandom random;
  private final ArrayDeque<Callable<Runnable>> tasks = new ArrayDeque<>();
  private final ArrayDeque<DiskCall> pendingCalls = new ArrayDeque<>();
  private Runnable completion = () -> {};
  private boolean busy;
  private boolean stuck;
  private boolean startDeferred;

  SimulatedWorker(Simulation simulation, SimulatedProcess process, SplittableRandom random) {
    this.simulation = simulation;
    this.process = process;
    this.disk = process.getMachine().getDisk();
    this.random = random;
    disk.addWorker(this);
  }

  @Override
  public <T> void submit(Callable<T> task, Consumer<T> callback) {
    tasks.add(
        () -> {
          T result = task.call();
          return () -> callback.accept(result);
        });
    if (!busy) {
      busy = true;
      scheduleStep(this::startTask);
    }
  }

  ArrayDeque<DiskCall> getPendingCalls() {
    return pendingCalls;
  }

  void setStuck(boolean newStuck) {
    stuck = newStuck;
    if (!stuck && startDeferred) {
      startDeferred = false;
      scheduleStep(this::startTask);
    }
  }

  private void startTask() {
    if (stuck) {
      startDeferred = true;
      return;
    }
    simulation.runInProcess(process, this, () -> completion = tasks.remove().call());
    continueTask();
  }

  private void continueTask() {
    if (!process.isAlive()) {
      return;
    }
    DiskCall call = pendingCalls.peek();
    if (call == null) {
      process.getEventLoop().execute(completion);
      busy = !tasks.isEmpty();
      if (busy) {
        scheduleStep(this::startTask);
      }
    } else if (call.sync()) {
      disk.awaitSync(process, disk.drawSyncNanos(), this::completeCall);
    } else {
      scheduleStep(this::completeCall);
    }
  }

  private void completeCall() {
    disk.countCall();
    if (process.isAlive()) {
      pendingCalls.remove().completion().run();
      continueTask();
    }
  }

  private void scheduleStep(Runnable step) {
    SimulatedCpu cpu = process.getMachine().findCpu();
    if (cpu == null) {
      process.scheduleAt(simulation.getNanos() + random.nextLong(1, MAX_STEP_NANOS), step);
    } else {
      cpu.spendEvents(1, unusedNanos -> {}, () -> process.scheduleAt(simulation.getNanos(), step));
    }
  }
}
