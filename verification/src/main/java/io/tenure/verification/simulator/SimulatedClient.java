package io.tenure.verification.simulator;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.history.HistoryClock;
import io.tenure.runtime.Invariants;
import io.tenure.simulation.SimulatedProcess;
import java.util.concurrent.CompletableFuture;

/**
 * The production client library on a machine of its own. Only its asynchronous calls are usable;
 * see {@link SimulatedCluster#awaitResult}.
 */
public final class SimulatedClient extends SimulatedHost implements HistoryClock {
  /** The most by which an NTP daemon slews a client's clock (R21). */
  public static final double MAX_CLOCK_SLEW = 0.1;

  private final CompletableFuture<TenureClient> connection;

  SimulatedClient(SimulatedCluster cluster, String name, ClientOptions options) {
    super(cluster, name);
    SimulatedProcess process = startProcess();
    connection = Clients.connectAsync(process.getEventLoop(), process.getNetwork(), options);
  }

  public CompletableFuture<TenureClient> getConnection() {
    return connection;
  }

  /** Returns the client, which must have connected. */
  public TenureClient getApi() {
    return connection.resultNow();
  }

  /** Makes the clock advance at {@code 1 + slew} times the true rate until the next call. */
  public void setClockSlew(double slew) {
    Invariants.checkInvariant(
        Math.abs(slew) <= MAX_CLOCK_SLEW, "slew %s exceeds %s", slew, MAX_CLOCK_SLEW);
    cluster.addTraceLine("the clock of %s is slewed by %s", this, slew);
    getMachine().setClockDrift(slew);
  }

  /** Returns the true time. */
  @Override
  public long getNanos() {
    return cluster.getNanos();
  }

  /** Omits freezes, for which no deadline of the client can account (R21). */
  @Override
  public long convertClientNanos(long clientNanos) {
    return getMachine().toTrueNanosWithoutFreezes(clientNanos);
  }
}
