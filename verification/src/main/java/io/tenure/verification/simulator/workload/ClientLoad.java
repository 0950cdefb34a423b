package io.tenure.verification.simulator.workload;

import io.tenure.verification.simulator.SimulatedClient;
import java.util.List;

/** What faults need from the clients of a run. */
public interface ClientLoad {
  List<SimulatedClient> getHosts();

  /** Makes the clients use {@code partition} often, for a few seconds. */
  default void pollPartition(int partition) {}

  /** Returns keys that no client uses before the final read. */
  default List<String> getUnreadKeys() {
    return List.of();
  }
}
