package io.tenure.server.process;

import io.tenure.core.NodeSettings;
import io.tenure.core.manager.NodeDescriptor;
import io.tenure.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * What a {@link NodeProcess} is started with.
 *
 * @param advertisedAddress where peers and clients reach {@code listenAddress}
 * @param host the machine's label; no partition has two replicas on one host
 * @param zone the failure domain above the host, or the empty string
 */
public record NodeConfig(
    String name,
    Path dataDirectory,
    Address listenAddress,
    Address advertisedAddress,
    String host,
    String zone,
    List<Address> managers,
    NodeSettings settings) {
  public NodeConfig {
    managers = managers.stream().distinct().toList();
    if (managers.isEmpty()) {
      throw new IllegalArgumentException("managers is empty; a node needs at least one address");
    }
    settings.validate();
    // The descriptor validates the labels.
    var _ = new NodeDescriptor(name, advertisedAddress, host, zone, new UUID(0, 0));
  }

  NodeConfig withManagers(List<Address> newManagers) {
    return new NodeConfig(
        name, dataDirectory, listenAddress, advertisedAddress, host, zone, newManagers, settings);
  }

  NodeDescriptor createDescriptor(UUID storeId) {
    return new NodeDescriptor(name, advertisedAddress, host, zone, storeId);
  }
}
