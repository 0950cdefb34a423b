package io.tenure.core.rebuild;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.rebuild.SpaceLedger.Priority;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.Secondary;
import io.tenure.core.store.ReplicaSize;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One learner's dealings with the {@link SpaceLedger}. After a refusal it waits for room, reports
 * that to the manager, and gives up its outdated copy. A blocked partition replays its log instead.
 */
final class TransferAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransferAdmission.class);

  /** A refused snapshot is requested again after half of this or more, since it may have shrunk. */
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Covers the measurement of the space that earlier transfers and deletions have freed. */
  private static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A replay of this size fits in the journal's pre-written segment. */
  private static final long MIN_REPLAY_BYTES = 64 << 10;

  /**
   * A snapshot that waits for room.
   *
   * @param size null if the snapshot outgrew its stated size, so that only a retry can tell
   */
  private record Refusal(@Nullable ReplicaSize size, boolean urgent, long retryNanos) {}

  private final EventLoop loop;
  private final ClusterMap map;
  private final Transfers transfers;
  private final SpaceLedger ledger;
  private final Replica replica;
  private final int partition;
  private @Nullable Refusal refusal;

  /** When the first of the consecutive refusals came, or {@code Long.MAX_VALUE}. */
  private long firstRefusalNanos = Long.MAX_VALUE;

  /** When the ledger last had another transfer, or this replica a refusal or a reservation. */
  private long lastChangeNanos;

  private long nextDiscardNanos = Long.MIN_VALUE;
  private boolean urgentSnapshotRefused;

  TransferAdmission(EventLoop loop, ClusterMap map, Transfers transfers, Replica replica) {
    this.loop = loop;
    this.map = map;
    this.transfers = transfers;
    this.ledger = transfers.getLedger();
    this.replica = replica;
    this.partition = replica.getLog().getPartition();
  }

  /** Returns false while a refusal holds. A partition that has become blocked overrides it. */
  boolean mayRequestSnapshot(boolean urgent) {
    if (refusal != null && urgent && !refusal.urgent) {
      refusal = null;
    }
    return refusal == null;
  }

  /** Checks, before the size is known, that there is any room. */
  boolean tryStartSnapshot(boolean urgent) {
    return ledger.hasReservation(partition) || tryReserve(ReplicaSize.NONE, urgent);
  }

  boolean tryReserveSnapshot(ReplicaSize size, boolean urgent) {
    if (!tryReserve(size, urgent)) {
      return false;
    }
    forgetRefusals();
    return true;
  }

  boolean tryStartWrite(int byteCount, boolean urgent) {
    return ledger.tryStartWrite(partition, byteCount, getPriority(urgent));
  }

  void completeWrite(int byteCount) {
    ledger.completeWrite(partition, byteCount);
  }

  void releaseReservation() {
    ledger.release(partition);
  }

  /** Notes that a snapshot of {@code size}, or one that has outgrown its size, found no room. */
  void recordRefusal(@Nullable ReplicaSize size, boolean urgent) {
    long nowNanos = loop.getNanos();
    if (firstRefusalNanos == Long.MAX_VALUE) {
      LOGGER.warn(
          "The snapshot of partition {} waits for disk space or heap; its stated size is {}",
          partition,
          size);
      firstRefusalNanos = nowNanos;
    }
    lastChangeNanos = nowNanos;
    refusal =
        new Refusal(
            size,
            urgent,
            nowNanos + loop.getRandom().nextLong(MAX_RETRY_NANOS / 2, MAX_RETRY_NANOS));
    if (urgent) {
      urgentSnapshotRefused = true;
      requestResend();
    }
  }

  /**
   * Implements {@link io.tenure.core.replication.ReplicaTransfer#tryReserveReplay}. A replay cannot
   * be undone, so a large one is the last resort. Its size is an estimate, which a retry ignores.
   */
  boolean tryReserveReplay(long byteCount, long replayedBytes, long remainingBytes) {
    long replayableBytes = ledger.getReplayableBytes();
    long totalBytes = replayedBytes + remainingBytes;
    boolean admitted =
        totalBytes <= Math.max(MIN_REPLAY_BYTES, replayableBytes / 2)
            || (urgentSnapshotRefused
                && replayableBytes
                    >= (loop.getNanos() - firstRefusalNanos < MAX_RETRY_NANOS / 2
                        ? remainingBytes
                        : byteCount));
    if (admitted) {
      ledger.chargeReplay(byteCount);
    }
    return admitted;
  }

  /** Returns whether the snapshot does not fit although no other transfer is under way. */
  boolean isRefused() {
    return refusal != null && loop.getNanos() - lastChangeNanos >= SETTLE_NANOS;
  }

  /** Runs a few times per second while no snapshot is being downloaded. */
  void reviewRefusal() {
    if (firstRefusalNanos == Long.MAX_VALUE) {
      return;
    }
    long nowNanos = loop.getNanos();
    if (refusal == null || replica.isInSync() || replica.getSecondary() == null || !isAssigned()) {
      if (refusal != null || nowNanos - lastChangeNanos >= SETTLE_NANOS) {
        // The primary has not ordered the snapshot again.
        releaseReservation();
        forgetRefusals();
      }
    } else if (nowNanos >= refusal.retryNanos
        || (refusal.size != null && tryReserve(refusal.size, refusal.urgent))) {
      refusal = null;
      lastChangeNanos = nowNanos;
      requestResend();
    } else if (!ledger.isIdle()) {
      lastChangeNanos = nowNanos;
    } else if (isRefused()
        && !refusal.urgent
        && replica.getLog().getLastIndex() > 0
        && nowNanos >= nextDiscardNanos
        && transfers.tryTakeDiscardTurn()) {
      // The snapshot may fit in place of the outdated copy. Only the primary can tell if that is
      // safe.
      nextDiscardNanos = nowNanos + MAX_RETRY_NANOS / 2;
      replica.requestDiscard();
    }
  }

  private void forgetRefusals() {
    refusal = null;
    firstRefusalNanos = Long.MAX_VALUE;
    urgentSnapshotRefused = false;
  }

  private boolean tryReserve(ReplicaSize size, boolean urgent) {
    return ledger.tryReserve(partition, size, getPriority(urgent));
  }

  private boolean isAssigned() {
    PartitionConfig config = map.findConfig(partition);
    return config == null || config.assigned().contains(transfers.getNodeId());
  }

  private Priority getPriority(boolean urgent) {
    if (urgent) {
      return Priority.BLOCKED;
    }
    PartitionConfig config = map.findConfig(partition);
    return config != null
            && config.inSync().stream().filter(map::isRunning).count()
                >= ClusterSettings.REPLICA_COUNT
        ? Priority.MOVE
        : Priority.REPAIR;
  }

  private void requestResend() {
    Secondary secondary = replica.getSecondary();
    if (secondary != null) {
      secondary.requestResend();
    }
  }
}
