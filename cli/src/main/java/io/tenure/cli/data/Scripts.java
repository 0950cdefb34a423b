package io.tenure.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The shell scripts among this package's resources. */
final class Scripts {
  private Scripts() {}

  /** Returns the command that runs the concatenation of the scripts {@code names}. */
  static List<String> createCommand(List<String> names, List<String> arguments) throws IOException {
    StringBuilder script = new StringBuilder();
    for (String name : names) {
      script.append(readScript(name));
    }
    // With -p, bash ignores BASH_ENV and exported functions. Without --norc, it reads ~/.bashrc if
    // its input is a socket or SSH_CLIENT is set.
    List<String> command =
        new ArrayList<>(List.of("bash", "--norc", "-p", "-c", script.toString(), "tenure"));
    command.addAll(arguments);
    return command;
  }

  static String readScript(String name) throws IOException {
    try (InputStream script = Objects.requireNonNull(Scripts.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
