package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "JAVA_TOOL_OPTIONS,-XX:+UseG1GC,-XX:+UseSerialGC,-XX:+UseSerialGC",
    "_JAVA_OPTIONS,-XX:+UseG1GC,-XX:+UseSerialGC,-XX:+UseG1GC",
    "UNRELATED,x,-XX:+UseZGC -XX:+UseParallelGC,-XX:+UseParallelGC",
    "JDK_JAVA_OPTIONS,-Xms1G,-Xmx64m,-XX:MaxHeapSize=67108864",
    "_JAVA_OPTIONS,-Xmx32m,-Xms64m -Xmx64m,-XX:MaxHeapSize=33554432",
    "UNRELATED,x,-Xmx32m -Xms65536k,-XX:MaxHeapSize=67108864",
    "JAVA_TOOL_OPTIONS,-Xshare:off,-XX:AOTCache=absent -Xmx64m,-XX:MaxHeapSize=67108864"
  })
  void startsJvmWithTheLaterOfConflictingOptions(
      String variable, String value, String options, String expectedFlag) throws Exception {
    Map<String, String> environment = Map.of(variable, value);
    ProcessBuilder builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    builder
        .command()
        .addAll(JavaOptions.resolveConflicts(List.of(options.split(" ", -1)), environment));
    builder.command().addAll(List.of("-XX:+PrintCommandLineFlags", "-version"));
    builder.environment().putAll(environment);

    Process java = builder.redirectErrorStream(true).start();
    assertThat(java.inputReader().readAllAsString()).contains(" " + expectedFlag + " ");
    assertThat(java.waitFor()).isZero();
  }
}
