package io.tenure.bench.driver;

import io.tenure.client.Credentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The store's addresses as {@code HOST:PORT,...}, and the time for which a client retries a call.
 */
public record ConnectOptions(
    String endpoints, Duration callTimeout, @Nullable Credentials credentials) {
  /** Creates options for a store without security. */
  public ConnectOptions(String endpoints, Duration callTimeout) {
    this(endpoints, callTimeout, null);
  }
}
