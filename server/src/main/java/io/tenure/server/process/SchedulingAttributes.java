package io.tenure.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Changes the time slice or nice value of a thread. Both are hints, so a refusal is ignored. */
final class SchedulingAttributes {
  static final long SHORT_SLICE_NANOS = 300_000;
  static final int RAISED_NICE_DECREMENT = 15;
  private static final int MIN_NICE = -20;
  private static final int MAX_NICE = 19;
  private static final int CALLING_THREAD_ID = 0;

  /** The number of sched_setattr, or 0 if it is unknown. That of sched_getattr is one higher. */
  private static final long SET_SYSCALL =
      Map.of("amd64", 314L, "aarch64", 274L).getOrDefault(System.getProperty("os.arch"), 0L);

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;
  private static final long RESET_ON_FORK = 1;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
              Linker.Option.firstVariadicArg(1));

  private SchedulingAttributes() {}

  /**
   * Requests a short time slice for the calling thread. Since Linux 6.12, a waking thread preempts
   * one with a longer slice. Otherwise a commit may wait several times for a whole slice of the
   * archiver, the compiler or a compaction. Shares of the CPU do not change.
   */
  static void requestShortSlice() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = readAttributes(CALLING_THREAD_ID, arena);
      if (attributes != null) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        writeAttributes(CALLING_THREAD_ID, attributes);
      }
    }
  }

  /**
   * Lowers the nice value of the calling thread, if the process has {@code CAP_SYS_NICE} or a
   * sufficient {@code RLIMIT_NICE}. A thread that wakes several times in quick succession otherwise
   * exceeds its share, and waits for the next scheduler tick behind a thread without yield points.
   */
  static void requestRaisedPriority() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = readAttributes(CALLING_THREAD_ID, arena);
      if (attributes != null) {
        int nice = attributes.get(JAVA_INT, NICE_OFFSET) - RAISED_NICE_DECREMENT;
        attributes.set(JAVA_INT, NICE_OFFSET, Math.max(MIN_NICE, nice));
        writeAttributes(CALLING_THREAD_ID, attributes);
      }
    }
  }

  /**
   * Applies {@code priority} to {@code thread}, relative to the nice value of {@code reference}.
   */
  static void lowerPriority(LinuxThread thread, LinuxThread reference, ThreadPriority priority) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = readAttributes(thread.threadId(), arena);
      MemorySegment referenceAttributes = readAttributes(reference.threadId(), arena);
      if (attributes == null || referenceAttributes == null) {
        return;
      }
      int nice =
          Math.min(
              MAX_NICE, referenceAttributes.get(JAVA_INT, NICE_OFFSET) + priority.niceIncrement);
      if (attributes.get(JAVA_INT, NICE_OFFSET) < nice) {
        attributes.set(JAVA_INT, NICE_OFFSET, nice);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, priority.getSliceNanos());
        writeAttributes(thread.threadId(), attributes);
      }
    }
  }

  /** Returns null if the attributes are unknown. */
  private static @Nullable MemorySegment readAttributes(int threadId, Arena arena) {
    MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
    return SET_SYSCALL != 0
            && invokeSyscall(SET_SYSCALL + 1, threadId, attributes, ATTRIBUTES_BYTES)
        ? attributes
        : null;
  }

  private static void writeAttributes(int threadId, MemorySegment attributes) {
    invokeSyscall(SET_SYSCALL, threadId, attributes, 0);
  }

  private static boolean invokeSyscall(
      long number, int threadId, MemorySegment attributes, int sizeOrFlags) {
    try {
      return (long) SYSCALL.invokeExact(number, threadId, attributes, sizeOrFlags, 0) == 0;
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot invoke syscall " + number, exception);
    }
  }
}
