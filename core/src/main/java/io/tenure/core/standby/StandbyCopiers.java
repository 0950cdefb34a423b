package io.tenure.core.standby;

import io.tenure.core.manager.proto.SiteReport;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.protocol.map.PartitionConfig;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's copiers during one term in which its site is the standby. */
final class StandbyCopiers {
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final long term;
  private final SiteContext context;
  private final ActiveSite activeSite;
  private final Dependencies dependencies;
  private final Map<Integer, PartitionCopier> copiersByPartition = new LinkedHashMap<>();
  private long lastSubscriptionId;
  private long nextReviewNanos = Long.MIN_VALUE;

  StandbyCopiers(SiteContext context) {
    this.context = context;
    this.term = context.getSite().term();
    this.activeSite = new ActiveSite(context, this::handleEntry);
    this.dependencies = new Dependencies(context);
  }

  ActiveSite getActiveSite() {
    return activeSite;
  }

  Dependencies getDependencies() {
    return dependencies;
  }

  long createSubscriptionId() {
    return ++lastSubscriptionId;
  }

  @Nullable PartitionCopier findCopier(int partition) {
    return copiersByPartition.get(partition);
  }

  /** Keeps a copier for the partition while {@code config} makes this node its primary. */
  void applyConfig(PartitionConfig config) {
    int partition = config.partition();
    PartitionCopier copier = copiersByPartition.get(partition);
    if (copier != null && copier.primaryEpoch == config.primaryEpoch()) {
      return;
    }
    if (copier != null) {
      copiersByPartition.remove(partition);
      copier.endSubscription();
    }
    Replica replica = context.replicas().apply(partition);
    if (replica != null && config.primary().equals(context.self())) {
      copiersByPartition.put(
          partition, new PartitionCopier(context, this, replica, config.primaryEpoch()));
      handleReplication(partition);
    }
  }

  void handleReplication(int partition) {
    Primary primary = context.findPrimary(partition);
    PartitionCopier copier = copiersByPartition.get(partition);
    if (primary != null && copier != null) {
      dependencies.handleCommit(partition, primary.getReplicatedIndex());
      copier.handleReplication();
    }
  }

  private void handleEntry(CopyBatch.Entry entry) {
    PartitionCopier copier = copiersByPartition.get(entry.partition());
    if (copier != null) {
      copier.handleEntry(entry);
    }
  }

  void handleTick(long nowNanos) {
    if (nowNanos >= nextReviewNanos) {
      nextReviewNanos = nowNanos + REVIEW_INTERVAL_NANOS;
      boolean needsMap = false;
      for (PartitionCopier copier : copiersByPartition.values()) {
        needsMap |= copier.reviewSubscription(nowNanos);
      }
      if (needsMap) {
        activeSite.searchMap(nowNanos);
      }
    }
    activeSite.getLinks().handleTick(nowNanos);
    dependencies.getLinks().handleTick(nowNanos);
  }

  void addReports(SiteReport.Builder report, long nowNanos) {
    copiersByPartition
        .values()
        .forEach(copier -> report.addPartitions(copier.createReport(nowNanos)));
  }

  void close() {
    copiersByPartition.values().forEach(PartitionCopier::endSubscription);
    activeSite.getLinks().closeLinks();
    dependencies.getLinks().closeLinks();
  }
}
