package io.tenure.verification.simulator;

import io.tenure.gateway.forward.Gateway;
import io.tenure.runtime.Address;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The production gateway, on a machine of its own. */
public final class SimulatedGateway extends SimulatedHost {
  private static final int PORT = 7450;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

  private @Nullable Gateway gateway;

  SimulatedGateway(SimulatedCluster cluster, String name) {
    super(cluster, name);
  }

  /** Starts a new process, and powers the machine on if it is off. */
  public void start() {
    SimulatedProcess process = startProcess();
    List<Address> endpoints = cluster.getNodes().stream().map(SimulatedNode::getAddress).toList();
    gateway = null;
    process
        .getEventLoop()
        .execute(
            () -> {
              gateway =
                  new Gateway(
                      process.getEventLoop(),
                      process.getNetwork(),
                      endpoints,
                      cluster.getSpec().gatewayMemoryBytes);
              try {
                var _ = gateway.start(getAddress());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /** Acts like SIGTERM: the process asks its clients to move, and then ends. */
  public void shutDown() {
    cluster.addTraceLine("%s shuts down", this);
    SimulatedProcess process = getProcess();
    Runnable exit = () -> cluster.getSimulation().schedule(Duration.ZERO, process::kill);
    process.getEventLoop().execute(() -> getGateway().drain(DRAIN_TIMEOUT, exit));
  }

  public Address getAddress() {
    return getMachine().getAddress(PORT);
  }

  public boolean isReady() {
    return isAlive() && gateway != null && gateway.findReadinessError() == null;
  }

  /** Returns the gateway of the latest process. */
  public Gateway getGateway() {
    return Objects.requireNonNull(gateway, "the gateway has not started");
  }
}
