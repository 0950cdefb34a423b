package io.tenure.cli.security;

import picocli.CommandLine.Command;

/** {@code tenure security}. Its subcommands change local files only. */
@Command(
    name = "security",
    description = "Create certificates, roles and access tokens.",
    subcommands = {
      SecurityInitCommand.class,
      RoleCommand.class,
      TokenCommand.class,
      CertificateCommand.class,
      RevokeCommand.class,
      SecurityCheckCommand.class
    })
public final class SecurityCommand {}
