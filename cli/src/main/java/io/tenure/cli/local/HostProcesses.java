package io.tenure.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.runtime.Address;
import io.tenure.runtime.ProcessLimits;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the command lines of one host's processes from a {@link ClusterFile}. */
record HostProcesses(ClusterFile file, ClusterFile.Host host, Path dataDirectory) {
  HostProcesses(ClusterFile file, ClusterFile.Host host) {
    this(file, host, file.getDataDirectory(host).normalize());
  }

  /**
   * Returns whether the host's nodes run in one process. They share its limit on open files, so a
   * low limit selects a process per node.
   */
  boolean sharesProcess() {
    int nodeCount = file.countNodes(host);
    return nodeCount > 1
        && !file.processPerNode
        && ProcessLimits.MAX_DESCRIPTORS / nodeCount >= NodeGroupLayout.MIN_DESCRIPTORS_PER_NODE;
  }

  /** Takes the name of the process's directory, or a node's name in the cluster. */
  LocalProcess createProcess(String name) {
    List<LocalProcess> processes =
        Stream.of(createManagers(), createNodes(), createNodeGroups(), createGateways())
            .flatMap(List::stream)
            .toList();
    return processes.stream()
        .filter(
            process ->
                name.equalsIgnoreCase(process.getName())
                    || name.equalsIgnoreCase(process.getName().replace("node-", host.name + "-")))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "host %s has no process '%s'; it has %s"
                        .formatted(
                            host.name,
                            name,
                            processes.stream().map(LocalProcess::getName).toList())));
  }

  List<LocalProcess> createManagers() {
    if (!host.manager) {
      return List.of();
    }
    List<String> arguments = new ArrayList<>(List.of("manager", "run", formatSecurityOption()));
    arguments.addAll(LocalCluster.formatSettings(file.settings, new ManagerSettings()));
    return List.of(
        new LocalProcess(
            dataDirectory.resolve("manager"),
            file.getManagerAddress(host),
            // As in the launcher: the optimizing compiler would take the CPU of a node's loop,
            // and a new leader's classes would start a full collection.
            List.of(
                "-XX:+UseSerialGC",
                "-Xmx" + MemoryPlan.MANAGER_HEAP_BYTES,
                "-XX:MetaspaceSize=128m",
                "-XX:Tier4InvocationThreshold=200000",
                "-XX:Tier4MinInvocationThreshold=24000",
                "-XX:Tier4CompileThreshold=600000",
                "-XX:Tier4BackEdgeThreshold=1600000"),
            arguments));
  }

  List<LocalProcess> createGateways() {
    if (!host.gateway) {
      return List.of();
    }
    return List.of(
        new LocalProcess(
            dataDirectory.resolve("gateway"),
            file.getGatewayAddress(host),
            LocalCluster.GATEWAY_JAVA_OPTIONS,
            List.of(
                "gateway",
                "run",
                formatSecurityOption(),
                "--endpoints=" + LocalCluster.joinAddresses(file.listNodeAddresses()))));
  }

  /** Returns a process for each node. */
  List<LocalProcess> createNodes() {
    List<Address> addresses = file.listNodeAddresses(host);
    return IntStream.range(0, addresses.size())
        .mapToObj(index -> createNode(index, addresses.get(index)))
        .toList();
  }

  /** Returns the one process for all nodes, or none if the host has fewer than two. */
  List<LocalProcess> createNodeGroups() {
    int nodeCount = file.countNodes(host);
    if (nodeCount < 2) {
      return List.of();
    }
    List<String> arguments = listNodeArguments(host.name);
    arguments.add("--nodes=" + nodeCount);
    return List.of(
        new LocalProcess(
            new NodeGroupLayout(dataDirectory).getProcessDirectory(),
            dataDirectory,
            file.listNodeAddresses(host).getFirst(),
            JavaOptions.multiplyHeap(listNodeJavaOptions(/* processCount= */ 1), nodeCount),
            arguments));
  }

  /** Assumes this machine's memory for a host without {@code memory}. */
  MemoryPlan planMemory() {
    return MemoryPlan.divideMemory(
        Objects.requireNonNullElse(
                host.memory,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize())
            - (host.gateway ? MemoryPlan.GATEWAY_BYTES : 0),
        file.countNodes(host),
        host.manager);
  }

  private List<String> listNodeJavaOptions(int processCount) {
    MemoryPlan memory = planMemory();
    List<String> javaOptions = new ArrayList<>(LocalCluster.NODE_JAVA_OPTIONS);
    javaOptions.removeIf(option -> option.startsWith("-Xms") || option.startsWith("-Xmx"));
    javaOptions.add("-Xms" + (memory.heapBytes() >> 20) + "m");
    javaOptions.add("-Xmx" + (memory.heapBytes() >> 20) + "m");
    // The heap has a fixed size, so an early collection returns no memory (journal/loop-tail.md).
    javaOptions.addAll(List.of("-XX:-ZProactive", "-XX:ZCollectionIntervalMajor=600"));
    if (processCount > 1) {
      javaOptions.add(LocalCluster.formatCompilerOption(processCount));
    }
    javaOptions.addAll(file.nodeJavaOptions);
    return javaOptions;
  }

  private LocalProcess createNode(int index, Address address) {
    return new LocalProcess(
        new NodeGroupLayout(dataDirectory).getNodeDirectory(index),
        address,
        listNodeJavaOptions(file.countNodes(host)),
        listNodeArguments(NodeGroupLayout.formatNodeName(host.name, index)));
  }

  /** Returns a mutable list. */
  private List<String> listNodeArguments(String name) {
    MemoryPlan memory = planMemory();
    Map<String, String> settings = new TreeMap<>(file.settings);
    settings.putIfAbsent("state_memory_bytes", Long.toString(memory.stateMemoryBytes()));
    List<String> arguments = new ArrayList<>(List.of("node", "run", formatSecurityOption()));
    arguments.add("--name=" + name);
    arguments.add("--host=" + host.name);
    arguments.add("--zone=" + host.zone);
    arguments.add("--managers=" + LocalCluster.joinAddresses(file.listManagerAddresses()));
    arguments.addAll(LocalCluster.formatSettings(settings, new NodeSettings()));
    return arguments;
  }

  private String formatSecurityOption() {
    return file.insecure ? "--insecure" : "--security-dir=" + file.securityDir;
  }
}
