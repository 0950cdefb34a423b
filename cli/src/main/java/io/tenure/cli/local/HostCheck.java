package io.tenure.cli.local;

import io.tenure.cli.common.PathArguments;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.server.settings.SettingsBinder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds what would keep a host's processes from starting, beyond the syntax of its cluster file.
 */
public final class HostCheck {
  private static final int JVM_TIMEOUT_SECONDS = 30;
  private static final int CPUS_PER_NODE = 2;

  private final ClusterFile file;
  private final ClusterFile.Host host;
  private final boolean local;

  /** {@code local} is whether {@code host} is this machine. */
  public HostCheck(ClusterFile file, ClusterFile.Host host, boolean local) {
    this.file = file;
    this.host = host;
    this.local = local;
  }

  /** Checks the memory and the node settings, and returns each node's heap if that is known. */
  public OptionalLong checkSettings() {
    if (file.countNodes(host) == 0) {
      return OptionalLong.empty();
    }
    try {
      OptionalLong heapBytes = JavaOptions.findMaxHeapBytes(file.nodeJavaOptions);
      if (local || host.memory != null) {
        MemoryPlan plan = new HostProcesses(file, host).planMemory();
        heapBytes = OptionalLong.of(heapBytes.orElse(plan.heapBytes()));
      }
      NodeSettings settings = new NodeSettings();
      // Their defaults follow the heap of this process, and fit any node's own.
      settings.rowCacheBytes = NodeSettings.MIN_CALLER_MEMORY_BYTES;
      settings.callerMemoryBytes = NodeSettings.MIN_CALLER_MEMORY_BYTES;
      SettingsBinder.bindValues(file.settings, settings, new ManagerSettings());
      settings.validate(heapBytes.orElse(MemoryPlan.MAX_HEAP_BYTES));
      return heapBytes;
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "host %s: %s".formatted(host.name, exception.getMessage()), exception);
    }
  }

  /** Returns a warning if the host's nodes can use at most half of {@code cpuCount} CPUs. */
  public Optional<String> findIdleCpuWarning(int cpuCount) {
    int nodeCount = file.countNodes(host);
    int recommendedCount = Math.min(cpuCount / CPUS_PER_NODE, NodeGroupLayout.MAX_NODE_COUNT);
    return nodeCount == 0 || recommendedCount < 2 * nodeCount
        ? Optional.empty()
        : Optional.of(
            "warning: the nodes of host %s use about %d of this machine's %d CPUs; 'nodes_per_host: %d' would use all"
                .formatted(host.name, CPUS_PER_NODE * nodeCount, cpuCount, recommendedCount));
  }

  /** Checks this machine's address, security files and JVM. Its processes may be running. */
  public void checkMachine() throws IOException, InterruptedException {
    if (host.manager) {
      checkProcess(CertificateKind.MANAGER);
    }
    if (host.gateway) {
      checkProcess(CertificateKind.GATEWAY);
    }
    if (file.countNodes(host) > 0) {
      checkProcess(CertificateKind.NODE);
    }
  }

  /** Like {@link #checkMachine}, for what one kind of process needs. */
  @SuppressWarnings("AddressSelection") // The transport binds the first address too.
  public void checkProcess(CertificateKind kind) throws IOException, InterruptedException {
    try {
      new ServerSocket(0, 1, InetAddress.getByName(host.getAddress())).close();
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "this machine cannot listen on the address %s of host %s: %s"
              .formatted(host.getAddress(), host.name, exception.getMessage()),
          exception);
    }
    if (file.securityDir != null) {
      var _ = new ServerSecurity(PathArguments.parsePath(file.securityDir), kind);
    }
    if (kind == CertificateKind.NODE) {
      checkJavaOptions();
    }
  }

  private void checkJavaOptions() throws IOException, InterruptedException {
    HostProcesses processes = new HostProcesses(file, host);
    List<LocalProcess> nodeProcesses =
        processes.sharesProcess() ? processes.createNodeGroups() : processes.createNodes();
    List<String> command = new ArrayList<>(nodeProcesses.getFirst().getJvmCommand());
    command.addAll(List.of("-Xms16m", "-XX:-AlwaysPreTouch", "-version"));
    Process java = new ProcessBuilder(command).redirectErrorStream(true).start();
    // An option such as a debugger's can make it wait.
    var _ =
        java.onExit()
            .completeOnTimeout(java, JVM_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .thenAccept(process -> process.toHandle().destroyForcibly());
    String output = java.inputReader().lines().collect(Collectors.joining(" "));
    // The running node has the port of an agent, such as JMX. Two JVMs cannot share one.
    if (java.waitFor() != 0 && !(nodeProcesses.size() == 1 && output.contains("already in use"))) {
      throw new IllegalArgumentException(
          "the JVM does not start with node_java_options: " + output);
    }
  }
}
