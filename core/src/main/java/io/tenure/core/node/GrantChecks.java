package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.state.GrantChecker;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs the grant checks of this node's fenced writes (R18). Requests wait behind a check, so it has
 * a short timeout, after which checks of that partition fail at once until it answers again. The
 * timeouts affect only availability.
 */
final class GrantChecks implements GrantChecker {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A timeout is this multiple of the smoothed latency of checks at the lock's node. */
  private static final int TIMEOUT_FACTOR = 3;

  private static final int SMOOTHING_DIVISOR = 4;

  private static final class Check {
    final int partition;
    final int nodeId;
    final long startNanos;
    final Consumer<Result> callback;

    Check(int partition, int nodeId, long startNanos, Consumer<Result> callback) {
      this.partition = partition;
      this.nodeId = nodeId;
      this.startNanos = startNanos;
      this.callback = callback;
    }
  }

  private final NodeContext context;
  private final ClusterMap map;
  private final CheckRouter router;

  /** The checks whose callbacks have not run, oldest first. */
  private final Set<Check> awaitedChecks = new LinkedHashSet<>();

  /** The partitions that have not answered since a check timed out. */
  private final BitSet silentPartitions = new BitSet();

  /** For each partition, the number of checks in flight, including those that have timed out. */
  private final int[] inFlightCounts;

  private final Map<Integer, Long> latencyNanosByNode = new HashMap<>();

  GrantChecks(NodeContext context, ClusterMap map, CheckRouter router) {
    this.context = context;
    this.map = map;
    this.router = router;
    this.inFlightCounts = new int[map.getPartitionCount()];
  }

  @Override
  public void checkGrant(int partition, Operation.CheckToken operation, Consumer<Result> callback) {
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      failCheck(partition, callback);
      return;
    }
    Check check =
        new Check(partition, config.primary().nodeId(), context.loop().getNanos(), callback);
    if (!silentPartitions.get(partition)) {
      awaitedChecks.add(check);
      sendCheck(check, operation);
      return;
    }
    if (inFlightCounts[partition] == 0) {
      sendCheck(check, operation); // Only a probe: no write waits for its answer.
    }
    failCheck(partition, callback);
  }

  void handleTick(long nowNanos) {
    if (awaitedChecks.isEmpty()) {
      return;
    }
    List<Check> overdueChecks =
        awaitedChecks.stream()
            .takeWhile(check -> nowNanos - check.startNanos >= MIN_TIMEOUT_NANOS)
            .filter(check -> nowNanos - check.startNanos >= getTimeoutNanos(check.nodeId))
            .toList();
    for (Check check : overdueChecks) {
      awaitedChecks.remove(check);
      silentPartitions.set(check.partition);
      failCheck(check.partition, check.callback);
    }
  }

  private long getTimeoutNanos(int nodeId) {
    return Math.clamp(
        TIMEOUT_FACTOR * latencyNanosByNode.getOrDefault(nodeId, 0L),
        MIN_TIMEOUT_NANOS,
        MAX_TIMEOUT_NANOS);
  }

  private void sendCheck(Check check, Operation.CheckToken operation) {
    context.counters().increment(Counters.Event.GRANT_CHECKS);
    inFlightCounts[check.partition]++;
    router.sendCheck(
        Objects.requireNonNull(map.findConfig(check.partition)),
        operation,
        result -> handleResult(check, result));
  }

  private void handleResult(Check check, Result result) {
    inFlightCounts[check.partition]--;
    boolean answered = CheckRouter.isAnswer(result);
    if (answered) {
      silentPartitions.clear(check.partition);
      long latencyNanos = context.loop().getNanos() - check.startNanos;
      long smoothedNanos = latencyNanosByNode.getOrDefault(check.nodeId, latencyNanos);
      latencyNanosByNode.put(
          check.nodeId, smoothedNanos + (latencyNanos - smoothedNanos) / SMOOTHING_DIVISOR);
    }
    if (!awaitedChecks.remove(check)) {
      return;
    }
    if (answered) {
      check.callback.accept(result);
    } else {
      failCheck(check.partition, check.callback);
    }
  }

  private void failCheck(int partition, Consumer<Result> callback) {
    context.counters().increment(Counters.Event.GRANT_CHECK_FAILURES);
    callback.accept(
        new Result.Failure(
            ErrorCode.UNAVAILABLE,
            "the write's fence cannot be checked, because its lock's partition %d does not answer"
                .formatted(partition)));
  }
}
