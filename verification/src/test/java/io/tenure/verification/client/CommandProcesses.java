package io.tenure.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.TenureCommand;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Runs {@code tenure} commands as processes, whose standard output and error share a pipe. */
final class CommandProcesses implements AutoCloseable {
  private final String endpoints;
  private final List<Process> processes = new ArrayList<>();

  CommandProcesses(String endpoints) {
    this.endpoints = endpoints;
  }

  String runCommand(int expectedExitCode, String arguments, String... unsplitArguments)
      throws Exception {
    Process process = startCommand(arguments, unsplitArguments);
    String output =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    assertThat(process.waitFor())
        .as("exit code of '%s' with output '%s'", arguments, output)
        .isEqualTo(expectedExitCode);
    return output;
  }

  Process startCommand(String arguments, String... unsplitArguments) throws IOException {
    return startCommand(Map.of(), arguments, unsplitArguments);
  }

  Process startCommand(
      Map<String, String> environment, String arguments, String... unsplitArguments)
      throws IOException {
    ProcessBuilder builder = createCommand(arguments, unsplitArguments);
    builder.environment().putAll(environment);
    return startProcess(builder);
  }

  Process startProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    processes.add(process);
    return process;
  }

  ProcessBuilder createCommand(String arguments, String... unsplitArguments) {
    ProcessBuilder builder = JavaProcesses.createBuilder(TenureCommand.class);
    Collections.addAll(builder.command(), arguments.split(" ", -1));
    Collections.addAll(builder.command(), unsplitArguments);
    builder.environment().put("TENURE_ENDPOINTS", endpoints);
    builder.environment().put("LC_ALL", "C.UTF-8");
    return builder;
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }
}
