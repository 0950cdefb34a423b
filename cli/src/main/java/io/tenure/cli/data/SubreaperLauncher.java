package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Does what a shell cannot: becomes a subreaper, starts the runner in the caller's process group,
 * and replaces itself with the watchdog in a session of its own.
 */
public final class SubreaperLauncher {
  private SubreaperLauncher() {}

  /**
   * Takes the control descriptor, the status descriptor, the grace period in centiseconds, the
   * client's pid, the length of the command, and then the descriptors that the command inherits.
   */
  public static void main(String[] arguments) throws IOException {
    String controlDescriptor = arguments[0];
    String statusDescriptor = arguments[1];
    Libc.becomeSubreaper();
    Libc.unblockSignals();
    Libc.Pipe startPipe = Libc.createPipe();

    List<Integer> runnerDescriptors =
        new ArrayList<>(List.of(startPipe.readDescriptor(), Integer.valueOf(statusDescriptor)));
    Arrays.stream(arguments).skip(5).map(Integer::valueOf).forEach(runnerDescriptors::add);
    Libc.setInheritedDescriptors(runnerDescriptors);
    Libc.spawnProcess(
        createShellCommand(
            "runner.bash",
            Integer.toString(startPipe.readDescriptor()),
            statusDescriptor,
            arguments[3],
            arguments[4]),
        ByteStrings.readEnvironment());

    Libc.createSession();
    Libc.setInheritedDescriptors(
        List.of(startPipe.writeDescriptor(), Integer.valueOf(controlDescriptor)));
    Libc.execute(
        createShellCommand(
            "watchdog.bash",
            controlDescriptor,
            Integer.toString(startPipe.writeDescriptor()),
            arguments[2]),
        ByteStrings.readEnvironment().stream().filter(entry -> entry.startsWith("PATH=")).toList());
  }

  private static List<String> createShellCommand(String scriptName, String... arguments)
      throws IOException {
    // With -p, bash ignores BASH_ENV and exported functions.
    List<String> command =
        new ArrayList<>(List.of("bash", "-p", "-c", Scripts.readScript(scriptName), "tenure"));
    command.addAll(List.of(arguments));
    return command;
  }
}
