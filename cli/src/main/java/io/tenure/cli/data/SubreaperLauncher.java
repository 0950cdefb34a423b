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
   * Takes the runner's script and its last two arguments, the grace period in centiseconds, and
   * then descriptors: the control pipe, the status pipe, both ends of the kill pipe, and those that
   * the runner inherits.
   */
  public static void main(String[] arguments) throws IOException {
    List<Integer> descriptors = Arrays.stream(arguments).skip(4).map(Integer::valueOf).toList();
    int controlDescriptor = descriptors.get(0);
    int statusDescriptor = descriptors.get(1);
    Libc.becomeSubreaper();
    Libc.unblockSignals();
    Libc.Pipe startPipe = Libc.createPipe();

    List<Integer> runnerDescriptors =
        new ArrayList<>(List.of(startPipe.readDescriptor(), statusDescriptor));
    runnerDescriptors.addAll(descriptors.subList(4, descriptors.size()));
    Libc.setInheritedDescriptors(runnerDescriptors);
    Libc.spawnProcess(
        createShellCommand(
            Scripts.readScript("environment.bash") + Scripts.readScript(arguments[0]),
            Integer.toString(startPipe.readDescriptor()),
            Integer.toString(statusDescriptor),
            arguments[1],
            arguments[2]),
        ByteStrings.readEnvironment());

    Libc.createSession();
    Libc.setInheritedDescriptors(
        List.of(
            startPipe.writeDescriptor(),
            controlDescriptor,
            descriptors.get(2),
            descriptors.get(3)));
    Libc.execute(
        createShellCommand(
            Scripts.readScript("watchdog.bash"),
            Integer.toString(controlDescriptor),
            Integer.toString(startPipe.writeDescriptor()),
            arguments[3]),
        ByteStrings.readEnvironment().stream().filter(entry -> entry.startsWith("PATH=")).toList());
  }

  private static List<String> createShellCommand(String script, String... arguments) {
    // With -p, bash ignores BASH_ENV and exported functions.
    List<String> command = new ArrayList<>(List.of("bash", "-p", "-c", script, "tenure"));
    command.addAll(List.of(arguments));
    return command;
  }
}
