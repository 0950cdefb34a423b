package io.tenure.verification.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedReplayTest {
  private static final int SEED_COUNT = 12;

  @Test
  void seedsReplayExactlyInAnotherJvm() throws IOException {
    long expectedHash =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .map(seed -> new SeededRun(seed).execute().traceHash())
            .sum();
    Process process =
        JavaProcesses.createBuilder(SimulateCommand.class, "--threads=2", "--seeds=" + SEED_COUNT)
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("trace hash %016x".formatted(expectedHash));
  }
}
