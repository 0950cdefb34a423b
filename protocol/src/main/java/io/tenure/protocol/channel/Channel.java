package io.tenure.protocol.channel;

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
 */
public final class Channel implements VirtualConnection {
  /** A backlog beyond this closes the channel. Handlers stop sending far below it. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  /** Closing discards a backlog beyond this. */
  private static final int MAX_FINAL_BYTES = 4 << 10;

  final long id;
  final int credentialIndex;

  private final Multiplexer multiplexer;
  private final Principal principal;
  private final String peerAddress;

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
    if (!open) {
      return;
    }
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
    if (open) {
      notifyPeer(reason, detail);
      multiplexer.getLoop().execute(() -> handleClose(reason, detail));
    }
  }

  /** Closes a channel that never entered its multiplexer's table. */
  void markRejected() {
    open = false;
  }

  private void notifyPeer(CloseReason reason, String detail) {
    if (open) {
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
    if (!wasWritable && isWritable()) {
      Objects.requireNonNull(handler).onWritable();
    }
  }
}
