package io.tenure.core.standby;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A standby node's copy of the active site's map, and its links to that site's nodes. */
final class ActiveSite {
  private static final long MAP_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SEARCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SiteContext context;
  private final long term;
  private final ClusterMap map;
  private final SiteLinks links;
  private final Consumer<CopyBatch.Entry> entryHandler;
  private long nextMapRequestNanos = Long.MIN_VALUE;
  private long nextSearchNanos = Long.MIN_VALUE;

  ActiveSite(SiteContext context, Consumer<CopyBatch.Entry> entryHandler) {
    this.context = context;
    this.term = context.getSite().term() - 1;
    this.map = new ClusterMap(context.map().getPartitionCount());
    this.links = new SiteLinks(context, this::handleFrame);
    this.entryHandler = entryHandler;
  }

  SiteLinks getLinks() {
    return links;
  }

  /**
   * Returns the partition's configuration at the active site, or null unless the standby's own has
   * the same recoveries. Only then have its replicas given up the records that those have lost.
   */
  @Nullable PartitionConfig findMirroredConfig(int partition) {
    PartitionConfig source = map.findConfig(partition);
    PartitionConfig own = context.map().findConfig(partition);
    return source != null
            && own != null
            && source.generationIndex() == own.generationIndex()
            && getRecoveryEpoch(source) == getRecoveryEpoch(own)
        ? source
        : null;
  }

  private static long getRecoveryEpoch(PartitionConfig config) {
    List<RecoveryPoint> recoveries = config.window().recoveries();
    return recoveries.isEmpty() ? 0 : recoveries.getLast().primaryEpoch();
  }

  Address getPrimaryAddress(PartitionConfig source) {
    return map.getNode(source.primary().nodeId()).address();
  }

  /**
   * Asks a random node for a newer map. Every link reports its node's map version, but all linked
   * nodes may have failed or be cut off.
   */
  void searchMap(long nowNanos) {
    if (nowNanos < nextSearchNanos) {
      return;
    }
    nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
    List<Address> addresses = new ArrayList<>(context.getSite().peerEndpoints());
    map.getNodes().stream().filter(NodeInfo::up).map(NodeInfo::address).forEach(addresses::add);
    if (!addresses.isEmpty()) {
      var _ =
          links.findLink(
              addresses.get(context.node().loop().getRandom().nextInt(addresses.size())));
    }
  }

  private void handleFrame(SiteLink link, int type, ByteReader body) {
    if (type == FrameTypes.COPY_BATCH) {
      CopyBatch batch = CopyBatch.decode(body);
      batch.entries().forEach(entryHandler);
      if (batch.mapVersion() > map.getVersion()
          && SiteState.getTermOf(batch.mapVersion()) == term
          && context.getNanos() >= nextMapRequestNanos) {
        nextMapRequestNanos = context.getNanos() + MAP_REQUEST_INTERVAL_NANOS;
        link.send(new MapRequest(map.getVersion()));
      }
    } else if (type == FrameTypes.MAP_UPDATE) {
      MapUpdate update = MapUpdate.decode(body);
      if (update.partitionCount() == map.getPartitionCount()
          && update.mode().site().term() == term) {
        map.applyUpdate(update);
      }
    }
  }
}
