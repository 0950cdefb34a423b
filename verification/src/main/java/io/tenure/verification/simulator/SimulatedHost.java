package io.tenure.verification.simulator;

import io.tenure.runtime.Invariants;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one program of the cluster, with the faults of its process. */
public abstract class SimulatedHost {
  final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private @Nullable SimulatedProcess process;
  private long lastPowerLossNanos = -1;
  private long lastResumeNanos = -1;

  SimulatedHost(SimulatedCluster cluster, String name) {
    this.cluster = cluster;
    this.machine = cluster.getSimulation().addMachine(name);
  }

  public final String getName() {
    return machine.getHost();
  }

  public final SimulatedMachine getMachine() {
    return machine;
  }

  /** Returns the latest process, which may have ended. */
  public final SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, "the host has not started");
  }

  /** Returns whether a process exists. It may be paused. */
  public final boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Acts like SIGKILL: peers see their connections reset, and the page cache survives. */
  public final void kill() {
    cluster.addTraceLine("%s is killed", this);
    getProcess().kill();
  }

  /** Ends the process silently, and drops or tears its unsynced writes. */
  public final void losePower() {
    cluster.addTraceLine("%s loses power", this);
    lastPowerLossNanos = cluster.getNanos();
    machine.losePower();
  }

  /** Returns the true time of the last power loss, or -1. */
  public final long getLastPowerLossNanos() {
    return lastPowerLossNanos;
  }

  public final void pause() {
    cluster.addTraceLine("%s is paused", this);
    getProcess().pause();
  }

  public final void resume() {
    cluster.addTraceLine("%s is resumed", this);
    getProcess().resume();
    lastResumeNanos = cluster.getNanos();
  }

  /** Returns whether the process is alive, and has not been paused since {@code startNanos}. */
  public final boolean isRunningSince(long startNanos) {
    return isAlive() && !getProcess().isPaused() && lastResumeNanos < startNanos;
  }

  /** Stops the machine and its clock, as a hypervisor's pause does, until {@link #unfreeze}. */
  public final void freeze() {
    cluster.addTraceLine("%s is frozen", this);
    machine.freeze();
    cluster.getMonitor().notifyObservers(observer -> observer.onFrozen(this));
  }

  public final void unfreeze() {
    cluster.addTraceLine("%s is unfrozen", this);
    machine.unfreeze();
  }

  final SimulatedProcess startProcess() {
    Invariants.checkInvariant(!isAlive(), "%s is already running", this);
    cluster.addTraceLine("%s starts", this);
    process = machine.startProcess("tenure");
    return process;
  }

  @Override
  public final String toString() {
    return getName();
  }
}
