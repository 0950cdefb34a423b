package io.tenure.cli.local;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import io.tenure.runtime.Address;
import io.tenure.server.process.DataDirectory;
import io.tenure.storage.disk.FileStatus;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node or manager on this machine, as an operating system process. Thread-safe. */
public final class LocalProcess {
  /**
   * The environment variable that makes a server halt at the end of its standard input. Only the
   * parent holds that pipe, so it ends when the parent exits, also by SIGKILL.
   */
  public static final String EXIT_WITH_PARENT = "TENURE_EXIT_WITH_PARENT";

  /**
   * The environment variable that makes a server ignore SIGINT and SIGHUP. A terminal sends them to
   * the whole process group, and the parent stops its servers in order.
   */
  public static final String IGNORE_TERMINAL_SIGNALS = "TENURE_IGNORE_TERMINAL_SIGNALS";

  private static final Logger LOG = LoggerFactory.getLogger(LocalProcess.class);

  private static final List<String> LOG_OPTIONS =
      List.of("-Dtenure.log.level=INFO", "-Dtenure.log.format=json");

  /** The launcher sets the property. A JVM that it did not start passes on its own class path. */
  private static final String SERVER_CLASS_PATH =
      System.getProperty("tenure.server.class.path", System.getProperty("java.class.path"));

  private static final int LOG_TAIL_BYTES = 4096;

  private final Path directory;
  private final Path dataDirectory;
  private final Address address;
  private final List<String> javaOptions;
  private final List<String> arguments;
  private final List<String> command;
  private final Map<String, String> environment = new HashMap<>();
  private @Nullable Process child;

  /** A process that another parent has started. It deletes its pid file before it exits. */
  private @Nullable ProcessHandle foreignProcess;

  private boolean clusterClosed;

  LocalProcess(Path directory, Address address, List<String> javaOptions, List<String> arguments) {
    this(directory, directory, address, javaOptions, arguments);
  }

  /** {@code directory} has the pid file and the log, and {@code dataDirectory} is passed on. */
  LocalProcess(
      Path directory,
      Path dataDirectory,
      Address address,
      List<String> javaOptions,
      List<String> arguments) {
    this.directory = directory;
    this.dataDirectory = dataDirectory;
    this.address = address;
    this.javaOptions = List.copyOf(javaOptions);
    this.arguments = List.copyOf(arguments);
    command =
        JavaCommand.createCommand(
            JavaOptions.resolveConflicts(
                Stream.concat(LOG_OPTIONS.stream(), javaOptions.stream()).toList(),
                System.getenv()),
            arguments);
    command.addAll(List.of("--listen", address.toString(), "--data-dir", dataDirectory.toString()));
  }

  /**
   * Returns a process that runs {@code nodeCount} nodes with this node's options, from {@code
   * firstAddress} on and in subdirectories of its directory.
   */
  LocalProcess createNodeGroup(int nodeCount, Address firstAddress) {
    List<String> groupArguments = new ArrayList<>(arguments);
    groupArguments.add("--nodes=" + nodeCount);
    LocalProcess group =
        new LocalProcess(
            new NodeGroupLayout(directory).getProcessDirectory(),
            directory,
            firstAddress,
            JavaOptions.multiplyHeap(javaOptions, nodeCount),
            groupArguments);
    group.putEnvironment(environment);
    return group;
  }

  /** Returns a name such as {@code node-0} or {@code manager-2}. */
  public String getName() {
    return directory.getFileName().toString();
  }

  public Address getAddress() {
    return address;
  }

  /** Returns the address at which a client on this machine reaches the process. */
  Address getEndpoint() {
    return toEndpoint(address);
  }

  static Address toEndpoint(Address listenAddress) {
    return listenAddress.isWildcard()
        ? new Address("127.0.0.1", listenAddress.port())
        : listenAddress;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns {@link #getDirectory}, or its parent for a process of several nodes. */
  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return directory.resolve("server.log");
  }

  /** Returns the executable script that runs this process in the foreground. */
  public Path getCommandFile() {
    return directory.resolve("command");
  }

  /** Returns the process id of the last {@link #start}. */
  public long getPid() {
    return getChild().pid();
  }

  /** Returns the exit code of the last {@link #start}, once that process has exited. */
  public CompletableFuture<Integer> getExitCode() {
    return getChild().onExit().thenApply(Process::exitValue);
  }

  public boolean isAlive() {
    return findHandle().isPresent();
  }

  /** Sets environment variables for every later {@link #start}. */
  public synchronized void putEnvironment(Map<String, String> variables) {
    environment.putAll(variables);
  }

  /** Starts the process, and does not wait for it to serve. */
  public synchronized void start() throws IOException {
    if (clusterClosed || isAlive()) {
      throw new IllegalStateException(getName() + " is running, or its cluster is closed");
    }
    if (FileStatus.isSymbolicLink(directory) && !FileStatus.exists(directory)) {
      throw new IOException(
          "%s links to %s, which is missing; mount its volume"
              .formatted(directory, Files.readSymbolicLink(directory)));
    }
    Files.createDirectories(directory);
    String classPath =
        Arrays.stream(SERVER_CLASS_PATH.split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    writeCommandFile(classPath);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    builder.environment().put("CLASSPATH", classPath);
    builder.environment().putAll(environment);
    child = builder.start();
  }

  /** The process can run without this file, as on a full disk. */
  private void writeCommandFile(String classPath) {
    try {
      String commandLine =
          command.stream().map(LocalProcess::quoteArgument).collect(Collectors.joining(" "));
      Files.writeString(
          getCommandFile(),
          "#!/bin/sh\nexport CLASSPATH=%s\nexec %s\n"
              .formatted(quoteArgument(classPath), commandLine));
      Files.setPosixFilePermissions(getCommandFile(), PosixFilePermissions.fromString("rwxr-xr-x"));
    } catch (IOException exception) {
      LOG.warn("Cannot write {}: {}", getCommandFile(), exception.toString());
    }
  }

  /** Sends SIGKILL, and waits for the exit. */
  public void kill() {
    findHandle().ifPresent(ProcessHandle::destroyForcibly);
    awaitExit().join();
  }

  /** Sends SIGTERM, and returns a future of the exit. A paused process is resumed to handle it. */
  public CompletableFuture<?> terminate() {
    findHandle().ifPresent(ProcessHandle::destroy);
    resume();
    return awaitExit();
  }

  /** Sends SIGSTOP. */
  public void pause() {
    sendSignal(Libc.SIGSTOP);
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal(Libc.SIGCONT);
  }

  /** Kills the process if it is running, and starts it again. */
  public void restart() throws IOException {
    kill();
    start();
  }

  /** Sends SIGTERM to {@code processes}, and waits at most {@code timeout} for their exits. */
  static void terminateAll(List<LocalProcess> processes, Duration timeout) {
    CompletableFuture.allOf(
            processes.stream().map(LocalProcess::terminate).toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /** Returns the JVM's path and options. */
  List<String> getJvmCommand() {
    return command.subList(0, command.indexOf(JavaCommand.MAIN_CLASS));
  }

  /** Returns whether the process runs, with another command line than {@link #start} would use. */
  boolean isOutdated() throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    return handle.isPresent()
        && !readProcessFile(handle.get().pid(), "cmdline")
            .equals(ByteStrings.encodeText(String.join("\0", command) + "\0"));
  }

  /** Returns the last three lines of the log, or why it cannot be read. */
  String readLogTail() {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      List<String> lines =
          new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 3), lines.size()));
    } catch (IOException exception) {
      return "(cannot be read: %s)".formatted(exception);
    }
  }

  synchronized void preventRestart() {
    clusterClosed = true;
  }

  /** Finds the child, or a process that was started from the command file. */
  synchronized Optional<ProcessHandle> findHandle() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    if (foreignProcess == null || !isRunning(foreignProcess)) {
      foreignProcess = findProcessOfPidFile().orElse(null);
    }
    return Optional.ofNullable(foreignProcess);
  }

  private Optional<ProcessHandle> findProcessOfPidFile() {
    try {
      long pid =
          Long.parseLong(Files.readString(directory.resolve(DataDirectory.PID_FILE)).strip());
      Optional<ProcessHandle> handle = ProcessHandle.of(pid);
      // The file outlives a killed process, and its pid may have been reused. ProcessHandle.info
      // truncates the command line.
      return readProcessFile(pid, "cmdline")
              .endsWith(ByteStrings.encodeText("\0--data-dir\0" + dataDirectory + "\0"))
          ? handle
          : Optional.empty();
    } catch (IOException | NumberFormatException exception) {
      return Optional.empty();
    }
  }

  /** A zombie counts as exited once its last thread has closed its ports and files. */
  private static boolean isRunning(ProcessHandle handle) {
    try {
      String status = readProcessFile(handle.pid(), "status");
      return handle.isAlive()
          && !(status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    } catch (IOException _) {
      return handle.isAlive();
    }
  }

  private static String readProcessFile(long pid, String name) throws IOException {
    return Files.readString(
        Path.of("/proc", Long.toString(pid), name), StandardCharsets.ISO_8859_1);
  }

  /**
   * Polls, because {@link ProcessHandle#onExit} also waits for another parent to reap its child.
   */
  private CompletableFuture<Boolean> awaitExit() {
    if (!isAlive()) {
      return CompletableFuture.completedFuture(true);
    }
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(false, 20, TimeUnit.MILLISECONDS)
        .thenCompose(_ -> awaitExit());
  }

  private synchronized Process getChild() {
    return Objects.requireNonNull(child, () -> getName() + " has not been started");
  }

  private void sendSignal(int signal) {
    findHandle().ifPresent(handle -> Libc.sendSignal(handle.pid(), signal));
  }

  /** Quotes {@code argument} for a POSIX shell. */
  public static String quoteArgument(String argument) {
    return "'" + argument.replace("'", "'\\''") + "'";
  }
}
