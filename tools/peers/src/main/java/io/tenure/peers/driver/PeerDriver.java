package io.tenure.peers.driver;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;

/** A driver whose clients {@code connector} opens. */
public record PeerDriver(String name, Connector connector) implements Driver {
  /** Opens one client instance. */
  @FunctionalInterface
  public interface Connector {
    PeerClient connect(ConnectOptions connection, int clientId);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public PeerClient connect(ConnectOptions connection, int clientId) {
    return connector.connect(connection, clientId);
  }
}
