package io.tenure.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerPoolTest {
  @TempDir Path directory;
  private TestModule module;

  @BeforeEach
  void createModule() throws Exception {
    module = new TestModule(directory, directory);
    Files.writeString(
        directory.resolve("test-class-path.txt"), System.getProperty("java.class.path"));
  }

  @Test
  void runsLongestClassFirstAndCountsEveryOutcome() throws Exception {
    List<ClassResult> results =
        runClasses(
            List.of(),
            createClass(Examples.FailingSetup.class, 1),
            createClass(Examples.Passing.class, 3),
            createClass(Examples.Mixed.class, 2));

    assertThat(results).extracting(ClassResult::passedCount).containsExactly(2, 1, 0);
    assertThat(Report.formatFailures(results.get(1))).contains("Mixed.fails", "expected failure");
    assertThat(Report.formatSummary(results, Duration.ZERO))
        .contains("isDisabled: expected reason", "aborts: expected assumption")
        .endsWith("2 tests were skipped\n3 passed, 2 failed\n");
    assertThat(
            module.getReportDirectory().resolve(Examples.Passing.class.getName() + "-output.txt"))
        .hasContent("value 1\nvalue 2");
  }

  @Test
  void failsClassWhoseJvmExitsAndRunsTheNext() throws Exception {
    List<ClassResult> results =
        runClasses(
            List.of(),
            createClass(Examples.Exiting.class, 2),
            createClass(Examples.Passing.class, 1));

    assertThat(Report.formatSummary(results, Duration.ZERO)).endsWith("2 passed, 1 failed\n");
  }

  @Test
  void failsClassWhoseJvmDoesNotStart() throws Exception {
    List<ClassResult> results =
        runClasses(List.of("-XX:+NoSuchOption"), createClass(Examples.Passing.class, 1));

    assertThat(Report.formatSummary(results, Duration.ZERO)).endsWith("0 passed, 1 failed\n");
    assertThat(Worker.getLogFile(module)).content().contains("NoSuchOption");
  }

  @Test
  void omitsSlowTestsOnlyInFastTier() throws Exception {
    TestClass testClass = createClass(Examples.PartlySlow.class, 1);

    assertThat(runClasses(List.of(), testClass).getFirst().passedCount()).isEqualTo(2);
    assertThat(runClasses(List.of("-Dfast=true"), testClass).getFirst().passedCount()).isOne();
  }

  @Test
  void classifiesClassByTheTypesThatItReaches() throws Exception {
    Path classDirectory =
        Path.of(Worker.class.getProtectionDomain().getCodeSource().getLocation().toURI());

    assertThat(RealTimeClassifier.isRealTime(classDirectory, WorkerPool.class.getName())).isTrue();
    assertThat(RealTimeClassifier.isRealTime(classDirectory, Report.class.getName())).isFalse();
  }

  @Test
  void parsesMavenProperties() {
    assertThat(RunnerMain.parseProperties("properties:{fast=true, tenure.pattern=a{1,2}, b.c=d e}"))
        .containsOnlyKeys("fast", "tenure.pattern", "b.c")
        .containsValues("true", "a{1,2}", "d e");
  }

  private TestClass createClass(Class<?> type, int recordedSeconds) {
    return new TestClass(module, type.getName(), true, recordedSeconds);
  }

  private static List<ClassResult> runClasses(List<String> jvmOptions, TestClass... classes)
      throws Exception {
    return new WorkerPool(1, jvmOptions).runClasses(List.of(classes), _ -> {});
  }
}
