package io.tenure.bench.workload;

import io.tenure.yaml.StrictYaml;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Reads workload files. The caller applies its overrides and then calls {@link Workload#validate}.
 */
public final class WorkloadParser {
  private static final List<String> BUNDLED_NAMES = List.of("factory", "demo");

  private WorkloadParser() {}

  /** Loads the bundled workload with that name, or else the file at that path. */
  public static Workload loadWorkload(String nameOrPath) throws IOException {
    if (BUNDLED_NAMES.contains(nameOrPath)) {
      try (InputStream input = WorkloadParser.class.getResourceAsStream(nameOrPath + ".yaml")) {
        return parseWorkload(nameOrPath, Objects.requireNonNull(input).readAllBytes());
      }
    }
    Path file = Path.of(nameOrPath);
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException(
          "workload '%s' is neither a file nor one of %s".formatted(nameOrPath, BUNDLED_NAMES));
    }
    return Objects.requireNonNullElseGet(
        StrictYaml.readFile("workload " + nameOrPath, file, Workload.class), Workload::new);
  }

  /** Parses UTF-8 YAML. {@code source} names it in errors. */
  public static Workload parseWorkload(String source, byte[] content) throws IOException {
    return Objects.requireNonNullElseGet(
        StrictYaml.parseYaml("workload " + source, content, Workload.class), Workload::new);
  }
}
