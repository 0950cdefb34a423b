package io.tenure.client.internal.route;

import io.tenure.client.TenureException;
import io.tenure.client.internal.link.Link;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks the endpoints for the first map. It adds one endpoint at a time, in their order, so that a
 * healthy cluster sends the map once.
 */
public final class Bootstrap {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_SILENT_STEPS = 4;

  private final EventLoop loop;
  private final List<Link> endpoints;
  private final long timeoutNanos;
  private long deadlineNanos;
  private final Consumer<TenureException> onFailure;
  private int startedCount;
  private int stepCount;
  private boolean wasQueued;
  private @Nullable ScheduledTask stepTimer;
  private boolean stopped;

  public Bootstrap(
      EventLoop loop, List<Link> endpoints, Duration timeout, Consumer<TenureException> onFailure) {
    this.loop = loop;
    this.endpoints = new ArrayList<>(endpoints);
    this.timeoutNanos = timeout.toNanos();
    this.deadlineNanos = loop.getNanos() + timeoutNanos;
    this.onFailure = onFailure;
  }

  public void runStep() {
    if (stopped) {
      return;
    }
    // A connection that waits in this process says nothing about its endpoint.
    boolean queued = endpoints.stream().anyMatch(Link::isQueued);
    long nowNanos = loop.getNanos();
    if (queued) {
      deadlineNanos = Math.max(deadlineNanos, nowNanos + timeoutNanos);
    }
    if (nowNanos >= deadlineNanos) {
      reportFailure();
      return;
    }
    if (!queued && !wasQueued) {
      // The intervals double, because a busy server is silent too.
      if (++stepCount >= MIN_SILENT_STEPS && Integer.bitCount(stepCount) == 1) {
        endpoints.forEach(Link::skipSilentAddress);
      }
      requestMaps();
    }
    wasQueued = queued;
    stepTimer = loop.schedule(Math.min(STEP_NANOS, deadlineNanos - nowNanos), this::runStep);
  }

  /** Fails at once if no endpoint is left that may be starting or slow. */
  public void handleDisconnect() {
    if (stopped) {
      return;
    }
    if (endpoints.stream()
        .allMatch(link -> link.isUnreachable() || link.getFailureCode() != ErrorCode.UNAVAILABLE)) {
      reportFailure();
    } else {
      requestMaps();
    }
  }

  public void stop() {
    stopped = true;
    if (stepTimer != null) {
      stepTimer.cancel();
    }
  }

  private void requestMaps() {
    startedCount = Math.min(startedCount + 1, endpoints.size());
    endpoints.subList(0, startedCount).forEach(link -> link.requestMap(0, loop.getNanos()));
  }

  private void reportFailure() {
    stopped = true;
    ErrorCode code =
        endpoints.stream()
            .map(Link::getFailureCode)
            .filter(candidate -> candidate != ErrorCode.UNAVAILABLE)
            .findFirst()
            .orElse(ErrorCode.UNAVAILABLE);
    onFailure.accept(
        Errors.toException(
            code,
            endpoints.stream()
                .map(Link::describeFailure)
                .sorted()
                .collect(Collectors.joining("; ", "cannot connect to any endpoint (", ")"))));
  }
}
