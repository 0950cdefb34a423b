package io.tenure.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the command line of a child JVM that runs {@code tenure}. The caller sets {@code
 * CLASSPATH}.
 */
public final class JavaCommand {
  static final String MAIN_CLASS = "io.tenure.cli.TenureCommand";
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          // The shared statistics file is memory-mapped, so a busy disk would lengthen GC pauses.
          "-XX:+PerfDisableSharedMem",
          "-Dio.netty.jfr.enabled=false",
          "-Dio.netty.leakDetection.level=disabled");

  private static final List<String> INHERITED_PROPERTIES =
      List.of("java.library.path", "java.io.tmpdir");

  private JavaCommand() {}

  /** Returns a mutable list. */
  public static List<String> createCommand(List<String> javaOptions, List<String> arguments) {
    return createCommand(javaOptions, MAIN_CLASS, arguments);
  }

  public static List<String> createCommand(
      List<String> javaOptions, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON_OPTIONS);
    INHERITED_PROPERTIES.forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.addAll(javaOptions);
    command.add(mainClass);
    command.addAll(arguments);
    return command;
  }
}
