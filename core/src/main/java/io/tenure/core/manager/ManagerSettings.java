package io.tenure.core.manager;

import io.tenure.protocol.Limits;
import java.time.Duration;

/**
 * A manager's policy settings with their defaults. The configuration key is the field name in snake
 * case. Not modified after the manager starts.
 */
public final class ManagerSettings {
  /** How long a node is down before its replicas are rebuilt on other nodes. */
  public Duration rebuildDelay = Duration.ofSeconds(60);

  /**
   * How many new replicas a node receives at a time, and how many a primary's node sends. A replica
   * below 32 MiB counts as a fraction, down to 1/32.
   */
  public int maxRebuildsPerNode = 4;

  /** How long a node is up, and has no penalty, before primaries move to it. */
  public Duration primaryBalanceDelay = Duration.ofSeconds(5);

  /** How long a running node may be cut off from the managers before it loses its primaries. */
  public Duration unlinkedPrimaryTimeout = Duration.ofSeconds(2);

  /** The request rate below which a partition's load never moves a primary. */
  public long hotPartitionRequestsPerSecond = 1000;

  /** How long a starting manager waits for the others between warnings that name them (R17). */
  public Duration recoveryTimeout = Duration.ofSeconds(10);

  /**
   * The longest lease once the cluster has had a standby, and so how long a forced promotion
   * withholds locks (S7).
   */
  public Duration maxLeasePeriod = Duration.ofMillis(Limits.MAX_LEASE_MILLIS);

  /** Throws an {@link IllegalArgumentException} that names the first invalid key. */
  public void validate() {
    Limits.checkRange("rebuild_delay in ms", rebuildDelay.toMillis(), 0, 30 * 86_400_000L);
    Limits.checkRange("recovery_timeout in ms", recoveryTimeout.toMillis(), 0, 30 * 86_400_000L);
    Limits.checkRange(
        "unlinked_primary_timeout in ms", unlinkedPrimaryTimeout.toMillis(), 1000, 86_400_000);
    Limits.checkRange(
        "max_lease_period in ms",
        maxLeasePeriod.toMillis(),
        Limits.MIN_LEASE_MILLIS,
        Limits.MAX_LEASE_MILLIS);
    Limits.checkRange("max_rebuilds_per_node", maxRebuildsPerNode, 1, 1024);
    Limits.checkRange("primary_balance_delay in ms", primaryBalanceDelay.toMillis(), 0, 86_400_000);
    Limits.checkRange(
        "hot_partition_requests_per_second", hotPartitionRequestsPerSecond, 1, Integer.MAX_VALUE);
  }
}
