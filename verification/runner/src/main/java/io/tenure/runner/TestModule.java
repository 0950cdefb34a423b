package io.tenure.runner;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Maven module. Its tests run in {@code directory}, on the class path that its build wrote. */
record TestModule(Path directory, Path buildDirectory) {
  private static final Pattern MODULE_ELEMENT = Pattern.compile("<module>(.+?)</module>");

  /** Surefire's default includes, so that {@code -Dtest} and the pool know the same classes. */
  private static final Pattern TEST_FILE_NAME =
      Pattern.compile("(Test\\w*|\\w*(Test|Tests|TestCase))\\.class");

  static List<TestModule> listModules(Path rootDirectory, String buildDirectoryName)
      throws IOException {
    return MODULE_ELEMENT
        .matcher(Files.readString(rootDirectory.resolve("pom.xml")))
        .results()
        .map(match -> rootDirectory.resolve(match.group(1)))
        .map(directory -> new TestModule(directory, directory.resolve(buildDirectoryName)))
        .toList();
  }

  Path getTestClassDirectory() {
    return buildDirectory.resolve("test-classes");
  }

  Path getReportDirectory() {
    return buildDirectory.resolve("surefire-reports");
  }

  List<String> listTestClassNames() throws IOException {
    if (Files.notExists(directory.resolve("src/test/java"))) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(getTestClassDirectory())) {
      return files
          .filter(file -> TEST_FILE_NAME.matcher(file.getFileName().toString()).matches())
          .map(file -> getTestClassDirectory().relativize(file).toString())
          .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
          .sorted()
          .toList();
    }
  }

  /** Omits slf4j-simple: tests start servers from their class path, and servers need Logback. */
  String readClassPath() throws IOException {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(Files.readString(buildDirectory.resolve("test-class-path.txt")).strip())
        .filter(entry -> !entry.contains("/slf4j-simple/"))
        .collect(joining(File.pathSeparator));
  }
}
