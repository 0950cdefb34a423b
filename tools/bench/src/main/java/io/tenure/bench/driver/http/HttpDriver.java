package io.tenure.bench.driver.http;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.StoreClient;
import io.tenure.runtime.Address;

/** Drives Tenure through its HTTP API with the JDK's client. The endpoints are HTTP addresses. */
public final class HttpDriver implements Driver {
  @Override
  public String getName() {
    return "http";
  }

  @Override
  public StoreClient connect(ConnectOptions connection, int clientId) {
    if (connection.credentials() != null) {
      throw new IllegalArgumentException("driver http does not support credentials");
    }
    return new HttpStoreClient(
        new HttpCalls(
            Address.parseList(connection.endpoints()), connection.callTimeout(), clientId));
  }
}
