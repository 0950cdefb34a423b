package io.tenure.cli.admin;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.protocol.Limits;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-history-lost",
    description = {
      "State that no disk has the feed history that a partition's in-sync replicas lack.",
      "The history then starts where their longest log does. Cursors before that expire, and"
          + " unassigned nodes delete their logs. Keys and locks are not affected. This cannot be"
          + " undone, so first start every stopped node on its own volume."
    })
final class PartitionDeclareHistoryLostCommand extends AdminCommand {
  @Parameters(paramLabel = "N", description = "The partitions' numbers.")
  List<Integer> partitions = new ArrayList<>();

  @Option(
      names = "--all",
      description = "Every partition for which a replica reports missing history.")
  boolean all;

  @Override
  void validateArguments() {
    if (all != partitions.isEmpty()) {
      throw new IllegalArgumentException("specify either partition numbers or --all");
    }
  }

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    int partitionCount = client.fetchMap().getPartitionCount();
    partitions.forEach(partition -> Limits.checkRange("N", partition, 0, partitionCount - 1));
    List<Integer> selected = all ? listIncompletePartitions(client) : partitions;
    if (selected.isEmpty() && !arguments.isJson()) {
      out.println("no replica reports missing history");
    }
    for (int partition : selected) {
      long floorIndex =
          client
              .sendRequest(AdminRequest.newBuilder().setDeclareHistoryLost(partition))
              .getHistoryFloor();
      out.println(
          arguments.isJson()
              ? JsonLines.createObject()
                  .put("partition", partition)
                  .put("history_floor", floorIndex)
              : "the history of partition %d starts at index %d".formatted(partition, floorIndex));
      out.flush();
    }
    return ExitCodes.SUCCESS;
  }

  private static List<Integer> listIncompletePartitions(AdminClient client)
      throws InterruptedException {
    return client
        .sendRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
        .getStatus()
        .getStorageFaultsByNodeMap()
        .values()
        .stream()
        .flatMap(faults -> faults.getMissingHistoryPartitionsList().stream())
        .distinct()
        .sorted()
        .toList();
  }
}
