package io.tenure.core.rebuild;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.history.HistoryService;
import io.tenure.core.log.ReplicaLogs;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.ReplicaTransfer;
import io.tenure.protocol.Role;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a node's downloads and uploads, and holds the limits that they share. */
public final class Transfers {
  private static final long DISCARD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Connects a standby's download to the partition's primary at the active site. */
  public interface SiteConnector {
    /** Returns null if that primary is unknown. */
    @Nullable Connection connectToPrimary(int partition, ConnectionHandler handler);
  }

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final ReplicaLogs logs;
  private final DiskBucket rebuildLimiter;
  private final IntFunction<Replica> replicas;
  private final Predicate<Member> isReachable;
  private final SpaceLedger ledger;
  private final HistoryService history;
  private final DownloadScheduler downloads = new DownloadScheduler();
  private final UploadQueue<UploadSession> uploads = new UploadQueue<>();
  private final BitSet advancedPartitions = new BitSet();
  private long nextDiscardNanos = Long.MIN_VALUE;
  private SiteConnector activeSite = (_, _) -> null;

  public Transfers(
      NodeContext node,
      Member self,
      ClusterMap map,
      ReplicaLogs logs,
      DiskBucket rebuildLimiter,
      IntFunction<Replica> replicas,
      Predicate<Member> isReachable) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.logs = logs;
    this.ledger =
        new SpaceLedger(
            node.loop()::getNanos,
            logs.getStore()::getDiskUsage,
            node.admission().memory().getRetained()::getUsedBytes);
    this.rebuildLimiter = rebuildLimiter;
    this.replicas = replicas;
    this.isReachable = isReachable;
    this.history = new HistoryService(node, self, map, logs.getStore(), isReachable);
    logs.getStore().setHistorySource(this::fetchRecords);
  }

  public ReplicaTransfer createTransfer(Replica replica) {
    return new ReplicaRebuild(
        node, self, map, logs.getStore(), this, replica, history.addReplica(replica));
  }

  public void setActiveSite(SiteConnector connector) {
    activeSite = connector;
  }

  public HistoryService getHistory() {
    return history;
  }

  public ConnectionHandler acceptConnection(Connection connection) {
    return new UploadSession(
        node, map, logs.getStore(), uploads, replicas, this::fetchRow, history, connection);
  }

  private void fetchRow(RowDownload.Request request) {
    PartitionConfig config = map.findConfig(request.message().partition());
    List<Integer> sourceIds =
        config == null
            ? List.of()
            : config.inSync().stream()
                .filter(member -> member.nodeId() != self.nodeId() && map.isRunning(member))
                .map(Member::nodeId)
                .toList();
    RowDownload.startDownload(node.loop(), this, request, sourceIds);
  }

  private void fetchRecords(
      int partition, long fromIndex, long toIndex, Consumer<Optional<List<LogRecord>>> callback) {
    PartitionConfig config = map.findConfig(partition);
    List<Integer> otherIds =
        config == null
            ? List.of()
            : config.assigned().stream().filter(nodeId -> nodeId != self.nodeId()).toList();
    List<Integer> runningIds =
        otherIds.stream().filter(nodeId -> map.isRunning(map.getNode(nodeId).toMember())).toList();
    RecordDownload.startDownload(
        node.loop(),
        this,
        new RecordDownload.Request(partition, fromIndex, toIndex, callback),
        Stream.concat(
                runningIds.stream(),
                history.listUnassignedSources(partition).stream().map(Member::nodeId))
            .toList(),
        config != null && runningIds.size() == otherIds.size());
  }

  /** Returns whether {@code member} has a link, and is not suspected. */
  boolean isReachable(Member member) {
    return isReachable.test(member);
  }

  SpaceLedger getLedger() {
    return ledger;
  }

  int getReplicaCount() {
    return logs.getLogCount();
  }

  int getNodeId() {
    return self.nodeId();
  }

  /** Lets outdated copies go one at a time, because one may make room for all snapshots in turn. */
  boolean tryTakeDiscardTurn() {
    if (node.loop().getNanos() < nextDiscardNanos) {
      return false;
    }
    nextDiscardNanos = node.loop().getNanos() + DISCARD_INTERVAL_NANOS;
    return true;
  }

  /** Returns the partitions whose learners have made progress since the last call. */
  public List<Integer> takeAdvancedPartitions() {
    List<Integer> partitions = advancedPartitions.stream().boxed().toList();
    advancedPartitions.clear();
    return partitions;
  }

  void markAdvanced(int partition) {
    advancedPartitions.set(partition);
  }

  DownloadScheduler getDownloads() {
    return downloads;
  }

  /**
   * Runs {@code write} as background work, once the disk has room for it. An urgent one, which a
   * blocked partition waits for, is not delayed and has the share of calls.
   */
  void scheduleWrite(int byteCount, boolean urgent, Runnable write) {
    LoopScheduler scheduler = node.admission().scheduler();
    long nowNanos = node.loop().getNanos();
    long delayNanos = rebuildLimiter.getDelayNanos(nowNanos);
    rebuildLimiter.chargeBytes(byteCount, nowNanos);
    if (urgent) {
      scheduler.execute(WorkClass.CALLS, write);
      return;
    }
    long writeNanos =
        downloads.reserveWrite(byteCount, logs.getSyncLatencyNanos(nowNanos), nowNanos);
    node.loop()
        .schedule(
            Math.max(delayNanos, writeNanos - nowNanos),
            () -> scheduler.execute(WorkClass.BACKGROUND, write));
  }

  /** Returns null if the map does not list the source yet. */
  @Nullable Connection connectToSource(int nodeId, Download download) {
    if (nodeId == ReplicaTransfer.ACTIVE_SITE_NODE_ID) {
      return activeSite.connectToPrimary(download.createRequest().partition(), download);
    }
    NodeInfo source = map.findNode(nodeId);
    return source == null ? null : node.connectToNode(source, Role.TRANSFER, self, download);
  }
}
