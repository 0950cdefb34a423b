package io.tenure.cli.admin;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = {
      "Remove a drained or dead node permanently.",
      "A running node exits. A dead node's replicas are rebuilt without delay."
    })
public final class NodeRemoveCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The node's name.")
  String nodeName;

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    // The removed node exits before it could forward the reply.
    client.avoidNode(nodeName);
    client.sendRequest(
        AdminRequest.newBuilder()
            .setLifecycle(
                LifecycleRequest.newBuilder()
                    .setNodeName(nodeName)
                    .setLifecycle(NodeLifecycle.REMOVED)));
    if (arguments.isJson()) {
      out.println(JsonLines.createObject().put("node", nodeName).put("lifecycle", "removed"));
    } else {
      out.printf("%s is removed%n", nodeName);
    }
    return ExitCodes.SUCCESS;
  }
}
