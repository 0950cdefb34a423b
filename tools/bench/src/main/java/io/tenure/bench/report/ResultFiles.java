package io.tenure.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tenure.bench.measure.Latencies;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files of an output directory: {@code shard-I.result.json}, {@code shard-I.history}, {@code
 * summary.json} and {@code timeline.csv}.
 */
public final class ResultFiles {
  private static final String RESULT_SUFFIX = ".result.json";
  private static final String HISTORY_SUFFIX = ".history";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private ResultFiles() {}

  /** Formats {@code value} as one line of JSON with snake_case names. */
  public static String formatJson(Object value) {
    return MAPPER.valueToTree(value).toString();
  }

  /**
   * Creates {@code directory}, and refuses one in which the run would overwrite another's files.
   */
  public static void prepareDirectory(Path directory, int shardIndex) throws IOException {
    Files.createDirectories(directory);
    for (String suffix : List.of(RESULT_SUFFIX, HISTORY_SUFFIX)) {
      Path file = directory.resolve("shard-" + shardIndex + suffix);
      if (Files.exists(file)) {
        throw new IllegalArgumentException(
            "%s is from an earlier run; delete it or use another directory".formatted(file));
      }
    }
  }

  /**
   * Writes the result of one shard. If it is the only shard, also writes the summary and the
   * timeline.
   */
  public static void writeShardResult(Path directory, RunResult result) throws IOException {
    Files.writeString(
        directory.resolve("shard-" + result.shards().getFirst().index() + RESULT_SUFFIX),
        formatJson(result));
    if (result.hasAllShards()) {
      writeSummaryAndTimeline(directory, result);
    }
  }

  /**
   * Merges the results in {@code directories} and their subdirectories, which must include every
   * shard.
   */
  public static RunResult readResults(List<Path> directories) throws IOException {
    RunResult merged = null;
    for (Path file : findFiles(directories, RESULT_SUFFIX)) {
      merged = merged == null ? readResult(file) : merged.merge(readResult(file));
    }
    if (merged == null) {
      throw new IllegalArgumentException(
          "there is no shard-I%s file in %s".formatted(RESULT_SUFFIX, directories));
    }
    if (!merged.hasAllShards()) {
      List<Integer> present = merged.shards().stream().map(RunResult.ShardTotals::index).toList();
      throw new IllegalArgumentException(
          "the results of shards %s are missing from %s"
              .formatted(
                  IntStream.range(0, merged.identity().shardCount())
                      .filter(index -> !present.contains(index))
                      .boxed()
                      .toList(),
                  directories));
    }
    return merged;
  }

  /**
   * Makes {@code outputDirectory} a complete run directory: copies the shards' files that are
   * outside it, and writes the summary and the timeline.
   */
  public static void writeMergedRun(List<Path> directories, RunResult merged, Path outputDirectory)
      throws IOException {
    Path target = Files.createDirectories(outputDirectory).toRealPath();
    for (String suffix : List.of(RESULT_SUFFIX, HISTORY_SUFFIX)) {
      for (Path file : findFiles(directories, suffix)) {
        if (!file.startsWith(target)) {
          Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    writeSummaryAndTimeline(target, merged);
  }

  private static RunResult readResult(Path file) throws IOException {
    try {
      RunResult result = MAPPER.readValue(file.toFile(), RunResult.class);
      Limits.checkRange(
          "format_version of " + file,
          result.formatVersion(),
          RunResult.FORMAT_VERSION,
          RunResult.FORMAT_VERSION);
      return result;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          "%s is not a valid result file: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  private static Set<Path> findFiles(List<Path> directories, String suffix) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
        paths
            .filter(path -> path.toString().endsWith(suffix) && Files.isRegularFile(path))
            .forEach(files::add);
      }
    }
    return files;
  }

  private static void writeSummaryAndTimeline(Path directory, RunResult result) throws IOException {
    Files.writeString(
        directory.resolve("summary.json"), formatJson(RunSummary.summarize(result)) + "\n");
    StringBuilder csv =
        new StringBuilder("second,time,operations,failures,leases_lost,connections_reopened");
    for (Metric metric : Metric.values()) {
      csv.append(",%1$s_count,%1$s_p50_ms,%1$s_p99_ms,%1$s_max_ms".formatted(metric.getLabel()));
    }
    for (TimelineRow row : result.timeline()) {
      Latencies operations = row.sumMetrics(Metric::isOperation);
      Instant time =
          RunSummary.toInstant(result.identity().originNanos()).plusSeconds(row.second());
      csv.append('\n')
          .append(row.second())
          .append(',')
          .append(time)
          .append(',')
          .append(operations.getAnswerCount())
          .append(',')
          .append(operations.getFailureCount())
          .append(',')
          .append(row.losses().leaseCount())
          .append(',')
          .append(row.losses().connectionCount());
      for (Metric metric : Metric.values()) {
        Latencies samples = row.sumMetrics(metric::equals);
        csv.append(
            String.format(
                Locale.ROOT,
                ",%d,%.3f,%.3f,%.3f",
                samples.getAnswerCount(),
                samples.getPercentileMillis(50),
                samples.getPercentileMillis(99),
                samples.getPercentileMillis(100)));
      }
    }
    Files.writeString(directory.resolve("timeline.csv"), csv.append('\n'));
  }
}
