package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.NodeGroupLayout;
import io.tenure.cli.local.Restarter;
import io.tenure.runtime.ProcessLimits;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.ThreadScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs several nodes in this JVM. They share its compiler, heap and CPUs, and no protocol state:
 * each has its own identity, directory, port, event loop and heartbeat, and fails, stops and
 * restarts by itself. See journal/large-machines.md.
 */
final class NodeGroup {
  private static final Logger LOG = LoggerFactory.getLogger(NodeGroup.class);

  private final List<GroupNode> nodes = new ArrayList<>();
  private final List<Restarter> restarters = new ArrayList<>();
  private volatile boolean stopping;
  private volatile boolean refused;

  NodeGroup(List<NodeLauncher> launchers, GroupNode.FailureReporter failureReporter) {
    for (NodeLauncher launcher : launchers) {
      GroupNode node = new GroupNode(launcher, failureReporter);
      nodes.add(node);
      restarters.add(new Restarter(node, launcher.config().dataDirectory(), LOG::warn));
    }
  }

  /**
   * Runs the nodes until a signal, a stuck node or a change of {@code processDirectory} halts the
   * JVM.
   *
   * @throws ConfigurationException once every node has refused its configuration
   */
  int superviseNodes(DataDirectory processDirectory) throws InterruptedException {
    ForegroundServer.handleSignals(() -> refused, this::stopNodes);
    if (ProcessLimits.getDescriptorShare() < NodeGroupLayout.MIN_DESCRIPTORS_PER_NODE) {
      LOG.warn(
          "The hard limit of {} open files leaves {} for each node; raise it to at least {} per"
              + " node",
          ProcessLimits.MAX_DESCRIPTORS,
          ProcessLimits.getDescriptorShare(),
          NodeGroupLayout.MIN_DESCRIPTORS_PER_NODE);
    }
    ThreadScheduler.startScheduling(
        () -> nodes.stream().map(GroupNode::findProcess).filter(Objects::nonNull).toList());
    while (pollNodes()) {
      nodes.stream().filter(GroupNode::isStuck).findFirst().ifPresent(this::haltForStuckNode);
      checkDirectory(processDirectory);
      Thread.sleep(Restarter.POLL_INTERVAL);
    }
    refused = true;
    LogQueue.flushQueues();
    throw new ConfigurationException("no node of this process can run");
  }

  private synchronized boolean pollNodes() {
    return stopping || Restarter.pollServers(restarters);
  }

  /**
   * A volume that is mounted late hides the pid file and the log, which a new process recreates.
   */
  private void checkDirectory(DataDirectory processDirectory) {
    try {
      processDirectory.checkPath();
    } catch (IOException failure) {
      LOG.error("The process ends: {}", failure.getMessage());
      ForegroundServer.stopAndHalt(this::stopNodes, ExitCodes.UNAVAILABLE);
    }
  }

  /** A thread cannot be killed, so the others hand their primaries over and all start again. */
  private void haltForStuckNode(GroupNode node) {
    LOG.error(
        "{} has not stopped within {} s, so the process ends",
        node.getName(),
        Restarter.STOP_TIMEOUT.toSeconds());
    ForegroundServer.stopAndHalt(this::stopNodes, ExitCodes.UNAVAILABLE);
  }

  private void stopNodes() {
    synchronized (this) {
      stopping = true;
    }
    nodes.forEach(GroupNode::requestStop);
    nodes.stream().filter(node -> !node.isStuck()).forEach(GroupNode::awaitServingEnd);
  }
}
