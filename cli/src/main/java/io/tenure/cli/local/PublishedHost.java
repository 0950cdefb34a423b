package io.tenure.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The host on which a local cluster serves other machines. A gateway has the base port there, so a
 * client needs no other port, whatever address it reaches that one by. The nodes stay on loopback,
 * 200 ports higher, and the first one serves HTTP on this host.
 *
 * @param httpHostNames the further names under which HTTP without TLS is served
 */
public record PublishedHost(String host, List<String> httpHostNames) {
  private static final int NODE_PORT_OFFSET = 200;

  /** The gateway's own HTTP port would be the first node's. */
  private static final int GATEWAY_HTTP_PORT_OFFSET = 699;

  /** For the managers and the parent process. */
  private static final long RESERVED_BYTES = 512L << 20;

  private static final long MIN_HEAP_BYTES = 128L << 20;

  public PublishedHost {
    if (!host.matches("[\\w.-]+|\\[?[0-9a-fA-F]*(:[0-9a-fA-F.]*){2,}]?")) {
      throw new IllegalArgumentException(
          "--listen is '%s'; expected a host name or an IP address. The port is --base-port"
              .formatted(host));
    }
    host = host.contains(":") ? "[" + removeBrackets(host) + "]" : host;
  }

  /** Returns the address that the gateway binds. */
  Address getListenAddress(ClusterLayout layout) {
    return new Address(host, layout.basePort());
  }

  /** Returns the address at which a client on this machine reaches the gateway. */
  public Address getEndpoint(ClusterLayout layout) {
    return LocalProcess.toEndpoint(getListenAddress(layout));
  }

  public Address getHttpEndpoint(ClusterLayout layout) {
    return HttpConfig.getDefaultAddress(getEndpoint(layout));
  }

  List<Address> listNodeAddresses(ClusterLayout layout) {
    Limits.checkRange("--nodes with --listen", layout.nodeCount(), 1, NODE_PORT_OFFSET);
    return layout.listNodeAddresses().stream()
        .map(address -> new Address(address.host(), address.port() + NODE_PORT_OFFSET))
        .toList();
  }

  /** Returns the addresses that a cluster uses only with a published host. */
  List<Address> listLoopbackAddresses(ClusterLayout layout) {
    List<Address> addresses = new ArrayList<>(List.of(getGatewayHttpAddress(layout)));
    for (Address address : listNodeAddresses(layout)) {
      addresses.addAll(List.of(address, HttpConfig.getDefaultAddress(address)));
    }
    return addresses;
  }

  /** Returns the hosts that the servers' certificates need beside loopback. */
  List<String> listCertificateHosts(ClusterLayout layout) {
    List<String> hosts = new ArrayList<>(httpHostNames);
    if (!getListenAddress(layout).isWildcard()) {
      hosts.add(removeBrackets(host));
    }
    return hosts;
  }

  private static String removeBrackets(String host) {
    return host.replace("[", "").replace("]", "");
  }

  List<String> listFirstNodeArguments(ClusterLayout layout) {
    List<String> arguments = new ArrayList<>();
    arguments.add("--http-listen=" + HttpConfig.getDefaultAddress(getListenAddress(layout)));
    httpHostNames.forEach(name -> arguments.add("--http-allowed-host=" + name));
    return arguments;
  }

  /**
   * Returns JVM options that fit one of {@code processCount} heaps into a container, and leave most
   * of it to the JVMs' native memory. ZGC uses all of its heap in time.
   */
  static List<String> listHeapOptions(int processCount, long maxHeapBytes) {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapBytes =
        Math.clamp((totalBytes - RESERVED_BYTES) / 2 / processCount, MIN_HEAP_BYTES, maxHeapBytes);
    return heapBytes == maxHeapBytes
        ? List.of()
        : List.of("-Xms64m", "-Xmx" + (heapBytes >> 20) + "m");
  }

  Address getGatewayHttpAddress(ClusterLayout layout) {
    return new Address("127.0.0.1", layout.basePort() + GATEWAY_HTTP_PORT_OFFSET);
  }
}
