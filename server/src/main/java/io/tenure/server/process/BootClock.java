package io.tenure.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW} plus the time suspended (R21). No NTP daemon slews it, and a
 * resumed machine sees that its leases have lapsed. Thread-safe.
 */
public final class BootClock {
  static final int CLOCK_MONOTONIC = 1;
  static final int CLOCK_MONOTONIC_RAW = 4;
  static final int CLOCK_BOOTTIME = 7;

  /**
   * The raw clock keeps running for milliseconds after processes are stopped for a suspend, so
   * within this interval one reading of it suffices.
   */
  private static final long SUSPEND_CHECK_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  // A critical downcall needs no thread state transition, and may write to a heap array.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private static final ThreadLocal<MemorySegment> TIMESPECS =
      ThreadLocal.withInitial(() -> MemorySegment.ofArray(new long[2]));

  private static final BootClock SYSTEM_CLOCK = new BootClock(BootClock::readKernelClock);

  private final IntToLongFunction kernelClocks;
  private volatile long suspendedNanos = Long.MIN_VALUE;
  private volatile long nextCheckRawNanos = Long.MIN_VALUE;

  BootClock(IntToLongFunction kernelClocks) {
    this.kernelClocks = kernelClocks;
  }

  /** Returns the time since boot. */
  public static long getNanos() {
    return SYSTEM_CLOCK.readNanos();
  }

  /**
   * Returns an id within which readings are comparable. It differs between boots and between time
   * namespaces, and from the plain boot id under which release 0.1.0 stored {@code CLOCK_BOOTTIME}.
   */
  public static UUID readBootId() throws IOException {
    Path offsetsPath = Path.of("/proc/self/timens_offsets");
    String origin =
        Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).getFirst()
            + (FileStatus.exists(offsetsPath) ? Files.readAllLines(offsetsPath) : "");
    return UUID.nameUUIDFromBytes(origin.getBytes(StandardCharsets.UTF_8));
  }

  long readNanos() {
    long rawNanos = kernelClocks.applyAsLong(CLOCK_MONOTONIC_RAW);
    if (rawNanos >= nextCheckRawNanos) {
      measureSuspendedTime(rawNanos);
    }
    return rawNanos + suspendedNanos;
  }

  /**
   * The two clocks are slewed alike, so they differ by the time suspended. In this order a delay
   * between the readings only lowers the result, so the highest result is the best.
   */
  private synchronized void measureSuspendedTime(long rawNanos) {
    long bootNanos = kernelClocks.applyAsLong(CLOCK_BOOTTIME);
    suspendedNanos =
        Math.max(suspendedNanos, bootNanos - kernelClocks.applyAsLong(CLOCK_MONOTONIC));
    nextCheckRawNanos = rawNanos + SUSPEND_CHECK_INTERVAL_NANOS;
  }

  static long readKernelClock(int clockId) {
    MemorySegment timespec = TIMESPECS.get();
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(clockId, timespec);
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot call clock_gettime", exception);
    }
    if (status != 0) {
      throw new IllegalStateException(
          "clock_gettime failed for clockId %d; servers need Linux".formatted(clockId));
    }
    return timespec.get(JAVA_LONG, 0) * 1_000_000_000L + timespec.get(JAVA_LONG, Long.BYTES);
  }
}
