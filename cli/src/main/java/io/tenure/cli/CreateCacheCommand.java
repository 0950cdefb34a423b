package io.tenure.cli;

import io.tenure.cli.local.JavaCommand;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tenure create-cache}. The launcher names the file, and passes it to later JVMs. */
@Command(
    name = "create-cache",
    description = {
      "Create the JVM's class cache, which shortens the start of later commands.",
      "It needs write access to the installation. Run it again after an update of Tenure or Java,"
          + " because a cache for other builds is ignored."
    })
final class CreateCacheCommand implements Callable<Integer> {
  private static final List<String> JAVA_OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String cachePath = System.getProperty("tenure.cache.file");
    if (cachePath == null) {
      throw new IllegalArgumentException("create-cache must be run through the launcher script");
    }
    Path cacheFile = Path.of(cachePath);
    // A JVM does not verify the cache's contents, so it must never see a partial file.
    Path partialFile = Path.of(cachePath + "." + ProcessHandle.current().pid());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> discardTraining(partialFile)));
    Files.write(partialFile, new byte[0]);
    runTraining(partialFile);
    try (FileChannel channel = FileChannel.open(partialFile)) {
      channel.force(true);
    }
    Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    spec.commandLine().getOut().println(cacheFile);
    return 0;
  }

  /** Also runs at a signal. The training JVM writes a configuration file beside its output. */
  private static void discardTraining(Path partialFile) {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    var _ = partialFile.toFile().delete();
    var _ = Path.of(partialFile + ".config").toFile().delete();
  }

  private static void runTraining(Path outputFile) throws IOException, InterruptedException {
    List<String> javaOptions =
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            "-XX:AOTCacheOutput=" + outputFile,
            // Adapters are machine code for this CPU, and an image takes the cache to others.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTAdapterCaching",
            "-XX:+UseSerialGC",
            "-Xmx1g");
    ProcessBuilder builder =
        new ProcessBuilder(
                JavaCommand.createCommand(javaOptions, StartupTraining.class.getName(), List.of()))
            .redirectErrorStream(true);
    builder.environment().keySet().removeAll(JAVA_OPTION_VARIABLES);
    Process training = builder.start();
    String output = new String(training.getInputStream().readAllBytes(), Charset.defaultCharset());
    int exitCode = training.waitFor();
    if (exitCode != 0 || Files.size(outputFile) == 0) {
      throw new IOException(
          "the training JVM exited with code %d and no cache:%n%s".formatted(exitCode, output));
    }
  }
}
