package io.tenure.cli.local;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.server.process.PortReservation;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The size and loopback ports of a local cluster. Node {@code i} listens on {@code basePort + i},
 * and manager {@code i} on {@code basePort + 400 + i}. Gateway {@code i} listens on {@code basePort
 * + 450 + i}. Each serves HTTP 500 ports higher.
 */
public record ClusterLayout(int nodeCount, int managerCount, int partitionCount, int basePort) {
  public static final ClusterLayout DEFAULT = new ClusterLayout(3, 3, 64, 7400);
  public static final ClusterLayout SINGLE_COPY =
      new ClusterLayout(1, 1, DEFAULT.partitionCount, DEFAULT.basePort);

  private static final int MANAGER_PORT_OFFSET = 400;
  private static final int GATEWAY_PORT_OFFSET = 450;
  private static final int MAX_GATEWAYS = 50;

  /** A layout on free ports has room for this many. */
  private static final int RESERVED_GATEWAYS = 3;

  private static final int RESERVED_PORT_COUNT = 1000;

  /** Keeps the reservations of {@link #createOnFreePorts} from being garbage-collected. */
  private static final Set<PortReservation> RESERVATIONS = ConcurrentHashMap.newKeySet();

  public ClusterLayout {
    if (nodeCount != ClusterSettings.SINGLE_COPY_NODE_COUNT
        && (nodeCount < ClusterSettings.REPLICA_COUNT || nodeCount > MANAGER_PORT_OFFSET)) {
      throw new IllegalArgumentException(
          "--nodes is %d; the limit is %d to %d, or 1 for a single copy"
              .formatted(nodeCount, ClusterSettings.REPLICA_COUNT, MANAGER_PORT_OFFSET));
    }
    if (!List.of(1, 3, 5, 7).contains(managerCount)) {
      throw new IllegalArgumentException(
          "--managers is %d; it must be 1, 3, 5 or 7".formatted(managerCount));
    }
    Limits.checkRange("--partitions", partitionCount, 1, Limits.MAX_PARTITIONS);
    Limits.checkRange("--base-port", basePort, 1, 65_536 - RESERVED_PORT_COUNT);
  }

  /** Creates a layout on free ports, which stay reserved until this JVM exits. */
  public static ClusterLayout createOnFreePorts(int nodeCount, int managerCount, int partitionCount)
      throws IOException {
    ClusterLayout template =
        new ClusterLayout(nodeCount, managerCount, partitionCount, DEFAULT.basePort);
    PortReservation reservation =
        PortReservation.reservePorts(
            Stream.concat(
                    template.listAllAddresses(RESERVED_GATEWAYS).stream(),
                    new PublishedHost("127.0.0.1", List.of())
                        .listLoopbackAddresses(template).stream())
                .mapToInt(address -> address.port() - template.basePort)
                .distinct()
                .toArray());
    RESERVATIONS.add(reservation);
    return new ClusterLayout(
        nodeCount, managerCount, partitionCount, reservation.getAddress(0).port());
  }

  public List<Address> listNodeAddresses() {
    return listAddresses(basePort, nodeCount);
  }

  public List<Address> listManagerAddresses() {
    return listAddresses(basePort + MANAGER_PORT_OFFSET, managerCount);
  }

  public List<Address> listHttpAddresses() {
    return listNodeAddresses().stream().map(HttpConfig::getDefaultAddress).toList();
  }

  public List<Address> listGatewayAddresses(int gatewayCount) {
    Limits.checkRange("--gateways", gatewayCount, 0, MAX_GATEWAYS);
    return listAddresses(basePort + GATEWAY_PORT_OFFSET, gatewayCount);
  }

  public boolean hasSingleCopy() {
    return nodeCount == ClusterSettings.SINGLE_COPY_NODE_COUNT;
  }

  private List<Address> listAllAddresses(int gatewayCount) {
    return Stream.of(
            listNodeAddresses(), listManagerAddresses(), listGatewayAddresses(gatewayCount))
        .flatMap(List::stream)
        .flatMap(address -> Stream.of(address, HttpConfig.getDefaultAddress(address)))
        .toList();
  }

  /** Returns whether a cluster created with {@code stored} can run with this layout. */
  boolean canResume(ClusterLayout stored) {
    return nodeCount >= stored.nodeCount
        && hasSingleCopy() == stored.hasSingleCopy()
        && stored.equals(
            new ClusterLayout(stored.nodeCount, managerCount, partitionCount, basePort));
  }

  @Override
  public String toString() {
    return "--nodes %d --managers %d --partitions %d --base-port %d"
        .formatted(nodeCount, managerCount, partitionCount, basePort);
  }

  private static List<Address> listAddresses(int firstPort, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Address("127.0.0.1", firstPort + i))
        .toList();
  }
}
