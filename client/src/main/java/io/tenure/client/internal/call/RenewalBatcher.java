package io.tenure.client.internal.call;

import io.tenure.client.internal.link.Call;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the renewals that one client starts in one iteration as one call for each partition. Runs
 * on the event loop. See journal/million-leases.md.
 */
public final class RenewalBatcher {
  /**
   * A call has the longest timeout of its renewals, which exceeds the shortest by at most this
   * fraction. That is less than the 12% by which a lease outlasts its holder's deadline (R13).
   */
  private static final int TIMEOUT_SPREAD_DIVISOR = 12;

  /** After a node has refused a batch as unknown, renewals are single calls for this long. */
  private static final long UNSUPPORTED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final Result ABANDONED =
      new Result.Failure(ErrorCode.UNAVAILABLE, "the renewal was abandoned");

  /** One lease's part of a call. */
  public static final class Renewal {
    private final long leaseId;
    private final Call.Listener listener;
    private Batch batch;
    private boolean abandoned;
    private boolean complete;

    private Renewal(long leaseId, Call.Listener listener, Batch batch) {
      this.leaseId = leaseId;
      this.listener = listener;
      this.batch = batch;
    }

    /** Returns whether an attempt awaits its response. */
    public boolean isSent() {
      return batch.call != null && batch.call.state == Call.State.SENT;
    }

    public boolean isComplete() {
      return complete;
    }

    /** Returns the first send of the present call, or 0 before it. */
    public long getFirstSendNanos() {
      return batch.call == null ? 0 : batch.call.firstSendNanos;
    }

    /** Has the call time out without another attempt, once no other lease needs it. */
    public void abandon() {
      if (!abandoned && !complete) {
        abandoned = true;
        batch.abandonedCount++;
        batch.endIfAbandoned();
      }
    }

    private void completeRenewal(Result result, long firstSendNanos) {
      complete = true;
      listener.onResult(result, firstSendNanos);
    }
  }

  private final class Batch {
    final List<Renewal> renewals = new ArrayList<>(1);
    long minTimeoutNanos;
    long maxTimeoutNanos;
    int abandonedCount;
    @Nullable Call call;

    Batch(long timeoutNanos) {
      minTimeoutNanos = timeoutNanos;
      maxTimeoutNanos = timeoutNanos;
    }

    boolean tryExtend(long timeoutNanos) {
      long minNanos = Math.min(minTimeoutNanos, timeoutNanos);
      long maxNanos = Math.max(maxTimeoutNanos, timeoutNanos);
      if (renewals.size() == Operation.RenewLeases.MAX_LEASE_COUNT
          || maxNanos - minNanos > minNanos / TIMEOUT_SPREAD_DIVISOR) {
        return false;
      }
      minTimeoutNanos = minNanos;
      maxTimeoutNanos = maxNanos;
      return true;
    }

    void startCall() {
      long firstLeaseId = renewals.get(0).leaseId;
      call =
          new Call(
              LeaseIds.getPartition(firstLeaseId),
              renewals.size() == 1
                  ? new Operation.RenewLease(firstLeaseId)
                  : new Operation.RenewLeases(
                      renewals.stream().mapToLong(renewal -> renewal.leaseId).toArray()),
              Call.Priority.URGENT,
              maxTimeoutNanos,
              renewals.size() == 1 ? renewals.get(0)::completeRenewal : this::handleResult);
      endIfAbandoned();
      engine.startCall(call);
    }

    void endIfAbandoned() {
      if (call != null && abandonedCount == renewals.size()) {
        call.deadlineNanos = Math.min(call.deadlineNanos, loop.getNanos());
      }
    }

    private void handleResult(Result result, long firstSendNanos) {
      boolean unsupported = result.hasCode(ErrorCode.UNSUPPORTED_VERSION);
      if (unsupported) {
        batchingStartNanos = loop.getNanos() + UNSUPPORTED_NANOS;
      }
      for (int index = 0; index < renewals.size(); index++) {
        Renewal renewal = renewals.get(index);
        if (result instanceof Result.LeasesRenewed renewed
            && renewed.remainingMillis()[index] > 0) {
          renewal.completeRenewal(
              new Result.LeaseGranted(
                  renewal.leaseId, /* periodMillis= */ 0, renewed.remainingMillis()[index]),
              firstSendNanos);
        } else if (unsupported || result instanceof Result.LeasesRenewed) {
          repeatAlone(renewal);
        } else {
          renewal.completeRenewal(result, firstSendNanos);
        }
      }
    }

    /** Only the result of a single renewal tells why a lease was not renewed. */
    private void repeatAlone(Renewal renewal) {
      if (renewal.abandoned) {
        renewal.completeRenewal(ABANDONED, 0);
      } else {
        renewal.batch = new Batch(Objects.requireNonNull(call).deadlineNanos - loop.getNanos());
        renewal.batch.renewals.add(renewal);
        renewal.batch.startCall();
      }
    }
  }

  private final ClientEngine engine;
  private final EventLoop loop;
  private Map<Integer, List<Batch>> batchesByPartition = new LinkedHashMap<>();
  private long batchingStartNanos;

  RenewalBatcher(ClientEngine engine, EventLoop loop) {
    this.engine = engine;
    this.loop = loop;
  }

  /**
   * Starts a renewal at the end of this iteration. {@code listener} gets the result of {@link
   * Operation.RenewLease}, in which the period may be 0.
   */
  public Renewal startRenewal(long leaseId, long timeoutNanos, Call.Listener listener) {
    if (batchesByPartition.isEmpty()) {
      loop.defer(this::startCalls);
    }
    Batch batch = selectBatch(LeaseIds.getPartition(leaseId), timeoutNanos);
    Renewal renewal = new Renewal(leaseId, listener, batch);
    batch.renewals.add(renewal);
    return renewal;
  }

  private Batch selectBatch(int partition, long timeoutNanos) {
    List<Batch> batches =
        batchesByPartition.computeIfAbsent(partition, unused -> new ArrayList<>(1));
    if (timeoutNanos > 0 && (batchingStartNanos == 0 || loop.getNanos() >= batchingStartNanos)) {
      for (int index = batches.size() - 1; index >= 0; index--) {
        if (batches.get(index).tryExtend(timeoutNanos)) {
          return batches.get(index);
        }
      }
    }
    Batch batch = new Batch(timeoutNanos);
    batches.add(batch);
    return batch;
  }

  private void startCalls() {
    Map<Integer, List<Batch>> startedBatches = batchesByPartition;
    batchesByPartition = new LinkedHashMap<>();
    startedBatches.values().forEach(batches -> batches.forEach(Batch::startCall));
  }
}
