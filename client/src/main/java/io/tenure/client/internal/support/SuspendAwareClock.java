package io.tenure.client.internal.support;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * {@link System#nanoTime} plus the time for which the machine was suspended (R21). Thread-safe.
 *
 * <p>A suspend makes the wall clock jump ahead of the monotonic one, which costs little to notice.
 * The machine's uptime then tells it from a wall-clock step. Without an uptime, a step forward
 * counts as a suspend, which can only shorten a hold.
 */
final class SuspendAwareClock {
  /** Above the 10 ms resolution of the uptime. */
  private static final long MIN_JUMP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_READ_COUNT = 10;

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallMillis;
  private final Supplier<OptionalLong> uptimeNanos;
  private volatile long originNanos;
  private volatile long wallOffsetNanos;
  private OptionalLong uptimeOffsetNanos = OptionalLong.empty();

  SuspendAwareClock() {
    this(System::nanoTime, System::currentTimeMillis, SuspendAwareClock::readUptimeNanos);
  }

  SuspendAwareClock(
      LongSupplier monotonicNanos, LongSupplier wallMillis, Supplier<OptionalLong> uptimeNanos) {
    this.monotonicNanos = monotonicNanos;
    this.wallMillis = wallMillis;
    this.uptimeNanos = uptimeNanos;
    measureSuspend();
    originNanos = monotonicNanos.getAsLong();
  }

  long getNanos() {
    long nowNanos = monotonicNanos.getAsLong();
    if (Math.abs(readWallNanos() - nowNanos - wallOffsetNanos) > MIN_JUMP_NANOS) {
      measureSuspend();
    }
    return nowNanos - originNanos;
  }

  /** Returns the monotonic clock less this one. Each suspend lowers it. */
  long getOriginNanos() {
    getNanos(); // Detects a suspend that no other thread has seen yet.
    return originNanos;
  }

  private synchronized void measureSuspend() {
    long nowNanos;
    long wallNanos;
    OptionalLong uptime;
    int readCount = 0;
    do { // A pause between the readings would pass for a jump.
      nowNanos = monotonicNanos.getAsLong();
      wallNanos = readWallNanos();
      uptime = uptimeNanos.get();
    } while (monotonicNanos.getAsLong() - nowNanos > MAX_READ_NANOS
        && ++readCount < MAX_READ_COUNT);
    long jumpNanos =
        uptime.isPresent() && uptimeOffsetNanos.isPresent()
            ? uptime.getAsLong() - nowNanos - uptimeOffsetNanos.getAsLong()
            : wallNanos - nowNanos - wallOffsetNanos;
    // The origin changes first: a thread that sees the new wall offset reads it without the
    // monitor.
    originNanos = originNanos - (jumpNanos > MIN_JUMP_NANOS / 2 ? jumpNanos : 0);
    uptimeOffsetNanos =
        uptime.isPresent() ? OptionalLong.of(uptime.getAsLong() - nowNanos) : uptime;
    wallOffsetNanos = wallNanos - nowNanos;
  }

  private long readWallNanos() {
    return wallMillis.getAsLong() * 1_000_000;
  }

  /** Reads Linux's {@code CLOCK_BOOTTIME}, with a stream that an interrupt does not close. */
  static OptionalLong readUptimeNanos() {
    try (InputStream input = new FileInputStream("/proc/uptime")) {
      String seconds = new String(input.readNBytes(32), StandardCharsets.US_ASCII).split(" ", 2)[0];
      return OptionalLong.of(new BigDecimal(seconds).movePointRight(9).longValue());
    } catch (IOException | NumberFormatException | SecurityException exception) {
      return OptionalLong.empty();
    }
  }
}
