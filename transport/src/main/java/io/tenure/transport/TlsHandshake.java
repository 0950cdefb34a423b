package io.tenure.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.EventLoop;

/**
 * Precedes the {@link SslHandler}. Until the handshake is complete, it limits the input and passes
 * it through the {@link HandshakeQueue}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class TlsHandshake extends ChannelInboundHandlerAdapter {
  private static final int MAX_HANDSHAKE_BYTES = 32 << 10;

  private final EventLoop loop;
  private final HandshakeQueue queue;
  private final SslHandler sslHandler;
  private final NettyConnection connection;
  private final boolean outbound;
  private int queuedStepCount;
  private long receivedBytes;
  private long peerDelayNanos;
  private long lastStepNanos;

  TlsHandshake(
      EventLoop loop, HandshakeQueue queue, SslHandler sslHandler, NettyConnection connection) {
    this.queue = queue;
    this.sslHandler = sslHandler;
    this.connection = connection;
    this.loop = loop;
    this.outbound = sslHandler.engine().getUseClientMode();
    this.lastStepNanos = loop.getNanos();
  }

  /** Returns the connection's age, less the time for which its steps were queued or ran here. */
  long getPeerDelayNanos() {
    return peerDelayNanos + (queuedStepCount == 0 ? loop.getNanos() - lastStepNanos : 0);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.channel().config().setAutoRead(false);
    addStep(context, () -> processInput(context, (ByteBuf) message));
  }

  /** Withheld, because the {@link SslHandler} would request another read. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportReset();
    context.fireChannelInactive();
  }

  /** The end of the input follows the queued input, which may hold an alert with the cause. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      addStep(context, this::reportReset);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    addStep(context, () -> connection.closeAfterFailure(cause));
  }

  /** Closing would dismantle the pipeline before the queued input is processed. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
  }

  private void reportReset() {
    connection.closeWithReason(CloseReason.RESET, "connection closed by peer");
  }

  private void addStep(ChannelHandlerContext context, Runnable step) {
    // A step must not bypass a queued one of the same connection.
    boolean handshakeStarted = outbound || (receivedBytes > 0 && queuedStepCount == 0);
    peerDelayNanos = getPeerDelayNanos();
    queuedStepCount++;
    queue.addStep(
        () -> {
          step.run();
          lastStepNanos = loop.getNanos();
          if (--queuedStepCount == 0 && connection.isOpen()) {
            resumeReading(context);
          }
        },
        handshakeStarted);
  }

  private void processInput(ChannelHandlerContext context, ByteBuf input) {
    if (!connection.isOpen()) {
      input.release();
    } else if (receivedBytes == 0 && !TlsMismatch.isTlsRecord(input.getByte(input.readerIndex()))) {
      input.release();
      context.writeAndFlush(TlsMismatch.createTlsReply());
      connection.closeWithReason(
          CloseReason.TLS_FAILURE, "the peer does not use TLS, but a CA file is configured here");
    } else {
      receivedBytes += input.readableBytes();
      context.fireChannelRead(input).fireChannelReadComplete();
    }
  }

  private void resumeReading(ChannelHandlerContext context) {
    if (sslHandler.handshakeFuture().isSuccess()) {
      context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
      context.pipeline().remove(this);
      connection.restoreReading();
    } else if (receivedBytes > MAX_HANDSHAKE_BYTES) {
      connection.closeWithReason(
          CloseReason.TLS_FAILURE,
          "TLS handshake has %d bytes; the limit is %d"
              .formatted(receivedBytes, MAX_HANDSHAKE_BYTES));
    } else {
      context.channel().config().setAutoRead(true);
    }
  }
}
