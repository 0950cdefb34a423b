package io.tenure.bench.load;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.StoreClient;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Opens client instances concurrently, and closes them all. */
public final class ClientPool implements AutoCloseable {
  private static final int CONCURRENCY = 32;

  private final ConnectOptions connection;
  private final boolean rotateEndpoints;
  private final Queue<StoreClient> clients = new ConcurrentLinkedQueue<>();

  public ClientPool(ConnectOptions connection) {
    this(connection, /* rotateEndpoints= */ false);
  }

  public ClientPool(ConnectOptions connection, boolean rotateEndpoints) {
    this.connection = connection;
    this.rotateEndpoints = rotateEndpoints;
  }

  public StoreClient connect(Driver driver, int clientId) {
    StoreClient client =
        driver.connect(
            rotateEndpoints ? connection.rotateEndpoints(clientId) : connection, clientId);
    clients.add(client);
    return client;
  }

  /** Opens {@code count} clients whose ids no other shard uses. */
  public List<StoreClient> connectAll(Driver driver, Shard shard, int count) {
    return IntStream.range(0, count)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENCY, index -> connect(driver, shard.toGlobalIndex(index))))
        .toList();
  }

  public long countReopenedConnections() {
    return clients.stream().mapToLong(StoreClient::getReopenedConnectionCount).sum();
  }

  @Override
  public void close() {
    clients.parallelStream().forEach(StoreClient::close);
  }
}
