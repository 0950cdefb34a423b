package io.tenure.cli.local;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.http.HttpConfig;
import io.tenure.runtime.Address;
import io.tenure.server.process.DataDirectory;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops and starts one process of the {@link HostSupervisor} that runs on this machine, or one node
 * inside the process that the host's nodes share.
 */
public final class HostControl {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalProcess target;

  /** The process in which {@link #target} runs, which is the target itself unless it is shared. */
  private final LocalProcess process;

  /** The servers that listen once the target has started, unless they are stopped. */
  private final List<LocalProcess> listeners;

  private final Duration timeout;
  private final long startNanos = System.nanoTime();

  /** {@code timeout} limits all calls together. */
  public HostControl(ClusterFile file, ClusterFile.Host host, String processName, Duration timeout)
      throws IOException {
    HostProcesses processes = new HostProcesses(file, host);
    this.target = processes.createProcess(processName);
    this.timeout = timeout;
    Path pidFile = processes.dataDirectory().resolve(DataDirectory.PID_FILE);
    if (!FileStatus.exists(pidFile)
        || ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).isEmpty()) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "no 'tenure host run' of this machine uses " + processes.dataDirectory());
    }
    LocalProcess group = findSharedProcess(processes);
    boolean targetsGroup = target.getName().equals(NodeGroupLayout.PROCESS_NAME);
    if (targetsGroup && group == null) {
      throw new IllegalArgumentException(
          "each node of host %s has its own process; name one, such as node-0"
              .formatted(host.name));
    }
    this.process = group != null && target.getName().startsWith("node-") ? group : target;
    this.listeners = targetsGroup ? processes.createNodes() : List.of(target);
  }

  /** Returns the process of the host's nodes, if the running supervisor has them share one. */
  private static @Nullable LocalProcess findSharedProcess(HostProcesses processes)
      throws IOException {
    for (LocalProcess group : processes.createNodeGroups()) {
      if (group.isAlive() || FileStatus.exists(group.getCommandFile())) {
        return group;
      }
    }
    return null;
  }

  public LocalProcess getProcess() {
    return target;
  }

  /** Throws if the target can start only with other nodes that {@code host stop} keeps down. */
  public void checkStartable() throws IOException {
    StopMarker marker = new StopMarker(process.getDirectory());
    if (!process.equals(target) && (marker.isRequested() || marker.isConfirmed())) {
      throw new IllegalArgumentException(
          "the process of %s is stopped; run 'tenure host start %s', after 'tenure host stop' for each node that must stay down"
              .formatted(target.getName(), process.getName()));
    }
  }

  /** Returns once the target has exited, and will stay down. */
  public void stopProcess() throws IOException, InterruptedException {
    stopServer(target);
  }

  /**
   * Returns once the target listens, which precedes its readiness. If a node's shared process has
   * other options than the cluster file, it is restarted, and {@code eventSink} is told so.
   */
  public void startProcess(Consumer<String> eventSink) throws IOException, InterruptedException {
    boolean shared = !process.equals(target);
    StopMarker marker = new StopMarker(target.getDirectory());
    if (marker.isRequested() || !isRunning()) {
      stopServer(target); // It also ends a restart delay, and the state after exit code 2.
      if (shared) {
        restartSharedProcessIfNeeded(eventSink);
      }
    }
    marker.allowStart();
    if (!waitUntil(() -> isRunning() && areAllListening())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%s does not listen after %d ms; %s ends with:%n%s"
              .formatted(
                  target.getName(),
                  timeout.toMillis(),
                  process.getLogFile(),
                  FileStatus.exists(process.getLogFile()) ? process.readLogTail() : ""));
    }
  }

  private void restartSharedProcessIfNeeded(Consumer<String> eventSink)
      throws IOException, InterruptedException {
    boolean outdated = process.isOutdated();
    if (outdated) {
      eventSink.accept("restarting all nodes of this host, because their process has new options");
    }
    if (outdated || !process.isAlive()) {
      stopServer(process);
      new StopMarker(process.getDirectory()).allowStart();
    }
  }

  private void stopServer(LocalProcess server) throws IOException, InterruptedException {
    StopMarker marker = new StopMarker(server.getDirectory());
    marker.requestStop();
    if (!waitUntil(() -> !marker.isRequested())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%s has not stopped within %d ms, and the request remains; 'host run' stops only the processes that it has started"
              .formatted(server.getName(), timeout.toMillis()));
    }
  }

  private boolean isRunning() throws IOException {
    return process.isAlive()
        && (process.equals(target)
            || FileStatus.exists(target.getDirectory().resolve(DataDirectory.PID_FILE)));
  }

  private boolean areAllListening() throws IOException {
    for (LocalProcess server : listeners) {
      if (!isListening(server) && !new StopMarker(server.getDirectory()).isConfirmed()) {
        return false;
      }
    }
    return true;
  }

  /** A server binds its HTTP port once it has accepted its configuration. */
  private static boolean isListening(LocalProcess server) {
    Address address = HttpConfig.getDefaultAddress(server.getAddress());
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.host(), address.port()), (int) POLL_INTERVAL.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private interface Condition {
    boolean isMet() throws IOException;
  }

  private boolean waitUntil(Condition condition) throws IOException, InterruptedException {
    while (!condition.isMet()) {
      if (timeout.minusNanos(System.nanoTime() - startNanos).isNegative()) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
