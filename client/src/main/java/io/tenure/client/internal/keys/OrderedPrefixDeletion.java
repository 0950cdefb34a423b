package io.tenure.client.internal.keys;

import io.tenure.client.ScanOptions;
import io.tenure.client.internal.call.BatchQueue;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A delete by prefix that takes effect in order with its client's other writes (R22). It scans a
 * partition once the earlier writes to it have taken effect or never will. If it is pipelined,
 * later writes to a partition wait until it has deleted that partition's keys.
 */
public final class OrderedPrefixDeletion extends PrefixDeletion implements BatchQueue.QueuedBatch {
  /** Small, because every partition may be detached at once. */
  private static final int DETACHED_PAGE_SIZE = 128;

  private final Invoker invoker;
  private final boolean pipelined;
  private final Part mainPart;
  private final List<Part> parts = new ArrayList<>();
  private long queueNanos;
  private int completedPartCount;

  /** Validates the arguments, on any thread. */
  public OrderedPrefixDeletion(
      ClientEngine engine, Invoker invoker, String prefix, Invoker.Caller caller) {
    super(engine, prefix);
    this.invoker = invoker;
    this.pipelined = caller == Invoker.Caller.ASYNC;
    MergedScan<ScanRow> scan = createScan(ScanOptions.defaults());
    this.mainPart = new Part(scan, scan.listPartitions());
    parts.add(mainPart);
  }

  /** Returns the number of deleted keys, on the event loop. */
  public CompletableFuture<Long> submit() {
    return invoker.submitTask(0, future, this::enqueueDeletion);
  }

  private void enqueueDeletion() {
    queueNanos = engine.getLoop().getNanos();
    Futures.addCallbacks(
        future,
        unused -> {},
        failure -> engine.submitInOrder(() -> List.copyOf(parts).forEach(Part::leaveQueue)));
    if (mainPart.partitions.cardinality() == 1) {
      engine.getBatches().addWrites(mainPart.queuePartition, mainPart);
    } else {
      engine.getBatches().addBatch(this);
    }
  }

  @Override
  public boolean fillWindow() {
    return mainPart.fillWindow();
  }

  @Override
  public BatchQueue.@Nullable QueuedWrites detachPartition(int partition) {
    if (!mainPart.partitions.get(partition) || !mainPart.isQueued()) {
      return null;
    }
    mainPart.partitions.clear(partition);
    MergedScan<ScanRow> scan =
        createScan(
            ScanOptions.defaults().startAfter(mainPart.lastKey).pageSize(DETACHED_PAGE_SIZE));
    scan.retainPartitions(candidate -> candidate == partition);
    Part part = new Part(scan, scan.listPartitions());
    parts.add(part);
    return part;
  }

  /** Deletes the keys of some partitions, a page at a time. */
  private final class Part implements BatchQueue.QueuedWrites {
    private final MergedScan<ScanRow> scan;
    private final BitSet partitions;
    private final int queuePartition;

    /** The deletes of all keys up to this one have started. */
    private String lastKey = "";

    private int callCount;
    private boolean started;
    private boolean queued = true;

    Part(MergedScan<ScanRow> scan, BitSet partitions) {
      this.scan = scan;
      this.partitions = partitions;
      this.queuePartition = partitions.nextSetBit(0);
    }

    @Override
    public boolean fillWindow() {
      if (!started && !isStopped()) {
        engine
            .getBatches()
            .checkStall(queueNanos, engine.getCallTimeoutNanos())
            .ifPresent(OrderedPrefixDeletion.this::stopDeletion);
      }
      if (!started && !isStopped()) {
        started = true;
        queued = pipelined;
        partitions.stream().filter(engine::hasUndecidedWrites).forEach(this::startBarrier);
        callCount++;
        engine.getLoop().execute(this::finishCall); // A page must not end within the queue's loop.
      }
      return isQueued();
    }

    boolean isQueued() {
      return queued && !isStopped();
    }

    void leaveQueue() {
      queued = false;
      engine.getBatches().advanceQueues(queuePartition);
    }

    /**
     * A scan is a read, which has no order. So an ordered write without effects goes first: its
     * result shows that every earlier write has committed or never will, even one that timed out.
     */
    private void startBarrier(int partition) {
      callCount++;
      engine.startCallInTurn(
          new Call(
              partition,
              new Operation.RevokeLease(LeaseIds.createUnusedId(partition), false),
              Call.Priority.WINDOWED,
              engine.getCallTimeoutNanos(),
              (result, firstSendNanos) -> {
                if (result instanceof Result.Failure failure
                    && failure.code() != ErrorCode.LEASE_NOT_FOUND) {
                  stopDeletion(
                      Errors.toException(
                          failure.code() == ErrorCode.OUTCOME_UNKNOWN
                              ? ErrorCode.UNAVAILABLE
                              : failure.code(),
                          "the deletion could not follow the client's earlier writes: "
                              + failure.message()));
                }
                finishCall();
              }));
    }

    private void finishCall() {
      if (--callCount == 0) {
        readPage(scan, this::deletePage);
      }
    }

    private void deletePage(List<ScanRow> rows) {
      engine.getBatches().recordProgress();
      if (rows.isEmpty()) {
        leaveQueue();
        if (++completedPartCount == parts.size()) {
          completeDeletion();
        }
        return;
      }
      lastKey = new String(rows.get(rows.size() - 1).key(), StandardCharsets.UTF_8);
      for (ScanRow row : rows) {
        int partition = Slots.getPartition(row.key(), engine.getRoutes().getPartitionCount());
        if (partitions.get(partition)) {
          callCount++;
          Call call =
              createDeleteCall(partition, new Mutation.Delete(row.key()), result -> finishCall());
          if (pipelined) {
            engine.startCallInTurn(call);
          } else {
            engine.startCall(call);
          }
        }
      }
      if (callCount == 0) {
        engine.getLoop().execute(() -> readPage(scan, this::deletePage));
      }
    }
  }
}
