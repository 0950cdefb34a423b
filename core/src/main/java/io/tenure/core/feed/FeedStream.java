package io.tenure.core.feed;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.FeedOpen;
import io.tenure.protocol.feed.FeedSubscribe;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * One reader's connection, with the frames that wait for their encoding or for room in the socket.
 */
final class FeedStream {
  /** The approximate heap of an idle stream with its socket. */
  static final int BYTES = 16 << 10;

  /**
   * A stream that holds more than its share of scarce memory is closed if it sends nothing for this
   * long.
   */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  final int id;
  final Map<Integer, Subscription> subscriptionsByPartition = new HashMap<>();

  /** The subscriptions that wait for a read, oldest first. */
  final NavigableSet<Subscription> backlog = new TreeSet<>(Subscription.OLDEST_FIRST);

  /** The requests that wait for a step of {@link StreamSteps}. */
  final ArrayDeque<FeedSubscribe> requests = new ArrayDeque<>(0);

  /** Whether the connection has ended, and the subscriptions are being removed. */
  boolean closing;

  int pendingReadBytes;

  /** About how many records the reader lacks in the partitions in which it is behind. */
  long backlogRecordCount;

  long progressTick;
  long countTick;

  private final NodeContext context;
  private final MemoryAccount memory;
  private final ExcessOutput excessOutput;
  private final Connection connection;
  private final ArrayDeque<OutputFrame> queue = new ArrayDeque<>();
  private FeedOpen reader = new FeedOpen(0, FeedFilter.ALL);
  private int queuedNoticeCount;
  private long queuedBacklogBytes;
  private long lastSendNanos;
  private long chargedBytes;
  private long excessBytes;
  private boolean closed;

  FeedStream(
      NodeContext context,
      MemoryAccount memory,
      ExcessOutput excessOutput,
      int id,
      Connection connection) {
    this.excessOutput = excessOutput;
    this.memory = memory;
    this.context = context;
    this.id = id;
    this.connection = connection;
  }

  void countBacklog(CommittedLogs logs) {
    backlogRecordCount = 0;
    for (Subscription subscription : backlog) {
      backlogRecordCount +=
          logs.getAppliedIndex(subscription.feed.partition) - subscription.queuedIndex;
    }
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
    return !closing && connection.isWritable();
  }

  /** Returns whether everything that the reader lacks has been passed to the socket. */
  boolean isDrained() {
    return queue.isEmpty() && backlog.isEmpty() && pendingReadBytes == 0 && connection.isWritable();
  }

  void addNotice(Message notice) {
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
      updateCharge();
      sendQueuedFrames();
    }
  }

  /** Returns whether a live frame waits for this stream's turn. */
  boolean hasEncodedFrame() {
    return !queue.isEmpty() && queue.element().message != null;
  }

  boolean hasMemory() {
    return memory.canCharge(0);
  }

  /** Returns the unused part of the share, which is unlimited without pressure. */
  long computeAvailableBytes() {
    return memory.computeAvailableBytes();
  }

  /** Returns whether the stream has a pending read or unsent output of its own. */
  boolean hasPendingOutput() {
    return pendingReadBytes > 0 || queuedBacklogBytes > 0 || connection.getQueuedBytes() > 0;
  }

  /** Returns whether a record of {@code recordBytes} fits the share or the principal's excess. */
  boolean hasMemoryForRecord(int recordBytes) {
    return memory.canCharge(recordBytes) || excessOutput.isBelowLimit();
  }

  boolean canAddSubscription() {
    updateCharge();
    return memory.canCharge(getSubscriptionBytes());
  }

  private int getSubscriptionBytes() {
    return Subscription.BYTES + getFilter().prefix().length();
  }

  /** Charges what only this stream holds. Shared frames are bounded for the whole node. */
  void updateCharge() {
    long outputBytes = queuedBacklogBytes + connection.getQueuedBytes();
    long byteCount =
        closed
            ? 0
            : BYTES
                + (long) (subscriptionsByPartition.size() + requests.size())
                    * getSubscriptionBytes()
                + pendingReadBytes
                + outputBytes;
    memory.charge(byteCount - chargedBytes);
    chargedBytes = byteCount;
    long newExcessBytes = closed || hasMemory() ? 0 : outputBytes;
    excessOutput.addBytes(newExcessBytes - excessBytes);
    excessBytes = newExcessBytes;
  }

  boolean isStalledOverShare() {
    return !hasMemory()
        && connection.getQueuedBytes() > 0
        && context.loop().getNanos() - lastSendNanos > MAX_STALL_NANOS;
  }

  /**
   * Tells the reader which limit it has met. It resumes from its position on another connection.
   */
  void refuseForMemory() {
    connection.send(
        new Refusal(ErrorCode.OVERLOADED, memory.createRefusal("a feed stream").message()));
    connection.close();
  }

  void releaseMemory() {
    closed = true;
    updateCharge();
  }

  void sendQueuedFrames() {
    for (OutputFrame frame = queue.peek();
        frame != null && frame.message != null && canSend() && canCopy(frame);
        frame = queue.peek()) {
      queue.remove();
      if (frame.message instanceof EncodedFrame) {
        queuedBacklogBytes -= frame.shared ? 0 : frame.getRetainedBytes();
        context.counters().add(Counters.Event.FEED_BYTES_SENT, frame.payloadBytes);
      } else {
        queuedNoticeCount--;
      }
      sendMessage(frame.message);
      updateCharge();
    }
  }

  /** A reader that keeps up is served also when memory is scarce, one frame at a time. */
  private boolean canSend() {
    return connection.isWritable() && (hasMemory() || connection.getQueuedBytes() == 0);
  }

  /**
   * A shared frame is not charged until a connection copies it, so the streams that it would take
   * over their share must take turns. One with backlog frames behind it would wait for its own
   * excess.
   */
  private boolean canCopy(OutputFrame frame) {
    return !frame.shared
        || frame.payloadBytes <= BYTES
        || memory.canCharge(frame.payloadBytes)
        || (memory.canChargeReserve(0) && (queuedBacklogBytes > 0 || excessOutput.isBelowLimit()));
  }

  void sendHeartbeatIfIdle() {
    if (context.loop().getNanos() - lastSendNanos >= FeedOpen.HEARTBEAT_INTERVAL_NANOS
        && canSend()) {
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
