package io.tenure.cli.local;

import io.tenure.runtime.ProcessLimits;
import io.tenure.server.process.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs the processes of one host, and restarts those that exit. */
public final class HostSupervisor implements AutoCloseable {
  private final Path clusterFile;
  private final String hostName;
  private final HostLock lock;
  private final Consumer<String> eventSink;

  /** The managers, the nodes and the gateways. */
  private final List<List<SupervisedProcess>> groups;

  /**
   * The node processes of the layout that is not in use, which an earlier supervisor may have left.
   */
  private final List<LocalProcess> unusedProcesses;

  private final boolean sharesProcess;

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
    this.sharesProcess = processes.sharesProcess();
    this.unusedProcesses = sharesProcess ? processes.createNodes() : processes.createNodeGroups();
    this.groups =
        Stream.of(
                processes.createManagers(),
                sharesProcess ? processes.createNodeGroups() : processes.createNodes(),
                processes.createGateways())
            .map(group -> group.stream().map(SupervisedProcess::new).toList())
            .toList();
    this.lock = new HostLock(processes.dataDirectory());
    if (!sharesProcess && !unusedProcesses.isEmpty() && !processes.file().processPerNode) {
      eventSink.accept(
          "each node gets its own process, because the hard limit of %d open files is below %d per node"
              .formatted(ProcessLimits.MAX_DESCRIPTORS, NodeGroupLayout.MIN_DESCRIPTORS_PER_NODE));
    }
  }

  /**
   * Runs the processes until {@link #close}.
   *
   * @throws ConfigurationException once every process has refused its configuration
   */
  public void superviseProcesses() throws IOException, InterruptedException {
    // A supervisor that was killed leaves its processes running.
    LocalProcess.terminateAll(unusedProcesses, Restarter.STOP_TIMEOUT);
    unusedProcesses.forEach(LocalProcess::kill);
    stopProcesses();
    unusedProcesses.forEach(this::deleteCommandFile);
    while (pollProcesses()) {
      Thread.sleep(Restarter.POLL_INTERVAL);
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
    if (!Restarter.pollServers(
        groups.stream().flatMap(List::stream).map(process -> process.restarter).toList())) {
      throw new ConfigurationException("no process of this host can run");
    }
    if (sharesProcess && !groups.get(1).getFirst().isAlive()) {
      unusedProcesses.forEach(HostSupervisor::confirmNodeStop);
    }
    return true;
  }

  /** Answers {@code host stop} for a node whose shared process is down, and so cannot. */
  private static void confirmNodeStop(LocalProcess node) {
    try {
      StopMarker marker = new StopMarker(node.getDirectory());
      if (marker.isRequested()) {
        marker.confirmStop();
      }
    } catch (IOException _) {
      // The next poll tries again, and 'host stop' reports its timeout.
    }
  }

  /** {@link HostControl} recognizes the layout in use by its command files. */
  private void deleteCommandFile(LocalProcess process) {
    try {
      Files.deleteIfExists(process.getCommandFile());
    } catch (IOException exception) {
      eventSink.accept("cannot delete %s: %s".formatted(process.getCommandFile(), exception));
    }
  }

  /** Stops the nodes first, because their handovers need the managers. */
  private void stopProcesses() {
    for (List<SupervisedProcess> group : groups.reversed()) {
      List<LocalProcess> processes = group.stream().map(supervised -> supervised.process).toList();
      LocalProcess.terminateAll(processes, Restarter.STOP_TIMEOUT);
      processes.forEach(LocalProcess::kill);
    }
  }

  private HostProcesses readProcesses() throws IOException {
    ClusterFile file = ClusterFile.readFile(clusterFile);
    return new HostProcesses(file, file.getHost(hostName));
  }

  /** The process of one {@link Restarter}. */
  private final class SupervisedProcess implements Restarter.Server {
    private LocalProcess process;
    final Restarter restarter;

    SupervisedProcess(LocalProcess process) {
      this.process = process;
      this.restarter = new Restarter(this, process.getDirectory(), eventSink);
    }

    @Override
    public boolean isAlive() {
      return process.isAlive();
    }

    @Override
    public CompletableFuture<Integer> start() throws IOException {
      process.putEnvironment(Map.of(LocalProcess.IGNORE_TERMINAL_SIGNALS, "true"));
      process.start();
      eventSink.accept(
          "started %s at %s with pid %d; its log is %s"
              .formatted(
                  process.getName(), process.getAddress(), process.getPid(), process.getLogFile()));
      return process.getExitCode();
    }

    @Override
    public void requestStop() {
      var _ = process.terminate();
    }

    @Override
    public void forceStop() {
      process.findHandle().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Takes the process's options from the present cluster file. */
    @Override
    public void reloadOptions() {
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

    @Override
    public String describeRefusal() {
      return "%s ends with:%n%s".formatted(process.getLogFile(), process.readLogTail());
    }
  }
}
