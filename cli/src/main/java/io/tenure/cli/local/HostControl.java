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

/** Stops and starts one process of the {@link HostSupervisor} that runs on this machine. */
public final class HostControl {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LocalProcess process;
  private final StopMarker marker;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();

  /** {@code timeout} limits all calls together. */
  public HostControl(ClusterFile file, ClusterFile.Host host, String processName, Duration timeout)
      throws IOException {
    HostProcesses processes = new HostProcesses(file, host);
    this.process = processes.createProcess(processName);
    this.marker = new StopMarker(process);
    this.timeout = timeout;
    Path pidFile = processes.dataDirectory().resolve(DataDirectory.PID_FILE);
    if (!FileStatus.exists(pidFile)
        || ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).isEmpty()) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "no 'tenure host run' of this machine uses " + processes.dataDirectory());
    }
  }

  public LocalProcess getProcess() {
    return process;
  }

  /** Returns once the process has exited, and will stay down. */
  public void stopProcess() throws IOException, InterruptedException {
    marker.requestStop();
    if (!waitUntil(() -> !marker.isRequested())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%s has not stopped within %d ms, and the request remains; 'host run' stops only the processes that it has started"
              .formatted(process.getName(), timeout.toMillis()));
    }
  }

  /** Returns once the process listens, which precedes its readiness. */
  public void startProcess() throws IOException, InterruptedException {
    if (marker.isRequested() || !process.isAlive()) {
      stopProcess(); // It also ends a restart delay, and the state after exit code 2.
    }
    marker.allowStart();
    if (!waitUntil(() -> process.isAlive() && isListening())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "%s does not listen after %d ms; %s ends with:%n%s"
              .formatted(
                  process.getName(),
                  timeout.toMillis(),
                  process.getLogFile(),
                  FileStatus.exists(process.getLogFile()) ? process.readLogTail() : ""));
    }
  }

  /** A server binds its HTTP port once it has accepted its configuration. */
  private boolean isListening() {
    Address address = HttpConfig.getDefaultAddress(process.getAddress());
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
