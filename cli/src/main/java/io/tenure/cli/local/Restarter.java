package io.tenure.cli.local;

import io.tenure.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Restarts one server when it exits, unless it has refused its configuration or a {@link
 * StopMarker} keeps it down. The server is a process, or a node inside one.
 */
public final class Restarter {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  public static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

  /** A server that ran this long is restarted without a delay. */
  private static final Duration STABLE_UPTIME = Duration.ofMinutes(1);

  /** What is restarted. No method waits for the server. */
  public interface Server {
    /** Returns whether it holds its directory or its ports. */
    boolean isAlive();

    /** Starts it, and returns its exit code. */
    CompletableFuture<Integer> start() throws IOException;

    void requestStop();

    /** Is called at each poll from {@link #STOP_TIMEOUT} after {@link #requestStop}. */
    void forceStop();

    /** Is called when a stopped server may start again. */
    default void reloadOptions() {}

    /** Returns why, or where to read why, it has exited with code 2. */
    String describeRefusal();
  }

  private enum State {
    SUPERVISED,
    MISCONFIGURED,
    STOPPING,
    STOPPED
  }

  private final Server server;
  private final String name;
  private final StopMarker marker;
  private final Consumer<String> eventSink;
  private State state = State.SUPERVISED;
  private long killNanos;
  private @Nullable CompletableFuture<Integer> exitCode;
  private long startNanos = System.nanoTime();
  private long delayNanos;
  private boolean markerFailed;

  /** {@code eventSink} receives a line for each exit and stop, and must not block. */
  public Restarter(Server server, Path directory, Consumer<String> eventSink) {
    this.server = server;
    this.name = String.valueOf(directory.getFileName());
    this.marker = new StopMarker(directory);
    this.eventSink = eventSink;
  }

  /** Polls each of {@code restarters}, and returns false if every server is misconfigured. */
  public static boolean pollServers(List<Restarter> restarters) {
    restarters.forEach(restarter -> restarter.pollServer(System.nanoTime()));
    return restarters.stream().anyMatch(restarter -> restarter.state != State.MISCONFIGURED);
  }

  /** A failure on one server's disk must not end the supervision of the others. */
  private void pollServer(long nowNanos) {
    try {
      updateServer(nowNanos);
      markerFailed = false;
    } catch (IOException exception) {
      if (!markerFailed) {
        eventSink.accept("cannot access the stop marker of %s: %s".formatted(name, exception));
      }
      markerFailed = true;
    }
  }

  private void updateServer(long nowNanos) throws IOException {
    if (marker.isRequested() || marker.isConfirmed()) {
      advanceStop(nowNanos);
      return;
    }
    if (state == State.STOPPING && server.isAlive()) {
      advanceStop(nowNanos); // The marker was deleted by hand, before the exit.
    } else if (state == State.STOPPING || state == State.STOPPED) {
      resumeSupervision(nowNanos);
    }
    if (state == State.SUPERVISED) {
      restartIfExited(nowNanos);
    }
  }

  private void advanceStop(long nowNanos) throws IOException {
    if (!server.isAlive()) {
      if (marker.isRequested()) {
        marker.confirmStop();
      }
      if (state != State.STOPPED) {
        state = State.STOPPED;
        eventSink.accept("%s is stopped until 'tenure host start %<s'".formatted(name));
      }
    } else if (state == State.SUPERVISED) {
      state = State.STOPPING;
      killNanos = nowNanos + STOP_TIMEOUT.toNanos();
      server.requestStop();
    } else if (state == State.STOPPING && nowNanos - killNanos >= 0) {
      // The exit is not awaited, since a hung disk can delay it without limit.
      server.forceStop();
    }
  }

  private void resumeSupervision(long nowNanos) {
    if (server.isAlive()) {
      server.forceStop(); // It was started from its command file.
    }
    state = State.SUPERVISED;
    exitCode = null;
    startNanos = nowNanos;
    delayNanos = 0;
    server.reloadOptions();
  }

  private void scheduleRestart(String description, long nowNanos) {
    delayNanos =
        nowNanos - startNanos >= STABLE_UPTIME.toNanos()
            ? 0
            : Math.clamp(2 * delayNanos, POLL_INTERVAL.toNanos(), MAX_RESTART_DELAY.toNanos());
    startNanos = nowNanos + delayNanos;
    eventSink.accept(
        "%s; restarting it in %d ms"
            .formatted(description, TimeUnit.NANOSECONDS.toMillis(delayNanos)));
  }

  private void restartIfExited(long nowNanos) {
    if (exitCode != null && exitCode.isDone()) {
      String description = "%s exited with code %d".formatted(name, exitCode.join());
      if (exitCode.join() == ExitCodes.INVALID_INPUT) {
        eventSink.accept(
            "%s and is not restarted; %s".formatted(description, server.describeRefusal()));
        state = State.MISCONFIGURED;
        return;
      }
      exitCode = null;
      scheduleRestart(description, nowNanos);
    }
    if (exitCode == null && nowNanos - startNanos >= 0) {
      try {
        exitCode = server.start();
      } catch (IOException | IllegalStateException exception) {
        scheduleRestart("%s cannot start: %s".formatted(name, exception), nowNanos);
      }
    }
  }
}
