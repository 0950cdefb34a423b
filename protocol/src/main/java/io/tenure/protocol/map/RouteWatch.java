package io.tenure.protocol.map;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for one {@link RouteNotice} as soon as the partition's primary epoch is above {@code
 * primaryEpoch}. It replaces the connection's earlier watch of that partition.
 */
public record RouteWatch(int partition, long primaryEpoch) implements Message {
  /** For how long a gateway keeps a watch that was sent outside a channel. */
  public static final long GATEWAY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Override
  public int getType() {
    return FrameTypes.ROUTE_WATCH;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(primaryEpoch);
  }

  public static RouteWatch decode(ByteReader reader) {
    return new RouteWatch(reader.readVarInt(), reader.readVarLong());
  }

  /** Returns the answer, or null if {@code map} has no newer primary that serves calls. */
  public @Nullable RouteNotice findNotice(ClusterMap map) {
    if (partition >= map.getPartitionCount()) {
      throw new MalformedDataException(
          "partition is %d; the cluster has %d partitions"
              .formatted(partition, map.getPartitionCount()));
    }
    PartitionConfig config = map.findConfig(partition);
    return config != null
            && config.primaryEpoch() > primaryEpoch
            && !map.getMode().site().isPassive()
        ? new RouteNotice(config, map.getNode(config.primary().nodeId()))
        : null;
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RouteWatch that
        && partition == that.partition
        && primaryEpoch == that.primaryEpoch;
  }

  @Override
  public int hashCode() {
    return Objects.hash(partition, primaryEpoch);
  }
}
