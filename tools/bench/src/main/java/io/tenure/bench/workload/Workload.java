package io.tenure.bench.workload;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The content of a workload file. Fields are the file's keys and hold their defaults;
 * docs/benchmarking.md describes them.
 */
public final class Workload {
  public static final int MAX_CLIENTS = 100_000;
  static final double MAX_RATE = 1e8;
  static final int MAX_IN_FLIGHT = 1_000_000;

  public String name = "custom";
  public double scale = 1;
  public double dataScale = 1;
  public Duration warmup = Duration.ofSeconds(10);

  /** The first part of the warm-up, in which open-loop rates rise from zero. */
  public Duration rampUp = Duration.ZERO;

  public Duration duration = Duration.ofMinutes(1);
  public int clients = 4;

  /** Whether each client gets another first endpoint, which spreads them over gateways. */
  public boolean rotateEndpoints;

  public List<KeyspaceSpec> keyspaces = List.of();
  public LeaseSpec leases = new LeaseSpec();
  public JobSpec jobs = new JobSpec();

  /** Threads that each take a lock set and run transactions across partitions, in a loop. */
  public int dispatchers;

  public List<ReaderSpec> readers = List.of();
  public List<WatcherSpec> watchers = List.of();
  public List<PhaseSpec> phases = List.of();

  /** Workers that each hold one lock for the whole run. */
  public static final class LeaseSpec {
    public int workers;
    public Duration period = Duration.ofSeconds(10);
  }

  /**
   * An interval in which open-loop rates are multiplied. Phases start after the warm-up and repeat.
   */
  public static final class PhaseSpec {
    public Duration duration = Duration.ZERO;
    public double rateFactor = 1;
  }

  public int getWorkerCount() {
    return (int) scaleCount(leases.workers, scale);
  }

  public int getKeyCount(KeyspaceSpec keyspace) {
    return (int) scaleCount(keyspace.keys, dataScale);
  }

  /** Returns the number of uncontended job locks. */
  public int getJobLockCount() {
    return (int) scaleCount(jobs.locks, scale);
  }

  public int getReaderCount() {
    return readers.stream().mapToInt(reader -> reader.count).sum();
  }

  /** Multiplies {@code count}, and never rounds a positive count to zero. */
  public static long scaleCount(long count, double factor) {
    return count == 0 ? 0 : Math.max(1, Math.round(count * factor));
  }

  /** Throws an {@link IllegalArgumentException} that names the first invalid key. */
  public void validate() {
    RangeChecks.checkNumber("scale", scale, 1e-6, 1e4);
    RangeChecks.checkNumber("data_scale", dataScale, 1e-9, 1e4);
    RangeChecks.checkWholeSeconds("warmup", warmup, 0);
    if (rampUp.compareTo(warmup) > 0) {
      throw new IllegalArgumentException(
          "ramp_up is %d ms; the limit is the warmup of %d ms"
              .formatted(rampUp.toMillis(), warmup.toMillis()));
    }
    RangeChecks.checkWholeSeconds("duration", duration, 1);
    RangeChecks.checkNumber("clients", clients, 1, MAX_CLIENTS);
    Set<String> keyspaceNames = new TreeSet<>();
    for (int i = 0; i < keyspaces.size(); i++) {
      KeyspaceSpec keyspace = keyspaces.get(i);
      keyspace.validate("keyspaces[%d].".formatted(i), this);
      if (!keyspaceNames.add(keyspace.name)) {
        throw new IllegalArgumentException(
            "keyspaces[%d].name '%s' is a duplicate".formatted(i, keyspace.name));
      }
    }
    RangeChecks.checkNumber("leases.workers * scale", leases.workers * scale, 0, 1e6);
    RangeChecks.checkLeasePeriod("leases.period", leases.period);
    jobs.validate(keyspaceNames, scale);
    RangeChecks.checkNumber("dispatchers", dispatchers, 0, 1_000);
    for (int i = 0; i < readers.size(); i++) {
      readers.get(i).validate("readers[%d].".formatted(i));
    }
    for (int i = 0; i < watchers.size(); i++) {
      watchers.get(i).validate("watchers[%d].".formatted(i));
    }
    for (int i = 0; i < phases.size(); i++) {
      RangeChecks.checkDuration("phases[%d].duration".formatted(i), phases.get(i).duration, 1);
      RangeChecks.checkNumber(
          "phases[%d].rate_factor".formatted(i), phases.get(i).rateFactor, 0, 1000);
    }
    if (keyspaces.isEmpty()
        && watchers.isEmpty()
        && leases.workers == 0
        && dispatchers == 0
        && !jobs.isActive()) {
      throw new IllegalArgumentException(
          "the workload has no operations; define keyspaces, leases or jobs");
    }
  }
}
