package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * One reader's connection, with the frames that wait for their encoding or for room in the socket.
 */
final class FeedStream {
  final int id;
  final Map<Integer, Subscription> subscriptionsByPartition = new HashMap<>();

  /** The subscriptions that wait for a read, in round-robin order. */
  final SequencedSet<Subscription> backlog = new LinkedHashSet<>();

  int pendingReadBytes;

  private final NodeContext context;
  private final SendPacer pacer;
  private final Connection connection;
  private final ArrayDeque<OutputFrame> queue = new ArrayDeque<>();
  private FeedOpen reader = new FeedOpen(0, FeedFilter.ALL);
  private int queuedNoticeCount;
  private long queuedBacklogBytes;
  private long lastSendNanos;

  FeedStream(NodeContext context, SendPacer pacer, int id, Connection connection) {
    this.pacer = pacer;
    this.context = context;
    this.id = id;
    this.connection = connection;
  }

  void setReader(FeedOpen reader) {
    this.reader = reader;
  }

  FeedFilter getFilter() {
    return reader.filter();
  }

  int getReaderId() {
    return reader.readerId();
  }

  int getQueuedNoticeCount() {
    return queuedNoticeCount;
  }

  long getQueuedBacklogBytes() {
    return queuedBacklogBytes;
  }

  boolean isWritable() {
    return connection.isWritable();
  }

  void addNotice(FeedNotice notice) {
    OutputFrame frame = new OutputFrame(false);
    frame.message = notice;
    queuedNoticeCount++;
    queue.add(frame);
    sendQueuedFrames();
  }

  void addPendingFrame(OutputFrame frame) {
    queue.add(frame);
  }

  void addEncodedFrame(OutputFrame frame) {
    addPendingFrame(frame);
    onEncoded(frame);
  }

  void onEncoded(OutputFrame frame) {
    if (!frame.shared) {
      queuedBacklogBytes += frame.getRetainedBytes();
      sendQueuedFrames();
    } else {
      pacer.scheduleSend(this);
    }
  }

  void sendQueuedFrames() {
    for (OutputFrame frame = queue.peek();
        frame != null && frame.message != null && connection.isWritable();
        frame = queue.peek()) {
      queue.remove();
      if (frame.message instanceof EncodedFrame) {
        queuedBacklogBytes -= frame.shared ? 0 : frame.getRetainedBytes();
        context.counters().add(Counters.Event.FEED_BYTES_SENT, frame.payloadBytes);
      } else {
        queuedNoticeCount--;
      }
      sendMessage(frame.message);
    }
  }

  void sendHeartbeatIfIdle() {
    if (context.loop().getNanos() - lastSendNanos >= FeedOpen.HEARTBEAT_INTERVAL_NANOS
        && connection.isWritable()) {
      sendMessage(FeedChanges.EMPTY);
    }
  }

  private void sendMessage(Message message) {
    connection.send(message);
    lastSendNanos = context.loop().getNanos();
  }

  /** Returns whether the oldest queued shared frame was encoded before {@code encoderOffset}. */
  boolean hasSharedFrameBefore(long encoderOffset) {
    for (OutputFrame frame : queue) {
      if (frame.shared) {
        return frame.message != null && frame.encoderOffset < encoderOffset;
      }
    }
    return false;
  }

  /** Removes the queued shared frames and returns them in order. */
  List<OutputFrame> dropSharedFrames() {
    List<OutputFrame> dropped = queue.stream().filter(frame -> frame.shared).toList();
    queue.removeIf(frame -> frame.shared);
    return dropped;
  }
}
