package io.tenure.cli.security;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.CredentialArguments;
import io.tenure.client.Credentials;
import io.tenure.client.TenureException;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.ManagerHealth;
import io.tenure.core.manager.health.NodeHealth;
import io.tenure.core.manager.health.SecurityWarnings;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.ServerReport;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares an access file with those that a cluster enforces. Use it as a {@code @Mixin}. */
final class ServerComparison {
  /** A server reads its files every second, and then needs time to parse and report them. */
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Option(
      names = "--endpoints",
      defaultValue = "${env:TENURE_ENDPOINTS}",
      paramLabel = "HOST:PORT,...",
      description =
          "Nodes through which to check that every server enforces this access file. Default:"
              + " TENURE_ENDPOINTS, or no check.")
  @Nullable String endpoints;

  @Mixin CredentialArguments credentialArguments = new CredentialArguments();

  boolean isRequested() {
    return endpoints != null && !endpoints.isBlank();
  }

  /** Returns why not every server is known to enforce the access file that has {@code hash}. */
  List<String> listDifferences(SecurityDirectory directory, String hash)
      throws InterruptedException {
    try (AdminClient client =
        AdminClient.connect(
            String.valueOf(endpoints), RELOAD_TIMEOUT, loadCredentials(directory))) {
      long deadlineNanos = System.nanoTime() + RELOAD_TIMEOUT.toNanos();
      while (true) {
        List<String> differences = listDifferences(client.fetchHealth(), hash);
        if (differences.isEmpty() || System.nanoTime() - deadlineNanos > 0) {
          return differences;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (TenureException | IllegalArgumentException | UncheckedIOException exception) {
      return List.of("the servers' access files are unknown: " + exception.getMessage());
    }
  }

  private Credentials loadCredentials(SecurityDirectory directory) {
    Credentials credentials = credentialArguments.loadCredentials();
    return credentials != null
        ? credentials
        : Credentials.certificate(
            directory.getCaFile(), directory.getCertificateFile(SecurityDirectory.ADMIN));
  }

  private static List<String> listDifferences(ClusterHealth health, String hash) {
    ManagerStatus status = health.findManagerStatus();
    if (status == null) {
      return List.of("the servers' access files are unknown: no manager leader answers");
    }
    List<String> differences =
        new ArrayList<>(SecurityWarnings.fromStatus(status).listWarnings(hash));
    List<String> silentServers =
        Stream.concat(
                health.computeNodeHealth().stream().map(NodeHealth::node).map(node -> node.name()),
                status.getMemberAddressesList().stream().map(ManagerHealth::formatName))
            .filter(
                server ->
                    status
                        .getReportsByServerOrDefault(server, ServerReport.getDefaultInstance())
                        .getSecurity()
                        .getAccessFileHash()
                        .isEmpty())
            .toList();
    if (!silentServers.isEmpty()) {
      differences.add("no access file is reported by " + String.join(", ", silentServers));
    }
    return differences;
  }
}
