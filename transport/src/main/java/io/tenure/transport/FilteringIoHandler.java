package io.tenure.transport;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An epoll handler that can serve only the connections of peers. Its sockets are level-triggered,
 * so the next poll reports the others again.
 */
final class FilteringIoHandler implements IoHandler {
  private final IoHandler handler;
  private final BooleanSupplier peersOnly;

  FilteringIoHandler(IoHandler handler, BooleanSupplier peersOnly) {
    this.handler = handler;
    this.peersOnly = peersOnly;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return handler.register(new FilteringHandle((EpollIoHandle) handle));
  }

  @Override
  public void initialize() {
    handler.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return handler.run(context);
  }

  @Override
  public void prepareToDestroy() {
    handler.prepareToDestroy();
  }

  @Override
  public void destroy() {
    handler.destroy();
  }

  @Override
  public void wakeup() {
    handler.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  private final class FilteringHandle implements EpollIoHandle {
    private final EpollIoHandle handle;

    /** Null for a listener, and until a socket is connected. */
    private @Nullable NettyConnection connection;

    FilteringHandle(EpollIoHandle handle) {
      this.handle = handle;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (!peersOnly.getAsBoolean() || isPeer()) {
        handle.handle(registration, event);
      }
    }

    private boolean isPeer() {
      if (connection == null) {
        Channel channel = ((Channel.Unsafe) handle).voidPromise().channel();
        connection = channel.pipeline().get(NettyConnection.class);
      }
      return connection != null && !connection.carriesRequests();
    }

    @Override
    public FileDescriptor fd() {
      return handle.fd();
    }

    @Override
    public void registered() {
      handle.registered();
    }

    @Override
    public void unregistered() {
      handle.unregistered();
    }

    @Override
    public void close() throws Exception {
      handle.close();
    }
  }
}
