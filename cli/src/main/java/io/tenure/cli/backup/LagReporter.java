package io.tenure.cli.backup;

import io.tenure.cli.common.JsonLines;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** Prints how far a continuous backup is behind, and lets a shutdown wait for it. */
final class LagReporter {
  private static final Duration WARNING_LAG = Duration.ofSeconds(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final InstantSource clock;
  private final PrintWriter out;
  private final PrintWriter errorWriter;
  private final boolean json;
  private Instant completeTime = Instant.EPOCH;
  private boolean ready;
  private boolean behind;
  private boolean ended;

  LagReporter(InstantSource clock, PrintWriter out, PrintWriter errorWriter, boolean json) {
    this.clock = clock;
    this.out = out;
    this.errorWriter = errorWriter;
    this.json = json;
  }

  void reportTime(Instant time) {
    Duration lag = Duration.between(time, clock.instant());
    boolean wasBehind = behind;
    behind = lag.compareTo(WARNING_LAG) > 0;
    if (setCompleteTime(time) && json) {
      out.println(
          JsonLines.createObject()
              .put("complete_at", time.toString())
              .put("lag_ms", lag.toMillis()));
    }
    if (behind && !wasBehind) {
      errorWriter.println("warning: the backup is behind: it is complete up to " + time);
    } else if (!behind && (wasBehind || !ready) && !json) {
      out.println((ready ? "caught up" : "ready") + ": the backup is complete up to " + time);
    }
    ready |= !behind;
  }

  private synchronized boolean setCompleteTime(Instant time) {
    boolean changed = !time.equals(completeTime);
    completeTime = time;
    notifyAll();
    return changed;
  }

  synchronized void markEnded() {
    ended = true;
    notifyAll();
  }

  /** Waits until the backup has every write that was acknowledged before this call. */
  synchronized void awaitCurrentTime() {
    Instant stopTime = clock.instant();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      while (!ended && completeTime.isBefore(stopTime) && System.nanoTime() - deadlineNanos < 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
      if (!ended && completeTime.isBefore(stopTime)) {
        errorWriter.println(
            "warning: the backup stops before it has caught up; 'tenure restore --list' shows what"
                + " it covers");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
