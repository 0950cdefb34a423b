package io.tenure.transport;

import io.tenure.runtime.Address;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits one loop's concurrent TLS handshakes with each address. Thousands that start together
 * would advance together, and all time out after most of their work was done.
 */
final class OutboundHandshakes {
  static final int MAX_HANDSHAKES_PER_ADDRESS = 16;

  /** An address that completes no handshake for this long is the cause of its queue. */
  private static final long MAX_COMPLETION_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Attempt(NettyConnection connection, Runnable start) {}

  private static final class Destination {
    /** Connections for calls or replication, which have priority over those of feed readers. */
    final ArrayDeque<Attempt> priorityAttempts = new ArrayDeque<>();

    final ArrayDeque<Attempt> waitingAttempts = new ArrayDeque<>();
    int activeCount;

    /** The active attempts that still wait in the {@link HandshakeQueue}. */
    int unstartedCount;

    long lastProgressNanos;

    ArrayDeque<Attempt> getNextQueue() {
      return priorityAttempts.isEmpty() ? waitingAttempts : priorityAttempts;
    }
  }

  private final NettyEventLoop loop;
  private final HandshakeQueue queue;
  private final Map<Address, Destination> destinations = new HashMap<>();

  OutboundHandshakes(NettyEventLoop loop, HandshakeQueue queue) {
    this.loop = loop;
    this.queue = queue;
  }

  /**
   * Runs {@code start} once a slot is free. {@code connection} holds it until its first frame or
   * its close.
   */
  void addAttempt(Address address, NettyConnection connection, Runnable start) {
    Destination destination = destinations.computeIfAbsent(address, unused -> new Destination());
    if (destination.activeCount == 0) {
      destination.lastProgressNanos = loop.getNanos();
    }
    connection.setQueueCheck(
        () ->
            destination.unstartedCount > 0
                || loop.getNanos() - destination.lastProgressNanos < MAX_COMPLETION_GAP_NANOS);
    (connection.hasPriority() ? destination.priorityAttempts : destination.waitingAttempts)
        .add(new Attempt(connection, start));
    startAttempts(address, destination);
  }

  private void startAttempts(Address address, Destination destination) {
    while (destination.activeCount < MAX_HANDSHAKES_PER_ADDRESS
        && !destination.getNextQueue().isEmpty()) {
      Attempt attempt = destination.getNextQueue().remove();
      if (attempt.connection.isOpen()) {
        destination.activeCount++;
        attempt.connection.setFirstFrameOrCloseListener(
            () -> {
              if (attempt.connection.isOpen()) {
                destination.lastProgressNanos = loop.getNanos();
              }
              loop.enqueueTask(() -> releaseSlot(address, destination));
            });
        destination.unstartedCount++;
        queue.addOutboundStart(
            () -> {
              destination.unstartedCount--;
              attempt.connection.setQueueCheck(null);
              attempt.start.run();
            });
      }
    }
    if (destination.activeCount == 0) {
      destinations.remove(address);
    }
  }

  private void releaseSlot(Address address, Destination destination) {
    destination.activeCount--;
    startAttempts(address, destination);
  }
}
