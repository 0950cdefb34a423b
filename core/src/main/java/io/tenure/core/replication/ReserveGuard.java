package io.tenure.core.replication;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.replication.message.Append;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.runtime.EventLoop;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends a learner whose disk has spent half of its reserve, as long as two other replicas serve
 * the partition. The rest of the reserve is for partitions that need this node (R16).
 *
 * <p>It resumes from the missed records or from a snapshot, whichever writes less. The records may
 * hold far more than the state does, as when the space has returned because keys were deleted. No
 * deletion reaches it meanwhile, so it asks the primary to discard its outdated data once the disk
 * has stayed nearly full for as long as copying that data again would take.
 *
 * <p>The same holds for a learner whose leases and locks would exhaust the heap.
 */
final class ReserveGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveGuard.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Covers the time in which deleted keys free their space. */
  private static final long MIN_DISCARD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The requests to discard are spread over this time, so that they end once there is space. */
  private static final long MAX_DISCARD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Limits how long a large node keeps outdated data on a nearly full disk. */
  private static final long MAX_KEEP_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The effects that can add to the retained memory. A put may attach its key to a lease. */
  private static final Set<EffectKind> RETAINED_KINDS =
      Set.of(EffectKind.PUT, EffectKind.LEASE_GRANT, EffectKind.LOCK_GRANT, EffectKind.WAITER_ADD);

  private enum State {
    STREAMING,
    SUSPENDED,
    /** Replaying the missed records, as long as they seem cheaper than a snapshot. */
    RESUMING,
    AWAITING_SNAPSHOT,
    /** Streaming only because the partition is blocked without this replica. */
    NEEDED
  }

  private final EventLoop loop;
  private final MemoryPool memory;
  private final Replica replica;
  private State state = State.STREAMING;

  /** The commit index that the snapshot reaches at least, or 0 until an append has stated it. */
  private long snapshotIndex;

  private long replayedBytes;

  private boolean lackedMemory;
  private long discardNanos;
  private boolean checkScheduled;

  ReserveGuard(EventLoop loop, MemoryPool memory, Replica replica) {
    this.memory = memory;
    this.loop = loop;
    this.replica = replica;
  }

  /** Returns false if the secondary must ignore {@code append}. */
  boolean admitAppend(PrimaryLink link, Append append) {
    if (append.awaitsJoin()
        || append.timeOrder() == Append.TimeOrder.RAISE
        || append.order() == Append.Order.DOWNLOAD_SNAPSHOT_URGENTLY) {
      state = state == State.STREAMING ? state : State.NEEDED;
      return admitReplay(link, append);
    }

    if (state == State.NEEDED && !(link.isReserveLow() && replica.isSpareLearner())) {
      state = State.STREAMING;
    }
    boolean stores = state == State.STREAMING || state == State.RESUMING;
    boolean lacksMemory =
        stores
            && memory.isAboveLearnerLimit(/* urgent= */ false)
            && replica.isSpareLearner()
            && hasEffect(append, RETAINED_KINDS);
    if (state == State.NEEDED
        || lacksMemory
        || (stores
            && link.isReserveLow()
            && replica.isSpareLearner()
            && hasEffect(append, Set.of(EffectKind.PUT)))) {
      // An urgent download would go on to spend the reserve.
      replica.getTransfer().cancelSnapshotDownload();
      LOGGER.warn(
          "Partition {} stops storing records until {}",
          replica.getLog().getPartition(),
          lacksMemory
              ? "leases, locks and request ids take less than 3/8 of the heap"
              : "the disk is above disk_reserve_bytes");
      state = State.SUSPENDED;
      lackedMemory = lacksMemory;
      scheduleDiscard(
          lacksMemory
              ? 0
              : Math.min(MAX_KEEP_NANOS, replica.getTransfer().estimateNodeRebuildNanos()));
    }
    if (state == State.RESUMING && admitMissedRecords(append)) {
      return true;
    }
    if (state == State.STREAMING || append.order() == Append.Order.DISCARD) {
      return true;
    }
    if (state == State.AWAITING_SNAPSHOT) {
      snapshotIndex = snapshotIndex == 0 ? append.commitIndex() : snapshotIndex;
      if (replica.getLog().getCommitIndex() >= snapshotIndex) {
        state = State.STREAMING;
        return true;
      }
      replica
          .getTransfer()
          .downloadSnapshot(link.getMember().nodeId(), append.primaryEpoch(), /* urgent= */ false);
    }
    scheduleCheck();
    return false;
  }

  /** Returns false, and awaits a snapshot, once the replay would write more than the state has. */
  private boolean admitMissedRecords(Append append) {
    if (append.records().isEmpty()) {
      return true;
    }
    long totalBytes = replayedBytes + estimateRemainingBytes(append);
    long stateBytes = replica.getLog().getState().estimateSize().diskBytes();
    if (totalBytes * ReplicaTransfer.REPLAY_AMPLIFICATION > stateBytes) {
      state = State.AWAITING_SNAPSHOT;
      snapshotIndex = 0;
      return false;
    }
    replayedBytes += sumRecordBytes(append);
    if (append.records().getLast().getIndex() >= append.commitIndex()) {
      state = State.STREAMING;
    }
    return true;
  }

  private static long sumRecordBytes(Append append) {
    return append.records().stream().mapToLong(LogRecord::getSize).sum();
  }

  /** Extrapolates the records of {@code append} up to its commit index. */
  private static long estimateRemainingBytes(Append append) {
    double missedCount = append.commitIndex() - append.previous().index();
    return (long)
        (sumRecordBytes(append) * Math.clamp(missedCount / append.records().size(), 1, 1 << 30));
  }

  /** Replaces a long replay by a snapshot, which may be far smaller, and can be abandoned. */
  private boolean admitReplay(PrimaryLink link, Append append) {
    if (append.awaitsJoin()
        && append.order() != Append.Order.DISCARD
        && memory.isAboveLearnerLimit(/* urgent= */ true)) {
      return requestUrgentSnapshot(link, append);
    }
    if (!append.awaitsJoin() || !link.isReserveLow()) {
      replayedBytes = 0;
      return true;
    }
    if (append.records().isEmpty() || replica.getLog().getCommitIndex() >= append.commitIndex()) {
      return true;
    }
    long byteCount = sumRecordBytes(append);
    if (replica
        .getTransfer()
        .tryReserveReplay(byteCount, replayedBytes, estimateRemainingBytes(append))) {
      replayedBytes += byteCount;
      return true;
    }
    return requestUrgentSnapshot(link, append);
  }

  /** Returns false, because the snapshot replaces {@code append}. */
  private boolean requestUrgentSnapshot(PrimaryLink link, Append append) {
    state = State.NEEDED;
    replica
        .getTransfer()
        .downloadSnapshot(link.getMember().nodeId(), append.primaryEpoch(), /* urgent= */ true);
    return false;
  }

  private static boolean hasEffect(Append append, Set<EffectKind> kinds) {
    for (LogRecord record : append.records()) {
      for (EffectReader effects = RecordBody.openEffects(record); effects.readNext(); ) {
        if (kinds.contains(effects.getKind())) {
          return true;
        }
      }
    }
    return false;
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::checkConditions);
    }
  }

  private void checkConditions() {
    checkScheduled = false;
    Secondary secondary = replica.getSecondary();
    if (state == State.STREAMING || state == State.NEEDED || secondary == null) {
      return; // The next append schedules the check again.
    }
    if (!replica.isSpareLearner()) {
      state = State.STREAMING;
      replica.getTransfer().cancelSnapshotDownload();
      secondary.requestResend();
      return;
    }
    if (state == State.SUSPENDED
        && !secondary.getLink().isDiskNearlyFull()
        && !memory.isAboveLearnerLimit(/* urgent= */ false)) {
      // The heap that a replay needs is unknown, but a snapshot states it.
      state = lackedMemory ? State.AWAITING_SNAPSHOT : State.RESUMING;
      snapshotIndex = 0;
      replayedBytes = 0;
      secondary.requestResend();
    } else if (state == State.SUSPENDED && loop.getNanos() >= discardNanos) {
      scheduleDiscard(0);
      if (replica.getLog().getLastIndex() > 0) {
        replica.requestDiscard();
      }
    }
    scheduleCheck();
  }

  private void scheduleDiscard(long keepNanos) {
    discardNanos =
        loop.getNanos()
            + keepNanos
            + loop.getRandom().nextLong(MIN_DISCARD_DELAY_NANOS, MAX_DISCARD_DELAY_NANOS);
  }
}
