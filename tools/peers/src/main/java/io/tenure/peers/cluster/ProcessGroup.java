package io.tenure.peers.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A cluster's processes, each pinned to one server's CPUs. Closing it kills them and deletes their
 * data.
 */
public final class ProcessGroup implements AutoCloseable {
  public static final Path JAVA_EXECUTABLE =
      Path.of(System.getProperty("java.home"), "bin", "java");

  private final ClusterSpec spec;
  private final Map<String, Process> processesByName = new LinkedHashMap<>();
  private boolean closed;

  ProcessGroup(ClusterSpec spec) {
    this.spec = spec;
  }

  /**
   * Starts the cluster's executable with {@code arguments}, and logs its output to {@code
   * name}.log.
   */
  public synchronized void startProcess(
      String name, int serverIndex, Map<String, String> environment, List<String> arguments)
      throws IOException {
    if (closed) {
      throw new IOException("cannot start %s: the cluster is closed".formatted(name));
    }
    List<String> command =
        new ArrayList<>(
            List.of(
                "taskset",
                "--cpu-list",
                spec.cpuSet().formatServerCpus(serverIndex),
                spec.executable().toString()));
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(createWorkingDirectory(name).toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(name).toFile()));
    builder.environment().putAll(environment);
    processesByName.put(name, builder.start());
  }

  /** Returns the directory against which process {@code name} resolves relative paths. */
  public Path createWorkingDirectory(String name) throws IOException {
    return Files.createDirectories(spec.getDataDirectory().resolve(name));
  }

  /** Signals every process whose name starts with {@code namePrefix}. */
  public synchronized void sendSignal(String namePrefix, String signal)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("kill", "-" + signal));
    processesByName.forEach(
        (name, process) -> {
          if (name.startsWith(namePrefix)) {
            command.add(Long.toString(process.pid()));
          }
        });
    runCommand(command.toArray(String[]::new));
  }

  /** Returns the user and system CPU time of the running processes. */
  public synchronized long sumCpuNanos() {
    return processesByName.values().stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  synchronized void checkAlive() throws IOException {
    for (Map.Entry<String, Process> entry : processesByName.entrySet()) {
      if (!entry.getValue().isAlive()) {
        throw new IOException(
            "%s exited with code %d; see %s"
                .formatted(
                    entry.getKey(), entry.getValue().exitValue(), getLogFile(entry.getKey())));
      }
    }
  }

  /** Returns the standard output of {@code command}, which must exit with code 0. */
  public static String runCommand(String... command) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "'%s' exited with code %d: %s"
              .formatted(String.join(" ", command), process.exitValue(), output));
    }
    return output;
  }

  @Override
  public synchronized void close() {
    closed = true;
    resetProcesses();
  }

  /** Kills the processes and deletes their data. New processes may start afterwards. */
  public synchronized void resetProcesses() {
    processesByName.values().forEach(Process::destroyForcibly);
    processesByName.values().forEach(process -> process.onExit().join());
    processesByName.clear();
    if (Files.exists(spec.getDataDirectory())) {
      try (Stream<Path> paths = Files.walk(spec.getDataDirectory())) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Path getLogFile(String name) {
    return spec.directory().resolve(name + ".log");
  }
}
