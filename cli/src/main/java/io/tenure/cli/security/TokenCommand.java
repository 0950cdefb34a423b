package io.tenure.cli.security;

import io.tenure.server.security.AccessTokens;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Print a new access token. Only its hash is stored.")
final class TokenCommand extends IssuingCommand {
  @Parameters(paramLabel = "PRINCIPAL", description = "The client's name.")
  String name;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description = "A role of a new principal. Repeatable.")
  List<String> roles = new ArrayList<>();

  @Mixin ServerComparison comparison;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException, InterruptedException {
    Instant expiry = computeExpiry();
    String token = directory.createToken(name, roles, expiry);
    spec.commandLine()
        .getErr()
        .printf(
            "the token with hash %.12s expires at %s%n%s%n",
            AccessTokens.hashToken(token), expiry, reportUpdate(directory, comparison));
    return token;
  }
}
