package io.tenure.testing;

import java.io.PrintWriter;
import java.io.StringWriter;
import picocli.CommandLine;

/** The result of a command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String errorOutput) {
  public static CommandResult executeCommand(CommandLine commandLine, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        commandLine
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errorOutput.toString());
  }

  /** Returns this result, or throws an {@link AssertionError} that has all of the output. */
  public CommandResult requireExitCode(int expectedExitCode) {
    if (exitCode != expectedExitCode) {
      throw new AssertionError(
          "exit code is %d; expected %d. Output:%n%s"
              .formatted(exitCode, expectedExitCode, getAllOutput()));
    }
    return this;
  }

  /** Returns the error output, followed by the standard output. */
  public String getAllOutput() {
    return errorOutput + output;
  }
}
