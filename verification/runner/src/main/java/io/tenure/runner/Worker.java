package io.tenure.runner;

import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A child JVM that runs classes of one module, one at a time. It answers on a socket, because the
 * children of a test may inherit its standard streams.
 */
final class Worker {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final TestClass firstClass;
  private final Process process;
  private final SocketChannel channel;
  private @Nullable ObjectInputStream input;

  /**
   * Starts a JVM for {@code firstClass}, and for the later classes that {@link #canRun} accepts.
   */
  Worker(TestClass firstClass, List<String> jvmOptions) throws IOException {
    this.firstClass = firstClass;
    Path socketDirectory = Files.createTempDirectory("tenure-test-worker");
    Path socketPath = socketDirectory.resolve("socket");
    try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(socketPath));
      process = startProcess(firstClass, jvmOptions, socketPath);
      var _ = process.onExit().thenRun(() -> closeListener(listener));
      channel = listener.accept();
    } finally {
      Files.deleteIfExists(socketPath);
      Files.delete(socketDirectory);
    }
  }

  static Path getLogFile(TestModule module) {
    return module.getReportDirectory().resolve("jvm-output.txt");
  }

  boolean canRun(TestClass testClass) {
    return testClass.module().equals(firstClass.module())
        && testClass.realTime() == firstClass.realTime();
  }

  /**
   * Returns the result of {@code className}.
   *
   * @throws IOException if the JVM exits first
   */
  ClassResult runClass(String className) throws IOException, ClassNotFoundException {
    new DataOutputStream(Channels.newOutputStream(channel)).writeUTF(className);
    if (input == null) {
      input = new ObjectInputStream(Channels.newInputStream(channel));
    }
    return (ClassResult) input.readObject();
  }

  void stopProcess() throws IOException, InterruptedException {
    channel.close();
    if (!process.waitFor(EXIT_TIMEOUT)) {
      process.destroyForcibly();
    }
  }

  private static Process startProcess(TestClass testClass, List<String> jvmOptions, Path socketPath)
      throws IOException {
    TestModule module = testClass.module();
    // Simulated tests only compute, and must not delay the clusters of the others.
    List<String> command =
        new ArrayList<>(testClass.realTime() ? List.of() : List.of("nice", "-n", "10"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    Collections.addAll(
        command,
        "-Djqwik.database=" + module.buildDirectory().resolve("jqwik-database"),
        "-cp",
        module.readClassPath() + File.pathSeparator + System.getProperty("java.class.path"),
        WorkerMain.class.getName(),
        socketPath.toString(),
        Files.createDirectories(module.getReportDirectory()).toString());
    return new ProcessBuilder(command)
        .directory(module.directory().toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(module).toFile()))
        .start();
  }

  private static void closeListener(ServerSocketChannel listener) {
    try {
      listener.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
