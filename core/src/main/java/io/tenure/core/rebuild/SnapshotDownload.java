package io.tenure.core.rebuild;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.state.PartitionState;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stages a snapshot of the primary's state. */
final class SnapshotDownload extends Download {
  private static final long SPACE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;
  private final SnapshotSpace space;
  private final MemoryPool memory;
  private final ReplicaRebuild rebuild;
  private final ReplicaLog log;
  private final int sourceNodeId;
  private final long primaryEpoch;
  private final ByteWriter receivedRows = new ByteWriter();
  private PartitionState.@Nullable SnapshotSink sink;
  private boolean admitted;
  private long stagedBytes;

  SnapshotDownload(
      EventLoop loop,
      MemoryPool memory,
      Transfers transfers,
      ReplicaRebuild rebuild,
      ReplicaLog log,
      int sourceNodeId,
      long primaryEpoch) {
    super(loop, transfers, sourceNodeId);
    this.loop = loop;
    this.memory = memory;
    this.space = transfers.getSnapshotSpace();
    this.rebuild = rebuild;
    this.log = log;
    this.sourceNodeId = sourceNodeId;
    this.primaryEpoch = primaryEpoch;
  }

  void cancel() {
    end();
    if (sink != null) {
      memory.runWithOverdraft(sink::abort);
    }
  }

  /** A snapshot that a blocked partition waits for may use most of the reserve. */
  @Override
  void awaitSpace(int byteCount, Runnable task) {
    pollSpace(byteCount, task, loop.getNanos() + space.getTimeoutNanos(log.getLastIndex() > 0));
  }

  private void pollSpace(int byteCount, Runnable task, long deadlineNanos) {
    if (isEnded()) {
      return;
    }
    if (memory.isAboveLearnerLimit(isUrgent())) {
      rebuild.handleLackOfMemory(isUrgent());
      return;
    }
    admitted = admitted || log.getLastIndex() == 0 || space.tryStartReplacement(this);
    boolean mayWrite = admitted || isUrgent();
    if ((mayWrite && space.tryReserveBytes(byteCount, isUrgent()))
        || (isUrgent() && space.tryReserveLastBytes(this, byteCount, stagedBytes + byteCount))) {
      stagedBytes += byteCount;
      task.run();
    } else if (!mayWrite) {
      loop.schedule(SPACE_POLL_NANOS, () -> awaitSpace(byteCount, task));
    } else if (loop.getNanos() < deadlineNanos) {
      loop.schedule(SPACE_POLL_NANOS, () -> pollSpace(byteCount, task, deadlineNanos));
    } else {
      space.recordTimeout();
      rebuild.handleLackOfSpace(isUrgent());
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
      memory.runWithOverdraft(
          () -> target.writeChunk(receivedRows.toByteArray(), this::completeChunk));
      receivedRows.truncate(0);
    } else {
      end();
      rebuild.installSnapshot(chunk.position(), sink, sourceNodeId);
    }
  }

  @Override
  void handleFailure() {
    rebuild.handleSnapshotFailure();
  }
}
