package io.tenure.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The shell scripts among this package's resources. */
final class Scripts {
  private Scripts() {}

  static String readScript(String name) throws IOException {
    try (InputStream script = Objects.requireNonNull(Scripts.class.getResourceAsStream(name))) {
      return new String(script.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
