package io.tenure.simulation;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One run of a program: an event loop, connections and workers. A restart is a new process on the
 * same machine.
 */
public final class SimulatedProcess implements Worker.Factory {
  private final Simulation simulation;
  private final SimulatedMachine machine;
  private final String name;
  private final SplittableRandom random;
  private final SimulatedEventLoop eventLoop;
  private final ProcessNetwork network;
  private final Map<String, SimulatedWorker> workersByName = new TreeMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Runnable> resumeActions = new ArrayList<>();
  private @Nullable ProcessNetwork heartbeatNetwork;
  private boolean alive = true;
  private boolean paused;

  SimulatedProcess(
      Simulation simulation, SimulatedMachine machine, String name, SplittableRandom random) {
    this.simulation = simulation;
    this.machine = machine;
    this.name = name;
    this.random = random;
    this.eventLoop = new SimulatedEventLoop(simulation, this, random.split());
    this.network = new ProcessNetwork(simulation, this, eventLoop);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public Network getNetwork() {
    return network;
  }

  /** Starts the process's second event loop. */
  public HeartbeatThread startHeartbeatThread() {
    SimulatedEventLoop loop = new SimulatedEventLoop(simulation, this, random.split());
    heartbeatNetwork = new ProcessNetwork(simulation, this, loop);
    return new HeartbeatThread(loop, heartbeatNetwork);
  }

  /**
   * Stalls the main event loop alone, or with {@link LoopStall#NONE} lets it continue. The workers
   * and the heartbeat thread keep running.
   */
  public void setLoopStall(LoopStall stall) {
    eventLoop.setStall(stall);
  }

  @Override
  public Worker createWorker(String workerName) {
    SimulatedWorker worker = new SimulatedWorker(simulation, this, random.split());
    workers.add(worker);
    workersByName.put(workerName, worker);
    return worker;
  }

  /** While {@code stuck}, the newest worker named {@code workerName} starts no task. */
  public void setWorkerStuck(String workerName, boolean stuck) {
    Objects.requireNonNull(workersByName.get(workerName), workerName).setStuck(stuck);
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns whether the process is paused or its machine is frozen. */
  public boolean isPaused() {
    return paused || machine.isFrozen();
  }

  /**
   * Acts like SIGKILL: connections are reset, workers stop between two disk calls, and the page
   * cache stays.
   */
  public void kill() {
    if (alive) {
      alive = false;
      machine.removeProcess(this);
      network.closeAll();
      if (heartbeatNetwork != null) {
        heartbeatNetwork.closeAll();
      }
      machine.getDisk().abortWorkers(workers);
    }
  }

  /** Acts like SIGSTOP: the kernel still accepts connections and buffers data. */
  public void pause() {
    paused = true;
  }

  /** Acts like SIGCONT. Buffered I/O is handled before overdue timers. */
  public void resume() {
    paused = false;
    scheduleResumeActions();
  }

  void scheduleResumeActions() {
    resumeActions.forEach(action -> scheduleAt(simulation.getNanos(), action));
    resumeActions.clear();
  }

  /**
   * Runs {@code action} at {@code dueNanos} or at the end of a pause, unless the process has ended.
   */
  void scheduleAt(long dueNanos, Runnable action) {
    simulation.scheduleAt(
        dueNanos,
        () -> {
          if (alive && isPaused()) {
            resumeActions.add(action);
          } else if (alive) {
            action.run();
          }
        });
  }

  SimulatedEventLoop getSimulatedLoop() {
    return eventLoop;
  }

  void rescheduleTimers() {
    eventLoop.rescheduleTimers();
    if (heartbeatNetwork != null) {
      heartbeatNetwork.getLoop().rescheduleTimers();
    }
  }

  ProcessNetwork getProcessNetwork() {
    return network;
  }

  @Override
  public String toString() {
    return name + "@" + machine;
  }
}
