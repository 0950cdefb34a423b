package io.tenure.verification.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.runtime.Address;
import io.tenure.testing.Polling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A real Prometheus with the shipped alert rules. */
record Prometheus(Process process, ApiClient api) implements AutoCloseable {
  /** Skips the test without Prometheus, or fails it under {@code -Dtenure.requirePrometheus}. */
  static Prometheus start(Path directory, Address address, List<Address> targets) throws Exception {
    Path configFile =
        Files.writeString(
            directory.resolve("prometheus.yaml"),
            """
            global: {scrape_interval: 1s, evaluation_interval: 500ms}
            rule_files: ['%s']
            scrape_configs: [{job_name: tenure, static_configs: [{targets: [%s]}]}]
            """
                .formatted(
                    HttpCluster.PROJECT_DIRECTORY.resolve("deploy/prometheus/alerts.yaml"),
                    targets.stream()
                        .map(target -> "'" + target + "'")
                        .collect(Collectors.joining(", "))));
    Path logFile = directory.resolve("prometheus.log");
    Process process =
        new ProcessBuilder(
                Executables.findExecutable("tenure.requirePrometheus", "prometheus").getPath(),
                "--config.file=" + configFile,
                "--storage.tsdb.path=" + directory.resolve("data"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    Polling.waitUntil(
        () -> !process.isAlive() || Files.readString(logFile).contains("Server is ready"));
    if (!process.isAlive()) {
      throw new IOException("Prometheus has exited: " + Files.readString(logFile));
    }
    return new Prometheus(
        process, new ApiClient(HttpClient.newHttpClient(), "http://" + address, Map.of()));
  }

  /** Returns the values of the series that {@code expression} yields now. */
  List<Double> queryValues(String expression) throws IOException {
    return fetchData("query?query=" + ApiClient.encodeComponent(expression))
        .path("result")
        .valueStream()
        .map(series -> series.at("/value/1").asDouble())
        .toList();
  }

  JsonNode fetchData(String path) throws IOException {
    return ApiClient.MAPPER.readTree(api.getText("/api/v1/" + path)).path("data");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
