package io.tenure.transport;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A daemon thread of a {@link NettyEventLoop}, with the poller that it owns. */
final class LoopThread extends FastThreadLocalThread {
  final ManualIoEventLoop ioLoop;
  final boolean onDemand;
  private boolean peersOnly;

  LoopThread(
      String name, Runnable task, IoBackend backend, BooleanSupplier canBlock, boolean onDemand) {
    super(task, name);
    this.onDemand = onDemand;
    setDaemon(true);
    IoHandlerFactory plainFactory = backend.createHandlerFactory();
    IoHandlerFactory factory =
        backend == IoBackend.EPOLL
            ? executor -> new FilteringIoHandler(plainFactory.newHandler(executor), () -> peersOnly)
            : plainFactory;
    ioLoop =
        new ManualIoEventLoop(this, factory) {
          @Override
          protected boolean canBlock() {
            return canBlock.getAsBoolean();
          }
        };
  }

  /** Handles the pending input of peers, and with NIO of all sockets. Call it on this thread. */
  void pollPeers() {
    peersOnly = true;
    try {
      ioLoop.runNow();
    } finally {
      peersOnly = false;
    }
  }

  /** Returns the CPU time of this thread, or 0 once it has ended. Thread-safe. */
  @SuppressWarnings("deprecation") // threadId() needs Java 19, and the client runs on 17.
  long getCpuNanos() {
    return Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(getId()));
  }

  /** Closes the poller and its sockets. Call it on this thread. */
  void closePoller() {
    var unused = ioLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!ioLoop.isTerminated()) {
      ioLoop.runNow();
    }
  }
}
