package io.tenure.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.tenure.runtime.YieldPoints;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second thread for the sockets with bulk output, which would otherwise take half of an event
 * loop. It starts on first use. See journal/feed-fan-out.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive through listeners.
final class OffloadLoop {
  /**
   * Read once, because the JVM counts the CPUs of the calling thread, which may be pinned later.
   */
  static final boolean HAS_SECOND_CPU = Runtime.getRuntime().availableProcessors() > 1;

  private final NettyEventLoop loop;
  private final IoBackend backend;

  private final DirectFrameCache frameCache = new DirectFrameCache();
  private @Nullable EventLoopGroup group;
  private long probeStartNanos;
  private volatile boolean probePending;

  OffloadLoop(NettyEventLoop loop, IoBackend backend) {
    this.loop = loop;
    this.backend = backend;
  }

  /**
   * Moves {@code channel} to the second thread. Until {@code onMoved} runs on the event loop, with
   * the failure if there was one, the channel must not be used.
   */
  void moveChannel(
      Channel channel, NettyConnection connection, Consumer<@Nullable Throwable> onMoved) {
    EventLoopGroup target = getGroup();
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            deregistration -> {
              if (!channel.isOpen()) {
                loop.enqueueTask(() -> onMoved.accept(new ClosedChannelException()));
                return;
              }
              channel.pipeline().replace(connection, null, new EventForwarder(connection));
              channel.pipeline().addFirst(new YieldingHandler()).addLast(frameCache);
              target
                  .register(channel)
                  .addListener(
                      registration -> loop.enqueueTask(() -> onMoved.accept(registration.cause())));
            });
  }

  /** Notes that a moved channel has new output. */
  void noteOutput() {
    if (!probePending) {
      probePending = true;
      probeStartNanos = System.nanoTime();
      getGroup().execute(() -> probePending = false);
    }
  }

  /** Returns the age of a task that the second thread has not started, or 0. */
  long getDelayNanos() {
    return probePending ? System.nanoTime() - probeStartNanos : 0;
  }

  /** Closes the moved sockets, and waits for that. */
  void close() {
    if (group != null) {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
      frameCache.clear();
    }
  }

  private EventLoopGroup getGroup() {
    if (group == null) {
      ThreadFactory factory =
          task -> {
            Thread thread = new FastThreadLocalThread(task, NettyEventLoop.OFFLOAD_THREAD_NAME);
            thread.setDaemon(true);
            return thread;
          };
      group = new MultiThreadIoEventLoopGroup(1, factory, backend.createHandlerFactory());
    }
    return group;
  }

  /** Adds a yield point before each write to the socket, of which a burst has hundreds. */
  private static final class YieldingHandler extends ChannelOutboundHandlerAdapter {
    @Override
    public void flush(ChannelHandlerContext context) {
      YieldPoints.yieldIfDue();
      context.flush();
    }
  }

  /** Passes a channel's events to the event loop. Reading pauses until that has taken the input. */
  private final class EventForwarder extends ChannelInboundHandlerAdapter {
    private final NettyConnection connection;

    EventForwarder(NettyConnection connection) {
      this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.channel().config().setAutoRead(false);
      ByteBuf input = (ByteBuf) message;
      ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input));
      input.release();
      loop.enqueueTask(
          () -> {
            connection.channelRead(context, copy);
            connection.restoreReading();
          });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      loop.enqueueTask(() -> connection.channelInactive(context));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      loop.enqueueTask(() -> connection.closeAfterFailure(cause));
    }
  }
}
