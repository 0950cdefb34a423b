package io.tenure.cli.admin;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.LifecycleRequest;
import io.tenure.core.manager.proto.NodeLifecycle;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.protocol.map.ClusterMap;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move a node's primaries and replicas to other nodes.")
public final class NodeDrainCommand extends AdminCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Parameters(paramLabel = "NAME", description = "The node's name.")
  String nodeName;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "How long to wait until the node holds no replica. Default: ${DEFAULT-VALUE}.")
  Duration waitTimeout;

  @Option(names = "--cancel", description = "End the drain, so that the node gets replicas again.")
  boolean cancel;

  @Override
  void validateArguments() {
    if (cancel && !waitTimeout.isZero()) {
      throw new IllegalArgumentException("--cancel cannot be combined with --wait");
    }
  }

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    NodeLifecycle lifecycle = cancel ? NodeLifecycle.ACTIVE : NodeLifecycle.DRAINING;
    client.sendRequest(
        AdminRequest.newBuilder()
            .setLifecycle(
                LifecycleRequest.newBuilder().setNodeName(nodeName).setLifecycle(lifecycle)));
    long startNanos = System.nanoTime();
    long replicaCount = countReplicas(client);
    while (replicaCount > 0
        && waitTimeout.minusNanos(System.nanoTime() - startNanos).isPositive()) {
      Thread.sleep(POLL_INTERVAL);
      replicaCount = countReplicas(client);
    }
    if (arguments.isJson()) {
      out.println(
          JsonLines.createObject()
              .put("node", nodeName)
              .put("lifecycle", PlainText.formatConstant(lifecycle))
              .put("replicas", replicaCount));
    } else if (!cancel && replicaCount == 0) {
      out.printf("%s is drained and can be removed%n", nodeName);
    } else {
      out.printf(
          "%s is %s and holds %d replicas%n",
          nodeName, PlainText.formatConstant(lifecycle), replicaCount);
    }
    if (replicaCount > 0 && !waitTimeout.isZero()) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the drain of '%s' did not end within %d ms, and continues"
              .formatted(nodeName, waitTimeout.toMillis()));
    }
    return ExitCodes.SUCCESS;
  }

  /** An unassigned replica counts until the node deletes it, because it may hold feed history. */
  private long countReplicas(AdminClient client) throws InterruptedException {
    long assignedCount = countAssignedReplicas(client.fetchMap());
    return assignedCount > 0
        ? assignedCount
        : client
            .sendRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
            .getStatus()
            .getStoredReplicaCountsByNodeOrDefault(nodeName, 0);
  }

  private long countAssignedReplicas(ClusterMap map) {
    return map.createUpdate(0).configs().stream()
        .flatMap(config -> config.assigned().stream())
        .filter(nodeId -> map.getNode(nodeId).name().equals(nodeName))
        .count();
  }
}
