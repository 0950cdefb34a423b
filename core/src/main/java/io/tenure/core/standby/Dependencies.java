package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Tells a standby's primaries when the records that a copied record depends on have committed at
 * the standby (S2, T10), and answers the same question for the other nodes.
 */
final class Dependencies {
  private static final long QUERY_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The actions that wait for one partition, and the lowest index that its primary was asked for.
   */
  private static final class Wait {
    final Set<Runnable> actions = new LinkedHashSet<>();
    long queriedIndex = Long.MAX_VALUE;
    long queryNanos;
  }

  private final SiteContext context;
  private final long term;
  private final SiteLinks links;
  private final long[] committedIndexes;
  private final Map<Integer, Wait> waitsByPartition = new HashMap<>();

  /** For this node's primaries, the lowest index that each asking node waits for. */
  private final Map<Integer, Map<Connection, Long>> queriesByPartition = new HashMap<>();

  Dependencies(SiteContext context) {
    this.context = context;
    this.term = context.getSite().term();
    this.links = new SiteLinks(context, this::handleFrame);
    this.committedIndexes = new long[context.map().getPartitionCount()];
  }

  SiteLinks getLinks() {
    return links;
  }

  /**
   * Returns whether {@code record} may be appended. Otherwise {@code retry} runs after some
   * progress of the partition that it waits for. The caller also retries periodically, which
   * repeats a lost query.
   */
  boolean checkDependencies(LogRecord record, Runnable retry) {
    boolean satisfied = true;
    for (RecordId dependency : listDependencies(record)) {
      if (committedIndexes[context.checkPartition(dependency.partition())] < dependency.index()) {
        awaitRecord(dependency, retry);
        satisfied = false;
      }
    }
    return satisfied;
  }

  private static List<RecordId> listDependencies(LogRecord record) {
    return switch (TransactionEntry.readEntry(record.openBody())) {
      case TransactionEntry.Decision decision -> decision.intents();
      case TransactionEntry.Commit commit -> List.of(commit.decision());
      case TransactionEntry.Discard discard ->
          discard.deliveries().stream()
              .flatMap(delivery -> delivery.acknowledgements().stream())
              .toList();
      case TransactionEntry.Intent _, TransactionEntry.Abort _ -> List.of();
      case null -> List.of();
    };
  }

  private void awaitRecord(RecordId dependency, Runnable retry) {
    Wait wait = waitsByPartition.computeIfAbsent(dependency.partition(), _ -> new Wait());
    wait.actions.add(retry);
    PartitionConfig config = context.map().findConfig(dependency.partition());
    long nowNanos = context.getNanos();
    if (config == null
        || config.primary().nodeId() == context.self().nodeId()
        || (dependency.index() >= wait.queriedIndex
            && nowNanos - wait.queryNanos < QUERY_RETRY_NANOS)) {
      return;
    }
    SiteLink link = links.findLink(context.map().getNode(config.primary().nodeId()).address());
    if (link != null) {
      wait.queriedIndex = Math.min(wait.queriedIndex, dependency.index());
      wait.queryNanos = nowNanos;
      link.send(new CopyProgress(term, new RecordId(dependency.partition(), wait.queriedIndex)));
    }
  }

  /** Reports that this node's primary of {@code partition} has committed {@code index}. */
  void handleCommit(int partition, long index) {
    Map<Connection, Long> queries = queriesByPartition.getOrDefault(partition, Map.of());
    for (Iterator<Map.Entry<Connection, Long>> iterator = queries.entrySet().iterator();
        iterator.hasNext(); ) {
      Map.Entry<Connection, Long> query = iterator.next();
      if (query.getValue() <= index) {
        query.getKey().send(new CopyProgress(term, new RecordId(partition, index)));
        iterator.remove();
      }
    }
    recordProgress(partition, index);
  }

  void handleQuery(Connection connection, CopyProgress query) {
    int partition = context.checkPartition(query.record().partition());
    if (query.term() != term) {
      return;
    }
    if (committedIndexes[partition] >= query.record().index()) {
      connection.send(new CopyProgress(term, new RecordId(partition, committedIndexes[partition])));
    } else {
      Map<Connection, Long> queries =
          queriesByPartition.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
      queries.keySet().removeIf(asker -> !asker.isOpen());
      queries.merge(connection, query.record().index(), Math::min);
    }
  }

  private void handleFrame(SiteLink link, int type, ByteReader body) {
    if (type == FrameTypes.COPY_PROGRESS) {
      RecordId committed = CopyProgress.decode(body).record();
      recordProgress(context.checkPartition(committed.partition()), committed.index());
    }
  }

  private void recordProgress(int partition, long index) {
    if (index <= committedIndexes[partition]) {
      return;
    }
    committedIndexes[partition] = index;
    Wait wait = waitsByPartition.remove(partition);
    if (wait != null) {
      wait.actions.forEach(Runnable::run);
    }
  }
}
