package io.tenure.simulation;

import io.tenure.runtime.Address;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The listeners and connections of one event loop. */
final class ProcessNetwork implements Network {
  private final Simulation simulation;
  private final SimulatedProcess process;
  private final SimulatedEventLoop loop;
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final Map<Address, SimulatedNetwork.Listener> listenersByAddress = new LinkedHashMap<>();

  ProcessNetwork(Simulation simulation, SimulatedProcess process, SimulatedEventLoop loop) {
    this.simulation = simulation;
    this.process = process;
    this.loop = loop;
  }

  SimulatedEventLoop getLoop() {
    return loop;
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    SimulatedMachine target = simulation.findMachine(address.host());
    SimulatedConnection connection =
        addConnection(
            new Socket(
                simulation, process.getMachine(), target == null ? process.getMachine() : target));
    connection.setHandler(handler);
    if (target == null || !process.isAlive()) {
      connection.getSocket().fail(CloseReason.UNREACHABLE);
    } else {
      connection.getSocket().connect(address);
    }
    return connection;
  }

  @Override
  public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    Address boundAddress = process.getMachine().getAddress(address.port());
    if (!address.equals(boundAddress) && !address.host().equals("0.0.0.0")) {
      throw new BindException(
          "address %s does not belong to host %s".formatted(address, boundAddress.host()));
    }
    SimulatedNetwork.Listener listener = new SimulatedNetwork.Listener(process, acceptor);
    simulation.getNetwork().addListener(boundAddress, listener);
    listenersByAddress.put(boundAddress, listener);
    return () -> simulation.getNetwork().removeListener(boundAddress, listener);
  }

  SimulatedConnection addConnection(Socket socket) {
    SimulatedConnection connection = new SimulatedConnection(process, this, socket);
    socket.attach(connection);
    connections.add(connection);
    return connection;
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  void closeAll() {
    listenersByAddress.forEach(simulation.getNetwork()::removeListener);
    List.copyOf(connections).forEach(SimulatedConnection::abort);
  }
}
