package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.RevocationPage;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.SiteChange;
import io.tenure.core.manager.proto.SiteExchange;
import io.tenure.core.manager.proto.SiteExchangeReply;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.core.manager.proto.SiteSummary;
import io.tenure.core.manager.proto.SourceState;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.map.SiteRole;
import io.tenure.runtime.Address;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's part in a pair of sites. Each site's leader polls the other's, and sends its summary
 * at once when that changes. One site change at most is uncommitted.
 */
final class SiteController {
  private static final Logger logger = LoggerFactory.getLogger(SiteController.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REACHABLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** For a seal or a forced promotion that an earlier leader started. */
  private static final long INHERITED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final Consensus consensus;
  private final ClusterState state;
  private final ChangeQueue queue;
  private final RevocationRelay revocations;
  private final PeerRevocations peerRevocations = new PeerRevocations();
  private final SiteSurvey survey;
  private final SiteLink link;
  private final Deque<Runnable> waitingCommands = new ArrayDeque<>();
  private SiteSummary peer = SiteSummary.getDefaultInstance();
  private SourceState source = SourceState.getDefaultInstance();
  private SiteSummary sentSummary = SiteSummary.getDefaultInstance();

  /**
   * When a poll was last answered, which needs a node of the other site and a link in this
   * direction.
   */
  private long replyNanos;

  private boolean answered;
  private long nextPollNanos;
  private long deadlineNanos;

  /** The send time of the last question that the standby answered with "not promoted" (S8). */
  private long confirmedNanos = Long.MIN_VALUE;

  private boolean needsConfirmation;
  private boolean changePending;
  private boolean evaluationDeferred;
  private boolean stopped;

  SiteController(
      EventLoop loop,
      Network network,
      Consensus consensus,
      ClusterState state,
      ChangeQueue queue,
      RevocationRelay revocations,
      SiteSurvey survey) {
    this.loop = loop;
    this.consensus = consensus;
    this.state = state;
    this.queue = queue;
    this.revocations = revocations;
    this.survey = survey;
    this.link = new SiteLink(loop, network, this::handleReply);
    replyNanos = loop.getNanos();
    nextPollNanos = replyNanos;
    deadlineNanos = replyNanos + INHERITED_TIMEOUT_NANOS;
  }

  void stop() {
    stopped = true;
    link.close();
  }

  /**
   * Returns whether S8 allows a promotion from what was known at {@code sinceNanos}. If not, it
   * asks the standby.
   */
  boolean checkNotPromoted(long sinceNanos) {
    if (!canBeReplaced() || confirmedNanos > sinceNanos) {
      return true;
    }
    if (!needsConfirmation) {
      needsConfirmation = true;
      nextPollNanos = loop.getNanos();
    }
    return false;
  }

  private boolean canBeReplaced() {
    SiteRecord site = state.getSite();
    return SiteRecords.isAttached(site)
        && !SiteRecords.isStandby(site)
        && site.getRole() != SiteRoleCode.SITE_RETIRED;
  }

  /** A report matters before the next tick only while calls wait for it. */
  void onSiteReport() {
    if (state.getSite().getRole() == SiteRoleCode.SITE_PROMOTING
        || peer.getRecord().getRole() == SiteRoleCode.SITE_SEALING) {
      deferEvaluation();
    }
  }

  void handleExchange(SiteExchange request, Consumer<AdminReply> callback) {
    String error = findSummaryError(request.getSummary());
    if (error != null) {
      callback.accept(ManagerMessages.createErrorReply(ErrorCode.INVALID_ARGUMENT, error));
      return;
    }
    recordPeer(request.getSummary(), /* polled= */ false);
    if (request.getConfirms()) {
      queue.submitChanges(
          List.of(),
          applied ->
              callback.accept(
                  applied
                      ? createReply(request)
                      : ManagerMessages.createErrorReply(
                          ErrorCode.UNAVAILABLE, "the manager has lost its leadership")));
    } else {
      callback.accept(createReply(request));
    }
  }

  /** Runs {@code command} once no site change is uncommitted. */
  void runWhenIdle(Runnable command) {
    waitingCommands.add(command);
    deferEvaluation();
  }

  /**
   * Sets the time after which the seal or the forced promotion that is about to start is cancelled.
   */
  void startTimeout(long timeoutNanos) {
    deadlineNanos = loop.getNanos() + timeoutNanos;
  }

  /** Submits {@code change}, whose record has the present version. */
  void submitChange(SiteChange.Builder change, Consumer<Boolean> onCompleted) {
    SiteRecord previous = state.getSite();
    SiteRecord next = change.getRecord().toBuilder().setVersion(previous.getVersion() + 1).build();
    changePending = true;
    queue.submitChange(
        Change.newBuilder().setSite(change.setRecord(next)),
        _ -> {
          changePending = false;
          boolean applied = state.getSite().equals(next);
          if (applied) {
            if (previous.getPeerEndpointsCount() == 0) {
              replyNanos = loop.getNanos(); // The silence counts from the first poll.
            }
            logChange(previous, next);
            deferEvaluation();
          }
          onCompleted.accept(applied);
        });
  }

  boolean isPeerReachable() {
    return answered && loop.getNanos() - replyNanos < REACHABLE_TIMEOUT_NANOS;
  }

  SiteStatus createStatus(boolean listsPartitions) {
    List<PartitionSiteReport> reports = survey.listReports();
    SiteStatus.Builder status =
        SiteStatus.newBuilder()
            .setLocal(survey.createSummary(reports))
            .addAllPeerEndpoints(state.getSite().getPeerEndpointsList())
            .setPeerSilenceMillis(TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - replyNanos))
            .setLinkError(link.getError())
            .setAwaitsStandbyAnswer(needsConfirmation);
    if (peer.hasRecord() && state.getSite().getPeerEndpointsCount() > 0) {
      status.setPeer(peer);
    }
    if (listsPartitions) {
      status.addAllPartitions(reports).addAllPromotionReports(state.getPromotionReports());
    }
    return status.build();
  }

  void evaluateSite() {
    while (!stopped && !changePending && !waitingCommands.isEmpty()) {
      waitingCommands.remove().run();
    }
    needsConfirmation &= canBeReplaced();
    SiteRecord site = state.getSite();
    if (stopped || (site.getVersion() == 0 && !peer.hasRecord())) {
      return;
    }
    if (!SiteRecords.isAttached(site)) {
      peerRevocations.clear();
      revocations.recordPeerList(Revocations.getDefaultInstance(), /* stored= */ false);
    }
    List<PartitionSiteReport> reports = survey.listReports();
    SiteSummary local = survey.createSummary(reports);
    if (!changePending) {
      submitDueChange(site, local, reports);
    }
    if (site.getPeerEndpointsCount() == 0) {
      link.close();
    } else if (loop.getNanos() >= nextPollNanos || (link.isConnected() && isNews(local))) {
      nextPollNanos = loop.getNanos() + POLL_INTERVAL_NANOS;
      sentSummary = local;
      link.sendExchange(
          site,
          SiteExchange.newBuilder()
              .setSummary(local)
              .setConfirms(needsConfirmation)
              .setNextRevocations(peerRevocations.getNextPosition())
              .build());
    }
  }

  private boolean isNews(SiteSummary local) {
    return local.getRecord().getVersion() != sentSummary.getRecord().getVersion()
        || local.getPartitions().getSealId() != sentSummary.getPartitions().getSealId()
        || local.getPartitions().getServingCount() != sentSummary.getPartitions().getServingCount();
  }

  private void submitDueChange(
      SiteRecord site, SiteSummary local, List<PartitionSiteReport> reports) {
    SiteChange.Builder change =
        SiteTransitions.findChange(
            new SiteTransitions.Facts(
                site,
                local,
                reports,
                peer,
                isPeerReachable(),
                source,
                survey.getSourceState().getHash(),
                loop.getNanos() >= deadlineNanos,
                loop.getWallMillis()),
            () -> loop.getRandom().nextLong(1, Long.MAX_VALUE));
    if (change != null) {
      submitChange(change, _ -> {});
    } else if (SiteRecords.isStandby(site)
        && peer.getFeatureLevel() > state.getFeatureLevel()
        && peer.getFeatureLevel()
            <= Math.min(state.getCommonNodeFeatureLevel(), consensus.getCommonFeatureLevel())) {
      changePending = true;
      queue.submitChange(
          Change.newBuilder().setFeatureLevel(peer.getFeatureLevel()), _ -> changePending = false);
    }
  }

  private AdminReply createReply(SiteExchange request) {
    SiteExchangeReply.Builder reply =
        SiteExchangeReply.newBuilder().setSummary(survey.createSummary(survey.listReports()));
    SiteRecord site = state.getSite();
    SiteRecord sender = request.getSummary().getRecord();
    boolean copies =
        SiteRecords.isStandby(sender)
            ? SiteRecords.isAttached(sender) && SiteRecords.isPartner(site, sender)
            : sender.getFailsBack() && !SiteRecords.isAttached(site) && !site.getGrantsWithheld();
    if (copies
        && !SiteRecords.isStandby(site)
        && sender.getSourceHash() != survey.getSourceState().getHash()) {
      reply.setSource(survey.getSourceState());
    }
    if (request.hasNextRevocations() && isAttachedPartner(sender)) {
      RevocationPage page =
          peerRevocations.findPage(
              SiteRecords.isStandby(site) ? revocations.getFileList() : state.getRevocations(),
              request.getNextRevocations());
      if (page != null) {
        reply.setRevocations(page);
      }
    }
    return AdminReply.newBuilder().setSiteExchange(reply).build();
  }

  private void handleReply(SiteExchange request, long sendNanos, SiteExchangeReply reply) {
    String error = findSummaryError(reply.getSummary());
    if (error != null) {
      throw new MalformedDataException(error);
    }
    SiteRecord sender = reply.getSummary().getRecord();
    if (request.getConfirms()
        && SiteRecords.isStandby(sender)
        && SiteRecords.isPartner(state.getSite(), sender)
        && sender.getTerm() == state.getSite().getTerm() + 1) {
      confirmedNanos = Math.max(confirmedNanos, sendNanos);
      needsConfirmation = false;
    }
    if (recordPeer(reply.getSummary(), /* polled= */ true)
        && reply.hasSource()
        && reply.getSource().getMapVersion() >= source.getMapVersion()) {
      source = reply.getSource();
    }
    if (reply.hasRevocations() && isAttachedPartner(sender)) {
      Revocations list = peerRevocations.addPage(reply.getRevocations());
      if (list != null) {
        revocations.recordPeerList(list, /* stored= */ !SiteRecords.isStandby(sender));
      }
    }
  }

  private boolean isAttachedPartner(SiteRecord sender) {
    return SiteRecords.isAttached(state.getSite())
        && SiteRecords.isPartner(state.getSite(), sender);
  }

  /**
   * Keeps {@code summary} unless it comes from an unrelated site. Returns whether it was related.
   */
  private boolean recordPeer(SiteSummary summary, boolean polled) {
    SiteRecord site = state.getSite();
    SiteRecord sender = summary.getRecord();
    boolean related =
        sender.getSiteId() == site.getPeerSiteId()
            || SiteRecords.getServedTerm(sender) > SiteRecords.getServedTerm(site)
            || (!SiteRecords.isAttached(site)
                && (polled || sender.getAttachment() == SiteRecord.Attachment.ATTACHING));
    if (!related) {
      return false;
    }
    SiteRecord known = peer.getRecord();
    if (sender.getSiteId() != known.getSiteId() || sender.getVersion() >= known.getVersion()) {
      if (sender.getVersion() != known.getVersion()) {
        nextPollNanos =
            loop.getNanos(); // A retired site needs the source state that a poll returns.
      }
      peer = summary;
    }
    if (polled) {
      answered = true;
      replyNanos = loop.getNanos();
    }
    deferEvaluation();
    return true;
  }

  /** Keeps values that the state machine could not apply out of the log. */
  private static @Nullable String findSummaryError(SiteSummary summary) {
    try {
      SiteRecord record = summary.getRecord();
      Limits.checkRange("role", record.getRoleValue(), 0, SiteRole.values().length - 1);
      Limits.checkRange("term", record.getTerm(), 0, Integer.MAX_VALUE - 2);
      Limits.checkRange(
          "ceiling_index", record.getCeilingIndex(), 0, ClusterSettings.MAX_BASE_INDEX);
      Limits.checkRange(
          "highest_limit_index", summary.getHighestLimitIndex(), 0, ClusterSettings.MAX_BASE_INDEX);
      Limits.checkRange(
          "max_lease_period_millis", record.getMaxLeasePeriodMillis(), 0, Limits.MAX_LEASE_MILLIS);
      Limits.checkRange(
          "requested_lease_period_millis",
          summary.getRequestedLeasePeriodMillis(),
          Limits.MIN_LEASE_MILLIS,
          Limits.MAX_LEASE_MILLIS);
      Limits.checkRange(
          "number of endpoints", summary.getEndpointsCount(), 0, SiteSurvey.MAX_ENDPOINTS);
      summary.getEndpointsList().forEach(Address::parse);
      if (record.getVersion() != 0
          || record.getRole() != SiteRoleCode.SITE_ACTIVE
          || record.getTerm() != 0) {
        var _ = UUID.fromString(record.getClusterId());
      }
      return null;
    } catch (IllegalArgumentException exception) {
      return "the site summary is invalid: " + exception.getMessage();
    }
  }

  private static void logChange(SiteRecord previous, SiteRecord next) {
    if (previous.getRole() != next.getRole()
        || previous.getAttachment() != next.getAttachment()
        || previous.getGrantsWithheld() != next.getGrantsWithheld()) {
      logger.info(
          "The site is {} in term {}, {}{}{}",
          SiteRecords.getRole(next),
          next.getTerm(),
          next.getAttachment(),
          next.getGrantsWithheld() ? ", and withholds grants" : "",
          next.getCancellation().isEmpty() ? "" : "; cancelled, because " + next.getCancellation());
    }
  }

  private void deferEvaluation() {
    if (!evaluationDeferred) {
      evaluationDeferred = true;
      loop.defer(
          () -> {
            evaluationDeferred = false;
            evaluateSite();
          });
    }
  }
}
