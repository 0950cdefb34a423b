package io.tenure.bench.workload;

import java.util.HexFormat;

/**
 * Names a run's keys, locks and writes, so that readers can tell them from other traffic on the
 * cluster.
 */
public final class RunNamespace {
  private static final int SHARD_SHIFT = 40;
  private static final int RUN_TAG_SHIFT = 50;
  private static final int RUN_TAG_COUNT = 8191;

  private final String keyPrefix;
  private final String controlPrefix;
  private final String lockSuffix;
  private final long runId;

  /** The top bits of this run's write ids. Preloaded values have tag 0. */
  private final long runTag;

  /** {@code runId} is a time in epoch milliseconds that all shards share. */
  public RunNamespace(String keyPrefix, long runId) {
    this.keyPrefix = keyPrefix;
    this.controlPrefix = keyPrefix + "_control/";
    this.lockSuffix = "/lock@" + Long.toString(runId, Character.MAX_RADIX);
    this.runId = runId;
    this.runTag = 1L + Math.floorMod(runId, RUN_TAG_COUNT);
  }

  public long getRunId() {
    return runId;
  }

  public String getControlKey(String name) {
    return controlPrefix + name;
  }

  /** Returns the key that holds the id of the latest run with this key prefix. */
  public String getLatestRunKey() {
    return getControlKey("latest-run");
  }

  public String getJobKey(int jobIndex) {
    return getJobPrefix(jobIndex) + "/state";
  }

  public String getJobLock(int jobIndex) {
    return getJobPrefix(jobIndex) + lockSuffix;
  }

  public String getMachineLock(int workerIndex) {
    return keyPrefix + "{machine-" + workerIndex + "}" + lockSuffix;
  }

  public long getFirstWriteId(int shardIndex) {
    return (runTag << RUN_TAG_SHIFT) | ((long) shardIndex << SHARD_SHIFT);
  }

  public boolean isDataKey(String key) {
    return key.startsWith(keyPrefix) && !key.startsWith(controlPrefix);
  }

  public boolean ownsLock(String name) {
    return name.endsWith(lockSuffix) && name.startsWith(keyPrefix);
  }

  public boolean ownsWrite(long writeId) {
    return writeId >>> RUN_TAG_SHIFT == runTag;
  }

  private String getJobPrefix(int jobIndex) {
    return keyPrefix + "{job-" + HexFormat.of().toHexDigits(jobIndex) + "}";
  }
}
