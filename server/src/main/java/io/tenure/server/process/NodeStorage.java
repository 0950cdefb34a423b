package io.tenure.server.process;

import io.tenure.core.NodeContext;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.handshake.Hello;
import io.tenure.runtime.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a node keeps across restarts: its identity and its two stores. */
public interface NodeStorage {
  /** Returns the cluster id, or {@link Hello#ANY_CLUSTER} if it is unknown. */
  UUID getClusterId();

  /** Returns null if the stores are absent or damaged. */
  @Nullable UUID getStoreId();

  /** Durably assigns a new id to stores that were just created. */
  UUID assignStoreId(UUID clusterId) throws IOException;

  /** Durably records that the stores may hold data. Until then, a reset deletes new ones. */
  default void markStoresComplete() throws IOException {}

  /** Durably records that the stores must not be used again. */
  void recordDamage(DataDamagedException damage) throws IOException;

  /** Replaces both stores by empty ones. */
  void resetStores() throws IOException;

  /** Opens the log store, and adds what must be closed to {@code resources}. */
  LogStore openLogStore(NodeContext context, List<Closeable> resources) throws IOException;

  StateStore openStateStore(NodeContext context) throws IOException;
}
