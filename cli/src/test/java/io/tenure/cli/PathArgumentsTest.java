package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PathArguments;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathArgumentsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup s3://bucket/plant",
        "backup -",
        "backup operator@vault:/backups",
        "restore gs://bucket/plant",
        "import file:///keys.jsonl",
        "feed --cursor-file -",
        "check s3://bucket/history",
        "node run --data-dir nfs://server/node"
      })
  void refusesUrlOrStandardStreamAsPath(String commandLine) {
    StringWriter errors = new StringWriter();
    int exitCode =
        TenureCommand.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(commandLine.split(" "));
    assertThat(errors.toString()).contains("is not a local path");
    assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3:/bucket", "./-", "2027-01-10T04:00:00", "/backups/a:/b", "-a"})
  void acceptsLocalPath(String text) {
    assertThat(PathArguments.parsePath(text)).hasToString(text);
  }
}
