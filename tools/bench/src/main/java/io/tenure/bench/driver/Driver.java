package io.tenure.bench.driver;

import io.tenure.history.HistoryRecorder;
import java.util.List;
import java.util.ServiceLoader;

/**
 * Connects the load generator to one kind of store. Implementations are found by {@link
 * ServiceLoader}.
 */
public interface Driver {
  /** Returns the name that {@code --driver} selects. */
  String getName();

  /**
   * Opens a client instance with its own connections. {@code clientId} is unique among all shards
   * of a run.
   */
  StoreClient connect(ConnectOptions connection, int clientId);

  /** Returns a driver whose clients record their calls in {@code recorder}. */
  default Driver withRecorder(HistoryRecorder recorder) {
    throw new IllegalArgumentException("driver %s does not support --history".formatted(getName()));
  }

  static Driver findByName(String name) {
    List<Driver> drivers =
        ServiceLoader.load(Driver.class).stream().map(ServiceLoader.Provider::get).toList();
    return drivers.stream()
        .filter(driver -> driver.getName().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "driver is '%s'; expected one of %s"
                        .formatted(name, drivers.stream().map(Driver::getName).toList())));
  }
}
