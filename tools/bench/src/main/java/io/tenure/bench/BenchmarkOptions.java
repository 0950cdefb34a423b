package io.tenure.bench;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.load.Shard;
import io.tenure.bench.workload.RangeChecks;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The settings of a run that are not part of its workload. */
public final class BenchmarkOptions {
  public ConnectOptions connection = new ConnectOptions("", Duration.ofSeconds(30));
  public String keyPrefix = "bench/";
  public long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);
  public boolean skipPreload;
  public Shard shard = Shard.ONLY;

  /**
   * How many of the last shards run only feed readers. With 0, every shard runs its share of them.
   */
  public int readerShardCount;

  /**
   * The earliest start of the load. It also identifies the run, so all shards need the same value.
   */
  public @Nullable Instant startAt;

  public @Nullable Path historyDirectory;

  /** The fraction of keys that the history records, in addition to the hottest ones. */
  public double historySample = 1;

  /** How many of each keyspace's hottest keys a sampled history records. */
  public int historyHotKeys = 4;

  /** The largest difference between the wall clocks of the shards' machines. */
  public Duration clockError = Duration.ofMillis(50);

  /** Returns this shard among those that send requests, or null if it only reads the feed. */
  @Nullable Shard findWriterShard() {
    int writerCount = shard.count() - readerShardCount;
    return shard.index() < writerCount ? new Shard(shard.index(), writerCount) : null;
  }

  /** Returns this shard among those that read the feed, or null if it is not one of them. */
  @Nullable Shard findReaderShard() {
    if (readerShardCount == 0) {
      return shard;
    }
    int index = shard.index() - (shard.count() - readerShardCount);
    return index < 0 ? null : new Shard(index, readerShardCount);
  }

  void validate() {
    RangeChecks.checkNumber("--history-sample", historySample, 0, 1);
    RangeChecks.checkNumber("--history-hot-keys", historyHotKeys, 0, 100_000);
    RangeChecks.checkNumber(
        "the size of --key-prefix", keyPrefix.getBytes(StandardCharsets.UTF_8).length, 2, 256);
    // One prefix never starts with another, so runs with different prefixes never share keys.
    if (keyPrefix.indexOf('/') != keyPrefix.length() - 1) {
      throw new IllegalArgumentException(
          "--key-prefix is '%s'; it must end with its only '/'".formatted(keyPrefix));
    }
    RangeChecks.checkNumber("--reader-shards", readerShardCount, 0, shard.count() - 1);
    if (shard.count() > 1 && startAt == null) {
      throw new IllegalArgumentException(
          "--shard needs --start-at, with the same time for every shard");
    }
  }
}
