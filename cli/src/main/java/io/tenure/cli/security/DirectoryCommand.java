package io.tenure.cli.security;

import io.tenure.cli.common.ExitCodes;
import io.tenure.server.security.AccessFile;
import io.tenure.server.security.AccessPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that changes a {@link SecurityDirectory}. */
abstract class DirectoryCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--security-dir",
      required = true,
      defaultValue = "${env:TENURE_SECURITY_DIR}",
      paramLabel = "DIR",
      description =
          "The directory of the authority and the access file. Default: TENURE_SECURITY_DIR.")
  Path path;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    spec.commandLine().getOut().println(runCommand(new SecurityDirectory(path)));
    return ExitCodes.SUCCESS;
  }

  /** Returns the command's output. */
  abstract String runCommand(SecurityDirectory directory) throws IOException, InterruptedException;

  /** Describes a change of the access file, and warns of servers that do not enforce it. */
  String reportUpdate(SecurityDirectory directory, ServerComparison comparison)
      throws IOException, InterruptedException {
    String hash = AccessFile.computeHash(Files.readAllBytes(directory.getAccessFile()));
    String result = "updated %s, which now has hash %s".formatted(directory.getAccessFile(), hash);
    if (comparison.isRequested()) {
      List<String> differences = comparison.listDifferences(directory, hash);
      if (differences.isEmpty()) {
        return result + "; every node and manager enforces it";
      }
      differences.forEach(warning -> spec.commandLine().getErr().println("warning: " + warning));
    }
    warnOfRevocationLimit(directory);
    return result
        + "; copy it to every node, manager and gateway, then run"
        + " 'tenure security check --endpoints ...'";
  }

  /** The exit code stays 0, so that a script goes on to copy the file. */
  void warnOfRevocationLimit(SecurityDirectory directory) throws IOException {
    Path file = directory.getAccessFile();
    String error = AccessPolicy.parse(file, Files.readAllBytes(file)).findRevocationLimitError();
    if (error != null) {
      spec.commandLine().getErr().println("warning: " + error);
    }
  }
}
