package io.tenure.core.standby;

import io.tenure.core.replication.Primary;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.MapRequest;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Serves one connection of a standby's node. It sends the records of all its subscriptions together
 * once per tick, which keeps the cost per record low and lets them compress.
 */
final class SourceSession implements ConnectionHandler {
  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_WINDOW_BYTES = 64 << 20;
  private static final int MAX_READS = 4;

  private final SiteContext context;
  private final CopySource source;
  private final Connection connection;
  private final Map<Integer, SourceSubscription> subscriptionsByPartition = new LinkedHashMap<>();

  /** The subscriptions with something to send, in the order of their turns. */
  private final LinkedHashSet<SourceSubscription> dueSubscriptions = new LinkedHashSet<>();

  private List<CopyBatch.Entry> entries = new ArrayList<>();
  private long unacknowledgedBytes;
  private int windowBytes;
  private int readCount;
  private long lastSendNanos;
  private long lastReceiveNanos;
  private boolean flushDeferred;

  SourceSession(SiteContext context, CopySource source, Connection connection) {
    this.context = context;
    this.source = source;
    this.connection = connection;
    this.lastReceiveNanos = context.getNanos();
    this.lastSendNanos = lastReceiveNanos - HEARTBEAT_NANOS;
  }

  CopySource getSource() {
    return source;
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    lastReceiveNanos = context.getNanos();
    switch (type) {
      case FrameTypes.COPY_REQUEST -> handleRequest(CopyRequest.decode(body));
      case FrameTypes.COPY_PROGRESS ->
          source.handleProgressQuery(connection, CopyProgress.decode(body));
      case FrameTypes.MAP_REQUEST -> {
        long knownVersion = MapRequest.decode(body).knownVersion();
        if (knownVersion < context.map().getVersion()) {
          connection.send(context.map().createUpdate(knownVersion));
        }
      }
      default ->
          throw new MalformedDataException(
              "frame type %d is not expected on a standby's connection".formatted(type));
    }
  }

  private void handleRequest(CopyRequest request) {
    windowBytes = Math.min(request.windowBytes(), MAX_WINDOW_BYTES);
    for (CopyRequest.Acknowledgement acknowledgement : request.acknowledgements()) {
      SourceSubscription subscription = subscriptionsByPartition.get(acknowledgement.partition());
      if (subscription != null && subscription.id == acknowledgement.id()) {
        subscription.handleAcknowledgement(acknowledgement);
      }
    }
    request.subscriptions().forEach(this::startSubscription);
  }

  private void startSubscription(CopyRequest.Subscription request) {
    int partition = context.checkPartition(request.partition());
    SourceSubscription replaced = subscriptionsByPartition.get(partition);
    if (replaced != null) {
      removeSubscription(replaced);
    }
    Primary primary = context.findPrimary(partition);
    if (primary == null
        || context.getSite().isStandby()
        || !context.getSite().isPaired()
        || primary.getMembership().getConfig().primaryEpoch() != request.primaryEpoch()
        || !primary.isEstablished()
        || primary.getLog().getState().getAgesIndex() == 0
        || (!request.needsSnapshot()
            && request.position().index() > primary.getLog().getAppliedIndex())) {
      addRefusal(partition, request.id(), CopyBatch.Status.REFUSED, 0);
    } else if (request.needsSnapshot() || isSnapshotPreferred(request, primary)) {
      holdRecords(primary);
      addRefusal(
          partition, request.id(), CopyBatch.Status.SNAPSHOT, primary.getLog().getAppliedIndex());
    } else {
      SourceSubscription subscription = new SourceSubscription(context, this, primary, request);
      subscriptionsByPartition.put(partition, subscription);
      source.addSubscription(subscription);
      subscription.start(request.position());
    }
  }

  /** An empty standby can be promoted sooner if it gets the state first, and the history later. */
  private boolean isSnapshotPreferred(CopyRequest.Subscription request, Primary primary) {
    return request.position().index() == 0
        && (context.store().getFirstIndex(request.partition()) > 1
            || context
                    .store()
                    .countRecords(request.partition(), 0, primary.getLog().getAppliedIndex())
                > CopySource.MAX_INITIAL_RECORDS);
  }

  /** The standby repeats its subscription during the download, which continues the same hold. */
  void holdRecords(Primary primary) {
    long heldIndex = primary.getStandbyHoldIndex();
    boolean effective =
        heldIndex != LogStore.NO_HOLD
            && heldIndex + 1 >= context.store().getFirstIndex(primary.getLog().getPartition());
    primary.holdRecordsForStandby(effective ? heldIndex : primary.getLog().getAppliedIndex());
  }

  void endSubscription(SourceSubscription subscription, CopyBatch.Status status) {
    removeSubscription(subscription);
    addRefusal(subscription.partition, subscription.id, status, subscription.getCommitIndex());
  }

  private void addRefusal(int partition, long id, CopyBatch.Status status, long commitIndex) {
    entries.add(CopyBatch.Entry.createRefusal(partition, id, status, commitIndex));
    deferFlush();
  }

  private void removeSubscription(SourceSubscription subscription) {
    subscriptionsByPartition.remove(subscription.partition);
    dueSubscriptions.remove(subscription);
    source.removeSubscription(subscription);
    subscription.close();
  }

  /** Gives {@code subscription} a turn at the next tick, or if {@code prompt} in this iteration. */
  void requestFlush(SourceSubscription subscription, boolean prompt) {
    dueSubscriptions.add(subscription);
    if (prompt) {
      deferFlush();
    }
  }

  boolean hasWindow() {
    return unacknowledgedBytes < windowBytes;
  }

  void addUnacknowledgedBytes(int byteCount) {
    unacknowledgedBytes += byteCount;
  }

  boolean tryStartRead() {
    if (readCount == MAX_READS) {
      return false;
    }
    readCount++;
    return true;
  }

  void endRead() {
    readCount--;
    deferFlush();
  }

  void handleTick(long nowNanos) {
    if (nowNanos - lastReceiveNanos > SILENCE_TIMEOUT_NANOS) {
      close();
      return;
    }
    flushRecords();
    if (nowNanos - lastSendNanos >= HEARTBEAT_NANOS && connection.isWritable()) {
      sendEntries();
    }
  }

  /** Ends the subscriptions whose primary has lost its role. */
  void endStaleSubscriptions() {
    for (SourceSubscription subscription : List.copyOf(subscriptionsByPartition.values())) {
      if (!subscription.hasPrimary() || !context.getSite().isPaired()) {
        endSubscription(subscription, CopyBatch.Status.REFUSED);
      }
    }
  }

  private void deferFlush() {
    if (!flushDeferred) {
      flushDeferred = true;
      context
          .node()
          .loop()
          .defer(
              () -> {
                flushDeferred = false;
                flushRecords();
              });
    }
  }

  private void flushRecords() {
    int byteCount = 0;
    // The loop ends after a whole round of turns in which no subscription could send.
    for (int idleCount = 0; idleCount < dueSubscriptions.size() && connection.isWritable(); ) {
      SourceSubscription subscription = dueSubscriptions.removeFirst();
      if (!subscription.hasPrimary()) {
        endSubscription(subscription, CopyBatch.Status.REFUSED);
        continue;
      }
      CopyBatch.Entry entry = subscription.takeEntry();
      if (subscription.isBehind()) {
        dueSubscriptions.add(subscription);
        idleCount = entry == null ? idleCount + 1 : 0;
      }
      if (entry != null) {
        entries.add(entry);
        for (LogRecord record : entry.records()) {
          byteCount += record.getSize();
        }
      }
      if (byteCount >= SourceSubscription.MAX_ENTRY_BYTES) {
        sendEntries();
        byteCount = 0;
      }
    }
    if (!entries.isEmpty()) {
      sendEntries();
    }
  }

  private void sendEntries() {
    connection.send(new CopyBatch(context.map().getVersion(), entries));
    entries = new ArrayList<>();
    lastSendNanos = context.getNanos();
  }

  @Override
  public void onWritable() {
    deferFlush();
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    close();
  }

  private void close() {
    connection.close();
    List.copyOf(subscriptionsByPartition.values()).forEach(this::removeSubscription);
    source.removeSession(this);
  }
}
