package io.tenure.core;

import io.tenure.protocol.Limits;
import io.tenure.runtime.ProcessLimits;
import java.time.Duration;

/**
 * A node's settings with their defaults. The configuration key is the field name in snake case. Not
 * modified after the node starts.
 */
public final class NodeSettings {
  public static final long MIN_CALLER_MEMORY_BYTES = 64 << 10;

  /**
   * The upper limit of {@link #readLease}. A restarted node assumes that it granted leases this
   * long.
   */
  public static final Duration MAX_READ_LEASE = Duration.ofMillis(500);

  /**
   * How long a secondary's answer lets the primary read locally. Zero confirms every batch of
   * reads. A lease saves a read one round trip, but is off because a caller that is frozen with the
   * primary can then read a stale value. Set it only where no machine is ever frozen
   * (journal/frozen_gateway_and_primary_read_stale.md).
   */
  public Duration readLease = Duration.ZERO;

  /** How long a peer may be silent before it gets a heartbeat. */
  public Duration heartbeatInterval = Duration.ofMillis(100);

  /** How long a peer may be silent before it is reported to the manager. */
  public Duration failureTimeout = Duration.ofMillis(500);

  /** How long a secondary may lag behind the other replicas before it is evicted. */
  public Duration replicaTimeout = Duration.ofMillis(250);

  /**
   * The acknowledgement delay, above a link's shortest round trip, below which this node is never
   * slow.
   */
  public Duration slowPeerDelay = Duration.ofMillis(20);

  /** A call that takes this long on this node is counted and logged as slow. */
  public Duration slowCallThreshold = Duration.ofMillis(25);

  /** How long a restarted, new or evicted peer must have an ordinary delay before it joins. */
  public Duration joinProbation = Duration.ofSeconds(1);

  /**
   * Whether both timeouts grow while most nodes are delayed. Fixed ones detect a failure sooner
   * then, but evict healthy nodes. See journal/health.md.
   */
  public boolean adaptiveTimeouts = true;

  /**
   * Whether a primary at feature level 3 moves its partition from the shared clock to record ages,
   * for good. Without them, leases and TTLs can end late after freezes and failovers. See
   * journal/record-ages.md.
   */
  public boolean recordAges = true;

  /**
   * Two nodes replicate in both directions on one connection once that would save each this many
   * socket writes. Zero always shares. See journal/peer-traffic.md.
   */
  public long connectionSharingWritesPerSecond = 400;

  /**
   * The rate of gets of one key, on otherwise idle connections, above which clients send them
   * through relays.
   */
  public long hotKeyGetsPerSecond = 2_000;

  /** The period in which every partition's replicas are compared once. */
  public Duration scrubInterval = Duration.ofDays(1);

  /** The longest time between flushes of changed state. */
  public Duration checkpointInterval = Duration.ofSeconds(30);

  /** The amount of log after which the state is flushed, which bounds replay at start-up. */
  public long checkpointBytes = 512L << 20;

  /** The rate at which this node sends snapshots and history to learners. */
  public long rebuildBytesPerSecond = 64L << 20;

  /** The amount of uncommitted log above which writes get {@code OVERLOADED}. */
  public long maxUncommittedBytes = 64L << 20;

  /**
   * The largest size of a journal segment. Segments start smaller and grow with the write rate. The
   * archiver holds one in the heap.
   */
  @PerMachine
  public int journalSegmentBytes =
      (int) Math.min(64 << 20, Long.highestOneBit(ProcessLimits.getHeapShareBytes() / 16));

  /** How long committed records stay available to feed readers. */
  public Duration retention = Duration.ofHours(24);

  /**
   * The upper limit of the archive's size. Zero limits it to the space that stays free. The archive
   * also shrinks when free space nears the reserve.
   */
  public long retentionBytes = 0;

  /** The free space below which puts are refused. Zero selects 5% of the disk, at most 2 GiB. */
  @PerMachine public long diskReserveBytes = 0;

  /**
   * The most native memory for the state store: two thirds for the value log's index, and the rest
   * for RocksDB. With the launcher's heap, the default is about a sixth of the machine's memory.
   */
  @PerMachine
  public long stateMemoryBytes = Math.max(128L << 20, ProcessLimits.getHeapShareBytes() / 5 * 2);

  /** The heap memory for cached and not yet written rows. The default is a quarter of the heap. */
  @PerMachine public long rowCacheBytes = ProcessLimits.getHeapShareBytes() / 4;

  /**
   * The memory that callers can make this node hold: a third for requests, responses and streams,
   * and the rest for retry records, leases and locks. The default is 15/32 of the heap, with which
   * a heap of 2 GiB holds a million locks.
   */
  @PerMachine public long callerMemoryBytes = ProcessLimits.getHeapShareBytes() / 32 * 15;

  /** Throws an {@link IllegalArgumentException} that names the first invalid key. */
  public void validate() {
    validate(ProcessLimits.getHeapShareBytes());
  }

  /** Like {@link #validate()}, for a node with another heap than this process. */
  public void validate(long heapBytes) {
    Limits.checkRange("read_lease in ms", readLease.toMillis(), 0, MAX_READ_LEASE.toMillis());
    Limits.checkRange("failure_timeout in ms", failureTimeout.toMillis(), 50, 600_000);
    Limits.checkRange(
        "heartbeat_interval in ms",
        heartbeatInterval.toMillis(),
        10,
        failureTimeout.toMillis() / 2);
    Limits.checkRange("replica_timeout in ms", replicaTimeout.toMillis(), 20, 600_000);
    Limits.checkRange("slow_peer_delay in ms", slowPeerDelay.toMillis(), 1, 600_000);
    Limits.checkRange("slow_call_threshold in ms", slowCallThreshold.toMillis(), 1, 600_000);
    Limits.checkRange("join_probation in ms", joinProbation.toMillis(), 0, 600_000);
    Limits.checkRange(
        "connection_sharing_writes_per_second",
        connectionSharingWritesPerSecond,
        0,
        Integer.MAX_VALUE);
    Limits.checkRange("hot_key_gets_per_second", hotKeyGetsPerSecond, 0, Integer.MAX_VALUE);
    Limits.checkRange("scrub_interval in s", scrubInterval.toSeconds(), 1, 366 * 86_400);
    Limits.checkRange("checkpoint_interval in ms", checkpointInterval.toMillis(), 10, 86_400_000);
    Limits.checkRange("checkpoint_bytes", checkpointBytes, 1024, 1L << 40);
    Limits.checkRange("rebuild_bytes_per_second", rebuildBytesPerSecond, 1024, 1L << 40);
    Limits.checkRange("max_uncommitted_bytes", maxUncommittedBytes, 1024, 1L << 40);
    Limits.checkRange("journal_segment_bytes", journalSegmentBytes, 2048, 256 << 20);
    Limits.checkRange("retention in s", retention.toSeconds(), 1, 3660 * 86_400);
    Limits.checkRange("retention_bytes", retentionBytes, 0, 1L << 50);
    Limits.checkRange("disk_reserve_bytes", diskReserveBytes, 0, 1L << 50);
    Limits.checkRange("row_cache_bytes", rowCacheBytes, 1024, heapBytes / 2);
    Limits.checkRange(
        "caller_memory_bytes", callerMemoryBytes, MIN_CALLER_MEMORY_BYTES, heapBytes / 2);
    Limits.checkRange("state_memory_bytes", stateMemoryBytes, 16 << 20, 1L << 40);
  }

  /** Returns {@link #diskReserveBytes}, or by default 5% of the disk and at most 2 GiB. */
  public long computeDiskReserveBytes(long diskBytes) {
    return diskReserveBytes > 0 ? diskReserveBytes : Math.clamp(diskBytes / 20, 1, 2L << 30);
  }
}
