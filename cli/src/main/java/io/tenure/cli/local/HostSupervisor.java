package io.tenure.cli.local;

import io.tenure.cli.common.ExitCodes;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  private final DataDirectory directory;
  private final List<LocalProcess> managers;
  private final List<LocalProcess> nodes;
  private final List<LocalProcess> gateways;
  private final Consumer<String> eventSink;
  private final List<Restarter> restarters = new ArrayList<>();
  private boolean closed;

  /**
   * Locks the host's data directory, and starts no process yet. {@code eventSink} receives a line
   * for each start and exit.
   */
  public HostSupervisor(ClusterFile file, ClusterFile.Host host, Consumer<String> eventSink)
      throws IOException {
    HostProcesses processes =
        new HostProcesses(file, host, file.getDataDirectory(host).normalize());
    this.managers = processes.createManagers();
    this.nodes = processes.createNodes();
    this.gateways = processes.createGateways();
    this.eventSink = eventSink;
    this.directory = DataDirectory.lockDirectory(processes.dataDirectory());
    Stream.of(managers, nodes, gateways)
        .flatMap(List::stream)
        .map(Restarter::new)
        .forEach(restarters::add);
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
    try (directory) {
      stopProcesses();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized boolean pollProcesses() throws IOException {
    if (closed) {
      return false;
    }
    for (Restarter restarter : List.copyOf(restarters)) {
      restarter.pollProcess(System.nanoTime());
    }
    if (restarters.isEmpty()) {
      throw new ConfigurationException("no process of this host can run");
    }
    return true;
  }

  /** Stops the nodes first, because their handovers need the managers. */
  private void stopProcesses() {
    for (List<LocalProcess> processes : List.of(gateways, nodes, managers)) {
      LocalProcess.terminateAll(processes, STOP_TIMEOUT);
      processes.forEach(LocalProcess::kill);
    }
  }

  /** The restart state of one process. */
  private final class Restarter {
    private final LocalProcess process;
    private @Nullable CompletableFuture<Integer> exitCode;
    private long startNanos = System.nanoTime();
    private long delayNanos;

    Restarter(LocalProcess process) {
      this.process = process;
    }

    void pollProcess(long nowNanos) throws IOException {
      if (exitCode != null && exitCode.isDone()) {
        String description = "%s exited with code %d".formatted(process.getName(), exitCode.join());
        if (exitCode.join() == ExitCodes.INVALID_INPUT) {
          eventSink.accept(
              "%s and is not restarted; %s ends with:%n%s"
                  .formatted(description, process.getLogFile(), process.readLogTail()));
          restarters.remove(this);
          return;
        }
        exitCode = null;
        delayNanos =
            nowNanos - startNanos >= STABLE_UPTIME.toNanos()
                ? 0
                : Math.clamp(2 * delayNanos, POLL_INTERVAL.toNanos(), MAX_RESTART_DELAY.toNanos());
        startNanos = nowNanos + delayNanos;
        eventSink.accept(
            "%s; restarting it in %d ms"
                .formatted(description, TimeUnit.NANOSECONDS.toMillis(delayNanos)));
      }
      if (exitCode == null && nowNanos - startNanos >= 0) {
        process.start();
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
