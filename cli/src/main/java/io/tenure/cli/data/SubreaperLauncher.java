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
   * Takes the runner's script and its last two arguments, the grace period in centiseconds, the
   * number of the kill pipes' descriptors, and then descriptors: the control pipe, the status pipe,
   * the kill pipes, and those that the runner inherits.
   */
  public static void main(String[] arguments) throws IOException {
    List<Integer> descriptors = Arrays.stream(arguments).skip(5).map(Integer::valueOf).toList();
    int controlDescriptor = descriptors.get(0);
    int statusDescriptor = descriptors.get(1);
    int killPipesEndIndex = 2 + Integer.parseInt(arguments[4]);
    Libc.becomeSubreaper();
    Libc.unblockSignals();
    Libc.Pipe startPipe = Libc.createPipe();

    List<Integer> runnerDescriptors =
        new ArrayList<>(List.of(startPipe.readDescriptor(), statusDescriptor));
    runnerDescriptors.addAll(descriptors.subList(killPipesEndIndex, descriptors.size()));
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
    List<Integer> watchdogDescriptors =
        new ArrayList<>(List.of(startPipe.writeDescriptor(), controlDescriptor));
    watchdogDescriptors.addAll(descriptors.subList(2, killPipesEndIndex));
    Libc.setInheritedDescriptors(watchdogDescriptors);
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
