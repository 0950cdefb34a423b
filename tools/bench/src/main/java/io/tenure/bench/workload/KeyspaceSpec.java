package io.tenure.bench.workload;

import io.tenure.protocol.Limits;

/** A set of keys and the background operations on it. */
public final class KeyspaceSpec extends ArrivalSpec {
  public String name = "key";
  public long keys = 100_000;
  public int minKeySize = 24;
  public int maxKeySize = 48;
  public ValueSpec values = new ValueSpec();
  public double zipf = 0.99;
  public Mix mix = new Mix();

  /** The relative frequency of each operation type. */
  public static final class Mix {
    public double get;
    public double put;
    public double compareAndSet;
    public double delete;
  }

  void validate(String path, Workload workload) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,63}")) {
      throw new IllegalArgumentException(
          "%sname is '%s'; expected a letter or digit, then up to 63 letters, digits, '-' or '_'"
              .formatted(path, name));
    }
    validateArrivals(path, workload.scale);
    Limits.checkRange(path + "keys", keys, 1, 1L << 40);
    Limits.checkRange(
        path + "keys * data_scale",
        Workload.scaleCount(keys, workload.dataScale),
        1,
        2_000_000_000);
    Limits.checkRange(path + "min_key_size", minKeySize, 1, Limits.MAX_KEY_BYTES);
    Limits.checkRange(path + "max_key_size", maxKeySize, minKeySize, Limits.MAX_KEY_BYTES);
    values.validate(path + "values.");
    RangeChecks.checkNumber(path + "zipf", zipf, 0, 10);
    RangeChecks.checkNumber(path + "mix.get", mix.get, 0, 1e9);
    RangeChecks.checkNumber(path + "mix.put", mix.put, 0, 1e9);
    RangeChecks.checkNumber(path + "mix.compare_and_set", mix.compareAndSet, 0, 1e9);
    RangeChecks.checkNumber(path + "mix.delete", mix.delete, 0, 1e9);
    if (isActive() != (mix.get + mix.put + mix.compareAndSet + mix.delete > 0)) {
      throw new IllegalArgumentException(
          path
              + "mix and one of rate and in_flight must be set together, such as rate: 1000 and"
              + " mix: {get: 70, put: 30}");
    }
  }
}
