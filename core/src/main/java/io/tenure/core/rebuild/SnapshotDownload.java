package io.tenure.core.rebuild;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.ReplicaSize;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stages a snapshot of the primary's state. */
final class SnapshotDownload extends Download {
  private static final long SPACE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Covers the deletion of the history and garbage that the reservation has counted on. */
  private static final long SPACE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final TransferAdmission admission;
  private final MemoryPool memory;
  private final ReplicaRebuild rebuild;
  private final ReplicaLog log;
  private final int sourceNodeId;
  private final long primaryEpoch;
  private final ByteWriter receivedRows = new ByteWriter();
  private PartitionState.@Nullable SnapshotSink sink;
  private boolean reserved;
  private long storedBytes;

  SnapshotDownload(
      EventLoop loop,
      MemoryPool memory,
      Transfers transfers,
      ReplicaRebuild rebuild,
      TransferAdmission admission,
      ReplicaLog log,
      int sourceNodeId,
      long primaryEpoch) {
    super(loop, transfers, sourceNodeId);
    this.loop = loop;
    this.memory = memory;
    this.admission = admission;
    this.rebuild = rebuild;
    this.log = log;
    this.sourceNodeId = sourceNodeId;
    this.primaryEpoch = primaryEpoch;
  }

  void cancel() {
    admission.releaseReservation();
    end();
    if (sink != null) {
      memory.runWithOverdraft(sink::abort);
    }
  }

  @Override
  void awaitSpace(@Nullable TransferChunk chunk, Runnable task) {
    if (chunk == null) {
      if (admission.tryStartSnapshot(isUrgent())) {
        task.run();
      } else {
        rebuild.postponeSnapshot(ReplicaSize.NONE, isUrgent());
      }
    } else if (reserved || admission.tryReserveSnapshot(chunk.size(), isUrgent())) {
      reserved = true;
      pollSpace(chunk.getPayloadBytes(), task, loop.getNanos() + SPACE_TIMEOUT_NANOS);
    } else {
      rebuild.postponeSnapshot(chunk.size(), isUrgent());
    }
  }

  private void pollSpace(int byteCount, Runnable task, long deadlineNanos) {
    if (isEnded()) {
      return;
    }
    if (memory.isAboveLearnerLimit(isUrgent()) || loop.getNanos() >= deadlineNanos) {
      rebuild.postponeSnapshot(/* size= */ null, isUrgent());
    } else if (byteCount == 0 || admission.tryStartWrite(byteCount, isUrgent())) {
      task.run();
    } else {
      loop.schedule(SPACE_POLL_NANOS, () -> pollSpace(byteCount, task, deadlineNanos));
    }
  }

  @Override
  TransferRequest createRequest() {
    return new TransferRequest(
        TransferRequest.Content.SNAPSHOT, log.getPartition(), primaryEpoch, 0, !isThrottled());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (sink == null) {
      sink = log.getState().beginInstall();
    }
    receivedRows.writeRaw(chunk.snapshot(), 0, chunk.snapshot().length);
    if (chunk.continued()) {
      completeChunk();
    } else if (receivedRows.getSize() > 0) {
      PartitionState.SnapshotSink target = sink;
      byte[] rows = receivedRows.toByteArray();
      memory.runWithOverdraft(() -> target.writeChunk(rows, () -> completeWrite(rows.length)));
      receivedRows.truncate(0);
    } else {
      admission.releaseReservation();
      end();
      rebuild.installSnapshot(chunk.position(), sink, sourceNodeId);
    }
  }

  private void completeWrite(int byteCount) {
    admission.completeWrite(byteCount);
    storedBytes += byteCount;
    rebuild.recordSnapshotBytes(storedBytes);
    completeChunk();
  }

  @Override
  void handleFailure() {
    rebuild.handleSnapshotFailure();
  }
}
