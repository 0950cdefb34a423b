package io.tenure.core.feed;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.AuditLog;
import io.tenure.protocol.access.Permission;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.feed.WatchClose;
import io.tenure.protocol.feed.WatchNotice;
import io.tenure.protocol.feed.WatchOpen;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.feed.WatchRefusal;
import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The watch streams of one client connection. */
public final class WatchSession {
  /** The approximate heap of a queued push, without its changes. */
  private static final int PUSH_BYTES = 64;

  private final WatchService service;
  private final Connection connection;
  private final MemoryAccount memory;
  private final Runnable onSent;
  private final Map<Integer, Watch> watchesByStreamId = new LinkedHashMap<>();
  private long outboxBytes;

  /** {@code onSent} runs after each frame, to charge the connection's output. */
  WatchSession(WatchService service, Connection connection, MemoryAccount memory, Runnable onSent) {
    this.service = service;
    this.connection = connection;
    this.memory = memory;
    this.onSent = onSent;
  }

  /** Handles {@code WATCH_OPEN} or {@code WATCH_CLOSE}. */
  public void handleFrame(int type, ByteReader body) {
    if (type == FrameTypes.WATCH_OPEN) {
      openStream(WatchOpen.decode(body));
      return;
    }
    Watch watch = watchesByStreamId.get(WatchClose.decode(body).streamId());
    if (watch != null) {
      watch.partition.removeWatch(watch);
    }
  }

  public void handleClose() {
    List.copyOf(watchesByStreamId.values()).forEach(watch -> watch.partition.removeWatch(watch));
  }

  private void openStream(WatchOpen request) {
    int streamId = request.streamId();
    FeedSubscribe subscription = request.subscription();
    int partition = request.filter().findPartition(service.logs.getMap().getPartitionCount());
    if (partition < 0
        || (subscription != null && subscription.partition() != partition)
        || watchesByStreamId.containsKey(streamId)) {
      throw new MalformedDataException(
          "watch stream %d is already open, or its filter does not select its partition"
              .formatted(streamId));
    }
    WatchRefusal refusal = findRefusal(request);
    if (refusal != null) {
      sendFrame(refusal);
      return;
    }
    int byteCount = Watch.estimateBytes(request.filter());
    if (subscription == null) {
      memory.charge(byteCount);
      service.history.confirmCommitIndex(
          partition,
          notice -> {
            memory.release(byteCount);
            sendFrame(new WatchNotice(streamId, notice));
          });
      return;
    }
    FeedSubscribe served = service.history.skipChangelessRecords(subscription);
    FeedNotice answer = service.answerRequest(served);
    sendFrame(new WatchNotice(streamId, answer));
    if (answer.kind() == FeedNotice.Kind.SUBSCRIBED) {
      memory.charge(byteCount);
      Watch watch = new Watch(this, request, served, service.getOrCreatePartition(partition));
      watchesByStreamId.put(streamId, watch);
      LogPosition start = served.lastRecord();
      if (served.afterIndex() > subscription.afterIndex()) {
        watch.partition.queuePush(
            watch, WatchGroup.Changes.createEmpty(start.index(), start.primaryEpoch()), 1);
      }
      watch.partition.addWatch(watch, start);
    }
  }

  /** A change of the principal's permissions closes the connection, so one check suffices. */
  private @Nullable WatchRefusal findRefusal(WatchOpen request) {
    FeedFilter filter = request.filter();
    byte[] name = filter.encodePrefix();
    Principal principal = Principal.getPeer(connection);
    if (!principal.hasPermission(Permission.READ, name)
        && !(filter.hasOnlyLockKinds() && principal.hasPermission(Permission.LOCK, name))) {
      return new WatchRefusal(
          request.streamId(),
          ErrorCode.NOT_AUTHORIZED,
          AuditLog.recordDenial(connection, principal.describeDenial(Permission.READ, name)));
    }
    if (service.logs.getMap().getMode().isRestoring()) {
      return new WatchRefusal(
          request.streamId(), ErrorCode.UNAVAILABLE, "the cluster's restore is incomplete");
    }
    return memory.canCharge(Watch.estimateBytes(filter))
        ? null
        : new WatchRefusal(
            request.streamId(), ErrorCode.OVERLOADED, memory.createRefusal("a watch").message());
  }

  void removeWatch(Watch watch) {
    watchesByStreamId.remove(watch.streamId);
    memory.release(Watch.estimateBytes(watch.filter));
  }

  /**
   * Returns whether the client reads, and has memory for {@code byteCount} more bytes of changes.
   */
  boolean hasRoom(int byteCount) {
    return outboxBytes + connection.getQueuedBytes() <= Connection.WRITABLE_LIMIT_BYTES
        && memory.canCharge(PUSH_BYTES + byteCount);
  }

  WatchPush createPush(int streamId, WatchGroup.Changes changes) {
    outboxBytes += PUSH_BYTES + changes.countBytes();
    memory.charge(PUSH_BYTES + changes.countBytes());
    return new WatchPush(
        streamId, changes.index(), changes.primaryEpoch(), changes.count(), changes.encoded());
  }

  void sendQueuedFrame(Message frame) {
    if (frame instanceof WatchPush push) {
      outboxBytes -= PUSH_BYTES + push.changes().payload().length;
      memory.release(PUSH_BYTES + push.changes().payload().length);
    }
    sendFrame(frame);
  }

  private void sendFrame(Message frame) {
    connection.send(frame);
    onSent.run();
  }
}
