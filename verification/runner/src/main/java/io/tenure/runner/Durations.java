package io.tenure.runner;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A file with one line for each test class: its name, a tab, and its duration in seconds. */
final class Durations {
  /** A class without a line starts first, because it may be the longest. */
  static final int UNKNOWN_SECONDS = Integer.MAX_VALUE;

  private Durations() {}

  /** Classes of two modules may have the same name, and then both get the longer duration. */
  static Map<String, Integer> readSecondsByClass(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> line.split("\t", -1))
        .collect(toMap(fields -> fields[0], fields -> Integer.parseInt(fields[1]), Math::max));
  }

  static void writeResults(Path file, List<ClassResult> results) throws IOException {
    Files.write(
        file,
        results.stream()
            .sorted(comparing(ClassResult::className))
            .map(result -> result.className() + "\t" + result.duration().toSeconds())
            .toList());
  }
}
