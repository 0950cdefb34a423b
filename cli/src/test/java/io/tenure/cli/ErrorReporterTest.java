package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.FileSystemException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorReporterTest {
  @ParameterizedTest
  @CsvSource({
    "No space left on device,3",
    "Input/output error,3",
    "Read-only file system,3",
    "Not a directory,2"
  })
  void distinguishesDiskErrorsFromInvalidPaths(String reason, int expectedExitCode) {
    assertThat(
            ErrorReporter.reportFailure(
                new FileSystemException("file", null, reason),
                new PrintWriter(Writer.nullWriter())))
        .isEqualTo(expectedExitCode);
  }
}
