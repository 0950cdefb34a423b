package io.tenure.runner;

import static java.util.stream.Collectors.toMap;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Runs the tests of all modules. docs/architecture.md lists the properties that it reads. */
final class RunnerMain {
  private static final long MEMORY_BYTES_PER_CPU = 3L << 30;

  /** One entry of the text of {@link java.util.Properties#toString}. */
  private static final Pattern PROPERTY = Pattern.compile("([\\w.-]+)=(.*?)(?=, [\\w.-]+=|}$)");

  private RunnerMain() {}

  /**
   * The arguments are the root directory, the name of the build directories, the options of the
   * test JVMs, and Maven's user properties.
   */
  static void main(String[] arguments) throws Exception {
    Path rootDirectory = Path.of(arguments[0]);
    Map<String, String> properties = parseProperties(arguments[3]);
    if (isEnabled(properties, "skipTests") || isEnabled(properties, "maven.test.skip")) {
      return;
    }
    List<String> jvmOptions = new ArrayList<>(List.of(arguments[2].split(" ", -1)));
    jvmOptions.add("-ea");
    jvmOptions.add("-Djqwik.reporting.onlyFailures=true");
    jvmOptions.add("-Dlogback.configurationFile=" + rootDirectory.resolve(".mvn/logback-test.xml"));
    properties.forEach((name, value) -> jvmOptions.add("-D" + name + "=" + value));

    List<TestClass> classes = listClasses(TestModule.listModules(rootDirectory, arguments[1]));
    if (isEnabled(properties, "fast")) {
      System.out.println("The fast tier omits real-time classes, and tests with the tag 'slow'");
      classes = classes.stream().filter(testClass -> !testClass.realTime()).toList();
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroy)));
    long startNanos = System.nanoTime();
    List<ClassResult> results =
        new WorkerPool(selectCpuCount(properties), jvmOptions)
            .runClasses(classes, result -> System.out.print(Report.formatFailures(result)));
    String summary =
        Report.formatSummary(results, Duration.ofNanos(System.nanoTime() - startNanos));
    System.out.print(summary);
    Files.writeString(Path.of(arguments[1], "summary.txt"), summary);
    Durations.writeResults(Path.of(arguments[1], "durations.tsv"), results);
    System.exit(results.stream().allMatch(result -> result.failures().isEmpty()) ? 0 : 1);
  }

  static Map<String, String> parseProperties(String text) {
    return PROPERTY.matcher(text).results().collect(toMap(m -> m.group(1), m -> m.group(2)));
  }

  private static boolean isEnabled(Map<String, String> properties, String name) {
    return Boolean.parseBoolean(properties.get(name));
  }

  private static List<TestClass> listClasses(List<TestModule> modules) throws IOException {
    Map<String, Integer> secondsByClass = Durations.readSecondsByClass(Path.of("durations.tsv"));
    List<TestClass> classes = new ArrayList<>();
    for (TestModule module : modules) {
      for (String name : module.listTestClassNames()) {
        classes.add(
            new TestClass(
                module,
                name,
                RealTimeClassifier.isRealTime(module.getTestClassDirectory(), name),
                secondsByClass.getOrDefault(name, Durations.UNKNOWN_SECONDS)));
      }
    }
    return classes;
  }

  private static int selectCpuCount(Map<String, String> properties) {
    String configuredCount = properties.get("tenure.test.cpus");
    if (configuredCount != null) {
      int cpuCount = Integer.parseInt(configuredCount);
      if (cpuCount < 1) {
        throw new IllegalArgumentException(
            "tenure.test.cpus is %d; expected at least 1".formatted(cpuCount));
      }
      return cpuCount;
    }
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
        memoryBytes / MEMORY_BYTES_PER_CPU, 1, Runtime.getRuntime().availableProcessors());
  }
}
