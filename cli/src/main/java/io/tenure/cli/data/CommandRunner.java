package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The parent of the command of {@code lock run}. It starts the command in the caller's process
 * group, so with the caller's terminal, and traces it with a {@link ProcessTracer}. Its status
 * lines are its own pid, the command's pid before that starts, and the command's exit code.
 */
public final class CommandRunner {
  /** HUP, INT, QUIT, USR1, USR2, ALRM and TERM, which a service manager sends to every process. */
  private static final List<Integer> IGNORED_SIGNALS = List.of(1, 2, 3, 10, 12, 14, 15);

  private CommandRunner() {}

  /**
   * Takes the start descriptor, the status descriptor, the client's pid, the length of the command,
   * whether to trace it, and then the descriptors that it inherits.
   */
  public static void main(String[] arguments) throws IOException {
    int statusDescriptor = Integer.parseInt(arguments[1]);
    List<Integer> descriptors = new ArrayList<>(List.of(Integer.valueOf(arguments[0])));
    Arrays.stream(arguments).skip(5).map(Integer::valueOf).forEach(descriptors::add);
    Libc.unblockSignals();
    Libc.setInheritedDescriptors(descriptors);
    long commandPid =
        Libc.spawnProcess(
            Scripts.createCommand(
                List.of("environment.bash", "command.bash"),
                List.of(arguments[0], arguments[2], arguments[3])),
            ByteStrings.readEnvironment());

    IGNORED_SIGNALS.forEach(Libc::ignoreSignal);
    Libc.resetSignal(Libc.SIGCHLD); // If the caller ignores it, the exit code would be discarded.
    Libc.createSession(); // A tracer that Ctrl-Z stopped would delay the command's signals.
    if (Boolean.parseBoolean(arguments[4])) {
      ProcessTracer.tryAttach(commandPid);
    }
    Libc.writeLine(statusDescriptor, ProcessHandle.current().pid() + "\n" + commandPid);
    ProcessTracer.superviseProcesses(
        commandPid, exitCode -> Libc.writeLine(statusDescriptor, Integer.toString(exitCode)));
    Runtime.getRuntime().halt(0);
  }
}
