package io.tenure.runner;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the test classes that run in real time, from the types and methods that they refer to. */
final class RealTimeClassifier {
  private static final Pattern REAL_TIME_SYMBOL =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/ProcessBuilder",
              "java/net/(Socket|ServerSocket|http/HttpClient)\\b",
              "org/awaitility/",
              "^(sleep|parkNanos)$",
              "io/tenure/bench/Benchmark\\b",
              "io/tenure/testing/(JavaProcesses|Polling)",
              "io/tenure/transport/",
              "io/tenure/embedded/(EmbeddedCluster|TenureExtension)",
              "io/tenure/server/process/(PortReservation|NodeProcess|ManagerProcess|LinuxThread)",
              "io/tenure/cli/(TenureCommand|local/LocalProcess|local/LocalCluster)",
              "io/tenure/verification/harness/"));

  private static final Pattern PROJECT_TYPE = Pattern.compile("io/tenure/[\\w/$]+");

  private RealTimeClassifier() {}

  /**
   * Returns whether {@code className}, or a class of {@code classDirectory} that it reaches, refers
   * to a {@link #REAL_TIME_SYMBOL}.
   */
  static boolean isRealTime(Path classDirectory, String className) throws IOException {
    Deque<String> pendingTypes = new ArrayDeque<>(List.of(className.replace('.', '/')));
    Set<String> visitedTypes = new HashSet<>();
    while (!pendingTypes.isEmpty()) {
      String type = pendingTypes.remove();
      Path file = classDirectory.resolve(type + ".class");
      if (!visitedTypes.add(type) || Files.notExists(file)) {
        continue;
      }
      for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
        if (entry instanceof Utf8Entry text) {
          if (REAL_TIME_SYMBOL.matcher(text).find()) {
            return true;
          }
          PROJECT_TYPE.matcher(text).results().map(MatchResult::group).forEach(pendingTypes::add);
        }
      }
    }
    return false;
  }
}
