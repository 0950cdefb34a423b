package io.tenure.cli.security;

import io.tenure.server.security.CertificateKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "certificate", description = "Issue a certificate with a new private key.")
final class CertificateCommand extends IssuingCommand {
  @Parameters(
      paramLabel = "NAME",
      description = "The principal of a client, or a label for servers.")
  String name;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  CertificateKind kind = CertificateKind.CLIENT;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "A role of a new principal. Repeatable.")
  List<String> roles = new ArrayList<>();

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The DNS names or IP addresses of the nodes, managers or gateways.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "A new file. Default: NAME.pem in the security directory.")
  @Nullable Path outputFile;

  @Mixin ServerComparison comparison;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException, InterruptedException {
    boolean client = kind == CertificateKind.CLIENT;
    if (client != hosts.isEmpty() || (!client && !roles.isEmpty())) {
      throw new IllegalArgumentException(
          "--kind %s %s"
              .formatted(kind, client ? "takes no --hosts" : "needs --hosts and takes no --role"));
    }
    Path file = Objects.requireNonNullElse(outputFile, directory.getCertificateFile(name));
    Instant expiry = computeExpiry();
    String serialNumber =
        client
            ? directory.issueClientCertificate(name, roles, expiry, file)
            : directory.issueServerCertificate(kind, name, hosts, expiry, file);
    return "created %s with serial number %s; it expires at %s"
            .formatted(file, serialNumber, expiry)
        + (client ? "\n" + reportUpdate(directory, comparison) : "");
  }
}
