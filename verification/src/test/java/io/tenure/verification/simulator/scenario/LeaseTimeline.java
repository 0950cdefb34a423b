package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records in true time when each lease's period last started, and when its expiry committed. */
final class LeaseTimeline implements ClusterObserver {
  /**
   * The drift between two comparisons of the members' clocks. The commit shortens a new lease by up
   * to this much (R11), and {@code LeasesExpireOnTime} checks the time left exactly.
   */
  private static final Duration MAX_PRIMARY_LAG = Duration.ofNanos(2_300_000);

  private final SimulatedCluster cluster;
  private final Map<Long, Long> startNanosByLease = new HashMap<>();
  private final Map<Long, Duration> lifetimesByLease = new HashMap<>();

  private LeaseTimeline(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  static LeaseTimeline observeLeases(SimulatedCluster cluster) {
    return cluster.getMonitor().addObserver(new LeaseTimeline(cluster));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      if (effect.kind() == EffectKind.LEASE_EXPIRE) {
        lifetimesByLease.put(
            effect.leaseId(),
            Duration.ofNanos(cluster.getNanos() - startNanosByLease.get(effect.leaseId())));
      } else if (effect.kind() == EffectKind.LEASE_GRANT
          || effect.kind() == EffectKind.LEASE_RENEW) {
        startNanosByLease.put(
            effect.leaseId(), cluster.getCommittedLog(partition).getCreationNanos(record));
      }
    }
  }

  Set<Long> getExpiredLeaseIds() {
    return lifetimesByLease.keySet();
  }

  /** Asserts an expiry no earlier than clock drift allows, and within the skew bound of P3. */
  void assertExpiredOnTime(Lock lock, Duration period) {
    assertThat(lifetimesByLease.get(lock.leaseId()))
        .as("time from the last renewal of %s to its expiry", lock.name())
        .isBetween(
            period.minus(period.dividedBy(1000)).minus(MAX_PRIMARY_LAG),
            period.plus(period.dividedBy(500)).plusMillis(500));
  }
}
