package io.tenure.bench.workload;

/**
 * Watchers that are spread evenly over some keys, and the puts of those keys. Each shard has keys
 * of its own.
 */
public final class WatcherSpec {
  public int count = 1;

  /** Equal to {@link #count} for one key per watcher, and 1 for a shared key. */
  public int keys = 1;

  /** Puts per second, of the keys in turn. */
  public double rate = 1;

  /** The client instances that the watchers share. */
  public int clients = 4;

  /** Returns watchers of their own keys, each of which changes every 10 s. */
  public static WatcherSpec ofOwnKeys(int count) {
    WatcherSpec spec = ofSharedKey(count);
    spec.keys = count;
    spec.rate = count / 10.0;
    return spec;
  }

  /** Returns watchers of one key that changes every second. */
  public static WatcherSpec ofSharedKey(int count) {
    WatcherSpec spec = new WatcherSpec();
    spec.count = count;
    return spec;
  }

  void validate(String path) {
    RangeChecks.checkNumber(path + "count", count, 1, 1_000_000);
    RangeChecks.checkNumber(path + "keys", keys, 1, count);
    RangeChecks.checkNumber(path + "rate", rate, 0.01, 100_000);
    RangeChecks.checkNumber(path + "clients", clients, 1, Workload.MAX_CLIENTS);
  }
}
