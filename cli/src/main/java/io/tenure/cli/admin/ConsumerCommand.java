package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.FeedOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerStatus;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.ShardStatus;
import io.tenure.core.manager.proto.AdminRequest;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "consumer",
    description = "Inspect, move or delete named feed consumers.",
    synopsisSubcommandLabel = "COMMAND")
public final class ConsumerCommand {
  @Spec CommandSpec spec;

  @Command(name = "list", description = "List the consumers with their lag.")
  void listConsumers(@Mixin(name = "client") ClientArguments arguments) {
    try (TenureClient client = arguments.connect()) {
      PrintWriter out = spec.commandLine().getOut();
      if (arguments.isJson()) {
        new Consumers(client).forEachStatus(status -> out.println(toJson(status)));
      } else {
        printStatuses(out, new Consumers(client)::forEachStatus);
      }
    }
  }

  @Command(name = "show", description = "Show a consumer's lag, filter and instances.")
  void showConsumer(
      @Mixin(name = "client") ClientArguments arguments,
      @Parameters(paramLabel = "NAME") String name) {
    try (TenureClient client = arguments.connect()) {
      ConsumerStatus status =
          new Consumers(client).findStatus(name).orElseThrow(() -> createNotFoundException(name));
      PrintWriter out = spec.commandLine().getOut();
      if (arguments.isJson()) {
        out.println(toJson(status).put("cursor", status.cursor().toString()));
        return;
      }
      printStatuses(out, List.of(status)::forEach);
      List<List<?>> rows = new ArrayList<>();
      rows.add(List.of("INSTANCE", "LEASE", "PARTITIONS"));
      status
          .instances()
          .forEach(
              instance ->
                  rows.add(
                      List.of(
                          PlainText.escapeText(instance.label()),
                          instance.leaseId(),
                          instance.partitions().size())));
      if (!status.instances().isEmpty()) {
        out.println();
        PlainText.printTable(out, rows);
      }
    }
  }

  @Command(name = "shards", description = "Show the owner and the lag of each shard of a consumer.")
  void listShards(
      @Mixin(name = "client") ClientArguments arguments,
      @Parameters(paramLabel = "NAME") String name) {
    try (TenureClient client = arguments.connect()) {
      PrintWriter out = spec.commandLine().getOut();
      List<ShardStatus> shards = new Consumers(client).listShards(name);
      if (arguments.isJson()) {
        shards.forEach(shard -> out.println(toShardJson(shard)));
        return;
      }
      List<List<?>> rows = new ArrayList<>();
      rows.add(List.of("SHARD", "OWNER", "LAG RECORDS", "LAG AGE"));
      for (ShardStatus shard : shards) {
        rows.add(
            List.of(
                shard.index(),
                shard.owner().map(PlainText::escapeText).orElse("-"),
                formatRecordCount(shard.lag()),
                formatDuration(shard.lag().age())));
      }
      PlainText.printTable(out, rows);
    }
  }

  /** Where {@code reset} moves a consumer. */
  static final class ResetTarget {
    @Option(
        names = "--to",
        paramLabel = "earliest|latest|snapshot|TIME",
        description = "The new start. TIME is such as 2026-03-01T08:00:00Z.")
    String start = "";

    @Option(
        names = "--to-cursor",
        paramLabel = "CURSOR",
        description = "A cursor, as in a cursor file or in 'consumer show --json'.")
    @Nullable String cursor;
  }

  @Command(name = "reset", description = "Move a stopped consumer to a start, a time or a cursor.")
  void resetConsumer(
      @Mixin(name = "client") ClientArguments arguments,
      @Parameters(paramLabel = "NAME") String name,
      @ArgGroup(multiplicity = "1") ResetTarget target) {
    FeedOptions start =
        target.cursor == null
            ? FeedOptions.parseStart(target.start)
            : FeedOptions.from(FeedCursor.parse(target.cursor));
    try (TenureClient client = arguments.connect()) {
      new Consumers(client).resetConsumer(name, start);
    }
    if (arguments.isJson()) {
      spec.commandLine()
          .getOut()
          .println(JsonLines.createObject().put("name", name).put("reset", true));
    }
  }

  @Command(
      name = "skip",
      description = "Move a stopped consumer past a change that it cannot process.")
  void skipChange(
      @Mixin(name = "client") ClientArguments arguments,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(
              paramLabel = "CHANGE_ID",
              description = "The consumer's next change in its partition.")
          String changeId) {
    try (TenureClient client = arguments.connect()) {
      new Consumers(client).skipChange(name, changeId);
    }
    if (arguments.isJson()) {
      spec.commandLine()
          .getOut()
          .println(JsonLines.createObject().put("name", name).put("skipped", changeId));
    }
  }

  @Command(name = "delete", description = "Delete a stopped consumer and its cursor.")
  void deleteConsumer(
      @Mixin(name = "client") ClientArguments arguments,
      @Parameters(paramLabel = "NAME") String name) {
    try (TenureClient client = arguments.connect()) {
      if (!new Consumers(client).deleteConsumer(name)) {
        throw createNotFoundException(name);
      }
      if (arguments.isJson()) {
        spec.commandLine()
            .getOut()
            .println(JsonLines.createObject().put("name", name).put("deleted", true));
      }
    }
  }

  @Command(
      name = "allow-new",
      description =
          "After a restore, confirm that every consumer of the old cluster runs again or is"
              + " retired. Unknown names may then start anywhere.")
  void allowNewConsumers(@Mixin(name = "client") ClientArguments arguments)
      throws InterruptedException {
    try (AdminClient admin = AdminClient.connect(arguments)) {
      admin.sendRequest(AdminRequest.newBuilder().setAllowNewConsumers(true));
    }
    if (arguments.isJson()) {
      spec.commandLine()
          .getOut()
          .println(JsonLines.createObject().put("new_consumers_allowed", true));
    }
  }

  private static CommandException createNotFoundException(String name) {
    return new CommandException(
        ExitCodes.CONDITION_FAILED, "consumer %s does not exist".formatted(name));
  }

  private static void printStatuses(PrintWriter out, Consumer<Consumer<ConsumerStatus>> statuses) {
    List<String> warnings = new ArrayList<>();
    List<List<?>> rows = new ArrayList<>();
    rows.add(
        List.of("CONSUMER", "PREFIX", "KINDS", "INSTANCES", "LAG RECORDS", "LAG AGE", "RETENTION"));
    statuses.accept(
        status -> {
          status.findWarning().ifPresent(warnings::add);
          FeedLag lag = status.lag();
          rows.add(
              List.of(
                  status.name(),
                  status.prefix().isEmpty() ? "-" : PlainText.escapeText(status.prefix()),
                  status.kinds().equals(FeedOptions.fromLatest().getKinds())
                      ? "all"
                      : status.kinds().stream()
                          .map(PlainText::formatConstant)
                          .collect(Collectors.joining(",")),
                  status.instances().size(),
                  formatRecordCount(lag),
                  formatDuration(lag.age()),
                  formatDuration(lag.retention())));
        });
    PlainText.printTable(out, rows);
    warnings.forEach(warning -> out.println("warning: " + warning));
  }

  private static String formatRecordCount(FeedLag lag) {
    return lag.recordCount()
        + formatPartitionCount(lag.snapshotPartitionCount(), "in snapshot")
        + formatPartitionCount(lag.unavailablePartitionCount(), "unavailable");
  }

  private static String formatPartitionCount(int partitionCount, String state) {
    return partitionCount == 0 ? "" : " (%d partitions %s)".formatted(partitionCount, state);
  }

  /** Returns whole seconds in a form such as {@code 1h30m}. */
  private static String formatDuration(Duration duration) {
    return Duration.ofSeconds(duration.toSeconds())
        .toString()
        .substring("PT".length())
        .toLowerCase(Locale.ROOT);
  }

  private static ObjectNode putLag(ObjectNode json, FeedLag lag) {
    return json.put("lag_records", lag.recordCount())
        .put("lag_ms", lag.age().toMillis())
        .put("retention_ms", lag.retention().toMillis())
        .put("expired_partitions", lag.expiredPartitionCount())
        .put("unavailable_partitions", lag.unavailablePartitionCount())
        .put("snapshot_partitions", lag.snapshotPartitionCount());
  }

  private static ObjectNode toShardJson(ShardStatus shard) {
    ObjectNode json =
        JsonLines.createObject()
            .put("shard", shard.index())
            .put("owner", shard.owner().orElse(null));
    shard.partitions().forEach(putLag(json, shard.lag()).putArray("partitions")::add);
    return json;
  }

  private static ObjectNode toJson(ConsumerStatus status) {
    ObjectNode json =
        JsonLines.createObject().put("name", status.name()).put("prefix", status.prefix());
    putLag(json, status.lag()).put("warning", status.findWarning().orElse(null));
    status.kinds().stream().map(PlainText::formatConstant).forEach(json.putArray("kinds")::add);
    ArrayNode instances = json.putArray("instances");
    for (ConsumerStatus.Instance instance : status.instances()) {
      instance
          .partitions()
          .forEach(
              instances
                      .addObject()
                      .put("label", instance.label())
                      .put("lease", Long.toString(instance.leaseId()))
                      .putArray("partitions")
                  ::add);
    }
    return json;
  }
}
