package io.tenure.verification.simulator.variant;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * The product with one deliberate defect.
 *
 * @param scenario the test that must catch it, as {@code Class.method} in the scenario package, or
 *     as {@code module.package.Class.method}
 */
record BrokenVariant(String name, String scenario, List<Substitution> substitutions) {
  private static final String SCENARIO_PACKAGE = "io.tenure.verification.simulator.scenario.";

  BrokenVariant(String name, String scenario) {
    this(name, scenario, List.of());
  }

  BrokenVariant replaceSource(String className, String original, String replacement) {
    List<Substitution> extended = new ArrayList<>(substitutions);
    extended.add(new Substitution(className, original, replacement));
    return new BrokenVariant(name, scenario, extended);
  }

  static String getTestClassName(String scenario) {
    return (Character.isLowerCase(scenario.charAt(0)) ? "io.tenure." : SCENARIO_PACKAGE)
        + scenario.substring(0, scenario.lastIndexOf('.'));
  }

  /** Returns the source file of {@code scenario}. */
  Path getTestFile() {
    return getTestSourceDirectory().resolve(getTestClassName(scenario).replace('.', '/') + ".java");
  }

  private Path getTestSourceDirectory() {
    return Character.isLowerCase(scenario.charAt(0))
        ? Path.of("..", scenario.substring(0, scenario.indexOf('.')), "src/test/java")
        : Path.of("src/test/java");
  }

  /** Compiles the modified classes into {@code outputDirectory}. */
  void compileClasses(Path outputDirectory) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                outputDirectory.toString()));
    if (Character.isLowerCase(scenario.charAt(0))) {
      // Another module's tests are not on the class path.
      arguments.addAll(
          List.of("-sourcepath", getTestSourceDirectory().toString(), getTestFile().toString()));
    }
    for (Substitution substitution : substitutions) {
      Path copy = outputDirectory.resolve(substitution.getSourceFile().getFileName());
      if (Files.notExists(copy)) {
        Files.copy(substitution.getSourceFile(), copy);
        arguments.add(copy.toString());
      }
      Files.writeString(copy, substitution.applyTo(Files.readString(copy)));
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, output, output, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          "variant '%s' does not compile: %s"
              .formatted(name, output.toString(StandardCharsets.UTF_8)));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
