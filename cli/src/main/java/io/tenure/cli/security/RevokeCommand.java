package io.tenure.cli.security;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.server.security.AccessFile;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "revoke", description = "Revoke a principal, a certificate or an access token.")
final class RevokeCommand extends DirectoryCommand {
  static final class Target {
    @Option(
        names = "--principal",
        paramLabel = "NAME",
        description = "A client with all its tokens and certificates.")
    @Nullable String principal;

    @Option(
        names = "--serial-number",
        paramLabel = "HEX",
        description = "One certificate of a client, node or manager.")
    @Nullable String serialNumber;

    @Option(
        names = "--token-hash",
        paramLabel = "HEX",
        description = "One token, by at least 8 leading digits of its sha256.")
    @Nullable String tokenHash;
  }

  @ArgGroup(multiplicity = "1")
  Target target = new Target();

  @Mixin ServerComparison comparison;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException, InterruptedException {
    directory.updateAccess(this::revokeTarget);
    return reportUpdate(directory, comparison);
  }

  private void revokeTarget(AccessFile access) {
    if (target.principal != null) {
      AccessFile.PrincipalEntry removed = access.principals.remove(target.principal);
      if (removed == null) {
        throw new CommandException(
            ExitCodes.CONDITION_FAILED, "principal '%s' not found".formatted(target.principal));
      }
      access.revokedCertificates.addAll(removed.issuedCertificates);
      removed.tokens.forEach(token -> access.revokedTokens.add(token.sha256()));
    } else if (target.serialNumber != null) {
      access.revokedCertificates.add(target.serialNumber);
    } else {
      revokeToken(access, Objects.requireNonNull(target.tokenHash).toLowerCase(Locale.ROOT));
    }
  }

  private static void revokeToken(AccessFile access, String hashPrefix) {
    if (!hashPrefix.matches("\\p{XDigit}{8,64}")) {
      throw new IllegalArgumentException("--token-hash must have 8 to 64 hexadecimal digits");
    }
    boolean found = false;
    for (AccessFile.PrincipalEntry principal : access.principals.values()) {
      List<AccessFile.TokenEntry> revoked =
          principal.tokens.stream()
              .filter(token -> token.sha256().toLowerCase(Locale.ROOT).startsWith(hashPrefix))
              .toList();
      revoked.forEach(token -> access.revokedTokens.add(token.sha256()));
      found |= principal.tokens.removeAll(revoked);
    }
    if (!found) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED, "no token's hash starts with " + hashPrefix);
    }
  }
}
