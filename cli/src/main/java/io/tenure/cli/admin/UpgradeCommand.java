package io.tenure.cli.admin;

import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Complete an upgrade.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = UpgradeFinalizeCommand.class)
public final class UpgradeCommand {}
