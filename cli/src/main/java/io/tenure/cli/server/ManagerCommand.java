package io.tenure.cli.server;

import picocli.CommandLine.Command;

/** The {@code tenure manager} commands. */
@Command(
    name = "manager",
    description = "Run and administer managers.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ManagerRunCommand.class,
      ManagerReplaceCommand.class,
      ManagerDeclareLostCommand.class,
      ManagerRecoverCommand.class
    })
public final class ManagerCommand {}
