package io.tenure.simulation;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A process's end of a connection: framing, back-pressure and handler calls. */
final class SimulatedConnection implements Connection {
  private final SimulatedProcess process;
  private final ProcessNetwork network;
  private final SimulatedEventLoop eventLoop;
  private final Socket socket;
  private final ByteWriter outboundFrames = new ByteWriter();
  private final ArrayDeque<byte[]> inboundSegments = new ArrayDeque<>(4);
  private @Nullable ConnectionHandler handler;
  private @Nullable CloseReason pendingCloseReason;
  private int maxInboundFrameBytes = MAX_FRAME_BYTES;
  private boolean reading = true;
  private boolean readRequested;
  private boolean flushRequested;
  private boolean awaitingDrain;
  private boolean held;
  private boolean closed;

  SimulatedConnection(SimulatedProcess process, ProcessNetwork network, Socket socket) {
    this.process = process;
    this.network = network;
    this.eventLoop = network.getLoop();
    this.socket = socket;
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    int startOffset = outboundFrames.getSize();
    outboundFrames.writeInt(0);
    outboundFrames.writeByte(message.getType());
    message.encode(outboundFrames);
    int frameBytes = outboundFrames.getSize() - startOffset - Integer.BYTES;
    if (frameBytes > MAX_FRAME_BYTES) {
      outboundFrames.truncate(startOffset);
      throw new IllegalArgumentException(
          "frame of type %d has %d bytes; the limit is %d"
              .formatted(message.getType(), frameBytes, MAX_FRAME_BYTES));
    }
    outboundFrames.setInt(startOffset, frameBytes);
    awaitingDrain |= !isWritable();
    requestFlush();
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public long getQueuedBytes() {
    return outboundFrames.getSize() + socket.getExcessBytes();
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    requestRead();
  }

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    maxInboundFrameBytes = maxFrameBytes;
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void close() {
    if (!closed) {
      flush();
      markClosed();
      socket.close();
    }
  }

  void abort() {
    markClosed();
    socket.abort();
  }

  Socket getSocket() {
    return socket;
  }

  void accept(Function<Connection, ConnectionHandler> acceptor) {
    eventLoop.addIoEvent(() -> handler = acceptor.apply(this));
  }

  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      eventLoop.requestFlush(this);
    }
  }

  void flush() {
    flushRequested = false;
    if (!closed && socket.isEstablished() && outboundFrames.getSize() > 0) {
      socket.write(outboundFrames.toByteArray());
      outboundFrames.truncate(0);
      checkDrained();
    }
  }

  void checkDrained() {
    if (awaitingDrain && getQueuedBytes() <= WRITABLE_LIMIT_BYTES / 2) {
      awaitingDrain = false;
      eventLoop.addIoEvent(
          () -> {
            if (!closed) {
              getHandler().onWritable();
            }
          });
    }
  }

  void receiveFrames(byte[] frames) {
    inboundSegments.add(frames);
    requestRead();
  }

  void receiveClose(CloseReason reason) {
    pendingCloseReason = reason;
    requestRead();
  }

  void releaseFrames() {
    held = false;
    requestRead();
  }

  private void requestRead() {
    if (!readRequested && (inboundSegments.isEmpty() ? pendingCloseReason != null : reading)) {
      readRequested = true;
      eventLoop.addIoEvent(this::readSegments);
    }
  }

  private void readSegments() {
    readRequested = false;
    try {
      while (reading && !held && !closed && !inboundSegments.isEmpty()) {
        byte[] frames = inboundSegments.remove();
        socket.acknowledgeRead(frames.length);
        dispatchFrames(frames);
      }
    } catch (MalformedDataException e) {
      reportClose(CloseReason.MALFORMED, String.valueOf(e.getMessage()));
    }
    if (pendingCloseReason != null && inboundSegments.isEmpty()) {
      reportClose(
          pendingCloseReason, "connection " + pendingCloseReason.name().toLowerCase(Locale.ROOT));
    }
  }

  private void dispatchFrames(byte[] frames) {
    ByteReader reader = new ByteReader(frames);
    while (!closed && reader.getRemaining() > 0) {
      int frameOffset = reader.getOffset();
      int frameBytes = reader.readInt();
      if (frameBytes > maxInboundFrameBytes) {
        throw new MalformedDataException(
            "frame has %d bytes; the limit is %d".formatted(frameBytes, maxInboundFrameBytes));
      }
      int type = reader.readByte();
      ByteReader body = new ByteReader(frames, reader.getOffset(), frameBytes - 1);
      reader.skip(frameBytes - 1);
      eventLoop.countEvent();
      switch (filterFrame(type, body)) {
        case DELIVER -> getHandler().onFrame(type, body);
        case DROP -> reportClose(CloseReason.RESET, "connection reset");
        case HOLD -> {
          holdFrames(Arrays.copyOfRange(frames, frameOffset, frames.length));
          reader.skip(reader.getRemaining());
        }
      }
    }
    // A body is valid only during its call: overwriting it exposes a handler that retains one.
    Arrays.fill(frames, (byte) 0xDD);
  }

  private FrameFilter.Action filterFrame(int type, ByteReader body) {
    FrameFilter filter = socket.getNetwork().getFrameFilter();
    return filter == null
        ? FrameFilter.Action.DELIVER
        : filter.filterFrame(
            new SimulatedFrame(socket.getRemoteMachine(), process.getMachine(), type, body));
  }

  private void holdFrames(byte[] frames) {
    held = true;
    inboundSegments.addFirst(frames);
    // Held frames occupy the send window again.
    socket.acknowledgeRead(-frames.length);
    socket.getNetwork().addHeldConnection(this);
  }

  private void reportClose(CloseReason reason, String detail) {
    if (!closed) {
      close();
      getHandler().onClose(reason, detail);
    }
  }

  private void markClosed() {
    closed = true;
    network.removeConnection(this);
  }

  private ConnectionHandler getHandler() {
    return Objects.requireNonNull(handler);
  }
}
