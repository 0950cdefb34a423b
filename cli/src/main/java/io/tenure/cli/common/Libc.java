package io.tenure.cli.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The functions of Linux's C library that the JDK does not offer. Each character of a command or an
 * environment stands for one byte; see {@link ByteStrings}.
 */
public final class Libc {
  public static final int SIGHUP = 1;
  public static final int SIGINT = 2;
  public static final int SIGQUIT = 3;
  public static final int SIGCHLD = 17;
  public static final int SIGCONT = 18;
  public static final int SIGSTOP = 19;

  private static final int SIGKILL = 9;
  private static final int PR_SET_CHILD_SUBREAPER = 36;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_ASYNC = 0x2000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETFD = 2;
  private static final int F_SETFL = 4;
  private static final int F_SETOWN = 8;
  private static final int F_SETSIG = 10;
  private static final int F_SETPIPE_SZ = 1031;
  private static final int FD_CLOEXEC = 1;
  private static final int SIG_SETMASK = 2;
  private static final int SIG_DFL = 0;
  private static final int SIG_IGN = 1;
  private static final int SIGNAL_SET_BYTES = 128;
  private static final int WALL = 0x40000000;
  private static final int WNOHANG = 1;
  private static final int MAX_ARGUMENT_COUNT = 6;
  private static final Map<String, MethodHandle> FUNCTIONS = new ConcurrentHashMap<>();

  public record Pipe(int readDescriptor, int writeDescriptor) {}

  /** A result of {@code waitpid}. */
  public record WaitStatus(int pid, int status) {}

  private Libc() {}

  /** Makes orphaned descendants children of this process. It lasts through {@link #execute}. */
  public static void becomeSubreaper() throws IOException {
    checkResult("prctl", call("prctl", PR_SET_CHILD_SUBREAPER, 1));
  }

  /** Leaves the process group and the terminal. */
  public static void createSession() throws IOException {
    checkResult("setsid", call("setsid"));
  }

  /** Waits for the exit of the child {@code pid}, and returns whether its exit code was 0. */
  public static boolean reapChild(long pid) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      return call("waitpid", pid, status.address(), 0) == pid && status.get(JAVA_INT, 0) == 0;
    }
  }

  /** Waits for a change of any child or tracee. Returns null if there is no such process. */
  public static @Nullable WaitStatus waitForEvent() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_INT);
      int pid;
      do {
        pid = call("waitpid", -1, status.address(), WALL);
        if (pid < 0) { // Only a call that blocks can be interrupted.
          pid = call("waitpid", -1, status.address(), WALL | WNOHANG);
        }
      } while (pid == 0);
      return pid < 0 ? null : new WaitStatus(pid, status.get(JAVA_INT, 0));
    }
  }

  /** Calls {@code ptrace}. It does nothing if it is refused, or if the process was killed. */
  public static void traceProcess(int request, long pid, int data) {
    call("ptrace", request, pid, 0, data);
  }

  public static boolean hasExtendedAttribute(Path file, String name) {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(file.toString()).address();
      return call("getxattr", pathAddress, arena.allocateFrom(name).address(), 0, 0) >= 0;
    }
  }

  /** Returns the session of the process {@code pid}, or -1 if it does not exist. */
  public static int getSessionId(long pid) {
    return call("getsid", pid);
  }

  /** Returns the process group of the process {@code pid}, or -1 if it does not exist. */
  public static int getProcessGroupId(long pid) {
    return call("getpgid", pid);
  }

  /** Returns how many more descriptors this process may open. */
  public static int countFreeDescriptors() {
    return call("getdtablesize") - listDescriptors().size();
  }

  /** Shrinks {@code pipe} to one page, because the kernel limits the capacity of a user's pipes. */
  public static void minimizeCapacity(Pipe pipe) {
    call("fcntl", pipe.readDescriptor(), F_SETPIPE_SZ, 1);
  }

  /**
   * Has the kernel send SIGKILL to {@code target}, a pid or a negated process group, when the last
   * process that shares {@code pipe} exits. Closing either end signals the owner of the other. Does
   * nothing if the target has exited. A {@code target} of 0 cancels the kill.
   */
  public static void killOnLastClose(Pipe pipe, int target) {
    for (int descriptor : List.of(pipe.readDescriptor(), pipe.writeDescriptor())) {
      call("fcntl", descriptor, F_SETSIG, SIGKILL);
      call("fcntl", descriptor, F_SETOWN, target);
      call("fcntl", descriptor, F_SETFL, O_ASYNC);
    }
  }

  public static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }

  public static boolean isTerminal(int descriptor) {
    return call("isatty", descriptor) == 1;
  }

  public static Pipe createPipe() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      checkResult("pipe2", call("pipe2", descriptors.address(), O_CLOEXEC));
      return new Pipe(descriptors.getAtIndex(JAVA_INT, 0), descriptors.getAtIndex(JAVA_INT, 1));
    }
  }

  public static void setNonBlocking(int descriptor) throws IOException {
    checkResult("fcntl", call("fcntl", descriptor, F_SETFL, O_NONBLOCK));
  }

  /** Writes a short line to a non-blocking pipe atomically, or not at all if the pipe is full. */
  public static void writeLine(int descriptor, String line) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(line + "\n", StandardCharsets.US_ASCII);
      call("write", descriptor, text.address(), text.byteSize() - 1);
    }
  }

  /** Returns whether any process has the read end of the pipe of {@code writeDescriptor} open. */
  public static boolean hasReader(int writeDescriptor) {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd without events, for which poll reports only errors.
      MemorySegment request = arena.allocateFrom(JAVA_INT, writeDescriptor, 0);
      int readyCount;
      do {
        readyCount = call("poll", request.address(), 1, 0);
      } while (readyCount < 0); // A signal has interrupted the call.
      return readyCount == 0;
    }
  }

  public static void closeDescriptor(int descriptor) {
    call("close", descriptor);
  }

  /** Lets a child inherit the standard three descriptors and {@code inherited}, and no others. */
  public static void setInheritedDescriptors(Collection<Integer> inherited) {
    for (int descriptor : listDescriptors()) {
      call("fcntl", descriptor, F_SETFD, inherited.contains(descriptor) ? 0 : FD_CLOEXEC);
    }
  }

  /** Unblocks every signal in this thread, whose mask a child inherits. */
  public static void unblockSignals() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment emptySet = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
      checkResult("sigprocmask", call("sigprocmask", SIG_SETMASK, emptySet.address(), 0));
    }
  }

  public static void ignoreSignal(int signal) {
    call("signal", signal, SIG_IGN);
  }

  public static void resetSignal(int signal) {
    call("signal", signal, SIG_DFL);
  }

  /** Ends this process by {@code signal}, without shutdown hooks. */
  public static void exitBySignal(int signal) {
    resetSignal(signal);
    call("raise", signal);
  }

  /** Does nothing if the process has exited. */
  public static void sendSignal(long pid, int signal) {
    call("kill", pid, signal);
  }

  /** Starts a child and returns its pid. Unlike {@link ProcessBuilder}, it closes no descriptor. */
  public static long spawnProcess(List<String> command, List<String> environment)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pid = arena.allocate(JAVA_INT);
      MemorySegment arguments = allocateStrings(arena, command);
      int errorNumber =
          call(
              "posix_spawnp",
              pid.address(),
              arguments.get(ADDRESS, 0).address(),
              0,
              0,
              arguments.address(),
              allocateStrings(arena, environment).address());
      checkResult("posix_spawnp " + command.getFirst(), -errorNumber);
      return pid.get(JAVA_INT, 0);
    }
  }

  /** Replaces this process with {@code command}. It returns only by throwing. */
  public static void execute(List<String> command, List<String> environment) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment arguments = allocateStrings(arena, command);
      checkResult(
          "execvpe " + command.getFirst(),
          call(
              "execvpe",
              arguments.get(ADDRESS, 0).address(),
              arguments.address(),
              allocateStrings(arena, environment).address()));
    }
  }

  private static List<Integer> listDescriptors() {
    return Arrays.stream(Objects.requireNonNull(new File("/proc/self/fd").list()))
        .map(Integer::valueOf)
        .filter(descriptor -> descriptor > 2)
        .toList();
  }

  private static MemorySegment allocateStrings(Arena arena, List<String> strings) {
    MemorySegment array = arena.allocate(ADDRESS, strings.size() + 1L);
    for (int index = 0; index < strings.size(); index++) {
      array.setAtIndex(
          ADDRESS, index, arena.allocateFrom(strings.get(index), StandardCharsets.ISO_8859_1));
    }
    return array;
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
    try {
      return (int)
          FUNCTIONS
              .computeIfAbsent(name, Libc::linkFunction)
              .invokeExact(Arrays.copyOf(arguments, MAX_ARGUMENT_COUNT));
    } catch (Throwable exception) {
      throw new IllegalStateException("cannot call " + name, exception);
    }
  }

  /** A function ignores the registers of surplus arguments, so all share one signature. */
  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] layouts =
        Collections.nCopies(MAX_ARGUMENT_COUNT, JAVA_LONG).toArray(MemoryLayout[]::new);
    return linker
        .downcallHandle(
            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, layouts))
        .asSpreader(long[].class, MAX_ARGUMENT_COUNT);
  }
}
