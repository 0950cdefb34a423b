package io.tenure.peers.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tenure.bench.report.RunSummary;
import io.tenure.peers.BenchmarkCase;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a case: a line of results.jsonl.
 *
 * @param value the case's figure; 0 if the run was outside the case's latency limits
 * @param offeredRate the operations per second of an open loop; 0 for a closed loop
 * @param serverCores the mean number of busy server cores; 0 for a run with a fault
 * @param deliveredFraction the changes that readers received in the measured time, as a fraction of
 *     those written
 */
public record Measurement(
    String system,
    @JsonProperty("case") BenchmarkCase benchmarkCase,
    int repeat,
    double value,
    long offeredRate,
    double serverCores,
    double serverMicrosPerOperation,
    @Nullable Double deliveredFraction,
    RunSummary summary) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Appends a line in one write, so the lines of parallel trials do not interleave. */
  public void appendTo(Path file) throws IOException {
    try (var channel = Files.newByteChannel(file, StandardOpenOption.APPEND)) {
      channel.write(StandardCharsets.UTF_8.encode(MAPPER.writeValueAsString(this) + "\n"));
    }
  }

  public static List<Measurement> readAll(Path file) throws IOException {
    try (MappingIterator<Measurement> lines =
        MAPPER.readerFor(Measurement.class).readValues(file.toFile())) {
      return lines.readAll();
    }
  }
}
