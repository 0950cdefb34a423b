package io.tenure.testing;

import java.nio.file.Path;
import java.util.Collections;

/** Starts child JVMs on the class path of a test. */
public final class JavaProcesses {
  private JavaProcesses() {}

  /**
   * Returns a builder whose JVM options favor a quick start. The list of its command is mutable.
   */
  public static ProcessBuilder createBuilder(Class<?> mainClass, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    Collections.addAll(builder.command(), arguments);
    return builder;
  }
}
