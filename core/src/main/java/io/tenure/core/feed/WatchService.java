package io.tenure.core.feed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.Connection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a node's watches (R14): streams of one partition's changes on request connections, without
 * a batching delay. Without watches it has no timer, and a commit costs it one array read.
 */
public final class WatchService implements CommittedLogs.Listener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int PROGRESS_TICKS = 40;

  /** A watcher that came to a secondary stays this long, because it may not reach the primary. */
  private static final int RETURN_TICKS = 100;

  final NodeContext context;
  final CommittedLogs logs;
  final LogStore store;
  final HistoryChecks history;
  final WatchSender sender;
  private final Set<WatchedPartition> partitions = new LinkedHashSet<>();
  private @Nullable WatchedPartition[] partitionsById = new WatchedPartition[0];
  private boolean tickScheduled;
  private long tickCount;

  public WatchService(NodeContext context, CommittedLogs logs, LogStore store) {
    this.context = context;
    this.logs = logs;
    this.store = store;
    this.history = new HistoryChecks(logs, store);
    this.sender = new WatchSender(context.admission().scheduler());
  }

  /** {@code onSent} runs after each frame that the session sends on {@code connection}. */
  public WatchSession createSession(Connection connection, MemoryAccount memory, Runnable onSent) {
    return new WatchSession(this, connection, memory, onSent);
  }

  @Override
  public void onCommitted(int partition, LogRecord record) {
    WatchedPartition watched = findPartition(partition);
    if (watched != null) {
      watched.publishRecord(record);
    }
  }

  @Override
  public void onLogReset(int partition) {
    WatchedPartition watched = findPartition(partition);
    if (watched != null) {
      watched.endWatches(
          _ -> true, HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0));
    }
  }

  /**
   * A replica that has not applied all that the request names refuses it, so no watch waits ahead
   * of a log.
   */
  FeedNotice answerRequest(FeedSubscribe request) {
    int partition = request.partition();
    FeedNotice answer = history.answerRequest(partition, request.afterIndex());
    long namedIndex =
        Math.max(
            request.lastRecord().index(),
            request.lastIndex() == FeedSubscribe.UNBOUNDED ? 0 : request.lastIndex());
    return answer.kind() == FeedNotice.Kind.SUBSCRIBED
            && namedIndex > logs.getAppliedIndex(partition)
        ? HistoryChecks.createNotice(partition, FeedNotice.Kind.NOT_CURRENT, 0)
        : answer;
  }

  long getReturnTick(int partition) {
    return getPrimaryId(partition) == logs.getNodeId() ? 0 : tickCount + RETURN_TICKS;
  }

  WatchedPartition getOrCreatePartition(int partition) {
    if (partitionsById.length == 0) {
      partitionsById = new WatchedPartition[logs.getMap().getPartitionCount()];
    }
    WatchedPartition watched = partitionsById[partition];
    if (watched == null) {
      watched = new WatchedPartition(this, partition);
      partitionsById[partition] = watched;
      partitions.add(watched);
      scheduleTick();
    }
    return watched;
  }

  void removePartition(WatchedPartition watched) {
    partitionsById[watched.partition] = null;
    partitions.remove(watched);
  }

  private @Nullable WatchedPartition findPartition(int partition) {
    return partition < partitionsById.length ? partitionsById[partition] : null;
  }

  private int getPrimaryId(int partition) {
    return Objects.requireNonNull(logs.getMap().findConfig(partition)).primary().nodeId();
  }

  private void scheduleTick() {
    if (!tickScheduled && !partitions.isEmpty()) {
      tickScheduled = true;
      context.loop().schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    tickCount++;
    List.copyOf(partitions).forEach(this::checkPartition);
    scheduleTick();
  }

  /** A secondary learns of commits later than the primary, so watches return to the primary. */
  private void checkPartition(WatchedPartition watched) {
    int partition = watched.partition;
    if (!history.isCurrent(partition)) {
      onLogReset(partition);
      return;
    }
    int primaryId = getPrimaryId(partition);
    if (primaryId != logs.getNodeId()) {
      watched.endWatches(
          watch -> watch.returnTick <= tickCount,
          HistoryChecks.createNotice(partition, FeedNotice.Kind.MOVED, primaryId));
    }
    if ((tickCount + partition) % PROGRESS_TICKS == 0) {
      watched.pushProgress();
    }
    watched.retryCatchUp();
  }
}
