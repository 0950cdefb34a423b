package io.tenure.cli.security;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description =
        "Create a certificate authority, and certificates for nodes, managers, gateways and an"
            + " admin.")
final class SecurityInitCommand extends IssuingCommand {
  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description =
          "The DNS names or IP addresses of all nodes, managers and gateways; *.example.com is"
              + " allowed.")
  List<String> hosts;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException {
    Instant expiry = computeExpiry();
    directory.initialize(hosts, expiry);
    return """
    created in %s:
      ca-key.pem   issues certificates; keep it off the servers
      ca.pem       for every server and client
      access.yaml  for every node, manager and gateway
      node.pem     for every node
      manager.pem  for every manager
      gateway.pem  for every gateway
      admin.pem    for the operator, as --certificate-file
    node.pem, manager.pem, gateway.pem and admin.pem expire at %s\
    """
        .formatted(path, expiry);
  }
}
