package io.tenure.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Saves a bare TCP acknowledgement per request on a connection with few requests.
 *
 * <p>Linux lets a socket's next write carry an acknowledgement, until one has waited for 40 ms in
 * vain. It then acknowledges the next response at once. See journal/peer-traffic.md.
 */
final class DelayedAcknowledgements {
  private static final long KERNEL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private long lastWriteNanos;

  /** Runs on the channel's thread before each write. */
  void prepareWrite(Channel channel) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastWriteNanos >= KERNEL_DELAY_NANOS
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()) {
      socket.config().setTcpQuickAck(false);
    }
    lastWriteNanos = nowNanos;
  }
}
