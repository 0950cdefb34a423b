package io.tenure.cli.data;

import io.tenure.client.LockMode;
import io.tenure.client.system.Conversions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The arguments that select how much of a lock a grant takes. */
final class LockModeArguments {
  @Option(
      names = "--shared",
      description = "Share the lock with other shared holders, and exclude only exclusive ones.")
  boolean shared;

  @Option(
      names = "--permits",
      paramLabel = "N",
      description = "Take one of N permits, from 1 to 10000. All holders must state the same N.")
  @Nullable Integer permits;

  @Option(names = "--weight", paramLabel = "N", description = "Take N of the permits. Default: 1.")
  @Nullable Integer weight;

  LockMode createMode() {
    return Conversions.toLockMode(shared, permits, weight);
  }
}
