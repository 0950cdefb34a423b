package io.tenure.cli.admin;

import picocli.CommandLine.Command;

@Command(
    name = "partition",
    description = "Inspect or recover a partition.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      PartitionShowCommand.class,
      PartitionRecoverCommand.class,
      PartitionDeclareHistoryLostCommand.class
    })
public final class PartitionCommand {}
