package io.tenure.verification.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Finds the programs that some tests need. */
final class Executables {
  private Executables() {}

  /** Skips the test without any of {@code names}, or fails it if {@code property} is set. */
  static File findExecutable(String property, String... names) {
    Optional<File> file =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .flatMap(directory -> Arrays.stream(names).map(name -> new File(directory, name)))
            .filter(File::canExecute)
            .findFirst();
    String message = "the test needs " + names[0] + " on PATH";
    if (Boolean.getBoolean(property)) {
      assertThat(file).as(message).isPresent();
    } else if (file.isEmpty()) {
      LoggerFactory.getLogger(Executables.class).warn("Skipping a test: {}", message);
    }
    assumeTrue(file.isPresent(), message);
    return file.get();
  }
}
