package io.tenure.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;

/** The functions of Linux's C library that storage needs and the JDK does not offer. */
@SuppressWarnings("restricted")
public final class NativeCalls {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int O_NOATIME = 0x40000;
  private static final int F_SETFL = 4;
  private static final int RWF_NOWAIT = 8;
  private static final int LC_MESSAGES = 5;

  private static final MethodHandle CALLOC = linkFunction("calloc", ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE = linkHandle("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle OPEN = linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FCNTL =
      linkFunction("fcntl", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle ON_EXIT = linkFunction("on_exit", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle SETLOCALE =
      linkFunction("setlocale", JAVA_LONG, JAVA_INT, ADDRESS);
  private static final MethodHandle FADVISE =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle PREADV2 =
      linkFunction("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);

  private NativeCalls() {}

  /** Makes the C library report errors in English, by which {@code DiskErrors} classifies them. */
  public static void disableMessageTranslation() {
    try (Arena arena = Arena.ofConfined()) {
      long _ = (long) SETLOCALE.invokeExact(LC_MESSAGES, arena.allocateFrom("C"));
    } catch (Throwable failure) {
      throw new LinkageError("cannot call setlocale", failure);
    }
  }

  /**
   * Makes C's {@code exit}, which also ends {@link Runtime#halt}, skip the exit handlers that have
   * been registered so far. Handlers run last first, and the new one is {@code _exit}.
   */
  public static void skipExitHandlers() {
    MemorySegment exitFunction = Linker.nativeLinker().defaultLookup().findOrThrow("_exit");
    int result;
    try {
      result = (int) ON_EXIT.invokeExact(exitFunction, MemorySegment.NULL);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call on_exit", failure);
    }
    if (result != 0) {
      throw new OutOfMemoryError("on_exit cannot register a handler");
    }
  }

  /** Unlike a shared arena's, this memory is freed without a handshake with every thread. */
  public static MemorySegment allocateZeroed(long byteCount) {
    MemorySegment memory;
    try {
      memory = (MemorySegment) CALLOC.invokeExact(1L, byteCount);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call calloc", failure);
    }
    if (memory.address() == 0) {
      throw new OutOfMemoryError("cannot allocate %d bytes of native memory".formatted(byteCount));
    }
    return memory.reinterpret(byteCount);
  }

  public static void freeMemory(MemorySegment memory) {
    try {
      FREE.invokeExact(memory);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call free", failure);
    }
  }

  /** Returns a read-only descriptor, or -1. */
  static int openFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      byte[] name = FileOperations.getPathBytes(path);
      MemorySegment terminatedName =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(name, name.length + 1));
      return (int) OPEN.invokeExact(terminatedName, O_RDONLY_CLOEXEC);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call open", failure);
    }
  }

  static void closeFile(int descriptor) {
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call close", failure);
    }
  }

  /** Spares each read the check of the access time. It has no effect on another user's file. */
  static void disableAccessTimes(int descriptor) {
    try {
      int _ = (int) FCNTL.invokeExact(descriptor, F_SETFL, O_NOATIME);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call fcntl", failure);
    }
  }

  static void adviseRange(int descriptor, long offset, long length, int advice) {
    try {
      int _ = (int) FADVISE.invokeExact(descriptor, offset, length, advice);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call posix_fadvise", failure);
    }
  }

  /** Reads from the page cache into the buffer of one {@code iovec}. Returns the count, or -1. */
  static long readWithoutWaiting(int descriptor, MemorySegment iovec, long offset) {
    try {
      return (long) PREADV2.invokeExact(descriptor, iovec.address(), 1, offset, RWF_NOWAIT);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call preadv2", failure);
    }
  }

  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    return linkHandle(name, FunctionDescriptor.of(result, parameters));
  }

  private static MethodHandle linkHandle(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
