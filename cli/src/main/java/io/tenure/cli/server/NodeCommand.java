package io.tenure.cli.server;

import io.tenure.cli.admin.NodeDeclareLostCommand;
import io.tenure.cli.admin.NodeDrainCommand;
import io.tenure.cli.admin.NodeRemoveCommand;
import picocli.CommandLine.Command;

/** The {@code tenure node} commands. */
@Command(
    name = "node",
    description = "Run and administer nodes.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      NodeRunCommand.class,
      NodeDrainCommand.class,
      NodeRemoveCommand.class,
      NodeDeclareLostCommand.class
    })
public final class NodeCommand {}
