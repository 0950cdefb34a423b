package io.tenure.transport;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the TLS handshakes of one loop over its iterations, so that a connection storm does not
 * delay heartbeats.
 */
final class HandshakeQueue {
  private static final long NANOS_PER_ITERATION = TimeUnit.MILLISECONDS.toNanos(1);

  private final NettyEventLoop loop;

  /**
   * New inbound handshakes. They go last, because the callers that a server has already accepted
   * depend on its outbound connections. A connection with a queued step does not read, which bounds
   * the queue.
   */
  private final ArrayDeque<Runnable> firstSteps = new ArrayDeque<>();

  /** These go first, so that under overload a started handshake completes before its timeout. */
  private final ArrayDeque<Runnable> laterSteps = new ArrayDeque<>();

  /** These follow, so that a busy process starts no more handshakes than it can finish. */
  private final ArrayDeque<Runnable> outboundStarts = new ArrayDeque<>();

  private boolean scheduled;

  HandshakeQueue(NettyEventLoop loop) {
    this.loop = loop;
  }

  void addStep(Runnable step, boolean handshakeStarted) {
    (handshakeStarted ? laterSteps : firstSteps).add(step);
    scheduleSteps();
  }

  void addOutboundStart(Runnable start) {
    outboundStarts.add(start);
    scheduleSteps();
  }

  private void scheduleSteps() {
    if (!scheduled) {
      scheduled = true;
      loop.enqueueTask(this::runSteps);
    }
  }

  private boolean hasSteps() {
    return !firstSteps.isEmpty() || !laterSteps.isEmpty() || !outboundStarts.isEmpty();
  }

  private void runSteps() {
    long startNanos = loop.getNanos();
    do {
      ArrayDeque<Runnable> steps =
          !laterSteps.isEmpty()
              ? laterSteps
              : !outboundStarts.isEmpty() ? outboundStarts : firstSteps;
      loop.runTask(steps.remove());
    } while (hasSteps() && loop.getNanos() - startNanos < NANOS_PER_ITERATION);
    scheduled = hasSteps();
    if (scheduled) {
      loop.enqueueTask(this::runSteps);
    }
  }
}
