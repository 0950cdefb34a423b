package io.tenure.cli.server;

import picocli.CommandLine.Command;

/** The {@code tenure gateway} commands. */
@Command(
    name = "gateway",
    description = "Run a gateway.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = GatewayRunCommand.class)
public final class GatewayCommand {}
