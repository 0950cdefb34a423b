package io.tenure.cli.local;

import io.tenure.cli.common.ExitCodes;
import io.tenure.server.process.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the processes of one host, and restarts those that exit. */
public final class HostSupervisor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

  /** A process that ran this long is restarted without a delay. */
  private static final Duration STABLE_UPTIME = Duration.ofMinutes(1);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

  private final Path clusterFile;
  private final String hostName;
  private final HostLock lock;
  private final Consumer<String> eventSink;

  /** The managers, the nodes and the gateways. */
  private final List<List<Restarter>> groups;

  private boolean closed;

  /**
   * Locks the host's data directory, and starts no process yet. {@code eventSink} receives a line
   * for each start and exit, and must not block.
   */
  public HostSupervisor(Path clusterFile, String hostName, Consumer<String> eventSink)
      throws IOException {
    this.clusterFile = clusterFile;
    this.hostName = hostName;
    this.eventSink = eventSink;
    HostProcesses processes = readProcesses();
    this.groups =
        Stream.of(processes.createManagers(), processes.createNodes(), processes.createGateways())
            .map(group -> group.stream().map(Restarter::new).toList())
            .toList();
    this.lock = new HostLock(processes.dataDirectory());
  }

  /**
   * Runs the processes until {@link #close}.
   *
   * @throws ConfigurationException once every process has refused its configuration
   */
  public void superviseProcesses() throws IOException, InterruptedException {
    // A supervisor that was killed leaves its processes running.
    stopProcesses();
    while (pollProcesses()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  /** Stops every process and waits for that. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (lock) {
      stopProcesses();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized boolean pollProcesses() {
    if (closed) {
      return false;
    }
    lock.renewLock();
    List<Restarter> restarters = groups.stream().flatMap(List::stream).toList();
    for (Restarter restarter : restarters) {
      restarter.pollProcess(System.nanoTime());
    }
    if (restarters.stream().allMatch(restarter -> restarter.state == State.MISCONFIGURED)) {
      throw new ConfigurationException("no process of this host can run");
    }
    return true;
  }

  /** Stops the nodes first, because their handovers need the managers. */
  private void stopProcesses() {
    for (List<Restarter> group : groups.reversed()) {
      List<LocalProcess> processes = group.stream().map(restarter -> restarter.process).toList();
      LocalProcess.terminateAll(processes, STOP_TIMEOUT);
      processes.forEach(LocalProcess::kill);
    }
  }

  private HostProcesses readProcesses() throws IOException {
    ClusterFile file = ClusterFile.readFile(clusterFile);
    return new HostProcesses(file, file.getHost(hostName));
  }

  private enum State {
    SUPERVISED,
    MISCONFIGURED,
    STOPPING,
    STOPPED
  }

  /** The restart state of one process. */
  private final class Restarter {
    private final StopMarker marker;
    private LocalProcess process;
    private State state = State.SUPERVISED;
    private long killNanos;
    private @Nullable CompletableFuture<Integer> exitCode;
    private long startNanos = System.nanoTime();
    private long delayNanos;
    private boolean markerFailed;

    Restarter(LocalProcess process) {
      this.process = process;
      this.marker = new StopMarker(process);
    }

    /** A failure on one process's disk must not end the supervision of the others. */
    void pollProcess(long nowNanos) {
      try {
        updateProcess(nowNanos);
        markerFailed = false;
      } catch (IOException exception) {
        if (!markerFailed) {
          eventSink.accept(
              "cannot access the stop marker of %s: %s".formatted(process.getName(), exception));
        }
        markerFailed = true;
      }
    }

    private void updateProcess(long nowNanos) throws IOException {
      if (marker.isRequested() || marker.isConfirmed()) {
        advanceStop(nowNanos);
        return;
      }
      if (state == State.STOPPING || state == State.STOPPED) {
        resumeSupervision(nowNanos);
      }
      if (state == State.SUPERVISED) {
        restartIfExited(nowNanos);
      }
    }

    private void advanceStop(long nowNanos) throws IOException {
      if (!process.isAlive()) {
        if (marker.isRequested()) {
          marker.confirmStop();
        }
        if (state != State.STOPPED) {
          state = State.STOPPED;
          eventSink.accept(
              "%s is stopped until 'tenure host start %<s'".formatted(process.getName()));
        }
      } else if (state == State.SUPERVISED) {
        state = State.STOPPING;
        killNanos = nowNanos + STOP_TIMEOUT.toNanos();
        var _ = process.terminate();
      } else if (state == State.STOPPING && nowNanos - killNanos >= 0) {
        // The exit is not awaited, since a hung disk can delay it without limit.
        process.findHandle().ifPresent(ProcessHandle::destroyForcibly);
      }
    }

    /** Takes the process's options from the present cluster file. */
    private void resumeSupervision(long nowNanos) {
      if (process.isAlive()) {
        process.kill(); // The marker was deleted by hand, before the exit.
      }
      state = State.SUPERVISED;
      exitCode = null;
      startNanos = nowNanos;
      delayNanos = 0;
      try {
        LocalProcess updated = readProcesses().createProcess(process.getName());
        if (!updated.getDirectory().equals(process.getDirectory())) {
          throw new IllegalArgumentException("a new data_dir needs a restart of 'host run'");
        }
        process = updated;
      } catch (IOException | IllegalArgumentException exception) {
        eventSink.accept(
            "%s keeps its earlier options: %s"
                .formatted(process.getName(), exception.getMessage()));
      }
    }

    private void scheduleRestart(String description, long nowNanos) {
      delayNanos =
          nowNanos - startNanos >= STABLE_UPTIME.toNanos()
              ? 0
              : Math.clamp(2 * delayNanos, POLL_INTERVAL.toNanos(), MAX_RESTART_DELAY.toNanos());
      startNanos = nowNanos + delayNanos;
      eventSink.accept(
          "%s; restarting it in %d ms"
              .formatted(description, TimeUnit.NANOSECONDS.toMillis(delayNanos)));
    }

    private void restartIfExited(long nowNanos) {
      if (exitCode != null && exitCode.isDone()) {
        String description = "%s exited with code %d".formatted(process.getName(), exitCode.join());
        if (exitCode.join() == ExitCodes.INVALID_INPUT) {
          eventSink.accept(
              "%s and is not restarted; %s ends with:%n%s"
                  .formatted(description, process.getLogFile(), process.readLogTail()));
          state = State.MISCONFIGURED;
          return;
        }
        exitCode = null;
        scheduleRestart(description, nowNanos);
      }
      if (exitCode == null && nowNanos - startNanos >= 0) {
        process.putEnvironment(Map.of(LocalProcess.IGNORE_TERMINAL_SIGNALS, "true"));
        try {
          process.start();
        } catch (IOException | IllegalStateException exception) {
          scheduleRestart("%s cannot start: %s".formatted(process.getName(), exception), nowNanos);
          return;
        }
        exitCode = process.getExitCode();
        eventSink.accept(
            "started %s at %s with pid %d; its log is %s"
                .formatted(
                    process.getName(),
                    process.getAddress(),
                    process.getPid(),
                    process.getLogFile()));
      }
    }
  }
}
