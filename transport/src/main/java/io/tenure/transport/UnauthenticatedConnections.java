package io.tenure.transport;

import io.netty.channel.Channel;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ProcessLimits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the number and age of a TLS listener's connections that have not sent their first frame,
 * which carries the credential. At the limit, new connections wait in the kernel's backlog. The age
 * counts only the peer's delays, so a long queue here discards no handshake.
 */
final class UnauthenticatedConnections {
  static final int MAX_CONNECTIONS = Math.min(1024, ProcessLimits.getDescriptorShare() / 8);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long TIMEOUT_AT_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NettyEventLoop loop;
  private final Channel serverChannel;
  private final Map<NettyConnection, TlsHandshake> handshakes = new LinkedHashMap<>();
  private boolean checkScheduled;

  UnauthenticatedConnections(NettyEventLoop loop, Channel serverChannel) {
    this.loop = loop;
    this.serverChannel = serverChannel;
  }

  void addConnection(NettyConnection connection, TlsHandshake handshake) {
    handshakes.put(connection, handshake);
    connection.setFirstFrameOrCloseListener(() -> removeConnection(connection));
    if (handshakes.size() >= MAX_CONNECTIONS) {
      serverChannel.config().setAutoRead(false);
    }
    scheduleCheck();
  }

  private void removeConnection(NettyConnection connection) {
    handshakes.remove(connection);
    if (handshakes.size() == MAX_CONNECTIONS - 1) {
      serverChannel.config().setAutoRead(true);
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && !handshakes.isEmpty()) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::closeExpiredConnections);
    }
  }

  private void closeExpiredConnections() {
    checkScheduled = false;
    long timeoutNanos =
        handshakes.size() >= MAX_CONNECTIONS ? TIMEOUT_AT_LIMIT_NANOS : TIMEOUT_NANOS;
    handshakes.entrySet().stream()
        .filter(entry -> entry.getValue().getPeerDelayNanos() >= timeoutNanos)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            connection ->
                connection.closeWithReason(CloseReason.UNREACHABLE, "authentication timed out"));
    scheduleCheck();
  }
}
