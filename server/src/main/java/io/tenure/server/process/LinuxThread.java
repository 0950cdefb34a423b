package io.tenure.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A kernel thread of this process. It may exit at any time, which no method treats as an error. */
record LinuxThread(int threadId) {
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  /** The size of {@code cpu_set_t}, in longs. */
  private static final int CPU_SET_LENGTH = 16;

  private static final MethodHandle GET_AFFINITY = findAffinityFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = findAffinityFunction("sched_setaffinity");

  static LinuxThread getCurrentThread() throws IOException {
    return parseDirectory(Files.readSymbolicLink(Path.of("/proc/thread-self")));
  }

  static List<LinuxThread> listThreads() throws IOException {
    try (Stream<Path> directories = Files.list(THREADS_DIRECTORY)) {
      return directories.map(LinuxThread::parseDirectory).toList();
    }
  }

  /** Returns the CPUs on which the thread may run, or none if they are unknown. */
  BitSet getAffinity() {
    return invokeWithCpus(GET_AFFINITY, new BitSet());
  }

  /** A refusal is ignored. */
  void setAffinity(BitSet cpus) {
    invokeWithCpus(SET_AFFINITY, cpus);
  }

  /** Returns an empty string if the name is unknown. */
  String readName() {
    try {
      return Files.readString(THREADS_DIRECTORY.resolve(threadId + "/comm")).strip();
    } catch (IOException exception) {
      return "";
    }
  }

  /**
   * How long a thread has run, how long it has been runnable without running, and how often it got
   * a CPU.
   */
  record Times(long runNanos, long queueNanos, long runCount) {}

  /** Returns null if the times are unknown. */
  @Nullable Times readTimes() {
    try {
      String[] fields =
          Files.readString(THREADS_DIRECTORY.resolve(threadId + "/schedstat")).split(" ", -1);
      return new Times(
          Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2].strip()));
    } catch (IOException exception) {
      return null;
    }
  }

  private static LinuxThread parseDirectory(Path directory) {
    return new LinuxThread(Integer.parseInt(String.valueOf(directory.getFileName())));
  }

  /** Returns {@code cpus} as {@code function} left them. */
  private BitSet invokeWithCpus(MethodHandle function, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment cpuSet =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), CPU_SET_LENGTH));
      var _ = (int) function.invokeExact(threadId, cpuSet.byteSize(), cpuSet);
      return BitSet.valueOf(cpuSet.toArray(JAVA_LONG));
    } catch (Throwable exception) {
      throw new IllegalStateException(
          "cannot access the affinity of thread " + threadId, exception);
    }
  }

  private static MethodHandle findAffinityFunction(String name) {
    return Linker.nativeLinker()
        .downcallHandle(
            Linker.nativeLinker().defaultLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
