package io.tenure.verification.simulator;

import io.tenure.runtime.Address;
import io.tenure.runtime.Invariants;
import io.tenure.runtime.Worker;
import io.tenure.simulation.SimulatedDisk;
import io.tenure.simulation.SimulatedIoException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** A node or a manager: a host with a disk, which can restart. */
public abstract class SimulatedServer extends SimulatedHost {
  private static final int PORT = 7400;

  /** A copy of everything that a server stores. */
  @FunctionalInterface
  public interface Backup {
    /** Rolls the disk back to this copy. The server must be down. */
    void restoreDisk();
  }

  private boolean spaceLimited;

  SimulatedServer(SimulatedCluster cluster, String name) {
    super(cluster, name);
  }

  /** Starts a new process, and powers the machine on if it is off. */
  public abstract void start();

  /** Copies the disk as a kill would leave it. */
  public abstract Backup takeBackup();

  /** Empties the disk. The server must be down. */
  public abstract void wipeDisk();

  /** Inverts one random bit of the server's log files. */
  public abstract void flipRandomBit();

  /** Acts like SIGTERM. */
  public void shutDown() {
    kill();
  }

  /** Kills the process if it is alive, and starts a new one. */
  public final void restart() {
    kill();
    start();
  }

  public final Address getAddress() {
    return getMachine().getAddress(PORT);
  }

  /** Returns the disk, on which syncs can be slowed down or made to stick. */
  public final SimulatedDisk getDisk() {
    return getMachine().getDisk();
  }

  /** While {@code failing}, a sync ends the process without failing the run. */
  public final void setSyncFailing(boolean failing) {
    cluster.addTraceLine("%s: syncFailing=%s", this, failing);

    getDisk().setSyncFailing(failing);
  }

  /**
   * Sets the disk's free space. A write that does not fit may end the process without failing the
   * run.
   */
  public final void setFreeBytes(long freeBytes) {
    cluster.addTraceLine("%s: freeBytes=%d", this, freeBytes);

    getDisk().setTotalBytes(getDisk().getUsedBytes() + freeBytes);
    spaceLimited = true;
  }

  /** Returns whether {@link #setFreeBytes} was ever called. */
  public final boolean wasSpaceLimited() {
    return spaceLimited;
  }

  /**
   * Reacts to the exception that ended the process, and returns whether an injected fault explains
   * it.
   */
  boolean handleFailure(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SimulatedIoException) {
        return true;
      }
    }
    return false;
  }

  /** Runs {@code task} on the current process's loop, where an exception ends the process. */
  final void executeOnLoop(Worker.BlockingTask task) {
    getProcess()
        .getEventLoop()
        .execute(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  final void beginDiskReplacement(String description) {
    Invariants.checkInvariant(
        !isAlive(), "%s must be down while its disk is %s", this, description);
    cluster.addTraceLine("%s: the disk is %s", this, description);
  }
}
