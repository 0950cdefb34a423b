package io.tenure.cli.local;

import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first command of a new cluster's managers.
 *
 * @param clusterId that of the active site for a standby, or null for a random one
 * @param isEquivalent accepts the command of an interrupted earlier run
 */
@SuppressWarnings("ArrayRecordComponent")
public record ClusterBootstrap(
    @Nullable UUID clusterId, byte[] command, Predicate<byte[]> isEquivalent) {
  /** Creates the manager group, and returns the cluster id. */
  public CompletableFuture<UUID> createGroup(
      GroupClient group, List<Address> managers, Duration timeout) {
    return group.bootstrap(managers, clusterId, _ -> command, isEquivalent, timeout);
  }
}
