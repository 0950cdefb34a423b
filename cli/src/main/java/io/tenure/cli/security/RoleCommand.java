package io.tenure.cli.security;

import io.tenure.server.security.AccessFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "role",
    description = "Create a role, or replace its permissions. The prefix '' covers all keys.",
    sortOptions = false)
final class RoleCommand extends DirectoryCommand {
  @Parameters(paramLabel = "NAME", description = "The role's name.")
  String name;

  @Option(
      names = "--read",
      paramLabel = "PREFIX",
      description = "Read keys and inspect locks. Repeatable.")
  List<String> readPrefixes = new ArrayList<>();

  @Option(
      names = "--write",
      paramLabel = "PREFIX",
      description = "Put and delete keys. Repeatable.")
  List<String> writePrefixes = new ArrayList<>();

  @Option(
      names = "--lock",
      paramLabel = "PREFIX",
      description = "Acquire and inspect locks. Repeatable.")
  List<String> lockPrefixes = new ArrayList<>();

  @Option(
      names = "--feed",
      paramLabel = "PREFIX",
      description = "Read the feed and its snapshot. Repeatable.")
  List<String> feedPrefixes = new ArrayList<>();

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description = "Run a named consumer. Repeatable.")
  List<String> consumerNames = new ArrayList<>();

  @Option(names = "--metrics", description = "Read /metrics, which describes the whole cluster.")
  boolean metrics;

  @Option(names = "--admin", description = "Everything, including operating the cluster.")
  boolean admin;

  @Mixin ServerComparison comparison;

  @Override
  String runCommand(SecurityDirectory directory) throws IOException, InterruptedException {
    AccessFile.RoleEntry role = new AccessFile.RoleEntry();
    role.admin = admin;
    role.metrics = metrics;
    role.read = readPrefixes;
    role.write = writePrefixes;
    role.lock = lockPrefixes;
    role.feed = feedPrefixes;
    role.consumers = consumerNames;
    if (!admin
        && !metrics
        && List.of(readPrefixes, writePrefixes, lockPrefixes, feedPrefixes, consumerNames).stream()
            .allMatch(List::isEmpty)) {
      throw new IllegalArgumentException(
          "role '%s' needs one of --read, --write, --lock, --feed, --consumer, --metrics and --admin"
              .formatted(name));
    }
    directory.updateAccess(access -> access.roles.put(name, role));
    return reportUpdate(directory, comparison);
  }
}
