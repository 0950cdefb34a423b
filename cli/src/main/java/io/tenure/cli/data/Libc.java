package io.tenure.cli.data;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collections;

/** The functions of Linux's C library that the JDK does not offer. */
final class Libc {
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int SIG_SETMASK = 2;
  private static final int SIG_DFL = 0;
  private static final int SIGNAL_SET_BYTES = 128;

  record Pipe(int readDescriptor, int writeDescriptor) {}

  private Libc() {}

  /** Makes orphaned descendants children of this process. It lasts through {@link #execute}. */
  static void becomeSubreaper() throws IOException {
    checkResult("prctl", call("prctl", PR_SET_CHILD_SUBREAPER, 1));
  }

  /** Reaps one child, waiting for its exit. Returns false if there is none. */
  static boolean waitForChild() {
    return call("waitpid", -1, 0, 0) > 0;
  }

  static boolean isTerminal(int descriptor) {
    return call("isatty", descriptor) == 1;
  }

  /** Creates a pipe that never blocks this process, and that no child inherits. */
  static Pipe createPipe() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      checkResult("pipe2", call("pipe2", descriptors.address(), O_NONBLOCK | O_CLOEXEC));
      return new Pipe(descriptors.getAtIndex(JAVA_INT, 0), descriptors.getAtIndex(JAVA_INT, 1));
    }
  }

  /** Writes a short line to a pipe atomically, or not at all if the pipe is full. */
  static void writeLine(int descriptor, String line) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(line + "\n", StandardCharsets.US_ASCII);
      call("write", descriptor, text.address(), text.byteSize() - 1);
    }
  }

  static void closeDescriptor(int descriptor) {
    call("close", descriptor);
  }

  static void setCloseOnExecute(int descriptor) {
    call("fcntl", descriptor, F_SETFD, FD_CLOEXEC);
  }

  /** Unblocks every signal in this thread, whose mask lasts through {@link #execute}. */
  static void unblockSignals() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment emptySet = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
      checkResult("sigprocmask", call("sigprocmask", SIG_SETMASK, emptySet.address(), 0));
    }
  }

  /**
   * Restores the default action of {@code signal}. An ignored one would survive {@link #execute}.
   */
  static void resetSignal(int signal) {
    call("signal", signal, SIG_DFL);
  }

  /** Replaces this process with {@code command}. It returns only by throwing. */
  static void execute(String... command) throws IOException {
    Charset charset = Charset.forName(System.getProperty("native.encoding"));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment arguments = arena.allocate(ADDRESS, command.length + 1L);
      for (int index = 0; index < command.length; index++) {
        byte[] bytes = (command[index] + "\0").getBytes(charset);
        arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(JAVA_BYTE, bytes));
      }
      checkResult(
          "execvp " + command[0],
          call("execvp", arguments.get(ADDRESS, 0).address(), arguments.address()));
    }
  }

  private static void checkResult(String function, int result) throws IOException {
    if (result < 0) {
      throw new IOException("the system call %s failed".formatted(function));
    }
  }

  /**
   * Calls a function whose arguments are integers or addresses, which 64-bit Linux passes alike.
   */
  private static int call(String name, long... arguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] layouts =
        Collections.nCopies(arguments.length, JAVA_LONG).toArray(MemoryLayout[]::new);
    try {
      return (int)
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(name),
                  FunctionDescriptor.of(JAVA_INT, layouts))
              .asSpreader(long[].class, arguments.length)
              .invokeExact(arguments);
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot call " + name, exception);
    }
  }
}
