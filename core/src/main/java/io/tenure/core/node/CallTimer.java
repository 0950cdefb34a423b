package io.tenure.core.node;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.state.ClientCall.Stage;
import io.tenure.protocol.request.CallType;
import io.tenure.runtime.EventLoop;

/**
 * Times the stages of every call with one clock reading per iteration of the event loop, which
 * finds the slow ones. A sample of the calls is timed exactly, for the histograms.
 */
final class CallTimer {
  private static final int SAMPLE_INTERVAL = 17;

  private final EventLoop loop;
  private final Counters counters;
  private final SlowCallLog slowCalls;
  private final long thresholdNanos;
  private final Runnable expiryTask = this::endIteration;
  private int callsUntilSample = SAMPLE_INTERVAL;

  /** The first reading of this iteration, or 0 before it. */
  private long iterationNanos;

  CallTimer(NodeContext context, Replicas replicas) {
    this.loop = context.loop();
    this.counters = context.counters();
    this.slowCalls = new SlowCallLog(context.settings(), replicas);
    this.thresholdNanos = context.settings().slowCallThreshold.toNanos();
  }

  void startCall(PendingCall call) {
    call.timer = this;
    call.sampled = --callsUntilSample == 0;
    if (call.sampled) {
      callsUntilSample = SAMPLE_INTERVAL;
    }
    call.arrivalNanos = getNanos(call);
  }

  /** Adds the time since the end of the call's last stage to {@code stage}. */
  void endStage(PendingCall call, Stage stage) {
    int micros = getUnassignedMicros(call, getIterationNanos() - call.arrivalNanos);
    switch (stage) {
      case QUEUE -> call.queueMicros += micros;
      case FENCE -> call.fenceMicros += micros;
      case LOAD -> call.loadMicros += micros;
    }
  }

  void endCall(PendingCall call) {
    long durationNanos = getNanos(call) - call.arrivalNanos;
    if (call.sampled) {
      counters
          .getCallHistogram(CallType.classifyOperation(call.getRequest().operation()))
          .addSample(durationNanos);
    }
    if (durationNanos >= thresholdNanos) {
      counters.increment(Counters.Event.SLOW_CALLS);
      slowCalls.addCall(call, durationNanos, getUnassignedMicros(call, durationNanos));
    }
  }

  void handleTick(long nowNanos) {
    slowCalls.handleTick(nowNanos);
  }

  private static int getUnassignedMicros(PendingCall call, long durationNanos) {
    return Math.clamp(
        durationNanos / 1000 - call.queueMicros - call.fenceMicros - call.loadMicros,
        0,
        Integer.MAX_VALUE / 2);
  }

  private long getNanos(PendingCall call) {
    return call.sampled ? loop.getNanos() : getIterationNanos();
  }

  private void endIteration() {
    iterationNanos = 0;
  }

  private long getIterationNanos() {
    if (iterationNanos == 0) {
      iterationNanos = loop.getNanos();
      loop.defer(expiryTask);
    }
    return iterationNanos;
  }
}
