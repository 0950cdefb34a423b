package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.fence.GrantQueries;
import io.tenure.core.state.GrantChecker;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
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
import org.jspecify.annotations.Nullable;

/**
 * Runs the grant checks of this node's fenced writes (R18): as a round of {@link GrantQueries}, and
 * as a confirmed read if that proves nothing or is overdue.
 *
 * <p>Requests wait behind a check, so it has a short timeout, after which checks of that partition
 * fail at once until it answers again. The timeouts affect only availability.
 */
final class GrantChecks implements GrantChecker {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A timeout is this multiple of the smoothed latency of checks at the lock's node. */
  private static final int TIMEOUT_FACTOR = 3;

  private static final int SMOOTHING_DIVISOR = 4;

  /** A round of queries is overdue after this multiple, and no sooner than the minimum. */
  private static final int OVERDUE_FACTOR = 2;

  private static final long MIN_OVERDUE_NANOS = MIN_TIMEOUT_NANOS / 2;

  /** The first of its round and its confirmed read that proves anything decides a check. */
  private final class Check implements GrantQueries.Listener {
    final int partition;
    final int nodeId;
    final Operation.CheckToken operation;
    final long startNanos = context.loop().getNanos();
    final Consumer<Result> callback;
    GrantQueries.@Nullable Round round;
    boolean readStarted;
    boolean ended;

    Check(PartitionConfig config, Operation.CheckToken operation, Consumer<Result> callback) {
      this.partition = config.partition();
      this.nodeId = config.primary().nodeId();
      this.operation = operation;
      this.callback = callback;
    }

    @Override
    public void onRoundEnded(boolean confirmed) {
      if (confirmed) {
        handleResult(this, new Result.LockGranted(operation.token(), LeaseIds.NONE, 0));
      } else {
        startConfirmedRead(this);
      }
    }
  }

  private final NodeContext context;
  private final Member self;
  private final ClusterMap map;
  private final GrantQueries queries;
  private final CheckRouter router;

  /** The checks whose callbacks have not run, oldest first. */
  private final Set<Check> awaitedChecks = new LinkedHashSet<>();

  /** The partitions that have not answered since a check timed out. */
  private final BitSet silentPartitions = new BitSet();

  /** For each partition, the number of checks in flight, including those that have timed out. */
  private final int[] inFlightCounts;

  private final Map<Integer, Long> latencyNanosByNode = new HashMap<>();

  GrantChecks(NodeContext context, Member self, Replicas replicas, PrimaryReader reader) {
    this.context = context;
    this.self = self;
    this.map = replicas.getMap();
    this.queries = new GrantQueries(context, self, map, replicas.getPeers(), replicas::findReplica);
    replicas.getPeers().setGrantHandler(queries);
    this.router = new CheckRouter(self, map, reader);
    this.inFlightCounts = new int[map.getPartitionCount()];
  }

  GrantQueries getQueries() {
    return queries;
  }

  @Override
  public void checkGrant(int partition, Operation.CheckToken operation, Consumer<Result> callback) {
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      failCheck(partition, callback);
      return;
    }
    Check check = new Check(config, operation, callback);
    if (!silentPartitions.get(partition)) {
      awaitedChecks.add(check);
      sendCheck(check, config);
      return;
    }
    if (inFlightCounts[partition] == 0) {
      sendCheck(check, config); // Only a probe: no write waits for its answer.
    }
    failCheck(partition, callback);
  }

  void handleTick(long nowNanos) {
    queries.handleTick(nowNanos);
    if (awaitedChecks.isEmpty()) {
      return;
    }
    List<Check> oldChecks =
        awaitedChecks.stream()
            .takeWhile(check -> nowNanos - check.startNanos >= MIN_OVERDUE_NANOS)
            .toList();
    for (Check check : oldChecks) {
      long ageNanos = nowNanos - check.startNanos;
      long latencyNanos = latencyNanosByNode.getOrDefault(check.nodeId, 0L);
      boolean timedOut =
          ageNanos
              >= Math.clamp(TIMEOUT_FACTOR * latencyNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
      if (check.round != null
          && !check.readStarted
          && (timedOut || ageNanos >= OVERDUE_FACTOR * latencyNanos)) {
        check.round.markOverdue();
        startConfirmedRead(check);
      }
      if (timedOut && awaitedChecks.remove(check)) {
        silentPartitions.set(check.partition);
        failCheck(check.partition, check.callback);
      }
    }
  }

  private void sendCheck(Check check, PartitionConfig config) {
    context.counters().increment(Counters.Event.GRANT_CHECKS);
    inFlightCounts[check.partition]++;
    check.round = queries.startRound(config, check.operation, check);
    if (check.round == null
        || check.round.hasSilentMember()
        || silentPartitions.get(check.partition)) {
      startConfirmedRead(check);
    }
  }

  /** Asks the lock's primary, which confirms its role before it answers. */
  private void startConfirmedRead(Check check) {
    if (check.readStarted) {
      return;
    }
    check.readStarted = true;
    if (check.nodeId != self.nodeId()) {
      context.counters().increment(Counters.Event.GRANT_CHECK_FALLBACKS);
    }
    router.sendCheck(
        Objects.requireNonNull(map.findConfig(check.partition)),
        check.operation,
        result -> handleResult(check, result));
  }

  private void handleResult(Check check, Result result) {
    if (check.ended) {
      return;
    }
    check.ended = true;
    if (check.round != null) {
      check.round.cancel();
    }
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
