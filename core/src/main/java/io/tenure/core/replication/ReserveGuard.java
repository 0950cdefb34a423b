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
 * <p>It resumes from a snapshot. The missed records may hold far more than the state does, as when
 * the space has returned because keys were deleted. No deletion reaches it meanwhile, so while the
 * disk stays nearly full it asks the primary to discard its outdated data.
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

  /** The effects that can add to the retained memory. A put may attach its key to a lease. */
  private static final Set<EffectKind> RETAINED_KINDS =
      Set.of(EffectKind.PUT, EffectKind.LEASE_GRANT, EffectKind.LOCK_GRANT, EffectKind.WAITER_ADD);

  private enum State {
    STREAMING,
    SUSPENDED,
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
    boolean lacksMemory =
        state == State.STREAMING
            && memory.isAboveLearnerLimit(/* urgent= */ false)
            && replica.isSpareLearner()
            && hasEffect(append, RETAINED_KINDS);
    if (state == State.NEEDED
        || lacksMemory
        || (state == State.STREAMING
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
      scheduleDiscard();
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
    long missedCount = append.commitIndex() - append.previous().index();
    if (append.records().isEmpty() || replica.getLog().getCommitIndex() >= append.commitIndex()) {
      return true;
    }
    long byteCount = append.records().stream().mapToLong(LogRecord::getSize).sum();
    long remainingBytes =
        (long) (byteCount * Math.clamp((double) missedCount / append.records().size(), 1, 1 << 30));
    if (replica.getTransfer().tryReserveReplay(byteCount, replayedBytes, remainingBytes)) {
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
      state = State.AWAITING_SNAPSHOT;
      snapshotIndex = 0;
      secondary.requestResend();
    } else if (state == State.SUSPENDED && loop.getNanos() >= discardNanos) {
      scheduleDiscard();
      if (replica.getLog().getLastIndex() > 0) {
        replica.requestDiscard();
      }
    }
    scheduleCheck();
  }

  private void scheduleDiscard() {
    discardNanos =
        loop.getNanos()
            + loop.getRandom().nextLong(MIN_DISCARD_DELAY_NANOS, MAX_DISCARD_DELAY_NANOS);
  }
}
