package io.tenure.cli.backup;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.system.Conversions;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens the connections of a command that may outlast the nodes in {@code --endpoints}. It falls
 * back to the nodes of the last map that it has fetched. Thread-safe.
 */
final class ClusterConnector {
  private static final int MAX_FALLBACK_NODES = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  interface AdminCall<T> {
    T callAdmin(AdminClient admin) throws InterruptedException;
  }

  private final ClientArguments arguments;
  private volatile List<String> nodeAddresses = List.of();
  private volatile @Nullable UUID clusterId;

  ClusterConnector(ClientArguments arguments) {
    this.arguments = arguments;
  }

  Duration getTimeout() {
    return arguments.getTimeout();
  }

  ClusterMap fetchMap() throws InterruptedException {
    ClusterMap map = callAdmin(AdminClient::fetchMap);
    nodeAddresses =
        map.getNodes().stream()
            .filter(NodeInfo::up)
            .map(node -> node.address().toString())
            .toList();
    return map;
  }

  /** Once the cluster has answered, a call that fails transiently is repeated for the timeout. */
  <T> T callAdmin(AdminCall<T> call) throws InterruptedException {
    long deadlineNanos = 0;
    for (boolean first = true; ; first = false) {
      try (AdminClient admin = AdminClient.connect(first ? arguments : addFallbackNodes())) {
        checkCluster(admin.getClusterId());
        return call.callAdmin(admin);
      } catch (TenureException exception) {
        if (first) {
          deadlineNanos = System.nanoTime() + getTimeout().toNanos();
        }
        if (!isTransient(exception) || clusterId == null || System.nanoTime() - deadlineNanos > 0) {
          throw exception;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  TenureClient connectClient(Function<ClientOptions, TenureClient> connector) {
    TenureClient client = connector.apply(addFallbackNodes().createOptions());
    try {
      checkCluster(client.getClusterId());
      return client;
    } catch (TenureException exception) {
      client.close();
      throw exception;
    }
  }

  static boolean isTransient(TenureException exception) {
    return switch (exception.getCode()) {
      case UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> true;
      default -> false;
    };
  }

  private ClientArguments addFallbackNodes() {
    List<String> addresses = new ArrayList<>(nodeAddresses);
    Collections.shuffle(addresses);
    addresses.addFirst(arguments.getEndpoints());
    return arguments.withEndpoints(
        String.join(",", addresses.stream().limit(1 + MAX_FALLBACK_NODES).toList()));
  }

  private void checkCluster(UUID connectedId) {
    UUID expectedId = clusterId;
    if (expectedId != null && !expectedId.equals(connectedId)) {
      throw Conversions.toException(
          ErrorCode.WRONG_CLUSTER,
          "the endpoints now belong to cluster %s; expected %s".formatted(connectedId, expectedId));
    }
    clusterId = connectedId;
  }
}
