package io.tenure.bench.load;

import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.workload.RunNamespace;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/**
 * Excludes other runs on the same key prefix, and synchronizes the shards of one run, through the
 * store itself.
 */
public final class RunCoordinator {
  private static final Duration LOCK_PERIOD = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final StoreClient client;
  private final RunNamespace namespace;
  private final Shard shard;
  private final ProgressListener listener;
  private long markerVersion;

  public RunCoordinator(
      StoreClient client, RunNamespace namespace, Shard shard, ProgressListener listener) {
    this.client = client;
    this.namespace = namespace;
    this.shard = shard;
    this.listener = listener;
  }

  /**
   * Takes a lock that lasts until the client closes. It outwaits the lock of a run that was killed.
   */
  public void lockKeyPrefix() throws IOException, InterruptedException {
    String lockName = namespace.getControlKey("shard-" + shard.index());
    if (!BulkRunner.runCall(
            "acquire " + lockName,
            () -> client.acquireLock(lockName, LOCK_PERIOD, LOCK_PERIOD.plusSeconds(2)))
        .isOk()) {
      throw new IllegalArgumentException(
          "another run holds lock %s; wait for it or use a different --key-prefix"
              .formatted(lockName));
    }
    String runId = Long.toString(namespace.getRunId());
    // The lock's name is also the key of the last run of this shard.
    if (getText(lockName).equals(runId)) {
      throw new IllegalArgumentException(
          "an earlier run used the same --start-at; choose a new time");
    }
    putText(lockName, runId);
    markerVersion = putText(namespace.getLatestRunKey(), runId);
  }

  public long getMarkerVersion() {
    return markerVersion;
  }

  /**
   * Waits until every shard has reached {@code barrier}, and returns the largest {@code proposal}
   * among them.
   */
  public long awaitShards(String barrier, long proposal, Duration timeout)
      throws IOException, InterruptedException {
    if (shard.count() == 1) {
      return proposal;
    }
    String step = "shards " + barrier;
    String runLabel = namespace.getRunId() + "/" + shard.count() + " ";
    putText(getBarrierKey(barrier, shard.index()), runLabel + proposal);
    long deadlineNanos = EpochClock.getNanos() + timeout.toNanos();
    long maximum = proposal;
    int index = 0;
    while (index < shard.count()) {
      String text = getText(getBarrierKey(barrier, index));
      if (text.startsWith(runLabel)) {
        maximum = Math.max(maximum, Long.parseLong(text.substring(runLabel.length())));
        index++;
      } else if (EpochClock.getNanos() > deadlineNanos) {
        throw new IOException(
            "shard %d/%d was not %s within %d s; every shard needs the same --start-at"
                .formatted(index, shard.count(), barrier, timeout.toSeconds()));
      } else {
        Thread.sleep(POLL_INTERVAL);
      }
      listener.onProgress(step, index, shard.count());
    }
    return maximum;
  }

  private String getBarrierKey(String barrier, int shardIndex) {
    return namespace.getControlKey("barrier/" + barrier + "/" + shardIndex);
  }

  private String getText(String key) throws IOException, InterruptedException {
    byte[] value = BulkRunner.runCall("get " + key, () -> client.get(key)).value();
    return value == null ? "" : new String(value, StandardCharsets.UTF_8);
  }

  private long putText(String key, String text) throws IOException, InterruptedException {
    return BulkRunner.runCall(
            "put " + key, () -> client.put(key, text.getBytes(StandardCharsets.UTF_8)))
        .version();
  }
}
