package io.tenure.runner;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** The text that a run prints. */
final class Report {
  private static final int SLOWEST_CLASS_COUNT = 15;
  private static final Pattern FRAMEWORK_FRAME =
      Pattern.compile("\\s+at (org\\.junit\\.|net\\.jqwik\\.|io\\.tenure\\.runner\\.Worker).*");

  private Report() {}

  static String formatFailures(ClassResult result) {
    return result.failures().stream()
        .flatMap(failure -> ("FAILED " + failure).lines())
        .filter(line -> !FRAMEWORK_FRAME.matcher(line).matches())
        .map(line -> line + "\n")
        .collect(joining());
  }

  /** Returns a text whose last line has the numbers of passed and failed tests. */
  static String formatSummary(List<ClassResult> results, Duration duration) {
    StringBuilder text = new StringBuilder("Slowest test classes:\n");
    results.stream()
        .sorted(comparing(ClassResult::duration).reversed())
        .limit(SLOWEST_CLASS_COUNT)
        .forEach(
            result ->
                text.append(
                    "%6d s  %s%n".formatted(result.duration().toSeconds(), result.className())));
    List<String> skips = results.stream().flatMap(result -> result.skips().stream()).toList();
    skips.forEach(skip -> text.append("SKIPPED %s%n".formatted(skip)));
    List<String> failures = results.stream().flatMap(result -> result.failures().stream()).toList();
    failures.forEach(
        failure -> text.append("FAILED %s%n".formatted(failure.lines().findFirst().orElseThrow())));
    return text.append(
            "%d classes ran in %d s, and %d tests were skipped%n%d passed, %d failed%n"
                .formatted(
                    results.size(),
                    duration.toSeconds(),
                    skips.size(),
                    results.stream().mapToInt(ClassResult::passedCount).sum(),
                    failures.size()))
        .toString();
  }
}
