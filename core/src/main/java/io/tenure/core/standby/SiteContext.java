package io.tenure.core.standby;

import io.tenure.core.NodeContext;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of a node's {@link SiteService} share.
 *
 * @param frameBuffer the buffer of every {@link CompressedConnection}
 */
record SiteContext(
    NodeContext node,
    Member self,
    ClusterMap map,
    LogStore store,
    IntFunction<@Nullable Replica> replicas,
    ByteWriter frameBuffer) {
  SiteState getSite() {
    return map.getMode().site();
  }

  long getNanos() {
    return node.loop().getNanos();
  }

  @Nullable Primary findPrimary(int partition) {
    Replica replica = replicas.apply(partition);
    return replica == null ? null : replica.getPrimary();
  }

  /** Returns {@code partition}, which a peer has sent. */
  int checkPartition(int partition) {
    if (partition >= map.getPartitionCount()) {
      throw new MalformedDataException(
          "partition is %d; the cluster has %d partitions"
              .formatted(partition, map.getPartitionCount()));
    }
    return partition;
  }

  Connection connectToNode(Address address, ConnectionHandler handler) {
    Connection socket = node.network().connect(address, handler);
    socket.send(new Hello(node.clusterId(), Role.STANDBY, self));
    Connection connection = new CompressedConnection(socket, frameBuffer);
    connection.setHandler(handler);
    return connection;
  }
}
