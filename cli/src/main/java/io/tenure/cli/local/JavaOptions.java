package io.tenure.cli.local;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Extends the JVM's rule that the later option wins to options that would stop it from starting:
 * two collectors, an initial heap above the maximum, and class sharing beside the start-up cache.
 */
public final class JavaOptions {
  private static final Pattern COLLECTOR =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC");
  private static final Pattern INITIAL_HEAP = Pattern.compile("(?i)-Xms[0-9]{1,12}[kmg]?");
  private static final Pattern MAX_HEAP = Pattern.compile("(?i)-Xmx[0-9]{1,12}[kmg]?");
  private static final Pattern CLASS_SHARING =
      Pattern.compile("-Xshare:.*|-XX:(SharedArchiveFile|DumpLoadedClassList)=.*");

  private JavaOptions() {}

  /**
   * Resolves the options of the {@code tenure} script, and prints each with a terminating NUL. The
   * first two arguments are the options that the JVM reads before and after its command line.
   */
  public static void main(String[] arguments) {
    List<String> options = List.of(arguments).subList(2, arguments.length);
    resolveConflicts(arguments[0], options, arguments[1])
        .forEach(option -> System.out.print(option + "\0"));
    System.out.flush();
  }

  /** Returns {@code options}, changed so that a JVM starts with them in {@code environment}. */
  static List<String> resolveConflicts(List<String> options, Map<String, String> environment) {
    return resolveConflicts(
        environment.getOrDefault("JAVA_TOOL_OPTIONS", "")
            + " "
            + environment.getOrDefault("JDK_JAVA_OPTIONS", ""),
        options,
        environment.getOrDefault("_JAVA_OPTIONS", ""));
  }

  private static List<String> resolveConflicts(
      String earlierOptions, List<String> options, String laterOptions) {
    List<String> allOptions =
        Stream.of(splitOptions(earlierOptions), options, splitOptions(laterOptions))
            .flatMap(List::stream)
            .toList();
    List<String> resolved = new ArrayList<>(options);

    int collectorIndex = findLastIndex(allOptions, COLLECTOR);
    allOptions.stream()
        .filter(COLLECTOR.asMatchPredicate())
        .filter(option -> !option.equals(allOptions.get(collectorIndex)))
        .forEach(option -> resolved.add(option.replace('+', '-')));

    int initialIndex = findLastIndex(allOptions, INITIAL_HEAP);
    int maxIndex = findLastIndex(allOptions, MAX_HEAP);
    if (initialIndex >= 0
        && maxIndex >= 0
        && parseHeapBytes(allOptions.get(initialIndex))
            > parseHeapBytes(allOptions.get(maxIndex))) {
      long heapBytes = parseHeapBytes(allOptions.get(Math.max(initialIndex, maxIndex)));
      resolved.addAll(List.of("-Xms" + heapBytes, "-Xmx" + heapBytes));
    }

    if (findLastIndex(allOptions, CLASS_SHARING) >= 0) {
      resolved.removeIf(option -> option.startsWith("-XX:AOTCache="));
    }
    return resolved;
  }

  static OptionalLong findMaxHeapBytes(List<String> options) {
    int index = findLastIndex(options, MAX_HEAP);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(parseHeapBytes(options.get(index)));
  }

  /** Returns {@code options} with their initial and maximum heap multiplied by {@code factor}. */
  static List<String> multiplyHeap(List<String> options, int factor) {
    return options.stream()
        .map(
            option ->
                INITIAL_HEAP.matcher(option).matches() || MAX_HEAP.matcher(option).matches()
                    ? option.substring(0, "-Xmx".length()) + parseHeapBytes(option) * factor
                    : option)
        .toList();
  }

  private static List<String> splitOptions(String text) {
    return List.of(text.split("[\\s'\"]+", -1));
  }

  private static int findLastIndex(List<String> options, Pattern pattern) {
    return IntStream.range(0, options.size())
        .filter(index -> pattern.matcher(options.get(index)).matches())
        .max()
        .orElse(-1);
  }

  private static long parseHeapBytes(String option) {
    int unitIndex = "kmg".indexOf(option.toLowerCase(Locale.ROOT).charAt(option.length() - 1));
    return Long.parseLong(option.replaceAll("[^0-9]", "")) << (10 * (unitIndex + 1));
  }
}
