package io.tenure.cli.local;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tenure.cli.common.PathArguments;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.disk.FileStatus;
import io.tenure.yaml.StrictYaml;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The YAML file that describes a cluster on several hosts. Keys are the field names in snake case.
 * Not modified after it is read.
 */
public final class ClusterFile {
  private static final int MAX_PORT = 65_535 - HttpConfig.DEFAULT_PORT_OFFSET;

  public int partitions = 1024;
  public int scatterWidth = ClusterSettings.DEFAULT_SCATTER_WIDTH;
  public String dataDir = "/var/lib/tenure";
  public int nodesPerHost = 1;

  /**
   * Whether each node of a host has a JVM of its own, so that a crash of one leaves the others
   * running. It is off because each JVM compiles the same code, which slows a cold start, and takes
   * its own memory. Turn it on if a host's nodes have separate disks. See
   * journal/large-machines.md.
   */
  public boolean processPerNode;

  public int nodePort = 7400;
  public int managerPort = 7800;
  public int gatewayPort = 7450;
  public @Nullable String securityDir;
  public boolean insecure;
  public Map<String, String> settings = Map.of();
  public List<String> nodeJavaOptions = List.of();
  public List<Host> hosts = List.of();

  /** One machine. A null field takes the value of the whole file. */
  public static final class Host {
    public String name = "";
    public @Nullable String address;
    public String zone = "";
    public boolean manager;
    public boolean gateway;

    /** Null selects {@code nodes_per_host}, or none on a host with a gateway. */
    public @Nullable Integer nodes;

    public @Nullable String dataDir;
    public @Nullable Integer nodePort;
    public @Nullable Integer managerPort;
    public @Nullable Integer gatewayPort;

    /** The memory that the host's processes share. Null selects all of the machine's. */
    @JsonDeserialize(using = StrictYaml.SizeDeserializer.class)
    public @Nullable Long memory;

    public String getAddress() {
      return Objects.requireNonNullElse(address, name);
    }

    private Address createAddress(int port) {
      return new Address(getAddress(), port);
    }
  }

  /**
   * Reads and validates {@code path}.
   *
   * @throws IllegalArgumentException that names the first unknown or invalid key
   */
  public static ClusterFile readFile(Path path) throws IOException {
    String source = "cluster file " + path;
    if (!FileStatus.isRegularFile(path)) {
      throw new IllegalArgumentException(source + " does not exist or is not a regular file");
    }
    ClusterFile file =
        Objects.requireNonNullElseGet(
            StrictYaml.readFile(source, path, ClusterFile.class), ClusterFile::new);
    try {
      file.validate();
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(source + ": " + exception.getMessage(), exception);
    }
    return file;
  }

  /** Returns the host with that name, in any letter case. */
  public Host getHost(String name) {
    return hosts.stream()
        .filter(host -> host.name.equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the cluster file has no host named '%s'".formatted(name)));
  }

  public int countNodes() {
    return hosts.stream().mapToInt(this::countNodes).sum();
  }

  public int countNodes(Host host) {
    return Objects.requireNonNullElse(host.nodes, host.gateway ? 0 : nodesPerHost);
  }

  public List<Address> listManagerAddresses() {
    return hosts.stream().filter(host -> host.manager).map(this::getManagerAddress).toList();
  }

  Address getManagerAddress(Host host) {
    return host.createAddress(Objects.requireNonNullElse(host.managerPort, managerPort));
  }

  Address getGatewayAddress(Host host) {
    return host.createAddress(Objects.requireNonNullElse(host.gatewayPort, gatewayPort));
  }

  List<Address> listNodeAddresses() {
    return hosts.stream().map(this::listNodeAddresses).flatMap(List::stream).toList();
  }

  List<Address> listNodeAddresses(Host host) {
    int firstPort = Objects.requireNonNullElse(host.nodePort, nodePort);
    return IntStream.range(0, countNodes(host))
        .mapToObj(i -> host.createAddress(firstPort + i))
        .toList();
  }

  Path getDataDirectory(Host host) {
    return PathArguments.parsePath(Objects.requireNonNullElse(host.dataDir, dataDir));
  }

  private void validate() {
    Set<String> names = new HashSet<>();
    Set<Address> addresses = new HashSet<>();
    for (Host host : hosts) {
      validateHost(host);
      checkArgument(
          names.add(host.name.toLowerCase(Locale.ROOT)), "host " + host.name + " appears twice");
      Stream.concat(
              listNodeAddresses(host).stream(),
              Stream.concat(
                  host.manager ? Stream.of(getManagerAddress(host)) : Stream.empty(),
                  host.gateway ? Stream.of(getGatewayAddress(host)) : Stream.empty()))
          .flatMap(address -> Stream.of(address, HttpConfig.getDefaultAddress(address)))
          .forEach(
              address ->
                  checkArgument(
                      addresses.add(address),
                      "two processes have the address %s, counting HTTP ports".formatted(address)));
    }
    int managerCount = listManagerAddresses().size();
    checkArgument(
        List.of(1, 3, 5, 7).contains(managerCount),
        managerCount + " hosts have 'manager: true'; expected 1, 3, 5 or 7");
    long nodeHostCount = hosts.stream().filter(host -> countNodes(host) > 0).count();
    checkArgument(
        nodeHostCount >= ClusterSettings.REPLICA_COUNT,
        nodeHostCount + " hosts have nodes; expected at least " + ClusterSettings.REPLICA_COUNT);
    checkArgument(
        insecure == (securityDir == null),
        "expected exactly one of security_dir and 'insecure: true'");
    var _ = new ClusterSettings(partitions, countNodes(), scatterWidth, 0, false);
    // Node settings are validated by HostCheck and each node, because their limits depend on its
    // heap.
    ManagerSettings managerSettings = new ManagerSettings();
    SettingsBinder.bindValues(settings, new NodeSettings(), managerSettings);
    managerSettings.validate();
  }

  private void validateHost(Host host) {
    checkArgument(
        host.name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,59}"),
        "host name '%s' must be 1 to 60 letters, digits, dots, underscores or hyphens"
            .formatted(host.name));
    String suffix = " of host " + host.name;
    checkArgument(
        !host.createAddress(1).isWildcard(),
        "address%s is %s; expected one that others can connect to"
            .formatted(suffix, host.getAddress()));
    Limits.checkRange(
        "nodes" + suffix,
        countNodes(host),
        host.manager || host.gateway ? 0 : 1,
        NodeGroupLayout.MAX_NODE_COUNT);
    Limits.checkRange(
        "gateway_port" + suffix,
        Objects.requireNonNullElse(host.gatewayPort, gatewayPort),
        1,
        MAX_PORT);
    Limits.checkRange(
        "node_port" + suffix, Objects.requireNonNullElse(host.nodePort, nodePort), 1, MAX_PORT);
    Limits.checkRange(
        "manager_port" + suffix,
        Objects.requireNonNullElse(host.managerPort, managerPort),
        1,
        MAX_PORT);
    // A relative path would select an empty directory whenever the working directory changes.
    checkArgument(
        getDataDirectory(host).isAbsolute(),
        "data_dir%s is '%s'; expected an absolute path".formatted(suffix, getDataDirectory(host)));
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
