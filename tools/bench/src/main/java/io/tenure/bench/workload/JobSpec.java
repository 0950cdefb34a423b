package io.tenure.bench.workload;

import java.time.Duration;
import java.util.Set;

/** Job cycles: acquire a lock, read and write under its token, hold it and release it. */
public final class JobSpec extends ArrivalSpec {
  /**
   * The keyspace of the read and the fenced write outside the lock's partition. If empty, a cycle
   * accesses no key.
   */
  public String keyspace = "";

  public int locks = 100_000;
  public Duration period = Duration.ofSeconds(10);
  public Duration meanHold = Duration.ZERO;
  public Duration maxWait = Duration.ofSeconds(30);
  public double contendedFraction;
  public int contendedLocks = 1;
  public double abandonFraction;

  void validate(Set<String> keyspaceNames, double scale) {
    validateArrivals("jobs.", scale);
    if (!keyspace.isEmpty() && !keyspaceNames.contains(keyspace)) {
      throw new IllegalArgumentException(
          "jobs.keyspace is '%s'; expected one of %s".formatted(keyspace, keyspaceNames));
    }
    RangeChecks.checkNumber("jobs.locks", locks, 1, 1e7);
    RangeChecks.checkNumber("jobs.locks * scale", locks * scale, 0, 1e7);
    RangeChecks.checkLeasePeriod("jobs.period", period);
    RangeChecks.checkDuration("jobs.mean_hold", meanHold, 0);
    RangeChecks.checkDuration("jobs.max_wait", maxWait, 1);
    RangeChecks.checkNumber("jobs.contended_fraction", contendedFraction, 0, 1);
    RangeChecks.checkNumber("jobs.contended_locks", contendedLocks, 1, 1e6);
    RangeChecks.checkNumber("jobs.abandon_fraction", abandonFraction, 0, 1);
  }
}
