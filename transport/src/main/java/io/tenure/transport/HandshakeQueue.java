package io.tenure.transport;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Spreads the TLS handshakes of one loop over its iterations, so that a connection storm does not
 * delay heartbeats. They get up to half of the time: with a fixed time per iteration, a loop with
 * long iterations would finish only a few per second.
 */
final class HandshakeQueue {
  private static final long MIN_NANOS_PER_ITERATION = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_NANOS_PER_ITERATION = TimeUnit.MILLISECONDS.toNanos(50);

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
  private long scheduledNanos;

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
      scheduledNanos = loop.getNanos();
      loop.enqueueTask(this::runSteps);
    }
  }

  private boolean hasSteps() {
    return !firstSteps.isEmpty() || !laterSteps.isEmpty() || !outboundStarts.isEmpty();
  }

  private void runSteps() {
    long startNanos = loop.getNanos();
    long budgetNanos =
        Math.max(
            MIN_NANOS_PER_ITERATION,
            Math.min(startNanos - scheduledNanos, MAX_NANOS_PER_ITERATION));
    do {
      ArrayDeque<Runnable> steps =
          !laterSteps.isEmpty()
              ? laterSteps
              : !outboundStarts.isEmpty() ? outboundStarts : firstSteps;
      loop.runTask(steps.remove());
    } while (hasSteps() && loop.getNanos() - startNanos < budgetNanos);
    scheduled = false;
    if (hasSteps()) {
      scheduleSteps();
    }
  }
}
