package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.VirtualConnection;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A virtual connection of a {@link Multiplexer}. Its queued bytes are its own frames that wait for
 * the shared connection, so one channel's backlog makes no other one unwritable.
 *
 * <p>A channel that a {@link ChannelStart} opened is a <em>single call</em> until it is kept. Each
 * end releases it with the call's answer, and its handler then gets {@code onClose}. The opener
 * keeps it by a second start. Any frame of the acceptor but a small answer keeps it at both ends.
 */
public final class Channel implements VirtualConnection {
  /** A backlog beyond this closes the channel. Handlers stop sending far below it. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  /** Closing discards a backlog beyond this. */
  private static final int MAX_FINAL_BYTES = 4 << 10;

  /**
   * A larger call or answer keeps the channel, so that the session's debt in the fair queues lasts
   * until the caller's next call.
   */
  public static final int MAX_SINGLE_CALL_BYTES = 4 << 10;

  private enum Lifetime {
    /** The opener has sent no frame yet. */
    AWAITING_CALL,
    AWAITING_ANSWER,
    ANSWERED,
    UNTIL_CLOSED
  }

  final long id;
  final int credentialIndex;

  private final Multiplexer multiplexer;
  private final Principal principal;
  private final String peerAddress;

  /** Null unless a {@link ChannelStart} opened the channel. */
  private @Nullable ChannelStart start;

  private boolean opener;
  private Lifetime lifetime = Lifetime.UNTIL_CLOSED;
  private @Nullable Runnable keepListener;
  private @Nullable Runnable sendListener;

  /** Null once no further event may be delivered. */
  private @Nullable ConnectionHandler handler;

  /** Null unless the channel waits for its turn in the multiplexer. */
  private @Nullable ArrayDeque<EncodedFrame> backlog;

  private int queuedBytes;
  private int deficitBytes;
  private int maxInboundFrameBytes = MAX_FRAME_BYTES;
  private boolean open = true;

  Channel(
      Multiplexer multiplexer,
      long id,
      int credentialIndex,
      Principal principal,
      String peerAddress) {
    this.credentialIndex = credentialIndex;
    this.multiplexer = multiplexer;
    this.id = id;
    this.principal = principal;
    this.peerAddress = peerAddress;
  }

  /** Makes the new channel a single call. */
  void markStarted(ChannelStart frame, boolean isOpener) {
    start = frame;
    opener = isOpener;
    lifetime = isOpener ? Lifetime.AWAITING_CALL : Lifetime.AWAITING_ANSWER;
  }

  /** Returns the frame that opened the channel, or null if it has a handshake. */
  public @Nullable ChannelStart findStart() {
    return start;
  }

  /** Returns whether the channel lasts until it is closed. */
  public boolean isKept() {
    return lifetime == Lifetime.UNTIL_CLOSED;
  }

  /** Returns whether the channel has ended, or is about to, with the answer to its single call. */
  public boolean isAnswered() {
    return lifetime == Lifetime.ANSWERED;
  }

  /** Makes the channel last until it is closed. Only its opener calls this. */
  public void keepOpen() {
    if (open && !isKept()) {
      lifetime = Lifetime.UNTIL_CLOSED;
      multiplexer.getConnection().send(Objects.requireNonNull(start).withChannel(id, true));
    }
  }

  /** Runs {@code listener} when the accepted single call becomes a kept channel. */
  public void setKeepListener(Runnable listener) {
    keepListener = listener;
  }

  /** Runs {@code listener} before each frame is sent. */
  public void setSendListener(Runnable listener) {
    sendListener = listener;
  }

  /** Keeps an accepted channel. */
  void markKept() {
    if (lifetime == Lifetime.AWAITING_ANSWER) {
      lifetime = Lifetime.UNTIL_CLOSED;
      if (keepListener != null) {
        keepListener.run();
      }
    }
  }

  /** Closes an accepted channel whose start is rejected, before any frame is delivered. */
  public void rejectStart() {
    send(new ChannelRejection());
    close();
  }

  @Override
  public Principal getPrincipal() {
    return principal;
  }

  @Override
  public String getPeerAddress() {
    return peerAddress;
  }

  @Override
  public void send(Message message) {
    if (!open || isAnswered()) {
      return;
    }
    if (sendListener != null) {
      sendListener.run();
    }
    if (isKept()) {
      writeFrame(message);
    } else if (!opener) {
      sendFirstReply(message);
    } else {
      if (lifetime == Lifetime.AWAITING_CALL && isCall(message.getType())) {
        lifetime = Lifetime.AWAITING_ANSWER;
      } else {
        keepOpen();
      }
      writeFrame(message);
    }
  }

  private void sendFirstReply(Message message) {
    MeasuredMessage reply = new MeasuredMessage(message);
    writeFrame(reply);
    if (!isSmallAnswer(message.getType(), reply.bodyBytes)) {
      markKept();
    } else {
      lifetime = Lifetime.ANSWERED;
      multiplexer.deferRelease(this);
    }
  }

  private static boolean isCall(int type) {
    return type == FrameTypes.REQUEST || type == FrameTypes.CLOCK_PROBE;
  }

  private static boolean isSmallAnswer(int type, int bodyBytes) {
    return (type == FrameTypes.RESPONSE || type == FrameTypes.CLOCK_PROBE)
        && bodyBytes <= MAX_SINGLE_CALL_BYTES;
  }

  /** Releases an answered channel, unless its answer still waits for the connection. */
  void releaseIfWritten() {
    if (open && backlog == null) {
      handleClose(CloseReason.RESET, "the call is answered");
    }
  }

  /** Releases an answered channel now, because its opener needs its index again. */
  void flushAndRelease() {
    if (backlog != null) {
      backlog.forEach(multiplexer.getConnection()::send);
      backlog = null;
    }
    releaseIfWritten();
  }

  private void writeFrame(Message message) {
    if (multiplexer.canWriteDirectly()) {
      multiplexer.getConnection().send(new Envelope(id, message));
      return;
    }
    if (backlog == null) {
      backlog = new ArrayDeque<>();
      multiplexer.addBackloggedChannel(this);
    }
    EncodedFrame frame = new EncodedFrame(new Envelope(id, message), new ByteWriter());
    backlog.add(frame);
    queuedBytes += frame.getBytes().length;
    multiplexer.addQueuedBytes(frame.getBytes().length);
    if (queuedBytes > MAX_QUEUED_BYTES) {
      abort(
          CloseReason.RESET,
          "the channel's backlog of %d bytes exceeds the limit of %d"
              .formatted(queuedBytes, MAX_QUEUED_BYTES));
    }
  }

  @Override
  public boolean isOpen() {
    return open && multiplexer.getConnection().isOpen();
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Does nothing, because the other channels need the shared connection's input. */
  @Override
  public void setReading(boolean reading) {}

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    maxInboundFrameBytes = maxFrameBytes;
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    if (open || this.handler != null) {
      this.handler = handler;
    }
  }

  @Override
  public void close() {
    close(CloseReason.RESET, "connection closed by peer");
  }

  /** Like {@link #close()}, with the arguments for the {@code onClose} of the other end. */
  public void close(CloseReason reason, String detail) {
    handler = null;
    notifyPeer(reason, detail);
  }

  /** Closes the channel and tells the handlers of both ends. The local one runs in a later task. */
  public void abort(CloseReason reason, String detail) {
    if (open && !isAnswered()) {
      notifyPeer(reason, detail);
      multiplexer.getLoop().execute(() -> handleClose(reason, detail));
    }
  }

  /** Closes a channel that never entered its multiplexer's table. */
  void markRejected() {
    open = false;
  }

  private void notifyPeer(CloseReason reason, String detail) {
    if (open && !isAnswered()) {
      if (start != null && !opener) {
        multiplexer.recordAbortedStart(this);
      }
      if (backlog != null && queuedBytes <= MAX_FINAL_BYTES) {
        backlog.forEach(multiplexer.getConnection()::send);
      }
      release();
      multiplexer.getConnection().send(new ChannelClose(id, reason, detail));
    }
  }

  private void release() {
    open = false;
    backlog = null;
    multiplexer.addQueuedBytes(-queuedBytes);
    queuedBytes = 0;
    multiplexer.removeChannel(this);
  }

  void handleFrame(int type, ByteReader body) {
    if (isAnswered()) {
      return;
    }
    if (opener && !isKept() && !isSmallAnswer(type, body.getRemaining())) {
      lifetime = Lifetime.UNTIL_CLOSED;
    }
    deliverFrame(type, body);
    // The handler keeps the channel if it sends another frame.
    if (opener && open && !isKept()) {
      lifetime = Lifetime.ANSWERED;
      releaseIfWritten();
    }
  }

  private void deliverFrame(int type, ByteReader body) {
    try {
      if (body.getRemaining() >= maxInboundFrameBytes) {
        throw new MalformedDataException(
            "frame length %d is outside 1 to %d"
                .formatted(body.getRemaining() + 1, maxInboundFrameBytes));
      }
      Objects.requireNonNull(handler).onFrame(type, body);
    } catch (MalformedDataException exception) {
      abort(CloseReason.MALFORMED, "%.1000s".formatted(exception.getMessage()));
    }
  }

  void handleClose(CloseReason reason, String detail) {
    if (open) {
      release();
    }
    ConnectionHandler lastHandler = handler;
    handler = null;
    if (lastHandler != null) {
      lastHandler.onClose(reason, detail);
    }
  }

  /** Writes one turn of deficit round robin, and queues the channel again if frames remain. */
  void writeBacklog(int quantumBytes) {
    ArrayDeque<EncodedFrame> frames = Objects.requireNonNull(backlog);
    boolean wasWritable = isWritable();
    deficitBytes += quantumBytes;
    while (!frames.isEmpty() && frames.element().getBytes().length <= deficitBytes) {
      EncodedFrame frame = frames.remove();
      deficitBytes -= frame.getBytes().length;
      queuedBytes -= frame.getBytes().length;
      multiplexer.addQueuedBytes(-frame.getBytes().length);
      multiplexer.getConnection().send(frame);
    }
    if (frames.isEmpty()) {
      backlog = null;
      deficitBytes = 0;
    } else {
      multiplexer.addBackloggedChannel(this);
    }
    if (isAnswered()) {
      releaseIfWritten();
    } else if (!wasWritable && isWritable()) {
      Objects.requireNonNull(handler).onWritable();
    }
  }

  /** Notes the size of a message when it is encoded. */
  private static final class MeasuredMessage implements Message {
    private final Message message;
    int bodyBytes;

    MeasuredMessage(Message message) {
      this.message = message;
    }

    @Override
    public int getType() {
      return message.getType();
    }

    @Override
    public void encode(ByteWriter writer) {
      int offset = writer.getSize();
      message.encode(writer);
      bodyBytes = writer.getSize() - offset;
    }
  }
}
