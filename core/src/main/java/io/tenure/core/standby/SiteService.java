package io.tenure.core.standby;

import io.tenure.core.NodeContext;
import io.tenure.core.log.ReplicaLog;
import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.SiteReport;
import io.tenure.core.rebuild.Transfers;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in a pair of sites: it serves the standby's copy or makes it, passes the site's
 * state to the primaries, and reports on them. See docs/standby-protocol.md.
 */
public final class SiteService {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** For this long after a change of the site's state or a seal, the report is checked often. */
  private static final long TRANSITION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long TRANSITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final SiteContext context;
  private final ManagerLink manager;
  private final Transfers transfers;
  private final CopySource source;
  private @Nullable StandbyCopiers copiers;
  private SiteState site = SiteState.SINGLE;
  private SiteReport lastReport = SiteReport.getDefaultInstance();
  private long nextReportNanos = Long.MIN_VALUE;
  private long nextCheckNanos = Long.MIN_VALUE;
  private long transitionEndNanos = Long.MIN_VALUE;

  public SiteService(
      NodeContext node,
      Member self,
      ClusterMap map,
      ManagerLink manager,
      LogStore store,
      Transfers transfers,
      IntFunction<@Nullable Replica> replicas) {
    this.context = new SiteContext(node, self, map, store, replicas, new ByteWriter());
    this.manager = manager;
    this.transfers = transfers;
    this.source = new CopySource(context, this::handleProgressQuery);
    transfers.setActiveSite(this::connectToActivePrimary);
  }

  /** Returns whether the other site serves the calls and readers. */
  public boolean isPassive() {
    return context.getSite().isPassive();
  }

  /** The first frame of a standby's connection shows whether it is a download. */
  public ConnectionHandler acceptConnection(Connection socket) {
    CompressedConnection connection = new CompressedConnection(socket, context.frameBuffer());
    connection.setHandler(
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            ConnectionHandler session =
                type == FrameTypes.TRANSFER_REQUEST
                    ? transfers.acceptConnection(connection)
                    : source.startSession(connection);
            connection.setHandler(session);
            session.onFrame(type, body);
          }

          @Override
          public void onClose(CloseReason reason, String detail) {}
        });
    return connection;
  }

  /**
   * Runs after the replicas have acted on {@code update}. Returns whether the site's role has
   * changed.
   */
  public boolean handleMapUpdate(MapUpdate update) {
    SiteState previous = site;
    site = context.getSite();
    if (copiers != null && (!site.isStandby() || copiers.term != site.term())) {
      copiers.close();
      copiers = null;
    }
    if (site.isStandby()) {
      List<PartitionConfig> configs = update.configs();
      if (copiers == null) {
        copiers = new StandbyCopiers(context);
        configs = context.map().createUpdate(0).configs();
      }
      configs.forEach(copiers::applyConfig);
    }
    source.endStaleSubscriptions();
    if (!site.equals(previous)) {
      startTransition();
      listPrimaries().forEach(Primary::applySiteState);
    }
    return site.role() != previous.role();
  }

  public void handleCommit(int partition, LogRecord record) {
    source.handleCommit(partition, record);
    if (record.getKind() == LogRecord.Kind.SEAL) {
      startTransition();
    }
  }

  /** Reports that {@link Primary#getReplicatedIndex} has risen. */
  public void handleReplication(int partition) {
    if (copiers != null && context.getSite().isStandby()) {
      copiers.handleReplication(partition);
    }
  }

  public void handleLogReset(int partition) {
    PartitionCopier copier = copiers == null ? null : copiers.findCopier(partition);
    if (copier != null) {
      copier.handleLogReset();
    }
  }

  public void handleTick(long nowNanos) {
    source.handleTick(nowNanos);
    if (copiers != null) {
      copiers.handleTick(nowNanos);
    }
    if ((site.isPaired() || site.term() > 0)
        && (nowNanos >= nextReportNanos
            || (nowNanos < transitionEndNanos && nowNanos >= nextCheckNanos))) {
      nextCheckNanos = nowNanos + TRANSITION_INTERVAL_NANOS;
      sendReportIfDue(nowNanos);
    }
  }

  private void startTransition() {
    transitionEndNanos = context.getNanos() + TRANSITION_NANOS;
  }

  private void sendReportIfDue(long nowNanos) {
    SiteReport.Builder builder = SiteReport.newBuilder();
    if (copiers != null) {
      copiers.addReports(builder, nowNanos);
    } else {
      listPrimaries().forEach(primary -> builder.addPartitions(createReport(primary)));
    }
    SiteReport report = builder.build();
    boolean urgent = hasNewState(report);
    if (urgent || nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      lastReport = report;
      manager.reportSite(report, urgent);
    }
  }

  /** Returns whether {@code report} has changed in anything that the managers wait for. */
  private boolean hasNewState(SiteReport report) {
    return report.getPartitionsCount() != lastReport.getPartitionsCount()
        || IntStream.range(0, report.getPartitionsCount())
            .anyMatch(i -> !hasSameState(report.getPartitions(i), lastReport.getPartitions(i)));
  }

  private static boolean hasSameState(PartitionSiteReport first, PartitionSiteReport second) {
    return first.getPrimaryEpoch() == second.getPrimaryEpoch()
        && first.getSealId() == second.getSealId()
        && first.getClosureRound() == second.getClosureRound()
        && first.getNeedsSnapshot() == second.getNeedsSnapshot()
        && first.getLacksHistory() == second.getLacksHistory()
        && first.getServing() == second.getServing();
  }

  private PartitionSiteReport createReport(Primary primary) {
    ReplicaLog log = primary.getLog();
    SiteHoldoff holdoff = log.getState().getSiteHoldoff();
    return PartitionSiteReport.newBuilder()
        .setPartition(log.getPartition())
        .setPrimaryEpoch(primary.getMembership().getConfig().primaryEpoch())
        .setSealId(log.getAppliedIndex() == log.getLastIndex() ? log.findSealId() : 0)
        .setLastIndex(log.getCommitIndex())
        .setLastPrimaryEpoch(log.getCommitPosition().primaryEpoch())
        .setClosureRound(-1)
        .setServing(primary.isServing())
        .setHoldoffRemainingMillis(
            holdoff.isWithheld()
                ? Math.max(context.getSite().holdoffMillis(), holdoff.maxPeriodMillis())
                : Math.max(0, Math.ceilDiv(holdoff.endMicros() - primary.getTimeMicros(), 1000)))
        .build();
  }

  private List<Primary> listPrimaries() {
    return IntStream.range(0, context.map().getPartitionCount())
        .mapToObj(context::findPrimary)
        .filter(Objects::nonNull)
        .toList();
  }

  private void handleProgressQuery(Connection connection, CopyProgress query) {
    if (copiers != null) {
      copiers.getDependencies().handleQuery(connection, query);
    }
  }

  private @Nullable Connection connectToActivePrimary(int partition, ConnectionHandler handler) {
    ActiveSite activeSite = copiers == null ? null : copiers.getActiveSite();
    PartitionConfig config = activeSite == null ? null : activeSite.findMirroredConfig(partition);
    return activeSite == null || config == null
        ? null
        : context.connectToNode(activeSite.getPrimaryAddress(config), handler);
  }
}
