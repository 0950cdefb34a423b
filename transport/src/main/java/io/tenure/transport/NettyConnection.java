package io.tenure.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.util.NetUtil;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frames over a Netty channel. Netty sees one buffer per read and one per iteration's writes, never
 * a single frame.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive in exceptionCaught.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final int LENGTH_BYTES = Integer.BYTES;

  /** The text {@code HTTP}, read as a frame length. */
  private static final int HTTP_RESPONSE_PREFIX = 0x48545450;

  private static final int PRIORITY_READS_PER_ITERATION = 32;

  /** A shorter {@link EncodedFrame} is cheaper to copy than to write as a buffer of its own. */
  private static final int MIN_SHARED_FRAME_BYTES = 4 << 10;

  /** More output is written at once, so that the peer works on a burst while it is produced. */
  private static final int EARLY_FLUSH_BYTES = 64 << 10;

  private static final VarHandle LENGTH_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final DelayedAcknowledgements acknowledgements = new DelayedAcknowledgements();

  // Only attachToLoop changes them.
  private NettyEventLoop loop;
  private SharedBuffers buffers;
  private Queue<NettyConnection> unflushedConnections;

  /** Null once no further event may be delivered. */
  private @Nullable ConnectionHandler handler;

  /** Null until the socket is connected. */
  private @Nullable Channel channel;

  /** Null unless the socket is being connected. */
  private @Nullable SocketConnector connector;

  private int addressCount = 1;

  /** Frames that were not passed to the channel yet. */
  private @Nullable ByteWriter outboundFrames;

  /** The first bytes of a length that the last read split. */
  private final byte[] partialLength = new byte[LENGTH_BYTES];

  private int partialLengthBytes;
  private @Nullable PartialFrame partialFrame;

  /** Null on an outbound connection. */
  private @Nullable PartialFrameBudget partialFrameBudget;

  private boolean partialFramesLimited;

  private @Nullable X509Certificate peerCertificate;
  private @Nullable Runnable firstFrameOrCloseListener;
  private @Nullable BooleanSupplier queueCheck;
  private boolean encrypted;
  private boolean receivedInput;
  private int maxInboundFrameBytes = MAX_FRAME_BYTES;
  private int readsPerIteration = 1;
  private boolean open = true;
  private boolean connected;
  private boolean reading = true;
  private boolean unflushedWrites;
  private boolean writableEventDue;
  private boolean awaitingDrain;
  private boolean offloadRequested;
  private boolean carriesRequests;

  /** Whether the channel is between two threads, so that it must not be used. */
  private boolean moving;

  NettyConnection(
      NettyEventLoop loop, SharedBuffers buffers, Queue<NettyConnection> unflushedConnections) {
    this.loop = loop;
    this.buffers = buffers;
    this.unflushedConnections = unflushedConnections;
  }

  @Override
  public void send(Message message) {
    if (!open) {
      return;
    }
    if (message instanceof EncodedFrame frame
        && frame.getBytes().length >= MIN_SHARED_FRAME_BYTES
        && isChannelReady()) {
      writeQueuedFrames();
      Objects.requireNonNull(channel)
          .write(Unpooled.wrappedBuffer(frame.getBytes()), channel.voidPromise());
      unflushedWrites = true;
      unflushedConnections.add(this);
    } else {
      if (outboundFrames == null) {
        loop.checkInEventLoop();
        outboundFrames = buffers.acquireWriter();
        unflushedConnections.add(this);
      }
      int queuedBytes = outboundFrames.getSize();
      EncodedFrame.writeFrame(message, outboundFrames);
      if (queuedBytes >= EARLY_FLUSH_BYTES) {
        flushFrames();
      }
    }
    noteWritability();
  }

  /** The queue of an offloaded socket can grow between two sends, when it is encrypted. */
  @Override
  public boolean isWritable() {
    return noteWritability();
  }

  /** Returns whether the connection is writable, and otherwise schedules the event for that. */
  private boolean noteWritability() {
    boolean writable = Connection.super.isWritable();
    if (!writable && !writableEventDue) {
      writableEventDue = true;
      unflushedConnections.add(this);
    }
    return writable;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public Phase getPhase() {
    if (connected) {
      return Phase.ESTABLISHED;
    }
    return queueCheck != null && queueCheck.getAsBoolean() ? Phase.QUEUED : Phase.CONNECTING;
  }

  /** Sets what tells whether the unstarted connection waits only for this process. */
  void setQueueCheck(@Nullable BooleanSupplier check) {
    queueCheck = check;
  }

  @Override
  public long getQueuedBytes() {
    ChannelOutboundBuffer backlog = channel == null ? null : channel.unsafe().outboundBuffer();
    return (outboundFrames == null ? 0 : outboundFrames.getSize())
        + (backlog == null ? 0 : backlog.totalPendingWriteBytes());
  }

  @Override
  public int getPartialFrameBytes() {
    return partialFrame == null
        ? 0
        : partialFrame.getFrameBytes() - partialFrame.countMissingBytes();
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    if (connected) {
      restoreReading();
    }
  }

  @Override
  public String getPeerAddress() {
    return channel != null && channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  @Override
  public @Nullable X509Certificate getPeerCertificate() {
    return peerCertificate;
  }

  @Override
  public boolean hasAlternativeAddress() {
    return addressCount > 1;
  }

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    maxInboundFrameBytes = Math.min(maxFrameBytes, MAX_FRAME_BYTES);
  }

  @Override
  public void prioritizeInput() {
    readsPerIteration = PRIORITY_READS_PER_ITERATION;
    setReading(reading);
  }

  @Override
  public void countInputAsRequests() {
    carriesRequests = true;
  }

  @Override
  public void offloadSocket() {
    if (!offloadRequested && OffloadLoop.HAS_SECOND_CPU) {
      offloadRequested = true;
      loop.enqueueTask(this::startMove);
    }
  }

  private void startMove() {
    flushFrames();
    if (open && channel != null) {
      moving = true;
      loop.getOffloadLoop().moveChannel(channel, this, this::completeMove);
    }
  }

  private void completeMove(@Nullable Throwable failure) {
    moving = false;
    if (failure != null) {
      closeAfterFailure(failure);
    } else if (channel != null && !channel.isOpen()) {
      // The deregistration of a closed channel removes its handlers before channelInactive.
      closeWithReason(CloseReason.RESET, "connection closed by peer");
    } else {
      unflushedWrites = true; // The channel may hold output from before the move.
      flushFrames();
    }
    if (open) {
      restoreReading();
    } else {
      closeChannel();
    }
  }

  /**
   * Gives up this loop, unless an operation is in progress on it. Nothing may use the connection
   * until {@code callback} has run on the loop, and after a true result until {@link
   * #attachToLoop}.
   */
  void detachFromLoop(Consumer<Boolean> callback) {
    flushFrames();
    if (channel == null || !canLeaveLoop(channel)) {
      callback.accept(false);
      return;
    }
    Channel leaving = channel;
    moving = true;
    leaving.config().setAutoRead(false);
    leaving
        .deregister()
        .addListener(result -> loop.enqueueTask(() -> completeDetach(leaving, callback)));
  }

  private boolean canLeaveLoop(Channel leaving) {
    return open
        && partialFrame == null
        && !awaitingDrain
        && !writableEventDue
        && leaving.pipeline().get(TlsHandshake.class) == null;
  }

  private void completeDetach(Channel leaving, Consumer<Boolean> callback) {
    boolean detached = canLeaveLoop(leaving); // A last read may have followed the first check.
    if (detached) {
      unflushedConnections.removeIf(this::equals);
    } else {
      attachToLoop(loop, buffers, unflushedConnections);
    }
    callback.accept(detached);
  }

  /** Continues a detached connection. Call it on {@code newLoop}. */
  void attachToLoop(
      NettyEventLoop newLoop, SharedBuffers newBuffers, Queue<NettyConnection> newUnflushed) {
    loop = newLoop;
    buffers = newBuffers;
    unflushedConnections = newUnflushed;
    if (channel != null && channel.isOpen()) {
      loop.registerMovedChannel(channel);
    }
    completeMove(null);
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    if (open || this.handler != null) {
      this.handler = handler;
    }
  }

  @Override
  public void close() {
    if (loop.isStopped()) {
      return;
    }

    loop.checkInEventLoop();
    handler = null;
    flushFrames();
    closeChannel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!encrypted) {
      restoreReading();
      markConnected(null);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (!receivedInput && input.isReadable()) {
        receivedInput = true;
        if (!encrypted && TlsMismatch.isTlsRecord(input.getByte(input.readerIndex()))) {
          context.writeAndFlush(TlsMismatch.createPlaintextReply());
          closeWithReason(
              CloseReason.TLS_FAILURE,
              "the peer requires TLS; configure its CA file and an access token or certificate");
        }
      }
      while (open && input.isReadable()) {
        if (partialFrame == null) {
          decodeFrames(input);
        } else {
          extendPartialFrame(partialFrame, input);
        }
      }
    } catch (MalformedDataException exception) {
      flushFrames();
      closeWithReason(CloseReason.MALFORMED, String.valueOf(exception.getMessage()));
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithReason(CloseReason.RESET, "connection closed by peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  void closeAfterFailure(Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    String detail = Objects.requireNonNullElse(cause.getMessage(), "connection closed by peer");
    if (cause instanceof SslHandshakeTimeoutException) {
      closeWithReason(CloseReason.UNREACHABLE, "TLS " + detail);
    } else if (TlsFailures.isTlsFailure(cause) && !receivedInput) {
      // In TLS 1.3, a server rejects a certificate after the client has completed the handshake.
      closeWithReason(CloseReason.TLS_FAILURE, TlsFailures.describeFailure(cause));
    } else {
      closeWithReason(CloseReason.RESET, detail);
    }
    if (cause instanceof Error) {
      loop.reportException(cause);
    }
  }

  /** Starts to write frames. */
  void markConnected(@Nullable X509Certificate certificate) {
    peerCertificate = certificate;
    connected = true;
    unflushedConnections.add(this);
  }

  /** Applies the last {@link #setReading}, which does not affect a TLS handshake. */
  void restoreReading() {
    if (open && channel != null && !moving) {
      channel.config().setAutoRead(reading);
      channel
          .config()
          .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
          .maxMessagesPerRead(readsPerIteration);
    }
  }

  void setFirstFrameOrCloseListener(Runnable listener) {
    firstFrameOrCloseListener = listener;
  }

  private void notifyFirstFrameOrClose() {
    Runnable listener = firstFrameOrCloseListener;
    if (listener != null) {
      firstFrameOrCloseListener = null;
      listener.run();
    }
  }

  boolean hasHandler() {
    return handler != null;
  }

  void setConnector(SocketConnector connector, int addressCount) {
    this.connector = connector;
    this.addressCount = addressCount;
  }

  void attachChannel(Channel channel, boolean encrypted) {
    connector = null;
    this.channel = channel;
    this.encrypted = encrypted;
    channel.pipeline().addLast(this);
  }

  void setPartialFrameBudget(PartialFrameBudget budget) {
    partialFrameBudget = budget;
  }

  /** It has no effect while this connection has priority as a peer's. */
  @Override
  public void limitPartialFrames() {
    partialFramesLimited = true;
  }

  boolean hasPriority() {
    return readsPerIteration == PRIORITY_READS_PER_ITERATION;
  }

  /** Returns false for the connection of a peer, whose frames advance calls that have begun. */
  boolean carriesRequests() {
    return carriesRequests || !hasPriority();
  }

  /** Passes the queued frames to the socket in one write. */
  void flushFrames() {
    if (!isChannelReady()) {
      return;
    }
    writeQueuedFrames();
    if (unflushedWrites) {
      unflushedWrites = false;
      if (!offloadRequested) {
        acknowledgements.prepareWrite(Objects.requireNonNull(channel));
      }
      Objects.requireNonNull(channel).flush();
      if (offloadRequested) {
        loop.getOffloadLoop().noteOutput();
      }
    }
    if (writableEventDue || !isWritable()) {
      watchForDrain();
    }
  }

  private boolean isChannelReady() {
    return connected && !moving;
  }

  private void writeQueuedFrames() {
    ByteWriter writer = outboundFrames;
    if (writer != null && channel != null) {
      ByteBuf buffer = channel.alloc().directBuffer(writer.getSize());
      buffer.writeBytes(writer.getArray(), 0, writer.getSize());
      outboundFrames = null;
      buffers.releaseWriter(writer);
      channel.write(buffer, channel.voidPromise());
      unflushedWrites = true;
    }
  }

  /** Closes now, and calls the handler from a task, so never inside one of its own calls. */
  void closeWithReason(CloseReason reason, String detail) {
    if (!open) {
      return;
    }
    closeChannel();
    loop.enqueueTask(
        () -> {
          ConnectionHandler lastHandler = handler;
          handler = null;
          if (lastHandler != null) {
            lastHandler.onClose(reason, detail);
          }
        });
  }

  private void closeChannel() {
    open = false;
    notifyFirstFrameOrClose();
    if (connector != null) {
      connector.cancelAttempts();
    }
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
    if (!moving) {
      outboundFrames = null;
      if (channel != null) {
        channel.close();
      }
    }
  }

  private void watchForDrain() {
    if (open && channel != null && !moving && !awaitingDrain) {
      awaitingDrain = true;
      // Netty completes a write before it uncounts its bytes, which another thread could observe.
      Executor writer = offloadRequested ? channel.eventLoop() : Runnable::run;
      Runnable reportDrain = () -> loop.enqueueTask(this::handleDrain);
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(
              result -> {
                if (result.isSuccess()) {
                  writer.execute(reportDrain);
                } else {
                  reportDrain.run();
                }
              });
    }
  }

  private void handleDrain() {
    awaitingDrain = false;
    if (!isWritable()) {
      watchForDrain();
    } else if (open && handler != null) {
      writableEventDue = false;
      handler.onWritable();
    }
  }

  private void decodeFrames(ByteBuf input) {
    byte[] array = buffers.getDecodeArray();
    System.arraycopy(partialLength, 0, array, 0, partialLengthBytes);
    int limit = Math.min(partialLengthBytes + input.readableBytes(), array.length);
    input.readBytes(array, partialLengthBytes, limit - partialLengthBytes);
    partialLengthBytes = 0;
    int offset = 0;
    while (open && limit - offset >= LENGTH_BYTES) {
      int frameBytes = readFrameLength(array, offset);
      offset += LENGTH_BYTES;
      if (frameBytes > limit - offset) {
        partialFrame =
            new PartialFrame(
                buffers,
                frameBytes,
                partialFramesLimited && !hasPriority() ? partialFrameBudget : null);
        partialFrame.appendBytes(array, offset, limit - offset);
        return;
      }
      deliverFrame(buffers.openFrame(offset, frameBytes));
      offset += frameBytes;
    }
    if (open) {
      partialLengthBytes = limit - offset;
      System.arraycopy(array, offset, partialLength, 0, partialLengthBytes);
    }
  }

  private void extendPartialFrame(PartialFrame frame, ByteBuf input) {
    byte[] array = buffers.getDecodeArray();
    int byteCount =
        Math.min(frame.countMissingBytes(), Math.min(input.readableBytes(), array.length));
    input.readBytes(array, 0, byteCount);
    frame.appendBytes(array, 0, byteCount);
    if (frame.countMissingBytes() == 0) {
      partialFrame = null;
      try {
        deliverFrame(
            new ByteReader(frame.getContent().getArray(), 0, frame.getContent().getSize()));
      } finally {
        frame.release();
      }
    }
  }

  private int readFrameLength(byte[] array, int offset) {
    int frameBytes = (int) LENGTH_VIEW.get(array, offset);
    if (frameBytes < 1 || frameBytes > maxInboundFrameBytes) {
      throw new MalformedDataException(
          frameBytes == HTTP_RESPONSE_PREFIX
              ? "this is an HTTP port; the main port is 500 lower by default"
              : "frame length %d is outside 1 to %d".formatted(frameBytes, maxInboundFrameBytes));
    }
    return frameBytes;
  }

  private void deliverFrame(ByteReader frame) {
    if (handler == null || loop.isStopped()) {
      return;
    }
    notifyFirstFrameOrClose();
    if (carriesRequests()) {
      loop.getPacer().countRequest();
    }
    try {
      handler.onFrame(frame.readByte(), frame);
    } catch (MalformedDataException exception) {
      throw exception;
    } catch (Throwable exception) {
      loop.reportException(exception);
      closeWithReason(CloseReason.RESET, "frame handler failed: " + exception);
    }
  }
}
