package io.tenure.core.node;

import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs one scan in several of this node's partitions, each as a call of its own. The answer ends
 * before the first partition that fails, or at a size limit.
 */
final class NodeScan {
  private static final int MAX_CONCURRENT_PARTS = 128;
  private static final int MAX_RESULT_BYTES = 1 << 20;
  static final Result NOT_SERVING =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the partition's primary is not serving");

  /** The call for one partition. */
  final class Part implements ClientCall {
    private final Request request;
    private @Nullable Result result;

    private Part(Request request) {
      this.request = request;
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public Caller getCaller() {
      return call.getCaller();
    }

    @Override
    public boolean defersLargeRows() {
      return true;
    }

    @Override
    public boolean isExpired() {
      return answered || call.isExpired() || !call.isConnected();
    }

    @Override
    public void sendResult(Result newResult) {
      result = newResult;
      call.owner.queues.loop.defer(NodeScan.this::advanceScan);
    }
  }

  private final PendingCall call;
  private final Operation.Scan scan;
  private final Replicas replicas;
  private final Iterator<Operation.Scan.PartitionStart> remainingStarts;
  private final ArrayDeque<Part> parts = new ArrayDeque<>();
  private final List<Result.KeyPage> pages = new ArrayList<>();
  private int byteCount;
  private boolean answered;

  NodeScan(PendingCall call, Operation.Scan scan, Replicas replicas) {
    this.call = call;
    this.scan = scan;
    this.replicas = replicas;
    this.remainingStarts = scan.otherPartitions().iterator();
  }

  void startScan() {
    startPart(call.getRequest().partition(), scan.startAfter());
    advanceScan();
  }

  private void advanceScan() {
    while (!answered) {
      Result result = parts.isEmpty() ? null : parts.element().result;
      if (result instanceof Result.KeyPage page) {
        parts.remove();
        pages.add(page);
        int pageBytes = CallerQueue.estimateBytes(page);
        byteCount += pageBytes;
        if (byteCount >= MAX_RESULT_BYTES
            || !call.reserveResponse(Math.max(0, byteCount - call.reservedBytes))) {
          sendResult(new Result.KeyPages(pages));
        }
      } else if (result != null) {
        sendResult(pages.isEmpty() ? result : new Result.KeyPages(pages));
      } else if (remainingStarts.hasNext() && parts.size() < MAX_CONCURRENT_PARTS) {
        Operation.Scan.PartitionStart start = remainingStarts.next();
        startPart(start.partition(), start.startAfter());
      } else if (parts.isEmpty()) {
        sendResult(new Result.KeyPages(pages));
      } else {
        return;
      }
    }
  }

  private void startPart(int partition, byte[] startAfter) {
    PartitionConfig config = replicas.getMap().findConfig(partition);
    long primaryEpoch = config == null ? 0 : config.primaryEpoch();
    Part part =
        new Part(
            call.getRequest()
                .withTarget(partition, primaryEpoch, scan.withStarts(startAfter, List.of())));
    parts.add(part);
    PartitionState state = replicas.findServingState(partition, primaryEpoch);
    if (state == null || replicas.isStalled(partition)) {
      part.sendResult(NOT_SERVING);
    } else {
      state.handleCall(part);
    }
  }

  private void sendResult(Result result) {
    answered = true;
    parts.clear();
    call.sendResult(result);
  }
}
