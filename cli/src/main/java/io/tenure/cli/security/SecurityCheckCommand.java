package io.tenure.cli.security;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "check",
    description = {
      "Validate the access file, and with --endpoints compare it with every server's.",
      "The exit code is 2 if it is invalid, and 1 if a server may enforce another."
    })
final class SecurityCheckCommand extends DirectoryCommand {
  @Mixin ServerComparison comparison;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException, InterruptedException {
    String hash = directory.validateAccess();
    String result = "%s is valid and has hash %s".formatted(directory.getAccessFile(), hash);
    if (!comparison.isRequested()) {
      warnOfRevocationLimit(directory);
      return result;
    }
    List<String> differences = comparison.listDifferences(directory, hash);
    if (!differences.isEmpty()) {
      throw new CommandException(ExitCodes.CONDITION_FAILED, String.join("\n", differences));
    }
    return result + "; every node and manager enforces it";
  }
}
