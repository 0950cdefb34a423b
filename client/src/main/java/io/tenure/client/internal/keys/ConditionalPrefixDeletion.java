package io.tenure.client.internal.keys;

import io.tenure.client.ScanOptions;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.call.MergedScan;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Futures;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.ScheduledTask;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A delete by prefix for a remote caller, whose later writes do not pass through this client. It
 * deletes only versions that it read before it saw the caller still waiting. So however long this
 * process pauses, it deletes nothing that was written after the caller had left.
 *
 * <p>The exception is a key that is overwritten faster than a version can be read and deleted. Its
 * delete has no condition, and a short deadline instead.
 */
public final class ConditionalPrefixDeletion extends PrefixDeletion {
  private static final int MAX_CONDITIONAL_ROUNDS = 3;
  private static final long UNCONDITIONAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final MergedScan<ScanRow> scan;
  private final int limit;
  private final long deadlineNanos;
  private final Supplier<CompletableFuture<Boolean>> callerCheck;
  private long scannedCount;
  private String lastKey = "";
  private int callCount;

  /**
   * The rounds of deletes for the current page, and when the last one's check of the caller began.
   */
  private int roundCount;

  private long checkNanos;

  /** Validates the arguments, on any thread. {@code deadlineNanos} is on the loop's clock. */
  public ConditionalPrefixDeletion(
      ClientEngine engine,
      String prefix,
      String startAfter,
      int limit,
      long deadlineNanos,
      Supplier<CompletableFuture<Boolean>> callerCheck) {
    super(engine, prefix);
    this.scan = createScan(ScanOptions.defaults().startAfter(startAfter).limit(limit));
    this.limit = limit;
    this.deadlineNanos = deadlineNanos;
    this.callerCheck = callerCheck;
  }

  /** Returns the number of deleted keys, on the event loop. */
  public CompletableFuture<Long> submit(Invoker invoker) {
    return invoker.submitTask(0, future, this::startDeletion);
  }

  /** Returns the last scanned key if the scan reached the limit, once the deletion has ended. */
  public Optional<String> findContinuation() {
    return scannedCount == limit ? Optional.of(lastKey) : Optional.empty();
  }

  private void startDeletion() {
    ScheduledTask timeout =
        engine
            .getLoop()
            .schedule(
                Math.max(0, deadlineNanos - engine.getLoop().getNanos()),
                () -> stopDeletion(new UnavailableException("the deletion reached its deadline")));
    var unused = future.whenComplete((count, failure) -> engine.getLoop().execute(timeout::cancel));
    readPage(scan, this::handlePage);
  }

  private void handlePage(List<ScanRow> rows) {
    if (rows.isEmpty()) {
      completeDeletion();
      return;
    }
    roundCount = 0;
    scannedCount += rows.size();
    lastKey = new String(rows.get(rows.size() - 1).key(), StandardCharsets.UTF_8);
    checkCaller(
        rows.stream().map(row -> new Condition.VersionEquals(row.key(), row.version())).toList());
  }

  private void checkCaller(List<Condition.VersionEquals> versions) {
    roundCount++;
    checkNanos = engine.getLoop().getNanos();
    Futures.addCallbacks(
        callerCheck.get(),
        waiting -> engine.getLoop().execute(() -> deleteVersions(versions, waiting)),
        failure -> engine.getLoop().execute(() -> deleteVersions(versions, false)));
  }

  private void deleteVersions(List<Condition.VersionEquals> versions, boolean callerWaiting) {
    if (!callerWaiting) {
      stopDeletion(new UnavailableException("the caller disconnected"));
    }
    if (isStopped()) {
      return;
    }
    List<Condition.VersionEquals> newerVersions = new ArrayList<>();
    callCount = versions.size();
    boolean conditional = roundCount <= MAX_CONDITIONAL_ROUNDS;
    for (Condition.VersionEquals version : versions) {
      Call call =
          createDeleteCall(
              Slots.getPartition(version.key(), engine.getRoutes().getPartitionCount()),
              new Operation.Transaction(
                  conditional ? List.of(version) : List.of(),
                  List.of(new Mutation.Delete(version.key()))),
              result -> handleResult(version.key(), result, newerVersions));
      call.ordered = false; // The gateway's callers must not wait for each other.
      call.deadlineNanos =
          conditional
              ? deadlineNanos
              : Math.min(deadlineNanos, checkNanos + UNCONDITIONAL_TIMEOUT_NANOS);
      engine.startCall(call);
    }
  }

  /** A key that was overwritten may have existed throughout the call, so it is tried again. */
  private void handleResult(
      byte[] key, Result result, List<Condition.VersionEquals> newerVersions) {
    if (result instanceof Result.Conflict conflict && conflict.currentVersion() != 0) {
      newerVersions.add(new Condition.VersionEquals(key, conflict.currentVersion()));
    }
    if (--callCount > 0) {
      return;
    }
    if (newerVersions.isEmpty()) {
      readPage(scan, this::handlePage);
    } else {
      checkCaller(newerVersions);
    }
  }
}
