package io.tenure.bench.driver;

import io.tenure.client.Credentials;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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

  /** Returns options whose endpoints start at {@code firstIndex}, modulo their count. */
  public ConnectOptions rotateEndpoints(int firstIndex) {
    List<String> rotated = Arrays.asList(endpoints.split(",", -1));
    Collections.rotate(rotated, -firstIndex);
    return new ConnectOptions(String.join(",", rotated), callTimeout, credentials);
  }
}
