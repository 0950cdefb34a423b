package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;

import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.http.HttpConfig;
import io.tenure.runtime.Address;
import io.tenure.verification.ClusterExtension;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster, by default with one manager, and clients of its HTTP ports. */
final class HttpCluster extends ClusterExtension {
  static final Path PROJECT_DIRECTORY = Path.of("..").toAbsolutePath();

  private static final HttpClient PLAINTEXT_CLIENT = HttpClient.newHttpClient();

  private int gatewayCount;

  HttpCluster(int partitionCount, Map<String, String> settings, boolean secure) {
    super(1, partitionCount, settings, secure);
  }

  HttpCluster(int nodeCount, int managerCount, int partitionCount) {
    super(nodeCount, managerCount, partitionCount, Map.of(), /* secure= */ false);
  }

  HttpCluster withGateway() {
    gatewayCount = 1;
    return this;
  }

  @Override
  protected void configureCluster(LocalCluster newCluster) throws IOException {
    if (gatewayCount > 0) {
      newCluster.addGateways(gatewayCount);
    }
  }

  ApiClient getGateway() {
    Address address =
        HttpConfig.getDefaultAddress(getCluster().getGateways().getFirst().getAddress());
    return new ApiClient(PLAINTEXT_CLIENT, "http://" + address, Map.of());
  }

  LocalProcess getProcess(int nodeIndex) {
    return getCluster().getNodes().get(nodeIndex);
  }

  Address getAddress(int nodeIndex) {
    return getCluster().getLayout().listHttpAddresses().get(nodeIndex);
  }

  Address getManagerAddress() {
    return HttpConfig.getDefaultAddress(getCluster().getManagers().getFirst().getAddress());
  }

  ApiClient getNode(int nodeIndex) {
    return new ApiClient(PLAINTEXT_CLIENT, "http://" + getAddress(nodeIndex), Map.of());
  }

  ApiClient getManager() {
    return new ApiClient(PLAINTEXT_CLIENT, "http://" + getManagerAddress(), Map.of());
  }

  double sumMetric(String sample) {
    return IntStream.range(0, getCluster().getNodes().size())
        .mapToDouble(nodeIndex -> getNode(nodeIndex).getMetric(sample))
        .sum();
  }

  /** Pauses a node, and waits until all its threads have stopped: SIGSTOP is asynchronous. */
  void pauseNode(int nodeIndex) {
    LocalProcess process = getProcess(nodeIndex);
    process.pause();
    waitUntil(() -> areThreadsStopped(process.getPid()));
  }

  private static boolean areThreadsStopped(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false; // A listed thread has exited.
    }
  }

  /** Starts a killed node, and waits until all replicas are in sync. */
  void restoreNode(int nodeIndex) throws Exception {
    getProcess(nodeIndex).start();
    waitUntil(
        () ->
            getNode((nodeIndex + 1) % 3)
                .getJson("/v1/status")
                .path("health")
                .asText()
                .equals("healthy"));
  }
}
