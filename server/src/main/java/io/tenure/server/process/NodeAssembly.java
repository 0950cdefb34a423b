package io.tenure.server.process;

import io.tenure.core.NodeContext;
import io.tenure.core.manager.link.NetworkManagerLink;
import io.tenure.core.node.Node;
import io.tenure.core.state.machine.StateMachines;
import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.LogStore;
import io.tenure.runtime.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** A started node with its parts. Real and simulated processes share this start-up sequence. */
public record NodeAssembly(
    Node node, LogStore logStore, StateMachines states, NetworkManagerLink managerLink) {
  /**
   * Opens or creates the stores and starts the node. Blocks; call it on the event loop.
   *
   * @param resources receives what must be closed, last first, once the workers have stopped
   */
  public static NodeAssembly startNode(
      NodeContext context, NodeConfig config, NodeStorage storage, List<Closeable> resources)
      throws IOException {
    UUID storeId = storage.getStoreId();
    if (storeId == null) {
      storage.resetStores();
    }
    LogStore logStore = storage.openLogStore(context, resources);
    StateStore stateStore = storage.openStateStore(context);
    resources.add(stateStore);
    StateMachines states = StateMachines.open(context, stateStore);
    if (storeId == null) {
      storeId = storage.assignStoreId(context.clusterId());
    }
    storage.markStoresComplete();
    NetworkManagerLink managerLink =
        new NetworkManagerLink(
            context, logStore, config.managers(), config.createDescriptor(storeId));
    Node node = new Node(context, logStore, states, managerLink);
    node.start(config.listenAddress());
    return new NodeAssembly(node, logStore, states, managerLink);
  }

  /**
   * Records the damage that caused {@code failure}, if any, and returns whether the node should
   * start again with empty stores (R16).
   */
  public static boolean recordDamage(NodeStorage storage, Throwable failure) throws IOException {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      // Without a store id, the damaged stores were new: replacing them again would not help.
      if (cause instanceof DataDamagedException damage && storage.getStoreId() != null) {
        storage.recordDamage(damage);
        return true;
      }
    }
    return false;
  }
}
