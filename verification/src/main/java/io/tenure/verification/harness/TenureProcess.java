package io.tenure.verification.harness;

import io.tenure.cli.common.Libc;
import io.tenure.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A command in its own JVM, with its output in a file. */
final class TenureProcess implements AutoCloseable {
  private final Process process;
  private final Path outputFile;

  TenureProcess(
      Class<?> mainClass,
      List<String> javaOptions,
      List<String> arguments,
      Map<String, String> environment,
      Path outputFile)
      throws IOException {
    List<String> command = JavaCommand.createCommand(javaOptions, mainClass.getName(), arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    this.process = builder.start();
    this.outputFile = outputFile;
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
  }

  void awaitOutput(String text) throws IOException, InterruptedException {
    while (readOutput().stream().noneMatch(line -> line.contains(text))) {
      if (process.waitFor(50, TimeUnit.MILLISECONDS)) {
        throw new IOException(
            "a command exited early with code %d; see %s"
                .formatted(process.exitValue(), outputFile));
      }
    }
  }

  /** Waits for the exit, and reports an exit code other than 0 as a failure. */
  void awaitSuccess(RunReport report) throws InterruptedException {
    if (process.waitFor() != 0) {
      report.addFailure(
          "a command exited with code %d; see %s".formatted(process.exitValue(), outputFile));
    }
  }

  void pause() {
    Libc.sendSignal(process.pid(), Libc.SIGSTOP);
  }

  Duration getCpuTime() {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IllegalStateException("a command has exited; see " + outputFile));
  }

  List<String> readOutput() throws IOException {
    return Files.readAllLines(outputFile);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
