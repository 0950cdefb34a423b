package io.tenure.core.standby;

import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** A node's sessions with the nodes of a standby, and the memory that they share. */
final class CopySource {
  /** An empty standby gets a snapshot instead of more records than this. */
  static final long MAX_INITIAL_RECORDS = 10_000;

  /** Beyond this, a standby that is behind reads its records from the store. */
  private static final long MAX_BUFFERED_BYTES = 16 << 20;

  /** Approximates the heap of a record beyond its bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 80;

  private final SiteContext context;
  private final BiConsumer<Connection, CopyProgress> progressHandler;
  private final Set<SourceSession> sessions = new LinkedHashSet<>();

  /** A partition has several while a deposed primary of the standby does not know that yet. */
  private final Map<Integer, List<SourceSubscription>> subscriptionsByPartition = new HashMap<>();

  private long bufferedBytes;

  CopySource(SiteContext context, BiConsumer<Connection, CopyProgress> progressHandler) {
    this.context = context;
    this.progressHandler = progressHandler;
  }

  SourceSession startSession(Connection connection) {
    SourceSession session = new SourceSession(context, this, connection);
    sessions.add(session);
    return session;
  }

  void removeSession(SourceSession session) {
    sessions.remove(session);
  }

  void handleProgressQuery(Connection connection, CopyProgress query) {
    progressHandler.accept(connection, query);
  }

  void addSubscription(SourceSubscription subscription) {
    subscriptionsByPartition
        .computeIfAbsent(subscription.partition, _ -> new ArrayList<>(1))
        .add(subscription);
  }

  void removeSubscription(SourceSubscription subscription) {
    subscriptionsByPartition.computeIfPresent(
        subscription.partition,
        (_, subscriptions) ->
            subscriptions.remove(subscription) && subscriptions.isEmpty() ? null : subscriptions);
  }

  void handleCommit(int partition, LogRecord record) {
    if (subscriptionsByPartition.isEmpty()) {
      return;
    }
    List<SourceSubscription> subscriptions =
        subscriptionsByPartition.getOrDefault(partition, List.of());
    for (int i = 0; i < subscriptions.size(); i++) {
      subscriptions.get(i).addCommittedRecord(record);
    }
  }

  void handleTick(long nowNanos) {
    if (!sessions.isEmpty()) {
      List.copyOf(sessions).forEach(session -> session.handleTick(nowNanos));
    }
  }

  void endStaleSubscriptions() {
    sessions.forEach(SourceSession::endStaleSubscriptions);
  }

  boolean tryBuffer(int recordBytes) {
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      return false;
    }
    forceBuffer(recordBytes);
    return true;
  }

  void forceBuffer(int recordBytes) {
    bufferedBytes += recordBytes + RECORD_OVERHEAD_BYTES;
  }

  void releaseBuffer(int recordBytes) {
    bufferedBytes -= recordBytes + RECORD_OVERHEAD_BYTES;
  }
}
