package io.tenure.cli.data;

import io.tenure.cli.common.ByteStrings;
import io.tenure.cli.common.Libc;
import io.tenure.cli.local.JavaCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Does what a shell cannot: becomes a subreaper, starts the runner in the caller's process group,
 * and replaces itself with the watchdog in a session of its own.
 */
public final class SubreaperLauncher {
  enum Runner {
    /** {@code batch-runner.bash}. */
    BATCH,

    /** A {@link CommandRunner} that traces its command. */
    TRACED_COMMAND,

    UNTRACED_COMMAND
  }

  private SubreaperLauncher() {}

  /**
   * Takes the {@link Runner}, the client's pid, the runner's own argument, the grace period in
   * centiseconds, the number of the kill pipes' descriptors, and then descriptors: the control
   * pipe, the status pipe, the kill pipes, and those that the runner inherits.
   */
  public static void main(String[] arguments) throws IOException {
    List<Integer> descriptors = Arrays.stream(arguments).skip(5).map(Integer::valueOf).toList();
    int controlDescriptor = descriptors.get(0);
    int statusDescriptor = descriptors.get(1);
    int killPipesEndIndex = 2 + Integer.parseInt(arguments[4]);
    Libc.becomeSubreaper();
    Libc.unblockSignals();
    Libc.Pipe startPipe = Libc.createPipe();

    List<Integer> callerDescriptors = descriptors.subList(killPipesEndIndex, descriptors.size());
    List<Integer> runnerDescriptors =
        new ArrayList<>(List.of(startPipe.readDescriptor(), statusDescriptor));
    runnerDescriptors.addAll(callerDescriptors);
    Libc.setInheritedDescriptors(runnerDescriptors);
    Libc.spawnProcess(
        createRunnerCommand(
            Runner.valueOf(arguments[0]),
            List.of(
                Integer.toString(startPipe.readDescriptor()),
                Integer.toString(statusDescriptor),
                arguments[1],
                arguments[2]),
            callerDescriptors),
        ByteStrings.readEnvironment());

    Libc.createSession();
    List<Integer> watchdogDescriptors =
        new ArrayList<>(List.of(startPipe.writeDescriptor(), controlDescriptor));
    watchdogDescriptors.addAll(descriptors.subList(2, killPipesEndIndex));
    Libc.setInheritedDescriptors(watchdogDescriptors);
    Libc.execute(
        Scripts.createCommand(
            List.of("watchdog.bash"),
            List.of(
                Integer.toString(controlDescriptor),
                Integer.toString(startPipe.writeDescriptor()),
                arguments[3])),
        ByteStrings.readEnvironment().stream().filter(entry -> entry.startsWith("PATH=")).toList());
  }

  private static List<String> createRunnerCommand(
      Runner runner, List<String> arguments, List<Integer> callerDescriptors) throws IOException {
    if (runner == Runner.BATCH) {
      return Scripts.createCommand(List.of("environment.bash", "batch-runner.bash"), arguments);
    }
    List<Object> allArguments = new ArrayList<>(arguments);
    allArguments.add(runner == Runner.TRACED_COMMAND);
    allArguments.addAll(callerDescriptors);
    return createJavaCommand(CommandRunner.class, allArguments);
  }

  /** Returns the command of a small JVM, encoded for {@link Libc#spawnProcess}. */
  static List<String> createJavaCommand(Class<?> mainClass, List<?> arguments) {
    return JavaCommand.createCommand(
            List.of(
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-MaxFDLimit",
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path")),
            mainClass.getName(),
            arguments.stream().map(String::valueOf).toList())
        .stream()
        .map(ByteStrings::encodeText)
        .toList();
  }
}
