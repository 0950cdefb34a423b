package io.tenure.cli.server;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that select this machine's part of a cluster. */
final class HostArguments {
  @Option(
      names = "--cluster-file",
      required = true,
      paramLabel = "FILE",
      description = "The YAML file that describes the cluster.")
  Path clusterFile;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "This host's name in the cluster file.")
  String name;
}
