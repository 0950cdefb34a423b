package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** A temporary PostgreSQL instance on a free loopback port. */
final class PostgresServer implements AutoCloseable {
  private static final boolean RUNNING_AS_ROOT = System.getProperty("user.name").equals("root");

  private final Path binaryDirectory;
  private final Path directory;
  private final String password = UUID.randomUUID().toString();
  private final int port;

  /**
   * Starts the server. Without PostgreSQL it skips the test, or fails it under {@code
   * -Dtenure.requirePostgres}.
   */
  PostgresServer(Path directory) throws IOException {
    Optional<Path> installation = findBinaryDirectory();
    if (installation.isEmpty()) {
      String message =
          "initdb is neither on PATH nor in /usr/lib/postgresql; install PostgreSQL to run the"
              + " examples' tests";
      assertThat(Boolean.getBoolean("tenure.requirePostgres")).withFailMessage(message).isFalse();
      System.err.println("Skipped: " + message);
      Assumptions.abort(message);
    }
    this.binaryDirectory = installation.orElseThrow();
    this.directory = directory;
    Files.writeString(directory.resolve("password"), password);
    if (RUNNING_AS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    runProgram(
        "initdb",
        "--pgdata=data",
        "--username=test",
        "--pwfile=password",
        "--auth=password",
        "--no-sync",
        "--no-locale",
        "--encoding=UTF8");
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    startServer();
  }

  /** An immediate stop ends every process without a checkpoint, so the start replays the log. */
  void crashAndRestart() throws IOException {
    close();
    startServer();
  }

  private void startServer() throws IOException {
    runProgram(
        "pg_ctl",
        "start",
        "--pgdata=data",
        "--log=server.log",
        "--options=-h 127.0.0.1 -k '' -p " + port);
  }

  String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=test&password=%s"
        .formatted(port, password);
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
  }

  private static Optional<Path> findBinaryDirectory() {
    Stream<Path> debianDirectories =
        Stream.ofNullable(new File("/usr/lib/postgresql").listFiles())
            .flatMap(Stream::of)
            .map(version -> version.toPath().resolve("bin"));
    return Stream.concat(
            Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(Path::of),
            debianDirectories)
        .filter(candidate -> Files.isExecutable(candidate.resolve("initdb")))
        .findFirst();
  }

  private void runProgram(String program, String... arguments) throws IOException {
    // PostgreSQL does not run as root.
    List<String> command =
        new ArrayList<>(RUNNING_AS_ROOT ? List.of("runuser", "-u", "nobody", "--") : List.of());
    command.add(binaryDirectory.resolve(program).toString());
    Collections.addAll(command, arguments);
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.onExit().join().exitValue())
        .as("exit code of %s: %s", program, output)
        .isZero();
  }
}
