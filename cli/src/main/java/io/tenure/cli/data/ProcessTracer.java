package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import io.tenure.cli.common.PlainText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Makes the kernel kill a process and all its descendants, present and future, when this thread
 * exits. It traces no system call: a tracee stops only at a signal, a fork or an exec, and is
 * resumed unchanged. One thread must call both methods.
 */
final class ProcessTracer {
  private static final int PTRACE_CONT = 7;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_LISTEN = 0x4208;

  /** {@code PTRACE_O_EXITKILL}, and {@code PTRACE_O_TRACE} of FORK, VFORK, CLONE and EXEC. */
  private static final int OPTIONS = 0x100000 | 0x2 | 0x4 | 0x8 | 0x10;

  private static final int PTRACE_EVENT_EXEC = 4;
  private static final int PTRACE_EVENT_STOP = 128;
  private static final int STOPPED_STATUS = 0x7f;

  /** SIGSTOP, SIGTSTP, SIGTTIN and SIGTTOU. */
  private static final Set<Integer> STOP_SIGNALS = Set.of(19, 20, 21, 22);

  private static final int S_ISUID = 04000;
  private static final int S_ISGID = 02000;

  private ProcessTracer() {}

  /** Does nothing if the system forbids tracing, or if {@code pid} has a tracer already. */
  static void tryAttach(long pid) {
    Libc.traceProcess(PTRACE_SEIZE, pid, OPTIONS);
  }

  /** Returns when no child or tracee is left. {@code onExit} gets a shell's exit code. */
  static void superviseProcesses(long childPid, IntConsumer onExit) {
    boolean childExited = false;
    for (Libc.WaitStatus event = Libc.waitForEvent(); event != null; event = Libc.waitForEvent()) {
      int terminationSignal = event.status() & STOPPED_STATUS;
      int detail = event.status() >> 8 & 0xff;
      if (terminationSignal == STOPPED_STATUS) {
        resumeTracee(event.pid(), event.status() >> 16, detail);
      } else if (event.pid() == childPid && !childExited) {
        childExited = true; // A descendant can reuse the pid.
        onExit.accept(terminationSignal == 0 ? detail : 128 + terminationSignal);
      }
    }
  }

  private static void resumeTracee(int pid, int traceEvent, int signal) {
    if (traceEvent == PTRACE_EVENT_EXEC) {
      warnOfLostPrivileges(pid);
    }
    if (traceEvent == PTRACE_EVENT_STOP && STOP_SIGNALS.contains(signal)) {
      Libc.traceProcess(PTRACE_LISTEN, pid, 0); // It stays stopped until SIGCONT.
    } else {
      Libc.traceProcess(PTRACE_CONT, pid, traceEvent == 0 ? signal : 0);
    }
  }

  /** Under an unprivileged tracer, the kernel ignores the set-user-ID and set-group-ID bits. */
  private static void warnOfLostPrivileges(int pid) {
    Path process = Path.of("/proc", Integer.toString(pid));
    Path program = process.resolve("exe");
    try {
      int mode = (int) Files.getAttribute(program, "unix:mode");
      if (((mode & S_ISUID) != 0 && !runsAsOwner(process, "Uid:", program, "unix:uid"))
          || ((mode & S_ISGID) != 0 && !runsAsOwner(process, "Gid:", program, "unix:gid"))) {
        System.err.printf(
            "warning: %s runs without its privileges, so that it can be ended with the lock; pass"
                + " --no-trace to 'lock run' to keep them%n",
            PlainText.escapeText(Files.readSymbolicLink(program).toString()));
      }
    } catch (IOException _) {
      // The process was killed, or its program is not readable.
    }
  }

  private static boolean runsAsOwner(Path process, String field, Path program, String attribute)
      throws IOException {
    String owner = Integer.toUnsignedString((int) Files.getAttribute(program, attribute));
    return Files.readAllLines(process.resolve("status"), StandardCharsets.ISO_8859_1).stream()
        .anyMatch(line -> line.startsWith(field) && line.split("\t", -1)[2].equals(owner));
  }
}
