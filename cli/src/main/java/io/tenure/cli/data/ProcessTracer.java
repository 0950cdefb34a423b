package io.tenure.cli.data;

import io.tenure.cli.common.Libc;
import io.tenure.cli.common.PlainText;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Makes the kernel kill a process and all its descendants, present and future, when this thread
 * exits. It traces no system call: a tracee stops only at a signal, a fork or an exec, and is
 * resumed unchanged. {@link PrivilegedPrograms} are detached. One thread must call both methods.
 */
final class ProcessTracer {
  private static final int PTRACE_CONT = 7;
  private static final int PTRACE_DETACH = 17;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final int PTRACE_LISTEN = 0x4208;

  /** {@code PTRACE_O_EXITKILL}, and {@code PTRACE_O_TRACE} of FORK, VFORK, CLONE and EXEC. */
  private static final int OPTIONS = 0x100000 | 0x2 | 0x4 | 0x8 | 0x10;

  private static final int PTRACE_EVENT_EXEC = 4;
  private static final int PTRACE_EVENT_STOP = 128;
  private static final int STOPPED_STATUS = 0x7f;

  /** SIGSTOP, SIGTSTP, SIGTTIN and SIGTTOU. */
  private static final Set<Integer> STOP_SIGNALS = Set.of(19, 20, 21, 22);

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
    if (traceEvent == PTRACE_EVENT_EXEC && tryRestorePrivileges(pid)) {
      Libc.traceProcess(PTRACE_DETACH, pid, 0);
    } else if (traceEvent == PTRACE_EVENT_STOP && STOP_SIGNALS.contains(signal)) {
      Libc.traceProcess(PTRACE_LISTEN, pid, 0); // It stays stopped until SIGCONT.
    } else {
      Libc.traceProcess(PTRACE_CONT, pid, traceEvent == 0 ? signal : 0);
    }
  }

  /** Returns whether {@code pid} must be detached, so that its program gets its privileges. */
  private static boolean tryRestorePrivileges(int pid) {
    Path process = Path.of("/proc", Integer.toString(pid));
    try {
      if (!PrivilegedPrograms.hasLostPrivileges(process)) {
        return false;
      }
      PrivilegedPrograms.prepareSecondExec(process);
      return true;
    } catch (IOException exception) {
      // An execute-only program denies access to its process, but so does any other user's.
      if (!(exception instanceof NoSuchFileException) && PrivilegedPrograms.hasOwnIds(process)) {
        System.err.printf(
            "warning: process %d runs without the privileges that its program may have (%s); pass"
                + " --no-trace to 'lock run' to keep them%n",
            pid, PlainText.escapeText(exception.toString()));
      }
      return false;
    }
  }
}
