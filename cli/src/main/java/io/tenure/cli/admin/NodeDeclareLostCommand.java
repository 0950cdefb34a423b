package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.LossDeclared;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-lost",
    description = {
      "State that a node's data will not return, so that its partitions stop waiting for it.",
      "For a running node, this means the data directories that it used before its present one."
          + " The partitions continue from a replica that kept its data. Cursors and locks stay"
          + " valid. The declaration ends if the data does return."
    })
public final class NodeDeclareLostCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  String nodeName;

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    LossDeclared declared =
        client.sendRequest(AdminRequest.newBuilder().setDeclareLost(nodeName)).getLossDeclared();
    List<Integer> partitions = declared.getPartitionsList();
    if (arguments.isJson()) {
      ObjectNode json = JsonLines.createObject().put("node", nodeName);
      partitions.forEach(json.putArray("partitions")::add);
      out.println(json);
    } else if (partitions.isEmpty()) {
      out.printf("%s is declared lost; no partition was waiting for it%n", nodeName);
    } else {
      out.printf(
          "%s is declared lost; these partitions no longer wait for it: %s%n"
              + "`tenure status` shows whether they need anything else%n",
          declared.getStoresOnly() ? "the earlier data directory of " + nodeName : nodeName,
          partitions.stream().map(String::valueOf).collect(Collectors.joining(", ")));
    }
    return ExitCodes.SUCCESS;
  }
}
