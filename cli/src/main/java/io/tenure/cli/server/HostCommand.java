package io.tenure.cli.server;

import picocli.CommandLine.Command;

/** {@code tenure host}. */
@Command(
    name = "host",
    description = "Run a machine's processes from a cluster file.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      HostRunCommand.class,
      HostCheckCommand.class,
      HostProcessCommand.Stop.class,
      HostProcessCommand.Start.class,
      HostProcessCommand.Restart.class
    })
public final class HostCommand {}
