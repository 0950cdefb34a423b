package io.tenure.kafka;

import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.runtime.Release;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers some shards of the feed. It waits while Tenure is unavailable, and fails on any other
 * error.
 */
public final class TenureSourceTask extends SourceTask {
  /** The task's setting with the indexes of its shards. */
  static final String SHARDS = "tenure.task.shards";

  private static final Logger LOG = LoggerFactory.getLogger(TenureSourceTask.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private Map<String, String> settings = Map.of();
  private @Nullable TenureClient client;
  private @Nullable ShardReader reader;
  private volatile boolean heartbeatDropped;

  @Override
  public String version() {
    return Release.VERSION;
  }

  @Override
  public void start(Map<String, String> taskSettings) {
    settings = taskSettings;
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    if (heartbeatDropped) {
      throw new ConnectException(
          "the worker dropped a heartbeat, so offsets are not saved. No transformation may filter the records of %s; to omit deletions, set %s=put"
              .formatted(new SourceConfig(settings).getHeartbeatTopic(), SourceConfig.KINDS));
    }
    try {
      if (reader == null) {
        reader = openReader();
      }
      if (reader != null) {
        return reader.pollRecords();
      }
    } catch (TenureException exception) {
      switch (exception.getCode()) {
        case UNAVAILABLE, OVERLOADED ->
            LOG.warn("Cannot read the feed, retrying: {}", exception.getMessage());
        default ->
            throw new ConnectException(
                exception.getCode() + ": " + exception.getMessage(), exception);
      }
    }
    Thread.sleep(RETRY_DELAY.toMillis());
    return List.of();
  }

  /** {@code metadata} is null for a dropped record. A worker only logs an exception from here. */
  @Override
  public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
    if (metadata == null && !(record instanceof ChangeRecord)) {
      heartbeatDropped = true;
    }
  }

  /** Returns null if the cluster has too few partitions for this task to have one. */
  private @Nullable ShardReader openReader() {
    SourceConfig config = new SourceConfig(settings);
    if (client == null) {
      client = TenureClient.connect(config.createClientOptions());
    }
    int partitionCount = client.getPartitionCount();
    List<Shard> shards =
        Arrays.stream(Objects.requireNonNull(settings.get(SHARDS), SHARDS).split(","))
            .map(Integer::valueOf)
            .filter(index -> index < partitionCount)
            .map(index -> Shard.create(index, partitionCount))
            .toList();
    return shards.isEmpty()
        ? null
        : new ShardReader(client, config, shards, context.offsetStorageReader());
  }

  /** A worker calls this on the thread that polls. Closing the client closes its reader. */
  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }
}
