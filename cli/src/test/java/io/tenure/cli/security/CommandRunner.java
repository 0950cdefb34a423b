package io.tenure.cli.security;

import io.tenure.cli.TenureCommand;
import io.tenure.testing.CommandResult;

/** Runs the {@code tenure} command in this JVM. */
final class CommandRunner {
  private CommandRunner() {}

  static CommandResult executeCommand(String commandLine) {
    return CommandResult.executeCommand(TenureCommand.createCommandLine(), commandLine.split(" "));
  }

  /** Returns the standard output after a success, and otherwise the error output. */
  static String runCommand(int expectedExitCode, String commandLine) {
    CommandResult result = executeCommand(commandLine).requireExitCode(expectedExitCode);
    return (expectedExitCode == 0 ? result.output() : result.errorOutput()).strip();
  }
}
