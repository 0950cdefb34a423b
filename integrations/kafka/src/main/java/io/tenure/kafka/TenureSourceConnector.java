package io.tenure.kafka;

import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.runtime.Release;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/**
 * Copies Tenure's change feed to a topic. The cursors are Connect's offsets, so a worker with
 * {@code exactly.once.source.support=enabled} commits them in the transaction of their records.
 */
public final class TenureSourceConnector extends SourceConnector {
  private Map<String, String> settings = Map.of();

  @Override
  public String version() {
    return Release.VERSION;
  }

  @Override
  public ConfigDef config() {
    return new ConfigDef(SourceConfig.DEFINITION);
  }

  /** Also connects, and opens the feed with the credentials and the filter. */
  @Override
  public Config validate(Map<String, String> candidate) {
    Config result = super.validate(candidate);
    if (result.configValues().stream().anyMatch(value -> !value.errorMessages().isEmpty())) {
      return result;
    }
    try {
      SourceConfig config = new SourceConfig(candidate);
      try (TenureClient client = TenureClient.connect(config.createClientOptions())) {
        client.openFeed(config.applyFilter(FeedOptions.fromLatest())).close();
      }
    } catch (SourceConfig.ConflictException exception) {
      addError(result, exception.key, exception);
    } catch (TenureException | IllegalArgumentException | UncheckedIOException exception) {
      addError(result, SourceConfig.ENDPOINTS, exception);
    }
    return result;
  }

  private static void addError(Config result, String key, RuntimeException exception) {
    result.configValues().stream()
        .filter(value -> value.name().equals(key))
        .forEach(value -> value.addErrorMessage(exception.getMessage()));
  }

  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> candidate) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public void start(Map<String, String> connectorSettings) {
    settings = connectorSettings;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return TenureSourceTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    int taskCount = Math.min(maxTasks, Shard.MAX_COUNT);
    return IntStream.range(0, taskCount)
        .mapToObj(task -> createTaskSettings(task, taskCount))
        .toList();
  }

  private Map<String, String> createTaskSettings(int task, int taskCount) {
    Map<String, String> taskSettings = new HashMap<>(settings);
    taskSettings.put(
        TenureSourceTask.SHARDS,
        IntStream.iterate(task, shard -> shard < Shard.MAX_COUNT, shard -> shard + taskCount)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(",")));
    return taskSettings;
  }

  /** Accepts null, which resets a shard, and any cursor that covers the shard. */
  @Override
  public boolean alterOffsets(
      Map<String, String> candidate, Map<Map<String, ?>, Map<String, ?>> offsets) {
    try {
      offsets.forEach(
          (sourcePartition, offset) -> {
            if (offset != null) {
              Shard.parseCursor(offset)
                  .selectPartitions(List.of(Shard.parseIndex(sourcePartition)));
            }
          });
      return true;
    } catch (IllegalArgumentException exception) {
      throw new ConnectException(exception.getMessage(), exception);
    }
  }

  @Override
  public void stop() {}
}
