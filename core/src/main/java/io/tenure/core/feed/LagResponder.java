package io.tenure.core.feed;

import io.tenure.core.store.LogStore;
import io.tenure.protocol.feed.LagReply;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Answers the lag requests of one stream. A reply has no key or value, so it needs no permission.
 */
final class LagResponder {
  private final CommittedLogs logs;
  private final LogStore store;
  private final HistoryChecks history;
  private final Connection connection;
  private int pendingReadCount;

  LagResponder(CommittedLogs logs, LogStore store, HistoryChecks history, Connection connection) {
    this.logs = logs;
    this.store = store;
    this.history = history;
    this.connection = connection;
  }

  void handleRequest(LagRequest request) {
    int partition = request.partition();
    if (partition >= logs.getMap().getPartitionCount()) {
      throw new MalformedDataException(
          "partition is %d; the cluster has %d partitions"
              .formatted(partition, logs.getMap().getPartitionCount()));
    }
    if (pendingReadCount == LagRequest.MAX_PENDING || !connection.isWritable()) {
      throw new MalformedDataException(
          "more than %d lag requests are pending".formatted(LagRequest.MAX_PENDING));
    }
    LogPosition lastRecord = request.lastRecord();
    LagReply.Status status = classifyRequest(request);
    if (status != LagReply.Status.RETAINED || !history.mayBeLost(partition, lastRecord.index())) {
      measureLag(request, status);
      return;
    }
    pendingReadCount++;
    store.read(
        partition,
        lastRecord.index(),
        lastRecord.index(),
        1,
        stored -> {
          pendingReadCount--;
          measureLag(
              request,
              !stored.isEmpty() && HistoryChecks.isOtherRecord(stored.getFirst(), lastRecord)
                  ? LagReply.Status.HISTORY_REPLACED
                  : classifyRequest(request));
        });
  }

  private void measureLag(LagRequest request, LagReply.Status status) {
    int partition = request.partition();
    long afterIndex =
        Math.max(
            history.skipChangelessRecords(request).afterIndex(),
            store.getFirstIndex(partition) - 1);
    long appliedIndex = logs.getAppliedIndex(partition);
    long recordCount =
        logs.isCurrent(partition) && afterIndex < appliedIndex
            ? store.countRecords(partition, afterIndex, appliedIndex)
            : 0;
    if (recordCount == 0) {
      sendReply(request, status, 0, 0);
    } else if (!request.exactAge()) {
      sendReply(
          request, status, recordCount, store.getAgeBound(partition, afterIndex + 1).toMillis());
    } else {
      long nowMicros = logs.getTimeMicros(partition);
      pendingReadCount++;
      store.read(
          partition,
          afterIndex + 1,
          afterIndex + 1,
          1,
          records -> {
            pendingReadCount--;
            long ageMicros =
                records.isEmpty() ? 0 : Math.max(0, nowMicros - records.getFirst().getTimeMicros());
            sendReply(
                request,
                records.isEmpty() && status == LagReply.Status.RETAINED
                    ? classifyRequest(request)
                    : status,
                recordCount,
                TimeUnit.MICROSECONDS.toMillis(ageMicros));
          });
    }
  }

  private LagReply.Status classifyRequest(LagRequest request) {
    int partition = request.partition();
    PartitionConfig config = logs.getMap().findConfig(partition);
    if (config == null) {
      return LagReply.Status.NOT_CURRENT;
    }
    if (request.afterIndex() < config.generationIndex()) {
      return LagReply.Status.HISTORY_REPLACED;
    }
    long afterIndex = history.skipChangelessRecords(request).afterIndex();
    if (afterIndex < store.getFirstIndex(partition) - 1) {
      return history.awaitsRepair(partition, afterIndex)
          ? LagReply.Status.NOT_CURRENT
          : LagReply.Status.HISTORY_MISSING;
    }
    return logs.isCurrent(partition) ? LagReply.Status.RETAINED : LagReply.Status.NOT_CURRENT;
  }

  /** Below the floor no reader waits for a replica that is out of sync. */
  private List<Integer> listPossibleHolders(int partition) {
    PartitionConfig config = Objects.requireNonNull(logs.getMap().findConfig(partition));
    return logs.getHistoryFloor(partition) == 0
        ? config.assigned()
        : config.inSync().stream().map(Member::nodeId).toList();
  }

  private void sendReply(
      LagRequest request, LagReply.Status status, long recordCount, long ageMillis) {
    List<Integer> assignedNodeIds =
        status == LagReply.Status.HISTORY_MISSING
            ? listPossibleHolders(request.partition())
            : List.of();
    connection.send(
        new LagReply(
            request,
            status,
            recordCount,
            ageMillis,
            store.estimateRetention().toMillis(),
            assignedNodeIds));
  }
}
